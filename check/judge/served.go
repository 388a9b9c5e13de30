package judge

import (
	"strings"
	"time"

	"quorate/check/history"
)

// Served judges ordinary clients' operations during a span in which no fault
// was active. None that lies within the span may have been turned away, or
// left unanswered for as long as patience. A client that gave up sooner proves nothing.
func Served(ops []*history.Op, calm history.Span, patience time.Duration) *Violation {
	for _, op := range ops {
		for _, answer := range op.Answers {
			if op.Call < calm.From || answer.At > calm.To {
				continue
			}
			if success := op.Success(); answer.Stranger && answer.Code == history.Unknown {
				if op.Kind == history.Write && answer.OfCommit() && success != nil && success.At < answer.Sent && !outlastedItsClient(answer) {
					return broken(AtMostOnce, "A commit that had been acknowledged was not given its results again, while no fault was active.", op)
				}
				continue
			}
			if !failed(answer) || outlastedItsClient(answer) && time.Duration(answer.At-op.Call) < patience {
				continue
			}
			if answer.Rollback {
				return broken(HonestRollback, "This Rollback failed while no fault was active.", op)
			}
			return broken(Isolation, "This ordinary request of another project failed while no fault was active.", op)
		}
	}
	return nil
}

func failed(a history.Answer) bool {
	if a.Rollback {
		return a.Code != history.OK && !a.SaysCommitted()
	}
	return a.Code == history.Unavailable || a.Code == history.ResourceExhausted || a.Code == history.DeadlineExceeded || a.Code == history.Unknown
}

// outlastedItsClient reports whether a call failed at its client's deadline. The code alone does not show that: a
// Rollback gets UNKNOWN for any reason, and a commit without an id gets DEADLINE_EXCEEDED whenever it is left in doubt.
func outlastedItsClient(a history.Answer) bool {
	if a.Code == history.Unknown || a.Code == history.DeadlineExceeded && strings.Contains(a.Message, "may still commit") {
		return strings.Contains(a.Message, "deadline passed")
	}
	return a.Code == history.DeadlineExceeded
}
