# Bug 7020: the Dockerfile cannot find its training script

**Who found it.** We did, by reading what the Dockerfile's build is given, since no Docker engine was at hand.

**How it would show.** `docker build` would stop at `make fast`, because `scripts/train` does not exist in the image.

**The cause.** The Dockerfile went from `make build` to `make fast`, which runs that script. `.dockerignore` leaves out every file that it does not name, and nobody added this one.

**The fix.** `.dockerignore` names it.

**The test.** `make lint-scripts` fails if `make fast` runs a script that `.dockerignore` does not name. The Dockerfile has still never been built.
