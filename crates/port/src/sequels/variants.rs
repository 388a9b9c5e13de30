//! Other forms of a reply that defers keys, which mean the same to a client.
//!
//! A request for deferred keys has nothing but those keys, in their order. So two lookups can be told apart only if they defer different
//! lists. A reply's list can be put in another order, and can take the keys of some groups that the reply would have shown.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};

use quorate_call::next_field;
use quorate_call::prepare::contents_of;
use quorate_entity::{Period, Scope, put_bytes};
use quorate_protocol::GroupId;

use super::deferred::KEYS_FIELD;
use super::notes::Note;

/// The numbers of `found` and `missing` in a lookup's reply.
const RESULT_FIELDS: [u32; 2] = [1, 2];
/// That of `entity` in a result, and of `key` in an entity.
const FIRST_FIELD: u32 = 1;
/// So many forms are tried with each number of groups taken back, from none up to [`MAX_TAKEN_BACK`].
const TRIES_EACH: usize = 16;
const MAX_TAKEN_BACK: usize = 3;

/// One form of a reply.
pub struct Variant<'a> {
    pub deferred: Vec<&'a [u8]>,
    pub note: Note,
    /// The groups whose keys it defers although they have been read.
    taken_back: BTreeSet<GroupId>,
}

/// A node's reply, without the note that it ended with.
pub struct Deferring<'a> {
    reply: &'a [u8],
    scope: Scope<'a>,
    shown: BTreeMap<GroupId, Period>,
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

impl<'a> Deferring<'a> {
    pub fn new(reply: &'a [u8], note: &[u8], scope: Scope<'a>) -> Option<Deferring<'a>> {
        Some(Deferring { reply, scope, shown: postcard::from_bytes(note).ok()? })
    }

    fn group_and_key(&self, result: &'a [u8]) -> Option<(GroupId, &'a [u8])> {
        let key = contents_of(contents_of(result, FIRST_FIELD).next()?, FIRST_FIELD).next()?;
        Some((self.scope.group_of_encoded(key)?, key))
    }

    /// Its forms, beginning with the node's own. Each shows at least one group.
    pub fn variants(&self) -> impl Iterator<Item = Variant<'a>> {
        let results = RESULT_FIELDS.into_iter().flat_map(|field| contents_of(self.reply, field));
        let answered =
            Option::<Vec<_>>::from_iter(results.map(|it| self.group_and_key(it))).unwrap_or_default();
        let mut groups = Vec::from_iter(BTreeSet::from_iter(answered.iter().map(|it| it.0)));
        (0..TRIES_EACH * groups.len().clamp(1, MAX_TAKEN_BACK + 1)).map(move |number| {
            groups.sort_by_cached_key(|group| hash((number, group)));
            let taken_back = BTreeSet::from_iter(groups[..number / TRIES_EACH].iter().copied());
            let mut deferred = Vec::from_iter(contents_of(self.reply, KEYS_FIELD));
            deferred.extend(answered.iter().filter(|it| taken_back.contains(&it.0)).map(|it| it.1));
            if number > 0 {
                deferred.sort_by_cached_key(|key| hash((number, key)));
            }
            let shown = BTreeMap::from_iter(self.shown.iter().filter(|it| !taken_back.contains(it.0)));
            let states = hash(Vec::from_iter(shown.iter().map(|(group, period)| (group, period.from))));
            let content = postcard::to_stdvec(&shown).expect("a vector grows").into();
            Variant { deferred, note: Note { content, states }, taken_back }
        })
    }

    /// The reply in this form. Its deferred keys come last.
    pub fn write(&self, variant: &Variant, out: &mut Vec<u8>) {
        let is_taken_back =
            |result| self.group_and_key(result).is_some_and(|it| variant.taken_back.contains(&it.0));
        let (mut rest, mut start) = (self.reply, 0);
        while let Some((number, content)) = next_field(&mut rest) {
            let field = &self.reply[std::mem::replace(&mut start, self.reply.len() - rest.len())..start];
            let is_left_out = RESULT_FIELDS.contains(&number)
                && !variant.taken_back.is_empty()
                && content.is_some_and(is_taken_back);
            if number != KEYS_FIELD && !is_left_out {
                out.extend_from_slice(field);
            }
        }
        variant.deferred.iter().for_each(|key| put_bytes(out, KEYS_FIELD, &[key]));
    }
}
