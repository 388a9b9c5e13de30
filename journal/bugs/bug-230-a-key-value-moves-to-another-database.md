# Bug 230: a key value moves to another database

2027-01-02

## How it showed

An entity in a named database stored a reference to the default database, and read back one to its own.

## The cause

Every key of the request's project had an empty database filled in. But that is the default database's name.

## The fix

In a value, the database is filled in only if the key names no project either. The keys of entities, ancestors and operands of `__key__` stay lenient, because they can only be the request's own.

## The test

`a_key_value_that_names_the_default_database_keeps_it`.

## The cost

A program that relied on the old rule must now name the database in its references.
