# Bug 4500: the check leaves a region dark

**Who found it.** A run of the check with standstills alone, seed 984742546.

**How it showed.** A node had no majority in reach 90 s after the heal. The log of faults has `dark us-west` 0.1 ms before the last `heal`, and each is a process of its own.

**The cause.** A standstill darkened its region in the background, so the storm could end and heal first.

**The fix.** The storm waits until the region is dark. No test forces that race.
