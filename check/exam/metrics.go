package exam

import (
	"context"
	"time"

	"quorate/check/judge"
)

// metricsInterval is short, because a node that is killed forgets its counters.
const metricsInterval = 500 * time.Millisecond

// watchMetrics reads the nodes' metrics until ctx ends, and once more then.
// It reports the first page of each node that shows a difference among replicas.
func (e *Exam) watchMetrics(ctx context.Context) {
	reported, pages := map[string]judge.Promise{}, 0
	for last := false; !last; {
		select {
		case <-ctx.Done():
			last = true
		case <-time.After(metricsInterval):
		}
		for node, page := range e.Metrics() {
			pages++
			if violation := judge.Metrics(node, page); violation != nil && reported[node] != violation.Promise {
				reported[node] = violation.Promise
				e.add(Finding{Violation: violation})
			}
		}
	}
	if pages == 0 {
		e.add(Finding{Violation: &judge.Violation{Promise: judge.Undecided, Why: "No node's metrics could be read."}})
	}
}
