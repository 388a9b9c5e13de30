package judge

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"quorate/check/history"
)

// unlocking is how long after its answer a transaction over several groups may still hold locks, while no fault is active.
const unlocking = 3 * time.Second

// Unrivalled requires a rival in the record for each transaction that was aborted within a span without faults.
func Unrivalled(ops []*history.Op, calm history.Span) *Violation {
	for _, op := range ops {
		abort, begun := op.Denial(), cmp.Or(op.Begun, op.Call)
		if abort == nil || abort.Code != history.Aborted || begun < calm.From || abort.At > calm.To {
			continue
		}
		isRival := func(other *history.Op) bool {
			return other != op && other.Kind == history.Write && other.Call <= abort.At && endOf(other) >= begun && conflicts(op, other)
		}
		if slices.ContainsFunc(ops, isRival) {
			continue
		}
		// A Rollback that doubts its reads needs a rival as a commit does. The record of one on its own does not say when they were made.
		if abort.DoubtsItsReads() && op.Kind == history.Write || !slices.ContainsFunc(op.Answers, givesUp) {
			return broken(NoFalseConflicts, "This was aborted while no fault was active, and the record has no rival.", op)
		}
		history.ClientGaveUp.Use()
	}
	return nil
}

// givesUp reports whether the client itself has ended the transaction, by a Rollback, by leaving its commit, or by leaving its gateway.
func givesUp(answer history.Answer) bool {
	return answer.Rollback || answer.Stranger || answer.NoReply || outlastedItsClient(answer)
}

// endOf returns the time after which a write is in nobody's way.
func endOf(write *history.Op) int64 {
	answer := cmp.Or(write.Success(), write.Denial())
	if answer == nil {
		return lastChance(write)
	} else if history.IsBank(write.Group) {
		return answer.At + int64(unlocking)
	}
	return answer.At
}

// conflicts follows docs/limits.md. In one group a rival must change what was looked up, or a queried kind. Across groups it may also hold a lock.
func conflicts(op, rival *history.Op) bool {
	if op.Kind != history.Write {
		return true // A read that has failed does not say what it was for.
	}
	if history.IsBank(op.Group) {
		_, sums := op.Reads[history.Total]
		isShared := func(branch string) bool { return op.In(branch) != nil || op.AsRead().In(branch) != nil }
		return sums || len(op.Scans) > 0 || slices.ContainsFunc(rival.Branches(), isShared)
	}
	for _, cells := range []history.Cells{rival.Writes, rival.Adds} {
		for cell := range cells {
			if _, isRead := op.Reads[cell]; rival.Denial() == nil && (isRead || len(op.Scans) > 0 && strings.HasPrefix(cell, history.ItemPrefix)) {
				return true
			}
		}
	}
	return false
}
