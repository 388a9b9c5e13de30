package judge

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"quorate/check/history"
)

// checkConsistentAnswers holds the answers to one operation against each other.
func checkConsistentAnswers(op *history.Op) *Violation {
	success := op.Success()
	if success != nil && op.Denial() != nil {
		return committedThoughDenied(op)
	}
	for _, answer := range op.Answers {
		if answer.Code == history.Malformed {
			return broken(IntactData, answer.Message, op)
		}
		if answer.SaysCommitted() && slices.ContainsFunc(op.Answers, invitesSecondRun) {
			return broken(AbortedIsFinal, "Rollback was told that the transaction has committed, and another call that it never does.", op)
		}
		if answer.Code == history.OK && answer.OfCommit() && (!maps.Equal(answer.Sums, success.Sums) || !slices.Equal(answer.Results, success.Results)) {
			return broken(AtMostOnce, "The same commit gave two different results.", op)
		}
	}
	return nil
}

func invitesSecondRun(answer history.Answer) bool {
	return answer.Code == history.Aborted || answer.Rollback && answer.Code == history.OK
}

func committedThoughDenied(op *history.Op, witnesses ...*history.Op) *Violation {
	promise := AbortedIsFinal
	if op.Denial().Rollback {
		promise = HonestRollback
	}
	why := "The client was told that this write would never commit, and it did."
	return broken(promise, why, append([]*history.Op{op}, witnesses...)...)
}

// checkRetryable refuses every error that a client would not know to retry,
// except those that the request itself earned.
func checkRetryable(op *history.Op) *Violation {
	for i, answer := range op.Answers {
		if !acceptable(op, answer, op.Answers[:i]) {
			return broken(RetryableErrors, fmt.Sprintf("A valid request was answered with %s.", answer.Code), op)
		}
	}
	return nil
}

var saysInDoubt = regexp.MustCompile("may apply twice|applies twice|may have been written|may have committed")

func acceptable(op *history.Op, answer history.Answer, before []history.Answer) bool {
	if answer.Rollback {
		// After any other code, some official client runs the transaction again, or reports it as refused.
		// The last two are what a client makes of a broken connection, and of its own time-out.
		return answer.Code == history.OK || answer.Code == history.Unknown ||
			answer.DoubtsItsReads() ||
			answer.NoReply && (answer.Code == history.Unavailable || answer.Code == history.DeadlineExceeded)
	}
	if excused(op.Excuse, answer) {
		return true
	}
	switch answer.Code {
	case history.Unknown:
		// Java would send a commit in doubt again after any other code.
		return answer.Stranger || op.Library == history.Java && saysInDoubt.MatchString(answer.Message)
	case history.AlreadyExists:
		return requires(op, history.Absent)
	case history.NotFound:
		return requires(op, history.Present)
	case history.FailedPrecondition:
		return op.ReadTime != 0 // No region has that state any more.
	case history.InvalidArgument:
		// Datastore's answer to a commit of a transaction that was rolled back.
		return slices.ContainsFunc(before, func(earlier history.Answer) bool { return explains(earlier, answer) })
	}
	return answer.Code == history.OK || answer.Code.Retryable()
}

// excused reports whether a hostile client's request has earned this refusal.
func excused(excuse history.Excuse, answer history.Answer) bool {
	refusals := []history.Code{history.InvalidArgument, history.FailedPrecondition, history.Unimplemented}
	switch excuse {
	case history.Expensive:
		return answer.Code == history.InvalidArgument && answer.NamesLimit()
	case history.Irregular:
		return slices.Contains(refusals, answer.Code)
	case history.Forged:
		return slices.Contains(refusals, answer.Code) || answer.Code == history.Unknown
	}
	return false
}

// explains reports whether an earlier answer accounts for a commit's INVALID_ARGUMENT. A Rollback
// in doubt may have reached the transaction's node, so it does if the refusal says just that.
func explains(earlier, refusal history.Answer) bool {
	inDoubt := slices.Contains([]history.Code{history.Unknown, history.Unavailable, history.DeadlineExceeded}, earlier.Code)
	return earlier.Rollback && (earlier.Code == history.OK || earlier.DoubtsItsReads() || inDoubt && strings.Contains(refusal.Message, "rolled back"))
}

func requires(op *history.Op, value int64) bool {
	return op.Kind == history.Write && slices.Contains(slices.Collect(maps.Values(op.Reads)), value)
}
