//! Deleted data that a store finds by itself, although whoever left it has forgotten it.

use std::time::Duration;

use quorate_entity::pb::value::ValueType;
use quorate_entity::{Catalog, pb};

use crate::fixture::{Fixture, deletion, delivery, entry_of, eventually, group, key};
use crate::indexes::rows;
use crate::rechecks::{advance, confirm, copy_of, purge, undo_bytes};

#[test]
fn a_quiet_group_that_keeps_a_deleted_value_is_named_until_it_is_confirmed() {
    for (size, is_restarted) in [(1000, false), (1000, true), (200_000, true)] {
        let mut disk = Fixture::new();
        (1..=2).for_each(|user| disk.apply(user, delivery(user, 1, size)));
        advance(&disk, &[deletion(1, 1)], 1);
        disk.store.checkpoint().unwrap();
        if is_restarted {
            disk = disk.reopen();
            disk.store.erase_within(Duration::from_secs(1));
        }
        for _ in 0..2 {
            eventually("the group is named", || disk.store.take_unconfirmed_groups() == [group(1)].into());
        }
        assert!(undo_bytes(&disk) > size);
        confirm(&disk);
        eventually("the value has gone", || undo_bytes(&disk) == 0);
    }
}

#[test]
fn the_rows_of_a_dropped_index_go_although_nobody_asks() {
    const MESSAGES: i64 = 500;
    let source = Fixture::new();
    let by_words = "indexes: [{kind: Message, ancestor: yes, properties: [{name: words}]}]";
    source.store.set_catalog(Catalog::from_yaml(by_words).unwrap()).unwrap();
    let value = |value| pb::Value { value_type: Some(value), ..Default::default() };
    for message in 1..=MESSAGES {
        let values = (0..200).map(|word| value(ValueType::StringValue(format!("{word:0200}")))).collect();
        let properties = [("words".into(), value(ValueType::ArrayValue(pb::ArrayValue { values })))].into();
        let entity = pb::Entity { key: Some(key(1, Some(message))), properties };
        source.apply(1, entry_of(pb::mutation::Operation::Upsert(entity)));
    }
    // This is too much for the index, which the source begins to clear. Nothing tells the copy of that.
    source.apply(1, purge(1..=MESSAGES));
    let disk = copy_of(&source, |page| page).reopen();
    disk.store.erase_within(Duration::from_secs(1));
    eventually("the index has gone", || rows(&disk, 1) < 2 * MESSAGES as usize);
}
