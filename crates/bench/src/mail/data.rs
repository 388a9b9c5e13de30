//! The entities. What a message says follows from its key, so any process can check any answer.

use std::ops::Range;

use bytes::Bytes;
use quorate_lab::Region;

use super::users::Users;
use crate::client::request::{self, Query, boolean, entity, indexed, integer, text};
use crate::client::{Listing, Path, Row, pb};
use crate::load::dice;

pub const PAGE: usize = 20;
/// With its key and other properties, a message then takes about 400 bytes.
pub const HEADERS_BYTES: usize = 250;
const CARD_BYTES: usize = 200;
const ATTACHMENT_BYTES: usize = 1_000_000;
/// Preloaded messages are numbered from 1. A delivered one's id is its time, in microseconds, and
/// so above this.
const YEAR_2020: i64 = 1_577_836_800_000_000;
const TALLIES: [&str; 5] = ["by0", "by1", "by2", "by3", "by4"];

/// How many writes each region's clients have made to an entity. One process sends all of a
/// region's writes for a user, so it can tell alone whether any was lost or applied twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally(pub [u32; 5]);

impl Tally {
    pub fn read(row: Option<Row>) -> Tally {
        Tally::read_with_modseq(row).0
    }

    /// Also returns the modification number, which must be the tally's total.
    pub fn read_with_modseq(row: Option<Row>) -> (Tally, i64) {
        let (mut tally, mut modseq) = (Tally::default(), 0);
        for (name, value) in row.iter().flat_map(Row::properties) {
            match name {
                [b'b', b'y', digit @ b'0'..=b'4'] => {
                    tally.0[usize::from(digit - b'0')] = value.integer() as u32
                }
                b"modseq" => modseq = value.integer(),
                _ => {}
            }
        }
        (tally, modseq)
    }

    pub fn total(self) -> i64 {
        self.0.iter().map(|&count| i64::from(count)).sum()
    }

    pub fn plus_one(mut self, region: Region) -> Tally {
        self.0[region.index()] = self.0[region.index()].wrapping_add(1);
        self
    }

    fn properties<'a>(self) -> impl Iterator<Item = (&'a str, pb::Value)> {
        let used = TALLIES.into_iter().zip(self.0).filter(|&(_, count)| count > 0);
        used.map(|(name, count)| (name, integer(count.into()))).chain([("modseq", integer(self.total()))])
    }
}

/// An entity that carries a tally.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    User,
    Contact(u8),
    Event(u8),
}

impl Item {
    pub fn kind(self) -> &'static str {
        match self {
            Item::User => "User",
            Item::Contact(_) => "Contact",
            Item::Event(_) => "Event",
        }
    }

    pub fn id(self, user: u32) -> i64 {
        match self {
            Item::User => i64::from(user) + 1,
            Item::Contact(id) | Item::Event(id) => id.into(),
        }
    }
}

/// What can change in a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags {
    pub revision: u32,
    pub in_inbox: bool,
    pub unread: bool,
}

impl Flags {
    pub const NEW: Flags = Flags { revision: 1, in_inbox: true, unread: true };

    pub fn read(row: Row) -> Flags {
        Message::read(row).flags
    }
}

/// What an answer says of a message.
#[derive(Clone, Copy)]
pub struct Message<'a> {
    /// The id of the `User` that it belongs to.
    pub root: i64,
    /// Its own id.
    pub id: i64,
    /// The properties that can change.
    pub flags: Flags,
    /// The text that follows from its key.
    pub headers: &'a [u8],
}

impl<'a> Message<'a> {
    /// Reads all properties in one pass.
    pub fn read(row: Row<'a>) -> Message<'a> {
        let (mut flags, mut headers) = (Flags { revision: 0, in_inbox: false, unread: false }, &[][..]);
        for (name, value) in row.properties() {
            match name {
                b"folder" => flags.in_inbox = value.text() == b"inbox",
                b"headers" => headers = value.text(),
                b"revision" => flags.revision = value.integer() as u32,
                b"unread" => flags.unread = value.boolean(),
                _ => {}
            }
        }
        Message { root: row.root, id: row.id, flags, headers }
    }
}

pub fn is_preloaded(message: i64) -> bool {
    message < YEAR_2020
}

pub struct Data {
    pub users: Users,
    /// The id of the message that a dark region misses. Each run has its own.
    pub missed: i64,
    /// Every delivery takes its message's number in the commit.
    pub numbered_deliveries: bool,
    large_bodies: bool,
    /// Keeps runs apart when they share a cluster.
    namespace: String,
    letters: String,
    noise: Bytes,
}

impl Data {
    pub fn new(users: Users, large_bodies: bool) -> Data {
        let mut random = dice(users.seed);
        let letters = half_compressible(1 << 20, || random.alphanumeric()).into_iter().collect();
        let noise = half_compressible(16 << 20, || random.u8(..)).into();
        let missed = YEAR_2020 + i64::from(fastrand::u32(..));
        Data {
            users,
            missed,
            numbered_deliveries: false,
            large_bodies,
            namespace: format!("{:x}", users.seed),
            letters,
            noise,
        }
    }

    /// The key of an item, for a lookup.
    pub fn path(&self, user: u32, item: Item) -> Path<'_> {
        let child = (item != Item::User).then(|| (item.kind(), item.id(user)));
        Path { namespace: &self.namespace, root: (Item::User.kind(), Item::User.id(user)), child }
    }

    /// The key of a message or a body, for a lookup.
    pub fn child_path<'a>(&'a self, user: u32, kind: &'a str, id: i64) -> Path<'a> {
        Path { child: Some((kind, id)), ..self.path(user, Item::User) }
    }

    pub fn key(&self, user: u32, item: Item) -> pb::Key {
        self.path(user, item).into()
    }

    pub fn child(&self, user: u32, kind: &str, id: i64) -> pb::Key {
        self.child_path(user, kind, id).into()
    }

    pub fn messages(&self, user: u32) -> Query {
        Query::new(self.key(user, Item::User), "Message")
    }

    pub fn newest_in_inbox(&self, user: u32) -> Listing<'_> {
        let ancestor = self.path(user, Item::User);
        Listing { ancestor, kind: "Message", equal: ("folder", "inbox"), highest: (PAGE, "time") }
    }

    pub fn user(&self, user: u32, unread: i64, next: i64, tally: Tally) -> pb::Entity {
        let counts = [("unread", integer(unread)), ("next", integer(next))];
        entity(self.key(user, Item::User), tally.properties().chain(counts))
    }

    /// Counts a delivery. The results begin with the origin's tally and the modification number.
    pub fn count_delivery(&self, user: u32, origin: Region) -> pb::Mutation {
        let counters = [TALLIES[origin.index()], "modseq", "unread", "next"];
        request::increment(self.key(user, Item::User), &counters[..4 - usize::from(self.numbered_deliveries)])
    }

    pub fn card(&self, user: u32, item: Item, tally: Tally) -> pb::Entity {
        let details = text(self.letters(user, tally.total(), CARD_BYTES));
        entity(self.key(user, item), tally.properties().chain([("details", details)]))
    }

    pub fn message(&self, user: u32, id: i64, flags: Flags) -> pb::Entity {
        let time = if is_preloaded(id) { YEAR_2020 + id * 60_000_000 } else { id };
        let properties = [
            ("folder", indexed(text(if flags.in_inbox { "inbox" } else { "archive" }))),
            ("time", indexed(request::timestamp(time))),
            ("unread", boolean(flags.unread)),
            ("revision", integer(flags.revision.into())),
            ("headers", text(self.letters(user, id, HEADERS_BYTES))),
        ];
        entity(self.child(user, "Message", id), properties)
    }

    /// It is archived and has been read, so no listing or count shows it. It has a body as often as a write of `mail` has.
    pub fn missed_message(&self, user: u32) -> impl Iterator<Item = pb::Entity> {
        let has_body = dice((self.users.seed, user, "missed")).u8(..100) < 30;
        let message = self.message(user, self.missed, Flags { in_inbox: false, unread: false, ..Flags::NEW });
        std::iter::once(message).chain(has_body.then(|| self.body(user, self.missed)))
    }

    /// These are bytes because slicing a string reads it, and the reader would wait for memory twice.
    pub fn headers(&self, user: u32, id: i64) -> &[u8] {
        &self.letters.as_bytes()[self.stretch(user, id, HEADERS_BYTES)]
    }

    pub fn has_body(&self, user: u32, id: i64) -> bool {
        !is_preloaded(id) || self.users.preloads_body(user, id)
    }

    pub fn body(&self, user: u32, id: i64) -> pb::Entity {
        entity(
            self.child(user, "Body", id),
            [("text", request::blob(self.noise.slice_ref(self.body_text(user, id))))],
        )
    }

    pub fn body_text(&self, user: u32, id: i64) -> &[u8] {
        let mut random = dice((self.users.seed, user, id, "body"));
        let length = if random.u16(..1000) == 0 && self.large_bodies {
            random.usize(200_000..=1_000_000)
        } else {
            body_length(&mut random)
        };
        let start = random.usize(..self.noise.len() - length);
        &self.noise[start..start + length]
    }

    pub fn attachment(&self, user: u32) -> pb::Entity {
        let start = fastrand::usize(..self.noise.len() - ATTACHMENT_BYTES);
        let contents = request::blob(self.noise.slice(start..start + ATTACHMENT_BYTES));
        entity(self.child(user, "Attachment", 1), [("contents", contents)])
    }

    fn letters(&self, user: u32, id: i64, length: usize) -> &str {
        &self.letters[self.stretch(user, id, length)]
    }

    fn stretch(&self, user: u32, id: i64, length: usize) -> Range<usize> {
        let start = dice((self.users.seed, user, id)).usize(..self.letters.len() - length);
        start..start + length
    }
}

/// The length of an ordinary body, which is log-normal.
pub fn body_length(random: &mut fastrand::Rng) -> usize {
    let normal = (-2.0 * (1.0 - random.f64()).ln()).sqrt() * (std::f64::consts::TAU * random.f64()).cos();
    200_000.min((2048.0 * (0.8 * normal).exp()) as usize)
}

/// Every stretch is followed by a copy of itself.
fn half_compressible<T: Copy>(length: usize, mut draw: impl FnMut() -> T) -> Vec<T> {
    (0..length / 64).flat_map(|_| [std::array::from_fn::<T, 32, _>(|_| draw()); 2]).flatten().collect()
}
