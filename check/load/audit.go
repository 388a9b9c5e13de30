package load

import (
	"math/rand/v2"
	"time"

	"quorate/check/client"
	"quorate/check/history"
)

// Auditor reads retired groups in full, and demands progress in doing so.
type Auditor struct {
	Load *Load
	// Regions are those that must answer.
	Regions []string
	// Patience is how long each read or write may go on failing.
	Patience time.Duration
}

// Audit reads the group, commits to it once more, and reads it in every region.
// It returns the last try of an operation that would not succeed, or nil.
func (au Auditor) Audit(group *Group) *history.Op {
	a := au.action(group)
	if read := au.read(a, pick(a.random, au.Regions)); read.Success() == nil {
		return read
	}
	writer := pick(a.random, au.Regions)
	write := au.persist(func() *history.Op {
		op := group.newWrite(a.random, "audit", nil)
		op.Adds[tally] = 1
		a.commitOnce(au.Load.nodeIn(writer, a.random), op)
		group.Record(op)
		return op
	})
	if write.Success() == nil {
		return write
	}
	for _, region := range au.Regions {
		if read := au.read(a, region); read.Success() == nil {
			return read
		}
	}
	return nil
}

// Reread reads a group that was audited before, in one region, and returns the last try.
func (au Auditor) Reread(group *Group) *history.Op {
	a := au.action(group)
	return au.read(a, pick(a.random, au.Regions))
}

func (au Auditor) action(group *Group) action {
	return action{au.Load, group, rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// read keeps to one node, so that a stuck one cannot hide behind its neighbours.
func (au Auditor) read(a action, region string) *history.Op {
	node := au.Load.nodeIn(region, a.random)
	return au.persist(func() *history.Op {
		view := a.view(node, client.Strong)
		view.Op.How, view.Timeout = "audit", LongTimeout
		if a.finish(view, view.Lookup(a.group.allCells())) {
			a.group.lastAudit = view.Op
		}
		return view.Op
	})
}

func (au Auditor) persist(try func() *history.Op) *history.Op {
	deadline := time.Now().Add(au.Patience)
	for {
		if op := try(); !op.Answers[0].Code.Retryable() || time.Now().After(deadline) {
			return op
		}
		time.Sleep(au.Patience / 50)
	}
}
