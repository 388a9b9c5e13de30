package judge

import (
	"fmt"
	"slices"

	"quorate/check/history"
)

// Queue is the record of the messages from one group to another. Commit n, from 1 on,
// sends one that creates entity n, and others that set the receiver's "latest" to n.
type Queue struct {
	// Commits are in order. Only the last may be in doubt.
	Commits []*history.Op
	// Looks follow each other.
	Looks []Look
}

// Look is a current read of the receiver.
type Look struct {
	*history.Op
	Latest  int64
	Present []int64
	// Take, if any, has then deleted those that were present. A second delivery would bring them back.
	Take *history.Op
	// Overdue says that every message has had its time to arrive.
	Overdue bool
}

// Due returns the number of the last commit that was acknowledged.
func (q *Queue) Due() (last int64) {
	for i, commit := range q.Commits {
		if commit.Success() != nil {
			last = int64(i + 1)
		}
	}
	return last
}

// Judge returns the first violation, or nil.
func (q *Queue) Judge() *Violation {
	var latest int64
	// taken is false for an entity whose deletion is in doubt.
	taken := map[int64]bool{}
	for _, look := range q.Looks {
		if look.Latest < latest {
			return broken(Queues, fmt.Sprintf("The receiver has gone back from %d to %d.", latest, look.Latest), look.Op)
		}
		latest = look.Latest
		for i, commit := range q.Commits {
			n := int64(i + 1)
			isGone, mayBeGone := taken[n]
			why := ""
			switch isPresent := slices.Contains(look.Present, n); {
			case commit.Denial() != nil:
				if isPresent || n == latest {
					why = "has arrived, although its commit was refused"
				}
			case isPresent && isGone:
				why = "has arrived twice"
			case !isPresent && !mayBeGone && (n <= latest || slices.ContainsFunc(look.Present, func(other int64) bool { return other > n })):
				why = "is missing, although a later one has arrived"
			}
			if look.Overdue && n > latest && commit.Success() != nil {
				why = "has not been delivered by a healthy majority"
			}
			if why != "" {
				return broken(Queues, fmt.Sprintf("Message %d %s.", n, why), commit, look.Op)
			}
			if look.Take != nil && slices.Contains(look.Present, n) {
				taken[n] = look.Take.Success() != nil
			}
		}
	}
	return nil
}
