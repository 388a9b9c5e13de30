package load

import (
	"maps"
	"slices"
	"time"

	"quorate/check/client"
	"quorate/check/history"
)

// commitTime is about as long as a commit takes from the farthest region.
// Stunts that race with a commit spread themselves over it.
const commitTime = 160 * time.Millisecond

// dawdling is long enough for a transaction's node or gateway to be restarted before the commit.
const dawdling = time.Second

func (a action) write() {
	node := a.node(max(0.4, a.group.class.strangers))
	var op *history.Op
	switch draw := a.random.Float64(); {
	case draw < 0.6:
		op = a.transaction(node)
	case draw < 0.7:
		op = a.conditionalWrite(node)
	default:
		op = a.newWrite("blind", someItems(a.random, 3))
		a.put(node, op)
	}
	if op != nil {
		a.group.Record(op)
		a.readBack(op)
	}
}

func (a action) newWrite(how string, cells []string) *history.Op {
	op := a.group.newWrite(a.random, how, cells)
	for _, cell := range cells {
		if a.chance(0.2) {
			op.Writes[cell] = history.Absent
		}
	}
	if a.chance(0.3) {
		op.Adds[tally] = 1 + a.random.Int64N(9)
	}
	return op
}

// put sends a commit that has no id, as one of the libraries would.
func (a action) put(node *client.Node, op *history.Op) {
	node.Put(pick(a.random, a.load.options.LibrariesAt(node)), op, client.NewCommit(op, nil), LongTimeout)
}

// conditionalWrite inserts or updates one item. A refusal is a read of it.
func (a action) conditionalWrite(node *client.Node) *history.Op {
	cell := pick(a.random, items)
	op := a.group.newWrite(a.random, "update", []string{cell})
	required, otherwise, refusal := history.Present, history.Absent, history.NotFound
	if a.chance(0.5) {
		op.How, required, otherwise, refusal = "insert", history.Absent, history.Present, history.AlreadyExists
	}
	op.Reads = history.Cells{cell: required}
	a.put(node, op)
	if answer := op.Last(); answer.Code == refusal {
		answer.Code = history.OK
		a.group.Record(&history.Op{Group: op.Group, Kind: history.Read, How: "refused " + op.How, Call: op.Call,
			Reads: history.Cells{cell: otherwise}, Answers: []history.Answer{answer}})
	}
	return op
}

// transaction reads, and then writes either what it read (lost updates) or
// something else (write skew, and phantoms if it read by query).
func (a action) transaction(node *client.Node) *history.Op {
	view := a.view(node, client.ReadWrite)
	if !a.readInTransaction(view) {
		return nil
	}
	if a.chance(0.05) {
		a.sleep(dawdling)
	}
	if view.Provisional && a.chance(0.3) {
		// A commit without mutations that succeeds makes them a current read.
		view.Op.How += ", commit"
		nothing := client.NewCommit(&history.Op{Group: view.Op.Group}, view.Transaction)
		view.Provisional = false
		a.finish(view, view.Node.Commit(nothing, a.timeout()))
		return nil
	}
	unread := func(cell string) bool { _, saw := view.Op.Reads[cell]; return !saw }
	cells := slices.DeleteFunc(slices.Clone(items), unread)
	if len(cells) == 0 || a.chance(0.5) {
		cells = someItems(a.random, 3)
	}
	op := a.newWrite("transaction", cells)
	a.commit(view, op)
	return op
}

// commit ends the view's transaction with a write that depends on all that it has read.
func (a action) commit(view *client.View, op *history.Op) {
	op.Reads, op.Scans = view.Op.Reads, view.Op.Scans
	op.Begun, op.Call = view.Op.Call, history.Now()
	sending{a, op, client.NewCommit(op, view.Transaction), view.Transaction, view.Node}.run()
}

// sending is a transaction's commit on its way, by clients that lose answers,
// change nodes and change their minds.
type sending struct {
	action
	op          *history.Op
	commit      *client.Commit
	transaction []byte
	origin      *client.Node
}

func (s sending) run() {
	switch draw := s.random.Float64(); {
	case draw < 0.06: // The client gives up while the commit is under way.
		s.note(s.origin.Commit(s.commit, time.Duration(s.random.Int64N(int64(commitTime)))))
	case draw < 0.12:
		s.race(s.resend)
	case draw < 0.18:
		s.race(s.rollback)
	default:
		s.note(s.origin.Commit(s.commit, s.timeout()))
	}
	for tries := 0; tries < 3 && (s.op.InDoubt() || tries == 0 && s.chance(0.1)); tries++ {
		if s.chance(0.7) {
			s.note(s.resend())
		} else {
			s.note(s.rollback())
		}
	}
	left := leftover{transaction: s.transaction, origin: s.origin, write: s.op, commit: s.commit}
	if s.op.InDoubt() {
		s.group.leave(&s.group.unsettled, left)
	} else if s.op.Success() != nil && s.chance(0.1) {
		s.group.leave(&s.group.acknowledged, left)
	}
}

// race runs rival while the commit is in flight, or just before it is.
func (s sending) race(rival func() history.Answer) {
	answer := make(chan history.Answer)
	go func() { answer <- s.origin.Commit(s.commit, LongTimeout) }()
	if s.chance(0.7) {
		s.sleep(commitTime)
	}
	s.note(rival())
	s.note(<-answer)
}

func (s sending) someNode() *client.Node {
	if s.chance(0.5) {
		return s.origin
	}
	return s.node(1)
}

func (s sending) resend() history.Answer { return s.someNode().Commit(s.commit, s.timeout()) }
func (s sending) rollback() history.Answer {
	return s.sendRollback(s.someNode(), leftover{transaction: s.transaction, origin: s.origin}, s.timeout())
}
func (s sending) note(a history.Answer) { s.op.Answers = append(s.op.Answers, a) }

// readBack reads what was just acknowledged where the group's users are: the
// moment at which a local read is most likely to be stale.
func (a action) readBack(write *history.Op) {
	if write.Success() != nil && a.chance(0.7) {
		view := a.view(a.node(a.group.class.strangers), client.Strong)
		a.finish(view, view.Lookup(slices.Sorted(maps.Keys(write.Writes))))
	} else if write.Success() != nil && a.chance(0.3) {
		// A query without an ancestor takes no lease, so it is most likely to be stale where the users are not.
		view := a.view(a.node(1), client.Strong)
		view.Timeout = LongTimeout
		a.finish(view, view.QueryGlobally(history.Scan{Order: history.ByKey}, false))
	}
}
