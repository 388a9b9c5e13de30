package exam

import (
	"context"
	"time"

	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	// roundsPerCalm is how many rounds pass between two calm spells.
	roundsPerCalm = 6
	// longestWait bounds how long the first spell waits for a trial of every kind.
	longestWait = time.Minute
)

// calmSpell injects no fault for a while, so that a failure then can only be
// the work of the hostile clients. It returns how long it took.
func (e *Exam) calmSpell(ctx context.Context) time.Duration {
	start, span := time.Now(), history.Span{From: history.Now()}
	e.Hostile.SetCalm(true)
	for ctx.Err() == nil && (time.Since(start) < e.CalmSpell || !e.Hostile.TriedAll() && time.Since(start) < longestWait) {
		time.Sleep(20 * time.Millisecond)
	}
	e.Hostile.SetCalm(false)
	span.To = history.Now()
	e.calmSpells = append(e.calmSpells, span)
	return time.Since(start)
}

// judgeService holds an ordinary group's record against every calm spell.
func (e *Exam) judgeService(group *load.Group) {
	for _, span := range e.calmSpells {
		e.report(group, judge.Served(group.Ops(), span, load.LongTimeout))
	}
}
