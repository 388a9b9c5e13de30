package hostile

import (
	"slices"

	"quorate/check/history"
)

// This file states the exception that docs/guarantees.md makes to promises 8 and 10, for a client
// that sends commits for two different groups under one transaction id.

// homeNode is the node that began a transaction.
type homeNode struct {
	name string
	// calm means that no fault has been active since before the transaction began.
	calm             bool
	mayHaveRestarted func() bool
}

// sentCommit is the answer to a commit, and a time before which that commit had not been sent.
type sentCommit struct {
	sent   int64
	answer history.Answer
}

// mayAbortSecond reports whether a second commit may be aborted by the node and at the time of this answer,
// although the first commit applies. firstSent is when the first was sent, or zero if it never was.
// During faults the check cannot tell whether other nodes could reach the home, but the home can always reach itself.
func (h homeNode) mayAbortSecond(firstSent int64, second history.Answer) bool {
	return !h.calm && firstSent != 0 && firstSent < second.At && (second.Node != h.name || h.mayHaveRestarted())
}

// repeatsAbort reports whether answer is a successful Rollback or an aborted read that only repeats what
// a node decided about one of the second commits. Only that node knows of the decision, unless it is the
// restarted home, to which all nodes pass their calls.
func (h homeNode) repeatsAbort(answer history.Answer, firstSent int64, seconds []sentCommit) bool {
	if !(answer.Rollback && answer.Code == history.OK) && !(answer.Read && answer.Code == history.Aborted) {
		return false
	}
	return slices.ContainsFunc(seconds, func(second sentCommit) bool {
		// The last two are what a client sees when the ABORTED does not reach it. The node may then have decided later.
		mayBeAborted := slices.Contains([]history.Code{history.Aborted, history.Unavailable, history.DeadlineExceeded}, second.answer.Code)
		decided := history.Answer{Node: second.answer.Node, At: answer.At}
		if second.answer.Code == history.Aborted {
			decided.At = min(answer.At, second.answer.At)
		}
		return mayBeAborted && second.sent < answer.At && h.mayAbortSecond(firstSent, decided) &&
			(answer.Node == decided.Node || h.mayHaveRestarted())
	})
}

// falselyDenies reports whether answer says that the transaction never commits, although a commit that was first sent at
// firstSent has applied, and the exception does not allow that. A read is taken to be of another group than that commit.
func (h homeNode) falselyDenies(answer history.Answer, firstSent int64, seconds []sentCommit) bool {
	switch {
	case h.repeatsAbort(answer, firstSent, seconds):
		return false
	case answer.Rollback:
		return answer.Code == history.OK
	case answer.Code != history.Aborted:
		return false
	case answer.Read:
		return firstSent >= answer.At || !h.mayHaveRestarted()
	}
	return !h.mayAbortSecond(firstSent, answer)
}
