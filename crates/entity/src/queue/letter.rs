//! A message to another group, as a client writes it and as the outbox keeps it: an `Entity` in normal form.

use std::borrow::Cow;

use quorate_protocol::GroupId;

use crate::error::{refuse, require};
use crate::message::{Content, Key, Value, field, wire};
use crate::write::{Change, Format, Verb};
use crate::{Corrupt, Invalid, Mutation, Scope, layout, limits, stored, tenant_of};

/// An entity of this kind is not stored, but sent.
pub const OUTBOX_KIND: &[u8] = b"__outbox__";

/// What a letter asks its receiver to do.
pub struct Letter<'a> {
    pub receiver: GroupId,
    key: Key<'a>,
    /// [`Verb::Upsert`] or [`Verb::Delete`], neither of which can be refused.
    pub(super) verb: Verb,
    /// As in [`Change::entity`].
    pub(super) entity: Cow<'a, [u8]>,
}

impl<'a> Letter<'a> {
    pub fn open(envelope: &'a [u8]) -> Result<Letter<'a>, Corrupt> {
        let open = || {
            let mut properties = stored::properties(envelope);
            let (name, value) = properties.next().filter(|_| properties.next().is_none())?;
            let (verb, key, entity) = match (name, Value::parse(value).ok()?.content?) {
                (b"upsert", Content::Entity(entity)) => {
                    (Verb::Upsert, wire::take_delimited(&mut { entity }, field::KEY)?, entity.into())
                }
                (b"delete", Content::Key(key)) => (Verb::Delete, key, stored::key_only(key).into()),
                _ => return None,
            };
            let key = Key::parse(key).ok()?;
            Some(Letter { receiver: key.group().ok()?, key, verb, entity })
        };
        open().ok_or(Corrupt("a queued message"))
    }

    /// Checks a client's letter as strictly as its mutation would be checked, since nobody hears of a refusal at its delivery.
    #[inline(never)]
    pub fn check(scope: Scope, sending: &Change) -> Result<(), Invalid> {
        let name = || sending.describe();
        require!(
            matches!(sending.verb, Verb::Insert | Verb::Upsert)
                && sending.is_verbatim()
                && sending.precondition.is_none(),
            "the message {} can only be inserted or upserted, with no mask, transform or base version",
            name()
        );
        let Ok(Letter { mut key, entity, receiver, .. }) = Letter::open(&sending.entity) else {
            refuse!(
                "the message {} must have exactly one property: \"upsert\" with an entity that has a complete key, or \"delete\" with a key",
                name()
            )
        };
        scope.check_unreserved(&mut key, true)?;
        require!(key.group()? == receiver, "the message {} is for another database", name());
        require!(
            !layout::is_letter(&layout::entity_row(&key)),
            "the message {} holds another message",
            name()
        );
        limits::check(&entity, Format::NEWEST)?
            .map_err(|excess| Invalid::Argument(excess.describe(&key.describe())))
    }

    pub fn project(&self) -> &'a [u8] {
        self.key.partition.unwrap_or_default().project
    }

    pub fn into_mutation(self) -> Mutation {
        let tenant = tenant_of(self.project());
        let (row, entity) = (layout::entity_row(&self.key).to_vec().into(), self.entity.into_owned().into());
        let change =
            Change { row, verb: self.verb, entity, mask: None, transforms: Vec::new(), precondition: None };
        Mutation::of(tenant, self.receiver, change)
    }
}
