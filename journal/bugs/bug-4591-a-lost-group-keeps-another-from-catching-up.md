# Bug 4591: a lost group keeps another from catching up

**Found by** the simulator, with seed 11819.

**How it showed.** With one place for catching up, a replica stayed behind in a sound group for 30 s after all faults had ended.

**The cause.** A lost group kept that place until it was stranded, which takes five rounds of fetches. Each change between catching up and a repair began the count again.

**The fix.** A group that has asked every peer in vain stays admitted, but no longer counts towards the window.

**The test.** The script `a_lost_group_keeps_no_other_from_catching_up`.

**The cost.** Lost groups come into memory sooner.
