package judge

import (
	"testing"

	"quorate/check/history"
)

func entered(op *history.Op, id, version int64, branches ...string) *history.Op {
	op.Group, op.ID, op.Adds, op.Answers[0].Results = "test-bank-1", id, cells{}, []history.Result{{Version: version}}
	for _, branch := range branches {
		op.Adds[history.At(history.Count, branch)] = 1
	}
	return op
}

func audited(saw cells, a, b int64) *history.Op {
	audit := read(8, 9, saw)
	saw["count@a"], saw["count@b"], audit.Logs = 1, 1, map[string][]int64{"a": {a}, "b": {b}}
	return audit
}

// Bug 3650.
func TestALaterWriteToWhatWasReadHasAHigherVersion(t *testing.T) {
	for version, legal := range map[int64]bool{99: false, 101: true} {
		violation := Group([]*history.Op{
			entered(write(0, 1, history.OK, cells{"note@b": history.Absent}, cells{"note@a": 1}), 1, 100, "a"),
			entered(write(2, 3, history.OK, nil, cells{"note@b": 2}), 2, version, "b"),
			audited(cells{"note@a": 1, "note@b": 2}, 1, 2),
		}, false)
		if (violation == nil) != legal || !legal && violation.Promise != Versions {
			t.Errorf("with the version %d: got %v", version, violation)
		}
	}
}

// Bug 3053.
func TestOneReplyShowsAWholeTransaction(t *testing.T) {
	for replies, legal := range map[int]bool{1: false, 2: true} {
		half := read(1, 2, cells{"note@a": 1, "note@b": history.Absent})
		half.Loose, half.Replies = true, replies
		violation := Group([]*history.Op{
			entered(write(0, 3, history.OK, nil, cells{"note@a": 1, "note@b": 1}), 1, 100, "a", "b"),
			half, audited(cells{"note@a": 1, "note@b": 1}, 1, 1),
		}, false)
		if (violation == nil) != legal || !legal && violation.Promise != Atomic {
			t.Errorf("in %d replies: got %v", replies, violation)
		}
	}
}
