package exam

import (
	"context"
	"fmt"
	"time"

	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	// roundsPerCalm is how many rounds pass between two calm spells.
	roundsPerCalm = 6
	// longestWait bounds how long the first spell waits for a trial of every kind.
	longestWait = 2 * time.Minute
)

// calmSpell injects no fault for a while, so that a failure then can only be
// the work of the hostile clients. It returns how long it took.
func (e *Exam) calmSpell(ctx context.Context) time.Duration {
	start, span := time.Now(), history.Span{From: history.Now()}
	e.Hostile.SetCalm(true)
	for ctx.Err() == nil && (time.Since(start) < e.CalmSpell || len(e.Hostile.Untried()) > 0 && time.Since(start) < longestWait) {
		time.Sleep(20 * time.Millisecond)
	}
	e.Hostile.SetCalm(false)
	if untried := e.Hostile.Untried(); len(untried) > 0 && ctx.Err() == nil {
		why := fmt.Sprintf("In %s without faults, these hostile clients could not finish one trial: %v.", longestWait, untried)
		e.add(Finding{Violation: &judge.Violation{Promise: judge.Undecided, Why: why}})
	}
	span.To = history.Now()
	e.calmSpells = append(e.calmSpells, span)
	return time.Since(start)
}

// judgeService holds an ordinary group's record against every calm spell.
func (e *Exam) judgeService(group *load.Group) {
	for _, span := range e.calmSpells {
		e.report(group, judge.Unrivalled(group.Ops(), span))
		e.report(group, judge.Served(group.Ops(), span, load.LongTimeout))
	}
}
