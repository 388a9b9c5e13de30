//! Bug 502. These tests flip a bit in the last moment before something gets its checksum, which no test outside the crate can hit.

use std::fs::File;
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::{Catalog, Commit, Mutation, ReadSet, Scope, pb};
use quorate_protocol::{
    Advance, Batch, Disk, Effort, Entry, GroupId, NodeId, Outlook, Quorum, Record, ReplicaRecord, Seq, Stamp,
    TxnId,
};
use tempfile::TempDir;

use crate::{Options, Reach, Store};

const OPTIONS: Options = Options { shards: 4, partitions: 1, cache_bytes: 16 << 20 };
const BY_TEXT: &str = "indexes: [{kind: Note, ancestor: yes, properties: [{name: text}]}]";

/// A bit is to flip in this word, in the next thing that has it and whose name begins so. Each test has a word of its own.
static PLANS: Mutex<Vec<(&[u8], String)>> = Mutex::new(Vec::new());

/// `name` is the key of a row, or says what else `bytes` are.
pub fn before_checksum(name: &[u8], bytes: &[u8]) {
    PLANS.lock().retain(|(start, word)| {
        let place = bytes.windows(word.len()).position(|it| it == word.as_bytes());
        let Some(place) = place.filter(|_| name.starts_with(start)) else { return true };
        let memory = File::options().write(true).open("/proc/self/mem").unwrap();
        memory.write_all_at(&[bytes[place] ^ 1], (bytes.as_ptr().addr() + place) as u64).unwrap();
        false
    });
}

fn key() -> pb::Key {
    let partition_id = Some(pb::PartitionId { project_id: "p".into(), ..Default::default() });
    pb::Key { partition_id, path: vec![PathElement { kind: "Note".into(), id_type: Some(IdType::Id(1)) }] }
}

fn group() -> GroupId {
    quorate_entity::group_of(&key()).unwrap()
}

struct Replica {
    store: Store,
    dir: TempDir,
}

impl Replica {
    fn new() -> Replica {
        Replica::open(TempDir::new().unwrap())
    }

    fn open(dir: TempDir) -> Replica {
        Replica { store: Store::open(dir.path(), &OPTIONS).unwrap().0, dir }
    }

    /// Gives it a replica of the group's shard, without which a restore would leave the group out.
    fn seat(&self) {
        let founding = ReplicaRecord::founding(Quorum::FIVE.each(|region| NodeId { region, number: 0 }));
        let records = vec![Record::Replica(group().shard(OPTIONS.shards), founding.into())];
        self.store
            .append(Default::default(), Batch { records, stamp: Stamp { seq: Seq(1), ..Stamp::default() } });
        self.store.sync().unwrap();
    }

    fn build_index(&self) {
        self.store.set_catalog(Catalog::from_yaml(BY_TEXT).unwrap()).unwrap();
        let began = Instant::now();
        while self.store.index_progress().is_some() {
            assert!(began.elapsed() < Duration::from_secs(120), "the index is not built");
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    fn write(&self, text: String) {
        self.write_after_forecast(text, false);
    }

    fn write_after_forecast(&self, text: String, has_forecast: bool) {
        let value =
            pb::Value { value_type: Some(pb::value::ValueType::StringValue(text)), ..Default::default() };
        let entity = pb::Entity { key: Some(key()), properties: [("text".into(), value)].into() };
        let upsert =
            pb::Mutation { operation: Some(pb::mutation::Operation::Upsert(entity)), ..Default::default() };
        let mutation = Mutation::new(Scope::new("p", "").unwrap(), upsert, || unreachable!()).unwrap();
        let head = self.store.load(group()).unwrap().head;
        let commit = Commit::new(TxnId([head.applied.0 as u8; 16]), 1, 1, ReadSet::default(), vec![mutation]);
        let entry = Entry { txns: [commit.into_txn()].into(), ..Entry::default() };
        let entries = Vec::from_iter(has_forecast.then(|| entry.clone()));
        let outlook = Outlook { group: group(), after: head.applied, earlier: Vec::new(), entries };
        let forecasts = self.store.forecast(&outlook).unwrap();
        let (head, confirmed) = (head.after(&entry), head.applied);
        self.store
            .advance(
                &Advance { group: group(), entries: vec![entry], head, confirmed, forecasts, attested: None },
                Effort::Long,
            )
            .unwrap();
    }

    fn copy(&self) -> Replica {
        let copy = Replica::new();
        copy.store.install(group(), &self.store.export(group(), None).unwrap().unwrap()).unwrap();
        copy
    }

    fn rows(&self) -> Vec<[Vec<u8>; 2]> {
        let mut rows = Vec::new();
        let mut add = |key: &[u8], value: &[u8]| {
            rows.push([key.to_vec(), value.to_vec()]);
            ControlFlow::Continue(())
        };
        let view = self.store.view(group(), Reach::Disk).unwrap();
        self.store.with_undo_rows(&view).unwrap().scan_from(&[], &mut add).unwrap();
        rows
    }
}

/// Checks that `act` leaves the same rows with a flip in `place` as without. It is given a replica that has an entity with the `word`,
/// of about `size` bytes, and that entity's text.
fn makes_no_difference(
    place: &'static [u8],
    word: &str,
    size: usize,
    act: impl Fn(Replica, String) -> Replica,
) {
    let text = format!("{word}{}", ".".repeat(size));
    let [right, faulty] = [false, true].map(|is_faulty| {
        let replica = Replica::new();
        replica.write(text.clone());
        PLANS.lock().extend(is_faulty.then(|| (place, word.to_owned())));
        act(replica, text.clone()).rows()
    });
    assert!(PLANS.lock().iter().all(|(_, planned)| planned != word), "no bit has flipped");
    assert!(faulty == right, "a row has changed, and has a good checksum");
}

fn write_again(replica: Replica, text: String) -> Replica {
    replica.write(text + "!");
    replica
}

#[test]
fn an_entity_that_changes_after_its_digest_is_not_stored() {
    makes_no_difference(b"e", "overflowing", 1200, write_again);
    makes_no_difference(b"record", "recorded", 0, write_again);
}

#[test]
fn an_index_row_that_changes_in_an_apply_is_not_stored() {
    // Only the second text has the word, so no bit flips while the index is built.
    let word = "indexed";
    let [right, faulty] = [false, true].map(|is_faulty| {
        let replica = Replica::new();
        replica.build_index();
        replica.write("first".into());
        PLANS.lock().extend(is_faulty.then(|| (&b"i"[..], word.to_owned())));
        write_again(replica, format!("{word}{}", ".".repeat(700))).rows()
    });
    assert!(PLANS.lock().iter().all(|(_, planned)| planned != word), "no bit has flipped");
    assert!(faulty == right, "a row has changed, and has a good checksum");
}

#[test]
fn an_index_row_that_changes_in_a_build_is_not_stored() {
    makes_no_difference(b"i", "building", 700, |replica, _| {
        replica.build_index();
        replica
    });
}

#[test]
fn an_undo_row_that_changes_before_its_checksum_is_not_stored() {
    makes_no_difference(b"u", "undoing", 1200, write_again);
}

#[test]
fn a_step_that_changes_in_its_record_is_given_to_no_peer_and_costs_the_copy() {
    let replica = Replica::new();
    replica.write("waiting".into());
    let steps = replica.store.view(group(), Reach::Disk).unwrap().record().steps.0.clone();
    PLANS.lock().push((b"steps", "waiting".into()));
    before_checksum(b"steps", &steps);
    assert!(replica.store.export(group(), None).unwrap().is_none());
    let began = Instant::now();
    while replica.store.damaged_groups(Default::default()).is_empty() {
        assert!(began.elapsed() < Duration::from_secs(120), "the group is not marked");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_view_that_is_kept_for_reading_does_not_keep_the_steps_of_its_record() {
    let replica = Replica::new();
    replica.write(".".repeat(1400));
    replica.store.checkpoint().unwrap();
    drop(replica.store);
    let store = Store::open(replica.dir.path(), &OPTIONS).unwrap().0;
    let view = store.view(group(), Reach::Disk).unwrap();
    let (steps, kept) = (view.record().steps.0.clone(), view.only_for_reading());
    drop(store);
    assert!(!steps.is_empty() && steps.is_unique() && kept.checksum().is_ok());
}

#[test]
fn a_forecast_that_changes_while_it_waits_is_not_stored() {
    makes_no_difference(b"forecast", "foreseen", 0, |replica, text| {
        replica.write_after_forecast(text + "!", true);
        replica
    });
}

#[test]
fn a_row_that_changes_on_its_way_into_or_out_of_a_page_is_not_stored() {
    makes_no_difference(b"page", "exported", 1200, |replica, _| replica.copy());
    makes_no_difference(b"e", "installed", 1200, |replica, _| replica.copy());
}

/// Bug 991. The first restore fails and changes nothing, so the operator runs it again.
#[test]
fn a_row_that_changes_in_a_restore_is_not_stored() {
    makes_no_difference(b"e", "restored", 1200, |replica, _| {
        replica.seat();
        replica.store.checkpoint().unwrap();
        drop(replica.store);
        let kept = crate::set_aside(replica.dir.path()).unwrap();
        let restore = || crate::restore(replica.dir.path(), &kept, &OPTIONS);
        restore().or_else(|_| restore()).unwrap();
        Replica::open(replica.dir)
    });
}
