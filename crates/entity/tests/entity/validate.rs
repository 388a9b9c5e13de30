//! Rows from a peer. That all which is written passes is asserted by `Replica`, in every test.

use std::collections::BTreeSet;

use quorate_entity::validate_row;

use crate::cost::{BY_FOLDER, mailbox, message};

#[test]
fn a_row_of_any_kind_is_refused_if_it_is_cut_short_or_under_a_strange_key() {
    let mut replica = mailbox(BY_FOLDER, 1);
    (2..10).for_each(|number| drop(replica.write([message(number)])));
    let kinds: BTreeSet<u8> = replica.rows.0.keys().map(|key| key[0]).collect();
    assert_eq!(kinds, BTreeSet::from(*b"ehior"));
    for (key, value) in &replica.rows.0 {
        assert!((0..value.len()).all(|length| validate_row(key, &value[..length]).is_err()), "{key:?}");
        assert!(
            validate_row(&[], value).is_err() && validate_row(&[&[0xff], &key[..]].concat(), value).is_err()
        );
    }
}
