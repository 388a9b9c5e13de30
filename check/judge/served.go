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
				history.CalmStranger.Use()
				continue
			}
			if answer.Code == history.FailedPrecondition && history.TimeOf(op.ReadTime).UnixNano() >= calm.From {
				return broken(ReadTimes, "A read_time was refused, although no fault has been active since.", op)
			}
			if !failed(answer) {
				continue
			}
			if outlastedItsClient(answer) && time.Duration(answer.At-op.Call) < patience {
				history.ImpatientClient.Use()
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
		return a.Code != history.OK && !a.SaysCommitted() && !a.DoubtsItsReads()
	}
	return a.Code == history.Unavailable || a.Code == history.ResourceExhausted || a.Code == history.DeadlineExceeded || a.Code == history.Unknown
}

// deadlineSlack is how much sooner than its client the store may take a deadline to have passed.
const deadlineSlack = 10 * time.Millisecond

// outlastedItsClient reports whether a call failed at its client's deadline, and because of it. The code
// alone does not show that, since a Rollback or a commit in doubt gets one code for any reason.
func outlastedItsClient(a history.Answer) bool {
	saysSo := strings.Contains(a.Message, "deadline passed") || a.Code == history.DeadlineExceeded && !strings.Contains(a.Message, "may still commit")
	return saysSo && a.At >= a.Deadline-int64(deadlineSlack)
}
