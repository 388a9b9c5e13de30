//! What a list keeps, and what it does when it is damaged, full or copied.

use quorate_protocol::GroupId;
use quorate_txn::{
    Ask, Coordinator, Echoes, Ending, Exchange, Handle, Issuer, Next, Primary, Step, Terms, To,
};

use super::*;

fn key(number: u64) -> [u8; 16] {
    u128::from(number).to_le_bytes()
}

fn value(number: u64) -> Vec<u8> {
    vec![number as u8; (number * 37 % 300) as usize]
}

/// A record's number is also when it began, and the second in which it is written.
fn add(list: &mut ListFile, number: u64) {
    let (written, value) = (Instant(number * 1_000_000), &value(number));
    list.add(&Record { key: key(number), begun: number, written, value }).unwrap();
}

fn refusal(path: &Path) -> String {
    ListFile::open(path).err().unwrap().to_string()
}

#[test]
fn a_list_has_exactly_the_records_from_where_it_says_that_it_is_complete() {
    for (ring_bytes, kept) in [(16 * PAGE_BYTES, 100..400), (RING_BYTES, 1800..1803)] {
        let file = tempfile::NamedTempFile::new().unwrap();
        let open = || ListFile::open_with(file.path(), ring_bytes).unwrap();
        let name = open().name();
        for first in (0..4000).step_by(500) {
            let mut list = open();
            (first..first + 500).for_each(|number| add(&mut list, number));
            for number in 0..first + 500 {
                assert_eq!(
                    list.get(key(number)),
                    Ok((number >= list.complete_from()).then(|| value(number)))
                );
            }
        }
        let list = open();
        assert!(
            list.name() == name && kept.contains(&(4000 - list.complete_from())),
            "{}",
            list.complete_from()
        );
    }
}

#[test]
fn the_last_record_of_a_key_outlives_its_first() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut list = ListFile::open(file.path()).unwrap();
    add(&mut list, 1);
    list.add(&Record { key: key(1), begun: 1, written: Instant(1_000_000_000), value: b"last" }).unwrap();
    add(&mut list, 2000);
    assert_eq!((list.complete_from(), list.get(key(1))), (2, Ok(Some(b"last".into()))));
}

#[test]
fn a_list_that_is_changed_or_cut_short_anywhere_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let (path, mut list) = (file.path(), ListFile::open(file.path()).unwrap());
    (1..4).for_each(|number| add(&mut list, number));
    let (whole, header_bytes) = (std::fs::read(path).unwrap(), usize::from(std::fs::read(path).unwrap()[8]));
    list.file.write_all_at(b"?", whole.len() as u64 - 1).unwrap();
    assert!(list.get(key(3)).unwrap_err().contains("damaged"));
    drop(list);
    for place in (1..header_bytes).chain(PAGE_BYTES as usize..whole.len()) {
        let mut changed = whole.clone();
        changed[place] ^= 1;
        for bytes in [&changed, &whole[..place]] {
            std::fs::write(path, bytes).unwrap();
            assert!(refusal(path).contains("damaged"), "at {place}");
        }
    }
}

#[test]
fn a_list_has_one_user_and_a_copy_is_another_list() {
    let [file, copy] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let list = ListFile::open(file.path()).unwrap();
    assert!(refusal(file.path()).contains("locked"));
    std::fs::copy(file.path(), copy.path()).unwrap();
    let (name, bytes) = (list.name(), std::fs::read(file.path()).unwrap());
    assert_ne!(ListFile::open(copy.path()).unwrap().name(), name);
    drop(list);
    std::thread::sleep(2 * CHANGE_TIME_SLACK);
    std::fs::write(file.path(), bytes).unwrap();
    assert_ne!(ListFile::open(file.path()).unwrap().name(), name);
}

/// Bugs 3452, 3453 and 3461.
#[test]
fn a_full_list_refuses_new_commits_until_no_copy_needs_its_oldest_records() {
    let (file, now) = (tempfile::NamedTempFile::new().unwrap(), uptime());
    let open = || ListFile::open_with(file.path(), 4 * PAGE_BYTES).unwrap();
    let (mut list, after) = (open(), |seconds| now + Duration::from_secs(seconds));
    let mut echoes = Echoes::inherit(&list, now);
    let listed = (0..1000).take_while(|&it| echoes.admit(&mut list, key(it), false, now).is_ok()).count();
    assert!((100..1000).contains(&listed), "{listed}");
    assert!(list.readiness().unwrap_err().contains("two minutes"));
    echoes.expect(&mut list, key(0), None, now);
    assert_eq!(echoes.admit(&mut list, key(0), false, after(1)), Ok(false));
    assert!(echoes.admit(&mut list, key(1), false, after(1)).is_err());

    drop(list);
    let mut list = open();
    let mut echoes = Echoes::inherit(&list, after(2));
    assert!((0..listed as u64).all(|it| echoes.admit(&mut list, key(it), false, after(2)) == Ok(false)));
    (3..600).for_each(|second| _ = echoes.tick(&mut list, after(second)));
    assert_eq!(echoes.admit(&mut list, key(0), false, after(600)), Ok(true));
    assert_eq!(list.readiness(), Ok(()));
}

/// Bug 4173.
#[test]
fn a_full_ring_drops_young_transactions_and_keeps_what_copies_need() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let open = || ListFile::open_with(file.path(), 64 * PAGE_BYTES).unwrap();
    let (mut list, begun) = (open(), |number| if number % 50 == 0 { 0 } else { number });
    list.keep_from(Instant(0));
    for number in 1..10_000 {
        // A record's length depends on its time, so that is fixed.
        let (written, value) = (Instant(1 << 30), &value(number));
        list.add(&Record { key: key(number), begun: begun(number), written, value }).unwrap();
    }
    drop(list);
    let list = open();
    assert!(list.complete_from() > 9000);
    for number in 1..10_000 {
        let is_kept = begun(number) == 0 || number >= list.complete_from();
        assert_eq!(list.get(key(number)), Ok(is_kept.then(|| value(number))));
    }
}

/// Bug 3454.
#[test]
fn a_list_that_passes_to_another_cluster_forgets_its_name_and_its_transactions() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut list = ListFile::open(file.path()).unwrap();
    let name = list.name();
    let state =
        |list: &ListFile| (list.name() == name, [0, 1].map(|it| list.get(key(it)).unwrap().is_some()));
    (0..2).for_each(|number| add(&mut list, number));
    for (identity, is_kept) in
        [(None, true), (Some(1), true), (None, true), (Some(2), false), (Some(1), false)]
    {
        list.dedicate(ClusterId { creation: 1, identity }, 0).unwrap();
        assert_eq!(state(&list), (is_kept, [true, is_kept]));
        drop(list);
        list = ListFile::open(file.path()).unwrap();
        assert_eq!(state(&list), (is_kept, [true, is_kept]));
    }
}

#[test]
fn a_released_list_tells_what_its_gateway_has_sent() {
    assert_released_list_tells("12/commit-list", None);
    assert_released_list_tells("13/commit-list", Some(OWNER));
    assert_released_list_tells("14/commit-list", Some(OWNER));
}

const OWNER: ClusterId = ClusterId { creation: 1, identity: Some(1) };

/// `tests/fixtures/*/make` has had this write the list.
fn assert_released_list_tells(path: &str, owner: Option<ClusterId>) {
    let fixture = &format!("{}/../../tests/fixtures/{path}", env!("CARGO_MANIFEST_DIR"));
    let (file, name, now) = (tempfile::NamedTempFile::new().unwrap(), *b"released", Instant(1 << 30));
    let handle = |begun| {
        let issuer = Issuer::Gateway { list: name };
        Handle::new(["mail", ""], Terms { issuer, begun, read_only: false, read_time: None, secret: key(7) })
    };
    let (group, root) = (GroupId(key(8)), || "root".into());
    if std::env::var("MAKE_FIXTURE").is_ok_and(|it| it == path) {
        let mut list = ListFile::open(file.path()).unwrap();
        list.header.name = name;
        list.dedicate(OWNER, 0).unwrap();
        let mut echoes = Echoes::inherit(&list, Instant(0));
        echoes.admit(&mut list, key(1), true, now - Duration::from_secs(20)).unwrap();
        echoes.expect(&mut list, key(2), None, now);
        echoes.admit(&mut list, key(3), true, now).unwrap();
        echoes.stop_in_order(&mut list, now).unwrap();
        let mut gateway = Coordinator::new(Box::new(list));
        for (begun, ask) in [(1, Ask::Commit(Primary { group, root: root() })), (2, Ask::CommitNothing(9))] {
            gateway.begin(handle(begun), Default::default(), now);
            _ = gateway.start(&mut Exchange::new(handle(begun), ask, now), now);
        }
        std::fs::copy(file.path(), fixture).unwrap();
    }

    // The copy must pass for the original, in the same boot.
    let (bytes, mut list) = (std::fs::read(fixture).unwrap(), ListFile::open(file.path()).unwrap());
    let Header { boot, inode, .. } = list.header;
    list.file.write_all_at(&bytes, 0).unwrap();
    list.write_header(Header { boot, inode, ..unseal(&bytes, u64::MAX).unwrap().0 }).unwrap();
    drop(list);

    let (mut list, now) = (ListFile::open(file.path()).unwrap(), now + Duration::from_secs(1));
    // Its records have the uptime of the machine that made them, which may be any time before this one's.
    list.next_drop = Instant(u64::MAX);
    let mut echoes = Echoes::inherit(&list, now);
    let admitted = [1, 2, 3, 4].map(|it| echoes.admit(&mut list, key(it), true, now).unwrap());
    assert_eq!(admitted, [false, false, true, true]);
    assert_eq!(list.cluster(), owner);
    list.dedicate(OWNER, 0).unwrap();
    let mut gateway = Coordinator::new(Box::new(list));
    assert_eq!(
        [1, 2, 3].map(|it| gateway.start(&mut Exchange::new(handle(it), Ask::CommitNothing(10), now), now)),
        [
            Next::Send(Duration::ZERO, To::Group(Some(group)), Step::Settle(root())),
            Next::End(Ending::CommittedNothing(9)),
            Next::End(Ending::Aborted),
        ]
    );
}
