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

// CountPardons counts the answers in a group's record that pass only by a pardon.
func CountPardons(ops []*history.Op) {
	for _, op := range ops {
		for i, answer := range op.Answers {
			if pardon := pardonFor(op, answer, op.Answers[:i]); pardon != nil && !isRegular(op, answer) {
				pardon.Use()
			}
		}
	}
}

func acceptable(op *history.Op, answer history.Answer, before []history.Answer) bool {
	return isRegular(op, answer) || pardonFor(op, answer, before) != nil
}

// isRegular reports whether any client must expect this answer.
func isRegular(op *history.Op, answer history.Answer) bool {
	switch {
	case answer.Rollback:
		// After any other code, some official client runs the transaction again, or reports it as refused.
		// The last two are what a client makes of a broken connection, and of its own time-out.
		return answer.Code == history.OK || answer.SaysCommitted() ||
			answer.NoReply && (answer.Code == history.Unavailable || answer.Code == history.DeadlineExceeded)
	case answer.Code == history.AlreadyExists:
		return requires(op, history.Absent)
	case answer.Code == history.NotFound:
		return requires(op, history.Present)
	}
	return answer.Code == history.OK || answer.Code.Retryable()
}

// pardonFor returns what lets an answer pass that is not regular, or nil.
func pardonFor(op *history.Op, answer history.Answer, before []history.Answer) *history.Pardon {
	is := func(code history.Code) bool { return answer.Code == code }
	isRefusal := is(history.InvalidArgument) || is(history.FailedPrecondition) || is(history.Unimplemented)
	switch {
	case is(history.Unknown) && answer.Stranger:
		return history.StrangersUnknown
	case answer.Rollback && is(history.Unknown):
		return history.RollbackUnknown
	case answer.Rollback && answer.DoubtsItsReads():
		return history.RollbackDoubts
	case answer.Rollback:
		return nil
	case op.Excuse == history.Expensive && is(history.InvalidArgument) && answer.NamesLimit():
		return history.TooExpensive
	case op.Excuse == history.Irregular && isRefusal:
		return history.AgainstTheRules
	case op.Excuse == history.Forged && (isRefusal || is(history.Unknown)):
		return history.ForgedID
	case is(history.Unknown) && op.Library == history.Java && saysInDoubt.MatchString(answer.Message):
		return history.JavasUnknown
	case is(history.FailedPrecondition) && op.ReadTime != 0:
		return history.PastIsGone
	case is(history.InvalidArgument) && slices.ContainsFunc(before, func(earlier history.Answer) bool { return explains(earlier, answer) }):
		return history.RolledBackBefore // Datastore answers so too.
	}
	return nil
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
