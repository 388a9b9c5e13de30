package load

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/check/client"
	"quorate/check/history"
)

// class is a kind of group, and how it is used.
type class struct {
	name string
	// branches is how many entity groups it has, if it is a bank.
	branches int
	// hasHub makes most of a bank's transactions use its first branch, which is then busy enough to decide them without a lock.
	hasHub bool
	// share is the class's part of all traffic, and rate one group's actions a second.
	share, rate float64
	// writes is the part of its actions that write.
	writes float64
	// strangers is the part of its reads that come from anywhere, not from its
	// users' regions. It is low where leases and local reads are to be exercised.
	strangers float64
	// moves is the chance, at each action, that its users move to other regions.
	moves float64
	// retire is the chance that a group is audited and replaced after a round.
	retire float64
	// logged groups state their own order. The others are judged by a search,
	// and show that no promise rests on every write touching one entity.
	logged bool
	// inFlight and inDoubt bound a group's concurrency and its unresolved
	// writes. A search is exponential in both.
	inFlight, inDoubt int64
}

var classes = []class{
	{name: "hot", share: 0.08, rate: 120, writes: 0.4, strangers: 1, retire: 1, logged: true, inFlight: 500, inDoubt: maxWrites},
	{name: "restless", share: 0.1, rate: 40, writes: 0.35, strangers: 0.01, moves: 0.02, retire: 1, logged: true, inFlight: 300, inDoubt: maxWrites},
	{name: "home", share: 0.32, rate: 30, writes: 0.05, strangers: 0.002, retire: 0.5, logged: true, inFlight: 200, inDoubt: maxWrites},
	{name: "roaming", share: 0.25, rate: 15, writes: 0.1, strangers: 0.03, moves: 0.01, retire: 0.5, logged: true, inFlight: 200, inDoubt: maxWrites},
	{name: "plain", share: 0.2, rate: 8, writes: 0.15, strangers: 0.05, moves: 0.005, retire: 1, inFlight: 5, inDoubt: 2},
	{name: client.Bulky, share: 0.001, rate: 2, writes: 0.3, strangers: 0.3, retire: 0.3, logged: true, inFlight: 20, inDoubt: maxWrites},
	{name: "idle", share: 0.049, rate: 0.15, writes: 0.3, strangers: 0.1, retire: 0.15, logged: true, inFlight: 200, inDoubt: maxWrites},
}

// maxWrites retires a group early, so that its log stays a small entity.
const maxWrites = 1000

// tally is a counter that transactions both read and increment.
const tally = "tally"

// items are few, so that transactions really overlap.
var items = []string{"item0", "item1", "item2", "item3", "item4", "item5", "item6", "item7"}

// Group is one entity group, and the record of all that was done to it.
type Group struct {
	Name  string
	class *class
	// users are the two regions that its users are in: mostly the same one twice.
	users                    atomic.Pointer[[2]string]
	writes, inFlight, doubts atomic.Int64
	// lastTime is the read_time of its last read of the past.
	lastTime atomic.Int64
	actions  sync.WaitGroup
	// lasting is called at each acknowledged write to a counter, which is never deleted.
	lasting func()

	mutex sync.Mutex
	ops   []*history.Op
	// lastAudit is the latest successful read of the whole group.
	lastAudit *history.Op
	// unsettled are the latest transactions whose clients never learnt how they ended.
	unsettled []leftover
	// acknowledged are some that have committed.
	acknowledged []leftover
}

// leftover is a transaction that the audit will roll back, or commit again.
type leftover struct {
	transaction []byte
	origin      *client.Node
	// write and commit are nil if it sent none.
	write    *history.Op
	commit   *client.Commit
	left     time.Time
	readOnly bool
}

// maxLeftovers is small, so that most writes in doubt keep their chance to come late.
const maxLeftovers = 2

func (g *Group) leave(list *[]leftover, l leftover) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	l.left = time.Now()
	*list = append((*list)[max(0, len(*list)+1-maxLeftovers):], l)
}

func newGroup(run string, number int, class *class, regions []string) *Group {
	g := &Group{Name: fmt.Sprintf("%s-%s-%d", run, class.name, number), class: class}
	g.move(regions, rand.New(rand.NewPCG(uint64(number), 0)))
	return g
}

// NewLoggedGroup returns a group for clients outside this package, which is audited like any other.
func NewLoggedGroup(name string) *Group {
	return &Group{Name: name, class: &class{logged: true}, lasting: func() {}}
}

// NewEntry returns a write that only appends itself to the group's log.
func (g *Group) NewEntry(how string) *history.Op { return g.newWrite(nil, how, nil) }

func (g *Group) move(regions []string, random *rand.Rand) {
	home := pick(random, regions)
	second := home
	if random.IntN(4) == 0 {
		second = pick(random, regions)
	}
	g.users.Store(&[2]string{home, second})
}

func (g *Group) isBank() bool { return g.class.branches > 0 }

func (g *Group) spent() bool {
	return g.writes.Load() >= maxWrites || g.doubts.Load() >= g.class.inDoubt
}

func (g *Group) newRead(kind history.Kind, how string) *history.Op {
	return &history.Op{Group: g.Name, Kind: kind, How: how, Call: history.Now()}
}

// newWrite sets the given items to values that no other write uses, or deletes
// some. A value reads as the write's number, the item's, and a colour.
func (g *Group) newWrite(random *rand.Rand, how string, cells []string) *history.Op {
	number := g.writes.Add(1)
	op := &history.Op{Group: g.Name, Kind: history.Write, How: how, Writes: history.Cells{}, Adds: history.Cells{}}
	for _, cell := range cells {
		op.Writes[cell] = number*100 + int64(slices.Index(items, cell))*10 + 1 + random.Int64N(history.Colours)
	}
	if g.class.logged {
		op.ID, op.Adds[history.Count] = number, 1
	}
	return op
}

// allCells are the cells that an audit reads.
func (g *Group) allCells() []string {
	if g.isBank() {
		return slices.Concat(append(g.columns(), each(history.Count, g.branches()))...)
	}
	cells := append(slices.Clone(items), tally)
	if g.class.logged {
		cells = append(cells, history.Count)
	}
	return cells
}

// Record adds an operation that has ended to the record.
func (g *Group) Record(op *history.Op) {
	if op.InDoubt() {
		g.doubts.Add(1)
	} else if len(op.Adds) > 0 && op.Success() != nil && !g.isBank() {
		g.lasting()
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.ops = append(g.ops, op)
}

// someVersion returns the version of one of its writes, or 0.
func (g *Group) someVersion(random *rand.Rand) int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, op := range g.ops[random.IntN(len(g.ops)+1):] {
		if version := op.Version(); version != 0 {
			return version
		}
	}
	return 0
}

// Ops returns the record of a group that has been retired.
func (g *Group) Ops() []*history.Op { return g.ops }

// Forget drops a record that has been judged, and returns the last audit, which
// every later one must equal. If a write in doubt may yet commit, it keeps the
// writes to judge that by, and returns nil.
func (g *Group) Forget() *history.Op {
	pending := func(op *history.Op) bool { return op.InDoubt() && !g.lastAudit.Lists(op.ID) }
	if !slices.ContainsFunc(g.ops, pending) {
		g.ops = nil
		return g.lastAudit
	}
	g.ops = slices.Clone(slices.DeleteFunc(g.ops, func(op *history.Op) bool { return op.Kind != history.Write && op != g.lastAudit }))
	return nil
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// someItems returns from one to most distinct items.
func someItems(random *rand.Rand, most int) []string {
	var cells []string
	for _, i := range random.Perm(len(items))[:1+random.IntN(most)] {
		cells = append(cells, items[i])
	}
	return cells
}
