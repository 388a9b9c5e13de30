# Bug 1521: an id of another release is told that nothing was done

## How it showed

By reading. A transaction's id begins with a version, and any other version got `INVALID_ARGUMENT`, with "Nothing was done". A client can hold an id
across an upgrade, and its commit may have applied. ndb runs a transaction again if its `Rollback` gets that code ([bug 304](bug-304-ndb-applies-a-transaction-twice.md)).

## The fix

The ids that nodes issue keep version 3, with the same bytes and the same hidden group, so those of `c64d4c4` are still settled. Gateways' ids have version 4.
`Handle::parse` tests the check before the version. An id with a good check that it cannot read gets `UNKNOWN`.

## The test

`an_id_of_the_first_release_is_still_good_and_one_of_any_other_version_is_not_called_malformed`.
