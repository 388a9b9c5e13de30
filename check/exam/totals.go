package exam

import (
	"fmt"
	"slices"

	"quorate/check/history"
	"quorate/check/judge"
)

// Totals count what has been judged.
type Totals struct {
	Rounds, Groups int
	// Reads and Snapshots count only those that were answered.
	Reads, Snapshots int
	// Past counts the snapshots that had a read_time, and PastRefused such reads that were refused for good.
	Past, PastRefused           int
	Committed, Refused, InDoubt int
	// Resent, RolledBack and Disowned count writes that also appear above.
	Resent, RolledBack, Disowned int
	FailedReads                  int
	// Probes counts the hostile clients' reads that were answered, or refused for good.
	Probes int
	// Spanning counts what has been done to several of a bank's groups at once, by its kind and its fate.
	Spanning map[string]int
}

// Operations is the number that were held against the model.
func (t Totals) Operations() int {
	return t.Reads + t.Snapshots + t.Committed + t.Refused + t.InDoubt + t.Probes
}

func (t Totals) String() string {
	return fmt.Sprintf("%d operations on %d groups: %d current reads, %d snapshot reads, %d hostile reads, %d commits, %d refused, %d in doubt "+
		"(%d sent again, %d rolled back, %d told that nothing was written); %d more reads failed; %d reads at a read_time were answered, and %d refused", t.Operations(), t.Groups, t.Reads, t.Snapshots, t.Probes,
		t.Committed, t.Refused, t.InDoubt, t.Resent, t.RolledBack, t.Disowned, t.FailedReads, t.Past, t.PastRefused)
}

// Add counts one group's record.
func (t *Totals) Add(ops []*history.Op) {
	t.Groups++
	t.addSpanning(ops)
	judge.CountPardons(ops)
	for _, op := range ops {
		if op.ReadTime != 0 && op.Success() != nil {
			t.Past++
		} else if op.ReadTime != 0 && !op.Last().Code.Retryable() {
			t.PastRefused++
		}
		switch succeeded := op.Success() != nil; {
		case op.Kind == history.Write:
			t.addWrite(op)
		case op.Answers[0].Rollback: // It is no read.
		case op.Kind == history.Probe && (succeeded || !op.Answers[0].Code.Retryable()):
			t.Probes++
		case !succeeded:
			t.FailedReads++
		case op.Kind == history.Read:
			t.Reads++
		default:
			t.Snapshots++
		}
	}
}

func (t *Totals) addSpanning(ops []*history.Op) {
	if t.Spanning == nil {
		t.Spanning = map[string]int{}
	}
	for _, op := range ops {
		isWrite, isWhole := len(op.Branches()) > 1, !op.Loose && (op.Global || len(op.Reads) > 1)
		switch {
		case !history.IsBank(op.Group) || !isWrite && !isWhole:
		case op.InDoubt() && slices.ContainsFunc(ops, func(read *history.Op) bool { return read.Lists(op.ID) }):
			t.Spanning["in doubt and applied"]++
		case op.InDoubt() && !op.Disowned():
			t.Spanning["in doubt and not applied"]++
		case op.Success() == nil:
			t.Spanning["failed "+string(op.Kind)]++
		case op.Kind == history.Write:
			t.Spanning[op.How]++
		case op.ReadTime != 0:
			t.Spanning["read at a read_time"]++
		default:
			t.Spanning["read in a transaction"]++
		}
	}
}

func (t *Totals) addWrite(op *history.Op) {
	switch denial := op.Denial(); {
	case op.InDoubt():
		t.InDoubt++
		if op.Disowned() {
			t.Disowned++
		}
	case denial == nil:
		t.Committed++
	default:
		t.Refused++
		if denial.Rollback {
			t.RolledBack++
		}
	}
	if len(op.Answers) > 1 && op.Answers[0].OfCommit() && op.Answers[1].OfCommit() {
		t.Resent++
	}
}
