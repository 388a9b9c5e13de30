# Bug 7090: a chosen copy stops again

**This bug is open, and has no test that shows it reliably.** No data was lost.

**Found by** `a_killed_cluster_of_version_11_opens_with_all_that_it_had`, once, at `b2f5a414`. The build was lightly optimized, and over a hundred threads competed for 32 cores.

**What happened.** The test chose us-central's copy of a group whose replicas differ, and read the right value from it. Within about a second, all four peers had been overruled, and one had taken the copy. But the chosen replica had stopped again, as `Undecided` at the old fork. The other three then had no source that they would use, and `verify` still failed a minute later.

**What is known.** The chosen replica must have had an account with the old copy that was not marked as overruled. `a_question_does_not_overtake_an_order` closes one way to that, and reading found no other. Once it is stopped, only a majority with its copy would let it serve again.

**What might mend it.** While its order is recent, the chosen replica could ignore the accounts of the peers that have not confirmed that order. That was not tried. Giving the order again should end the stop, by the code, but that was not tried on this cluster either.
