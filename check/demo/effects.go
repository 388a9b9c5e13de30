package demo

import (
	"fmt"
	"strings"
	"sync/atomic"
)

// Effects counts how often the faults of disks reached the store. They depend on how it uses its
// files, so a change to the store could make them harmless, and the check would then pass for nothing.
type Effects struct {
	powerCuts, fullDisks, damage tally
	// restarts are the starts after which a node's number of workers was changed.
	restarts atomic.Int64
	// moves are those of a partition between two workers of a running node.
	moves    atomic.Int64
	mustMove bool
}

// tally is a number of faults, and how many of them had an effect.
type tally struct{ tried, effective atomic.Int64 }

func (t *tally) count(effective bool) {
	t.tried.Add(1)
	if effective {
		t.effective.Add(1)
	}
}

func (t *tally) String() string { return fmt.Sprintf("%d of %d", t.effective.Load(), t.tried.Load()) }

// isHarmless reports whether so many faults have had no effect that chance cannot explain it.
func (t *tally) isHarmless() bool { return t.tried.Load() >= 100 && t.effective.Load() == 0 }

func (e *Effects) String() string {
	return fmt.Sprintf("%s power cuts tore the vote log, %s full disks refused a write, %s damaged files were noticed, %d starts had a new number of workers, and partitions changed workers at least %d times",
		&e.powerCuts, &e.fullDisks, &e.damage, e.restarts.Load(), e.moves.Load())
}

// Check fails if a kind of fault has been injected often and never had an effect.
func (e *Effects) Check() error {
	if e.powerCuts.isHarmless() || e.fullDisks.isHarmless() || e.damage.isHarmless() {
		return fmt.Errorf("a kind of fault no longer reaches the store, so the check must be adapted: %s", e)
	}
	if e.mustMove && e.moves.Load() == 0 {
		return fmt.Errorf("no partition has moved, so the check must be adapted: %s", e)
	}
	return nil
}

func isVoteLog(name string) bool {
	return strings.HasPrefix(name, "votes-") && strings.HasSuffix(name, ".log")
}
