package judge

import (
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
			refused := answer.Code == history.Unavailable || answer.Code == history.ResourceExhausted
			if refused || answer.Code == history.DeadlineExceeded && time.Duration(answer.At-op.Call) >= patience {
				return broken(Isolation, "This ordinary request of another project failed while no fault was active.", op)
			}
		}
	}
	return nil
}
