# Bug 217: cancelled calls use up all ids

## How it showed

One connection that cancelled its calls of `AllocateIds` used up 200,000 blocks of ids in ten seconds. At that rate all would be gone in a
day, and the counter would then have begun again.

## The cause

A worker fetched a block within its client's call. Cancelling the call dropped the block, but not the commit that had taken it.

## The fix

A task of its own fetches the block, and fills the worker's stock whether or not the caller is still there. After the last block,
`AllocateIds` fails.

## The test

`cancelled_calls_waste_no_blocks_of_ids` and `the_counter_of_ids_ends_instead_of_beginning_again`.

## The cost

None.
