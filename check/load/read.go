package load

import (
	"math/rand/v2"
	"time"

	"quorate/check/client"
	"quorate/check/history"
)

// Clients differ in patience. Most give up soon, so that requests keep
// arriving at a stuck node; some outlast the store's own time-outs.
const (
	shortTimeout = 1500 * time.Millisecond
	// LongTimeout is longer than any of the store's, except its wait for a commit without an id.
	LongTimeout = 7 * time.Second
)

// globalShare is the part of the reads that have no ancestor. Each may look at every group.
const globalShare = 0.01

// pastShare is the part of the reads that have a read_time.
const pastShare = 0.02

// action is what one client does next, to one group.
type action struct {
	load   *Load
	group  *Group
	random *rand.Rand
}

func (a action) run() {
	class := a.group.class
	if a.chance(class.moves) {
		a.group.move(a.load.regions, a.random)
	}
	switch writes := a.chance(class.writes); {
	case a.group.isBank() && writes:
		a.writeBank()
	case a.group.isBank():
		a.readBank()
	case writes:
		a.write()
	default:
		a.read()
	}
}

func (a action) chance(probability float64) bool { return a.random.Float64() < probability }

func (a action) timeout() time.Duration {
	if a.chance(0.25) {
		return LongTimeout
	}
	return shortTimeout
}

// node returns a node where the group's users are, or with some chance any node.
func (a action) node(anywhere float64) *client.Node {
	if a.chance(anywhere) {
		return a.load.wayIn(pick(a.random, a.load.regions), a.random)
	}
	return a.load.wayIn(a.group.users.Load()[a.random.IntN(2)], a.random)
}

func (a action) view(node *client.Node, mode client.Mode) *client.View {
	kind := history.Read
	if mode == client.Eventual {
		kind = history.Snapshot
	}
	op := a.group.newRead(kind, string(mode))
	provisional := mode == client.ReadWrite && node.Host.Gateway && a.load.options.Provisional
	return &client.View{Node: node, Mode: mode, Provisional: provisional, Timeout: a.timeout(), Op: op}
}

// finish records a view's reads, with the answer to the last of them.
func (a action) finish(view *client.View, answer history.Answer) bool {
	view.Op.Answers = []history.Answer{answer}
	if view.Provisional && answer.Code == history.OK {
		return true // They count only with their commit.
	}
	// Only a log says which prefix a snapshot shows.
	if view.Op.Kind != history.Snapshot || a.group.class.logged {
		a.group.Record(view.Op)
	}
	return answer.Code == history.OK
}

func (a action) read() {
	switch draw := a.random.Float64(); {
	case draw < globalShare:
		mode := client.Strong
		if a.group.class.logged && a.chance(0.15) {
			mode = client.Eventual
		}
		view := a.view(a.node(0.7), mode)
		view.Timeout = LongTimeout
		a.finish(view, view.QueryGlobally(a.someScan(), a.chance(0.1)))
	case draw < globalShare+pastShare && a.group.class.logged:
		a.readThePast()
	case draw < 0.15 && a.group.class.logged:
		view := a.view(a.node(0.7), client.Eventual)
		a.finish(view, a.readSomething(view, len(items)))
	case draw < 0.93:
		view := a.view(a.node(a.group.class.strangers), client.Strong)
		a.finish(view, a.readSomething(view, 3))
	default:
		view := a.view(a.node(a.group.class.strangers), client.ReadOnly)
		if a.readInTransaction(view) {
			a.group.Record(a.rollBack(view.Node, leftoverOf(view, view.Node), shortTimeout))
		}
	}
}

// viewOfThePast reads at the version of some write, just before that, at a moment of the last seconds, or at the last read's time.
func (a action) viewOfThePast() *client.View {
	view := a.view(a.node(0.7), pick(a.random, []client.Mode{client.Strong, client.Strong, client.ReadOnly}))
	view.Op.Kind, view.Op.ReadTime = history.Snapshot, a.group.someVersion(a.random)-a.random.Int64N(2)
	if view.Op.ReadTime <= 0 || a.chance(0.3) {
		view.Op.ReadTime = history.VersionAt(time.Now()) - a.random.Int64N(pick(a.random, []int64{1e5, 1e7}))
	}
	if last := a.group.lastTime.Swap(view.Op.ReadTime); last != 0 && a.chance(0.3) {
		view.Op.ReadTime = last
	}
	return view
}

func (a action) readThePast() {
	if view := a.viewOfThePast(); view.Mode == client.Strong {
		a.finish(view, a.readSomething(view, len(items)))
	} else if a.readInTransaction(view) {
		a.group.Record(a.rollBack(view.Node, leftoverOf(view, view.Node), shortTimeout))
	}
}

// rollBack returns the record of a Rollback on its own.
func (a action) rollBack(node *client.Node, left leftover, timeout time.Duration) *history.Op {
	op := a.group.newRead(history.Probe, "rollback")
	op.Answers = []history.Answer{a.sendRollback(node, left, timeout)}
	return op
}

func leftoverOf(view *client.View, origin *client.Node) leftover {
	return leftover{transaction: view.Transaction, origin: origin, readOnly: view.Mode == client.ReadOnly}
}

func (a action) sendRollback(node *client.Node, left leftover, timeout time.Duration) history.Answer {
	answer := node.Rollback(a.group.Name, left.transaction, timeout)
	// Only a read-write transaction reads provisionally, and only its own gateway knows what it has read.
	answer.Provisional = a.load.options.Provisional && !left.readOnly && node.Host.Gateway && node.Host == left.origin.Host
	return answer
}

// readSomething makes one call: a query, or a lookup of at most so many items.
func (a action) readSomething(view *client.View, most int) history.Answer {
	switch draw := a.random.Float64(); {
	case draw < 0.25:
		return view.Query(a.someScan())
	case draw < 0.26 && view.Transaction == nil:
		return view.Lookup(a.group.allCells())
	case draw < 0.35:
		return view.Lookup(append(someItems(a.random, most), tally))
	}
	return view.Lookup(someItems(a.random, most))
}

func (a action) someScan() history.Scan {
	return history.Scan{
		Colour: a.random.Int64N(history.Colours + 1),
		Order:  pick(a.random, []history.Order{history.ByKey, history.Ascending, history.Descending}),
		Limit:  a.random.IntN(4),
	}
}

// readInTransaction makes up to three calls, sometimes with time for others to
// commit in between. All that they return must fit one state.
func (a action) readInTransaction(view *client.View) bool {
	origin := view.Node
	if a.chance(0.3) {
		if answer := view.Begin(); answer.Code != history.OK {
			return a.finish(view, answer)
		}
	}
	answer := a.readSomething(view, 2)
	for calls := 1; calls < 3 && answer.Code == history.OK && a.chance(0.4); calls++ {
		if a.chance(0.5) {
			a.sleep(150 * time.Millisecond)
		}
		if a.chance(0.1) {
			view.Node = a.load.wayIn(view.Node.Region, a.random) // As a load balancer might.
		}
		answer = a.readSomething(view, 2)
	}
	if answer.Code != history.OK && view.Transaction != nil {
		a.group.leave(&a.group.unsettled, leftoverOf(view, origin))
	}
	if origin.Host.Gateway {
		view.Node = origin // Nobody else can commit the transaction.
	}
	return a.finish(view, answer)
}

func (a action) sleep(atMost time.Duration) {
	time.Sleep(time.Duration(a.random.Int64N(int64(atMost))))
}
