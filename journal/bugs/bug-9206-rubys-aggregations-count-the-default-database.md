# Bug 9206: Ruby's aggregations count the default database

**Found by** an independent test of the clients.

**How it showed.** In a named database, a query had 3 results, and its count was the default database's 7.

**The cause.** Ruby's client leaves `database_id` out of an aggregation, and names the database only in `google-cloud-resource-prefix`.

**The fix.** The port completes an aggregation without a database from that header.

**The test** is `an_aggregation_without_a_database_counts_the_one_that_its_header_names`.

**The cost.** None.
