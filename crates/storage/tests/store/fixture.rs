//! A store in a temporary folder, and mailboxes to put in it.

use std::path::{Path, PathBuf};

use prost::Message;
use quorate_entity::pb::key::{PathElement, path_element::IdType};
use quorate_entity::pb::value::ValueType;
use quorate_entity::{Commit, Mutation, Read, ReadSet, Scope, pb};
use quorate_protocol::{
    AcceptorState, Ballot, Batch, Disk, Entry, GroupId, Head, Record, Saved, Seq, Slot, Stamp, TxnId, Vote,
};
use quorate_storage::{Checksum, Options, Reach, Result, Store, View};
use tempfile::TempDir;

pub const OPTIONS: Options = Options { shards: 4, partitions: 1, cache_bytes: 16 << 20 };

/// With so little memory, checkpoints are frequent, and the log keeps only its last few hundred kilobytes.
pub const CRAMPED: Options = Options { cache_bytes: 512 << 10, ..OPTIONS };

pub struct Fixture {
    pub store: Store,
    pub saved: Saved,
    dir: TempDir,
}

impl Fixture {
    pub fn new() -> Fixture {
        Fixture::open(TempDir::new().unwrap())
    }

    pub fn open(dir: TempDir) -> Fixture {
        Fixture::open_with(dir, &OPTIONS)
    }

    pub fn open_with(dir: TempDir, options: &Options) -> Fixture {
        let (store, mut saved) = Store::open(dir.path(), options).unwrap();
        Fixture { store, saved: saved.remove(0), dir }
    }

    pub fn path(&self) -> &Path {
        self.dir.path()
    }

    pub fn close(self) -> TempDir {
        self.dir
    }

    pub fn reopen(self) -> Fixture {
        Fixture::open(self.close())
    }

    pub fn write(&self, seq: u64, records: Vec<Record>) {
        let stamp = Stamp { seq: Seq(seq), ..Stamp::default() };
        self.store.append(Default::default(), Batch { records, stamp });
        self.store.sync().unwrap();
    }

    pub fn apply(&self, user: i64, entry: Entry) {
        let head = self.store.load(group(user)).unwrap().head;
        self.store.apply(group(user), &[entry], Head { applied: head.applied.next(), ..head }).unwrap();
    }

    pub fn view(&self, user: i64) -> View {
        self.store.view(group(user), Reach::Disk).unwrap()
    }

    pub fn checksum(&self, user: i64) -> Checksum {
        self.view(user).checksum().unwrap()
    }
}

pub fn scope() -> Scope<'static> {
    Scope::new("p", "").unwrap()
}

pub fn key(user: i64, message: Option<i64>) -> pb::Key {
    let element = |kind: &str, id| PathElement { kind: kind.into(), id_type: Some(IdType::Id(id)) };
    let path = [Some(element("User", user)), message.map(|id| element("Message", id))];
    let partition_id = Some(pb::PartitionId { project_id: "p".into(), ..Default::default() });
    pb::Key { partition_id, path: path.into_iter().flatten().collect() }
}

pub fn group(user: i64) -> GroupId {
    quorate_entity::group_of(&key(user, None)).unwrap()
}

/// An entry that deletes one message.
pub fn deletion(user: i64, message: i64) -> Entry {
    entry_of(pb::mutation::Operation::Delete(key(user, Some(message))))
}

/// An entry that stores one message, of `size` bytes that do not compress.
pub fn delivery(user: i64, message: i64, size: usize) -> Entry {
    let mut body = vec![0; size];
    fastrand::fill(&mut body);
    let value =
        |value, exclude_from_indexes| pb::Value { value_type: Some(value), exclude_from_indexes, meaning: 0 };
    let properties = [
        ("body".into(), value(ValueType::BlobValue(body.into()), true)),
        ("folder".into(), value(ValueType::StringValue("inbox".into()), false)),
        ("time".into(), value(ValueType::IntegerValue(message), false)),
    ];
    let entity = pb::Entity { key: Some(key(user, Some(message))), properties: properties.into() };
    entry_of(pb::mutation::Operation::Upsert(entity))
}

pub fn entry_of(operation: pb::mutation::Operation) -> Entry {
    let mutation = pb::Mutation { operation: Some(operation), ..Default::default() };
    let mutations = vec![Mutation::new(scope(), mutation, || unreachable!()).unwrap()];
    let commit = Commit::new(TxnId(fastrand::u128(..).to_be_bytes()), 1, 1, ReadSet::default(), mutations);
    Entry { txns: [commit.into_txn()].into(), ..Entry::default() }
}

pub fn has_message(view: &View, user: i64, message: i64) -> Result<bool> {
    let (_, read) = Read::lookups(scope(), vec![key(user, Some(message))], None).unwrap().remove(0);
    let reply = quorate_entity::read(view, view.head().applied, &read)?;
    Ok(!pb::LookupResponse::decode(reply.body).unwrap().found.is_empty())
}

/// The records with which a replica votes for an entry.
pub fn vote_for(user: i64, slot: u64, entry: &Entry) -> Vec<Record> {
    let vote = Vote { slot: Slot(slot), ballot: Ballot::default(), entry: entry.clone() };
    let state = AcceptorState { highest: Slot(slot), ..AcceptorState::default() };
    vec![Record::Vote(group(user), vote), Record::AcceptorState(group(user), state)]
}

pub fn head(applied: u64) -> Head {
    Head { applied: Slot(applied), ..Head::default() }
}

/// The files of `state/` that have this extension and are not empty.
pub fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let all = std::fs::read_dir(dir.join("state")).unwrap().map(|file| file.unwrap().path());
    let mut files: Vec<_> = all.filter(|path| path.extension().is_some_and(|it| it == extension)).collect();
    files.retain(|path| path.metadata().is_ok_and(|file| file.len() > 0));
    files.sort();
    files
}

/// The length of a file, without the room at the end of a segment of the vote log that has yet to be written.
pub fn written_length(path: &Path, bytes: &[u8]) -> usize {
    if path.extension().is_none_or(|it| it != "log") {
        return bytes.len();
    }
    bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| (last + 1).next_multiple_of(4096))
}

/// The tables of one column family, oldest first. Each has the family's name among its properties.
pub fn tables_of(dir: &Path, family: &str) -> Vec<PathBuf> {
    let name = format!("name{family}");
    let has_name = |bytes: Vec<u8>| bytes.windows(name.len()).any(|part| part == name.as_bytes());
    files(dir, "sst").into_iter().filter(|table| std::fs::read(table).is_ok_and(has_name)).collect()
}

/// Waits for background work, for far longer than it can take.
pub fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    for _ in 0..2400 {
        if done() {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    panic!("waited two minutes in vain until {what}");
}
