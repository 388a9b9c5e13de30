# Bug 2483: two slow regions stop the others' catching up

**How it showed.** One of 20,000 fresh seeds made no progress beside an ailing minority: `quorate-sim trace 1799437773317 --shrink`, at `c6a097f1`. Two healthy replicas took a group's state from the third, with six seconds between pages, and served it to nobody meanwhile.
That breaks promise 12. No answer was wrong.

**The cause.** Since `5769b962`, a delay that the links to two regions share is taken to arise at this one, and holds back the fetches from every peer. But two regions may both be slow.

**The fix.** The delay of a peer that says that it is unwell does not count. A region that is slow for everybody knows that, and the peers of one whose own link is narrow stay well.
To ask for three such links would not do, because a network that queues each connection apart delays only the busiest.

**The test** is the script `catch_up/two_slow_regions_do_not_hold_up_a_transfer_from_a_third`.
