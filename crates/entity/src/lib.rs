//! Keys, values, indexes, queries and conflicts, with no I/O.
