# Bug 3066: rolling reboots under load fail operations

**This bug is open.**

**Who found it.** The benchmarks.

**How it showed.** At 70% of saturation, rolling reboots failed up to 38,732 operations in two runs of three, and a power cut 586.

**The cause.** Each group needs a fence after its leader's reboot, and [the cores are short](../protocol/when-the-cores-are-short.md) for those beside the load.

**What is left.** That entry says what was tried. Nothing has been since.

**No test shows it.** It takes minutes of load near saturation.
