package load

import (
	"math/rand/v2"
	"slices"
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

// Audit reads the group, rolls back what its clients have left unsettled, sends some old commits again, commits to it once more,
// and reads it in every region. It returns the last try of an operation that would not succeed, or nil.
func (au Auditor) Audit(group *Group) *history.Op {
	a := au.action(group)
	if read := au.read(a, au.Load.wayIn(pick(a.random, au.Regions), a.random)); read.Success() == nil {
		return read
	}
	for _, left := range group.unsettled {
		if failed := au.settle(a, left); failed != nil {
			return failed
		}
	}
	for _, left := range group.acknowledged {
		if time.Since(left.left) < remembered {
			left.write.Answers = append(left.write.Answers, au.settler(a, left).Commit(left.commit, LongTimeout))
		}
	}
	group.unsettled, group.acknowledged = nil, nil
	writer := pick(a.random, au.Regions)
	write := au.persist(func() *history.Op {
		if group.isBank() {
			return a.auditWrite(au.Load.wayIn(writer, a.random))
		}
		op := group.newWrite(a.random, "audit", nil)
		op.Adds[tally] = 1
		au.Load.wayIn(writer, a.random).Put(client.Library{}, op, client.NewCommit(op, nil), LongTimeout)
		group.Record(op)
		return op
	})
	if write.Success() == nil {
		return write
	}
	for _, region := range au.Regions {
		if read := au.read(a, au.Load.nodeIn(region, a.random)); read.Success() == nil {
			return read
		}
	}
	return nil
}

// remembered is less than the time for which the store promises to know how a transaction has ended.
const remembered = 20 * time.Minute

// settle demands that a Rollback in a healthy region succeed, or say that the transaction has committed, whatever
// has become of the node that began it. Only a stranger need not know. It returns the last try if it does neither, or nil.
func (au Auditor) settle(a action, left leftover) *history.Op {
	if time.Since(left.left) > remembered {
		return nil
	}
	node := au.settler(a, left)
	for deadline := time.Now().Add(au.Patience); ; time.Sleep(au.Patience / 50) {
		op := a.rollBack(node, left, LongTimeout)
		answer := op.Answers[0]
		if left.write != nil {
			left.write.Answers = append(left.write.Answers, answer)
		} else {
			a.group.Record(op)
		}
		if answer.Code == history.OK || answer.SaysCommitted() && left.write != nil || answer.Stranger && answer.Code == history.Unknown {
			return nil
		}
		if time.Now().After(deadline) {
			return op
		}
	}
}

// settler returns the gateway that began the transaction, if that must be healthy, and otherwise any way in.
func (au Auditor) settler(a action, left leftover) *client.Node {
	if left.origin.Host.Gateway && slices.Contains(au.Regions, left.origin.Region) {
		return left.origin
	}
	return au.Load.wayIn(pick(a.random, au.Regions), a.random)
}

// Reread reads a group that was audited before, in one region, and returns the last try.
func (au Auditor) Reread(group *Group) *history.Op {
	a := au.action(group)
	return au.read(a, au.Node(a.random))
}

// Node returns one of those that must answer.
func (au Auditor) Node(random *rand.Rand) *client.Node {
	return au.Load.nodeIn(pick(random, au.Regions), random)
}

// ReadCopy reads the whole group in another cluster, and returns the last try. It records nothing.
func (au Auditor) ReadCopy(group *Group, nodes []*client.Node) *history.Op {
	a := au.action(group)
	return au.persist(func() *history.Op {
		view := a.viewOfTheWhole(pick(a.random, nodes))
		view.Op.How, view.Timeout = "restored", LongTimeout
		view.Op.Answers = []history.Answer{view.Lookup(group.allCells())}
		return view.Op
	})
}

// WriteCopy demands that no branch of a bank is locked in another cluster. It returns the last try if it fails, and records nothing.
func (au Auditor) WriteCopy(group *Group, nodes []*client.Node) *history.Op {
	if !group.isBank() {
		return nil
	}
	a := au.action(group)
	write := au.persist(func() *history.Op {
		op := a.payAll("restored")
		pick(a.random, nodes).Put(client.Library{}, op, client.NewCommit(op, nil), LongTimeout)
		return op
	})
	if write.Success() != nil {
		return nil
	}
	return write
}

// viewOfTheWhole shows all of the group's cells in one state.
func (a action) viewOfTheWhole(node *client.Node) *client.View {
	if a.group.isBank() {
		return a.view(node, client.ReadOnly)
	}
	return a.view(node, client.Strong)
}

func (au Auditor) action(group *Group) action {
	return action{au.Load, group, rand.New(rand.NewPCG(rand.Uint64(), 0))}
}

// read keeps to one node, so that a stuck one cannot hide behind its neighbours or a gateway.
func (au Auditor) read(a action, node *client.Node) *history.Op {
	return au.persist(func() *history.Op {
		view := a.viewOfTheWhole(node)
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
