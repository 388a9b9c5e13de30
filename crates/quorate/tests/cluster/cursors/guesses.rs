//! A port only guesses which lookup a request continues, unless its keys carry their note.

use std::collections::BTreeMap;

use prost::Message;
use quorate_entity::{Period, group_of, put_bytes};
use tempfile::TempDir;
use tonic::{Code, Result};

use super::libraries::{GO, Library, RUBY, entities};
use super::transfers::{EVENTUAL, account, balances};
use crate::client::pb::read_options::ConsistencyType;
use crate::client::{Client, key, pb, put_noise};
use crate::rig::eventually;
use crate::serve::Server;
use crate::spanning::set;

/// A reply has room for four accounts.
const ACCOUNTS: i64 = 5;

struct Bank {
    server: Server,
    client: Client,
    balances: BTreeMap<i64, i64>,
    folder: TempDir,
}

/// A lookup, with what it has been shown and has yet to ask for.
#[derive(Clone)]
struct Begun {
    how: Option<ConsistencyType>,
    shown: BTreeMap<i64, i64>,
    rest: Vec<pb::Key>,
}

impl Bank {
    async fn new() -> Bank {
        Bank::with(&["--memory"]).await
    }

    async fn with(flags: &[&str]) -> Bank {
        let folder = TempDir::new().unwrap();
        let server = Server::start(folder.path(), flags);
        let (client, balances) = (Client::new(&server.address), (1..=ACCOUNTS).map(|it| (it, 100)).collect());
        for number in 1..=ACCOUNTS {
            client.commit(None, vec![account(number, 100)]).await.unwrap();
        }
        Bank { server, client, balances, folder }
    }

    /// It returns once snapshot reads have shown the transfer, so that an earlier state would go backwards.
    async fn transfer(&mut self, payer: i64, payee: i64) {
        let change = |(number, amount)| {
            account(number, *self.balances.entry(number).and_modify(|it| *it += amount).or_default())
        };
        self.client.commit(None, [(payer, -1), (payee, 1)].map(change).into()).await.unwrap();
        let keys = Vec::from([payer, payee, ACCOUNTS + 1].map(|it| key(&[("Account", it)])));
        let is_shown = async || self.is_present(&self.ask(EVENTUAL, keys.clone()).await.unwrap());
        eventually("snapshot reads show the transfer", is_shown).await;
    }

    fn is_present(&self, reply: &Begun) -> bool {
        reply.shown.iter().all(|(number, balance)| self.balances[number] == *balance)
    }

    async fn ask(&self, how: Option<ConsistencyType>, keys: Vec<pb::Key>) -> Result<Begun, Code> {
        let reply =
            Library(&self.server.address, RUBY).lookup(how.clone(), keys).await.map_err(|it| it.code())?;
        Ok(Begun { how, shown: balances(entities(reply.found)), rest: reply.deferred })
    }

    async fn begin(&self, how: Option<ConsistencyType>) -> Begun {
        let begun = self.ask(how, (1..=ACCOUNTS).map(|it| key(&[("Account", it)])).collect()).await.unwrap();
        assert!(!begun.rest.is_empty() && self.is_present(&begun));
        begun
    }

    /// The sum that the lookup shows.
    async fn finish(&self, Begun { how, mut shown, rest }: Begun) -> Result<i64, Code> {
        let last = self.ask(how, rest).await?;
        assert!(self.is_present(&last), "the port has gone backwards");
        shown.extend(last.shown);
        assert_eq!(shown.len() as i64, ACCOUNTS);
        Ok(shown.values().sum())
    }
}

#[tokio::test]
async fn a_snapshot_get_of_a_deferred_key_is_not_shown_an_earlier_state() {
    let mut bank = Bank::new().await;
    let begun = bank.begin(EVENTUAL).await;
    bank.transfer(1, ACCOUNTS).await;
    let get = async || bank.ask(EVENTUAL, begun.rest.clone()).await.map(|it| it.shown[&ACCOUNTS]);
    assert_eq!([get().await, get().await], [Err(Code::Aborted), Ok(101)]);
}

#[tokio::test]
async fn a_sequel_whose_answer_is_lost_is_checked_again() {
    let mut bank = Bank::new().await;
    let begun = bank.begin(None).await;
    assert_eq!(bank.finish(begun.clone()).await, Ok(500));
    bank.transfer(1, ACCOUNTS).await;
    assert_eq!(bank.finish(begun).await, Err(Code::Aborted));
}

#[tokio::test]
async fn a_note_outlasts_a_crash_of_a_port_that_has_a_commit_list() {
    let mut bank = Bank::with(&[]).await;
    let crossed = bank.begin(None).await;
    bank.transfer(1, ACCOUNTS).await;
    let calm = bank.begin(None).await;
    drop(bank.server);
    bank.server = Server::start(bank.folder.path(), &[]);
    assert_eq!([bank.finish(crossed).await, bank.finish(calm).await], [Err(Code::Aborted), Ok(500)]);
}

#[tokio::test]
async fn an_unfinished_lookup_neither_fails_later_ones_nor_loses_its_own_note() {
    let mut bank = Bank::new().await;
    let slow = bank.begin(None).await;
    bank.transfer(1, ACCOUNTS).await;
    for _ in 0..3 {
        assert_eq!(bank.finish(bank.begin(None).await).await, Ok(500));
    }
    assert_eq!(bank.finish(slow).await, Err(Code::Aborted));
}

#[tokio::test]
async fn lookups_that_are_abandoned_repeated_and_equal_show_whole_transfers() {
    for seed in 0..4 {
        let (mut bank, mut random, mut open) =
            (Bank::new().await, fastrand::Rng::with_seed(seed), Vec::new());
        let mut sums = Vec::new();
        for _ in 0..60 {
            match random.u8(..10) {
                0..4 => {
                    let begun = bank.begin(EVENTUAL.filter(|_| random.bool())).await;
                    open.extend((random.u8(..4) > 0).then_some(begun));
                }
                4..6 => {
                    let payer = random.i64(1..=ACCOUNTS);
                    bank.transfer(payer, (payer + random.i64(0..ACCOUNTS - 1)) % ACCOUNTS + 1).await;
                }
                _ if open.is_empty() => {}
                _ => {
                    let begun = open.swap_remove(random.usize(..open.len()));
                    let sum = bank.finish(begun.clone()).await;
                    sums.push(sum);
                    if sum.is_ok() && random.bool() {
                        bank.transfer(1, ACCOUNTS).await;
                        sums.push(bank.finish(begun).await);
                    }
                }
            }
        }
        assert!(sums.contains(&Ok(500)) && sums.contains(&Err(Code::Aborted)), "seed {seed}: {sums:?}");
        assert!(sums.iter().all(|it| matches!(it, Ok(500) | Err(Code::Aborted))), "seed {seed}: {sums:?}");
        for how in [None, EVENTUAL] {
            assert_eq!(bank.finish(bank.begin(how).await).await, Ok(500), "seed {seed}");
        }
    }
}

#[tokio::test]
async fn a_busy_group_fails_no_lookup_unless_a_transaction_crosses_it() {
    for (crosses, expected) in [(false, Ok(500)), (true, Err(Code::Aborted))] {
        let mut bank = Bank::new().await;
        let begun = bank.begin(None).await;
        if crosses {
            bank.transfer(1, ACCOUNTS).await;
        }
        for (number, guest) in (1..=70).map(|guest| (1, guest)).chain([(ACCOUNTS, 71)]) {
            let event = crate::client::upsert(key(&[("Account", number), ("Event", guest)]));
            bank.client.commit(None, vec![event, set("Guest", guest, 1)]).await.unwrap();
        }
        assert_eq!(bank.finish(begun).await, expected);
    }
}

/// Whether a lookup is answered whose note names a group of another project, which has had a shared commit.
async fn is_a_foreign_group_ignored(is_emptied: bool) -> bool {
    let bank = Bank::new().await;
    let other = Client::of("other", &bank.server.address);
    other.commit(None, vec![set("User", 1, 1), set("User", 2, 1)]).await.unwrap();
    if is_emptied {
        let delete = pb::mutation::Operation::Delete(key(&[("User", 1)]));
        other.commit(None, vec![crate::build::mutation(delete)]).await.unwrap();
    }
    // The asker's own group is too busy to be followed back, which happens only if the noted group has had a shared commit.
    for guest in 1..=70 {
        bank.client.commit(None, vec![set("Own", 1, guest), set("Guest", guest, 1)]).await.unwrap();
    }
    let partition_id = Some(pb::PartitionId { project_id: "other".into(), ..Default::default() });
    let group = group_of(&pb::Key { partition_id, ..key(&[("User", 1)]) }).unwrap();
    let note = postcard::to_stdvec(&BTreeMap::from([(group, Period { from: 0, until: 1 })])).unwrap();
    let mut noted = key(&[("Own", 1)]).encode_to_vec();
    put_bytes(&mut noted, 2000, &[&note]);
    Library(&bank.server.address, GO).lookup_whole(None, vec![noted]).await.is_ok()
}

#[tokio::test]
async fn a_note_tells_nothing_of_another_projects_group() {
    assert!(is_a_foreign_group_ignored(false).await);
}

#[tokio::test]
#[should_panic(expected = "known issue 9209:")]
async fn known_issue_9209_a_note_tells_nothing_of_another_projects_emptied_group() {
    assert!(is_a_foreign_group_ignored(true).await, "known issue 9209: the refusal shows its shared commit");
}

#[tokio::test]
async fn a_full_reply_has_room_for_its_note() {
    let bank = Bank::new().await;
    for groups in Vec::from_iter(1..=1000).chunks(250) {
        bank.client.commit(None, groups.iter().map(|&it| put_noise(it, 1, 5000)).collect()).await.unwrap();
    }
    let keys = (1..=1000).map(|it| key(&[("Idle", it), ("Part", 1)]).encode_to_vec()).collect();
    let last = Library(&bank.server.address, GO).lookup_whole(None, keys).await.unwrap().keys.pop().unwrap();
    assert!(last.len() > 10_000, "the last deferred key carries no note");
}
