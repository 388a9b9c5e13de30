# Bug 6404: installing a new release leaves the old one

**Who found it.** An independent test of what the project assumes about its surroundings.

**How it showed.** Every release called itself 0.1.0. So apt said that it had the newest version, pip kept the old wheel, and both exited 0.

**The fix.** The version is `0.FORMAT.COMMITS`. `--version`, the metric `quorate_info` and all three packages have it. Maturin takes a wheel's version from `Cargo.toml`, so `scripts/dist` packs the wheel again.
A shallow clone would count too few commits, and a tree without `.git` has none. Their binaries have a count of 0, and `make dist` refuses them unless it is given the count.

**The options.** Raising the number in `Cargo.toml` by hand can be forgotten, which is this bug, and it rebuilds every crate. A commit's date can go backwards after a rebase.

**The test** is `the_version_rises_with_the_format_and_with_every_commit`. `tests/packages` compares the packages' versions with their binary's.

**The cost.** The count rises only along one line of history, so releases must come from one branch.
