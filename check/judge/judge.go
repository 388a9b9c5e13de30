// Package judge decides whether one group's record keeps the promises of
// docs/guarantees.md. It sees nothing but the record.
package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/check/history"
)

// Promise names what a violation broke.
type Promise string

// The promises, in the words of docs/guarantees.md.
const (
	Durable          Promise = "an acknowledged write is never lost"
	OneOrder         Promise = "every replica applies the same writes in the same order"
	Serializable     Promise = "transactions are strictly serializable"
	Atomic           Promise = "a transaction applies in all of its groups or in none"
	RightTotals      Promise = "no total over several groups is wrong"
	UniqueValues     Promise = "a value that transactions keep unique across groups is unique"
	NoLateWrites     Promise = "a write whose call has ended never applies after one that was sent later"
	CurrentReads     Promise = "a current read reflects every write acknowledged before it"
	NoGoingBack      Promise = "once a current read has seen a write, every later one does"
	CommittedPrefix  Promise = "a read shows a committed prefix of the log"
	RetryableErrors  Promise = "failures are retryable errors"
	AbortedIsFinal   Promise = "an aborted or refused transaction never commits"
	AtMostOnce       Promise = "a commit applies once, however often it is sent"
	HonestRollback   Promise = "Rollback succeeds exactly for a transaction that never commits, if a majority can tell"
	IntactData       Promise = "what is read is what was written"
	Progress         Promise = "a healthy majority makes progress"
	ExactQueries     Promise = "a query or an aggregation returns exactly what matches"
	SameAnswers      Promise = "an answer does not depend on the replica that gives it"
	NoFalseConflicts Promise = "a transaction commits if nothing that it read has changed"
	Isolation        Promise = "an expensive request delays nobody outside its own group"
	NoDivergence     Promise = "the replicas never report a difference among themselves"
	FreshIDs         Promise = "an allocated id is new, and not a reserved one"
	Versions         Promise = "versions rise, are the same everywhere, and decide conditional writes"
	WholeScans       Promise = "a scan lists each group that had an entity when it began"
	ReadTimes        Promise = "a read_time names the group's last version up to then"
	Restores         Promise = "a restore gives each group as it was"
	Watches          Promise = "a watch misses nothing, and reports only confirmed versions, which rise"
	Changes          Promise = "queries by version give every change and deletion since"
	Queues           Promise = "a message is delivered exactly if its commit applies, once and in order"
	DenseNumbers     Promise = "the numbers that commits take rise, and have no gap and no double"
	Expiry           Promise = "an entity is deleted once it has expired, and no other"
	// Undecided is no promise of the store's. A record that cannot be judged fails too.
	Undecided Promise = "the record can be judged"
)

// Violation is a broken promise, with the few operations that show it.
type Violation struct {
	Promise  Promise
	Why      string
	Evidence []*history.Op
}

func broken(promise Promise, why string, evidence ...*history.Op) *Violation {
	return &Violation{promise, why, evidence}
}

func (v *Violation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "BROKEN: %s\n%s\n", v.Promise, v.Why)
	for _, op := range v.Evidence {
		fmt.Fprintf(&text, "  %s\n", op)
	}
	return text.String()
}

// Group judges all that was recorded of one group, and returns the first
// violation or nil. Cells start absent, or unknown if the group was preloaded.
func Group(ops []*history.Op, preloaded bool) *Violation {
	var violation *Violation
	onCells := withoutProbes(ops)
	if isBank(ops) {
		violation = judgeBank(onCells)
	} else if slices.ContainsFunc(ops, func(op *history.Op) bool { return op.ID != 0 || op.SawLog() }) {
		violation = replay(onCells)
	} else {
		violation = search(onCells, preloaded)
	}
	// A contradiction between answers explains whatever else was found, but a
	// merely unretryable error must not hide a wrong answer.
	for _, op := range ops {
		if contradiction := checkConsistentAnswers(op); contradiction != nil {
			return contradiction
		}
		if violation == nil {
			violation = checkRetryable(op)
		}
	}
	return violation
}

func withoutProbes(ops []*history.Op) []*history.Op {
	return slices.DeleteFunc(slices.Clone(ops), func(op *history.Op) bool { return op.Kind == history.Probe })
}

// Failed judges the last try of an operation that had to succeed, and did not.
func Failed(op *history.Op) *Violation {
	why := "This request failed again and again, in a region of a healthy majority."
	promise := Progress
	if op.Answers[0].Rollback {
		promise = HonestRollback
	}
	return cmp.Or(checkConsistentAnswers(op), checkRetryable(op), broken(promise, why, op))
}

// Unchanged judges a later read of a group to which nothing more can commit.
func Unchanged(before, after *history.Op) *Violation {
	if after.Reads.String() != before.Reads.String() || !slices.Equal(after.Log, before.Log) || !maps.EqualFunc(after.Logs, before.Logs, slices.Equal) {
		return broken(Durable, "The group changed while nobody wrote to it.", before, after)
	}
	return nil
}
