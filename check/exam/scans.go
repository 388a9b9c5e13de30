package exam

import (
	"context"
	"fmt"
	"time"

	"quorate/check/judge"
)

const scanInterval = 3 * time.Second

// watchScans lists the groups again and again, under whatever faults there are, until ctx ends.
func (e *Exam) watchScans(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(scanInterval):
			_ = e.scan() // Under faults it may fail, but not be wrong.
		}
	}
}

// demandScan lists the groups of a calm cluster.
func (e *Exam) demandScan() {
	deadline := time.Now().Add(e.Patience)
	for err := e.scan(); err != nil; err = e.scan() {
		if time.Sleep(e.Patience / 50); time.Now().After(deadline) {
			e.add(Finding{Violation: &judge.Violation{Promise: judge.Progress, Why: fmt.Sprint("A calm cluster does not list its groups: ", err)}})
			return
		}
	}
}

func (e *Exam) scan() error {
	written := e.Load.Written()
	listed, err := e.Groups()
	if err != nil {
		return err
	}
	e.Scans.Add(1)
	if violation := judge.Scan(written, listed); violation != nil {
		e.add(Finding{Violation: violation})
	}
	return nil
}
