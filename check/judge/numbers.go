package judge

import (
	"fmt"

	"quorate/check/history"
)

// Numbers is the record of the commits that take numbers from one root. Commit n, from 1 on, gives entity n a number.
type Numbers struct {
	// Commits has nil for one that was never sent.
	Commits  []*history.Op
	Censuses []Census
}

// Census is a current read of the root's counter, and of each entity's number.
type Census struct {
	*history.Op
	Counter int64
	Numbers map[int64]int64
}

// Judge returns the first violation, or nil.
func (n *Numbers) Judge() *Violation {
	known := map[int64]int64{}
	for _, census := range n.Censuses {
		owners := map[int64]int64{}
		for id, number := range census.Numbers {
			if earlier, isKnown := known[id]; isKnown && earlier != number {
				return broken(DenseNumbers, fmt.Sprintf("Entity %d has had the numbers %d and %d.", id, earlier, number), census.Op)
			} else if other, isTaken := owners[number]; isTaken {
				return broken(DenseNumbers, fmt.Sprintf("Entities %d and %d both have the number %d.", other, id, number), census.Op)
			} else if number < 1 || number > census.Counter {
				return broken(DenseNumbers, fmt.Sprintf("Entity %d has the number %d, and the counter is %d.", id, number, census.Counter), census.Op)
			}
			known[id], owners[number] = number, id
		}
		if int64(len(owners)) != census.Counter {
			return broken(DenseNumbers, fmt.Sprintf("Only %d entities have a number, and the counter is %d.", len(owners), census.Counter), census.Op)
		}
		for i, commit := range n.Commits {
			if commit == nil {
				continue
			}
			_, isPresent := census.Numbers[int64(i+1)]
			if success := commit.Success(); isPresent && commit.Denial() != nil {
				return broken(AbortedIsFinal, "A commit that was refused has taken a number.", commit, census.Op)
			} else if !isPresent && success != nil && success.At < census.Call {
				return broken(DenseNumbers, "A commit that was acknowledged has taken no number.", commit, census.Op)
			}
		}
	}
	for a, first := range known {
		for b, second := range known {
			earlier, later := n.Commits[a-1], n.Commits[b-1]
			if success := earlier.Success(); first > second && success != nil && success.At < later.Call {
				return broken(DenseNumbers, fmt.Sprintf("A commit has the number %d, and a later one has %d.", first, second), earlier, later)
			}
		}
	}
	return nil
}
