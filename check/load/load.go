// Package load runs clients in every region, and records what they see.
//
// The load is open: it goes on arriving at a node that is paused or cut off,
// which is where a stale answer would come from.
package load

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/check/client"
)

// maxInFlight bounds the actions under way. More are skipped, not queued.
const maxInFlight = 20_000

// Options shape the load.
type Options struct {
	// Provisional says that read-write transactions through gateways read provisionally.
	Provisional bool
	// NodesRefuseRepeats says that the libraries which repeat commits must write through a gateway.
	NodesRefuseRepeats bool
	// Banks adds transactions over several groups. OnlyBanks leaves out all else.
	Banks, OnlyBanks bool
	// Run starts every group's name. It must be new to the store.
	Run  string
	Seed uint64
	// Rate is actions a second. An action is one to three operations.
	Rate float64
}

// LibrariesAt lists the libraries whose commits without an id this node or gateway takes.
func (o Options) LibrariesAt(node *client.Node) []client.Library {
	if o.NodesRefuseRepeats && !node.Host.Gateway {
		return client.Libraries[:1]
	}
	return client.Libraries
}

// Load is the clients, and the groups that they are using.
type Load struct {
	options Options
	classes []class
	// shares is the sum of the classes' shares.
	shares   float64
	regions  []string
	nodes    atomic.Pointer[[]*client.Node]
	inFlight atomic.Int64

	mutex  sync.Mutex
	random *rand.Rand
	// live holds each class's groups; spent those that were replaced early.
	live    [][]*Group
	spent   []*Group
	created int
	written []string
}

// New prepares a load on the given nodes.
func New(options Options, nodes []*client.Node) *Load {
	l := &Load{options: options, random: rand.New(rand.NewPCG(options.Seed, 1))}
	l.SetNodes(nodes)
	for _, node := range nodes {
		if !slices.Contains(l.regions, node.Region) {
			l.regions = append(l.regions, node.Region)
		}
	}
	if !options.OnlyBanks {
		l.classes = classes
	}
	if options.Banks {
		l.classes = slices.Concat(l.classes, banks)
	}
	for i, class := range l.classes {
		l.shares += class.share
		groups := make([]*Group, int(math.Ceil(options.Rate*class.share/class.rate)))
		for j := range groups {
			groups[j] = l.newGroup(&l.classes[i])
		}
		l.live = append(l.live, groups)
	}
	return l
}

// SetNodes follows a change of membership. Every region must keep a node.
func (l *Load) SetNodes(nodes []*client.Node) { l.nodes.Store(&nodes) }

func (l *Load) newGroup(class *class) *Group {
	l.created++
	group := newGroup(l.options.Run, l.created, class, l.regions)
	group.lasting = sync.OnceFunc(func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.written = append(l.written, group.Name)
	})
	return group
}

// Written returns the groups that are known to have an entity, now and for good.
func (l *Load) Written() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clip(l.written)
}

// Run starts actions until ctx ends.
func (l *Load) Run(ctx context.Context) {
	ticker := time.NewTicker(4 * time.Millisecond)
	defer ticker.Stop()
	last, due := time.Now(), 0.0
	for ctx.Err() == nil {
		now := <-ticker.C
		due += min(now.Sub(last).Seconds(), 0.1) * l.options.Rate * l.shares
		for last = now; due >= 1; due-- {
			l.startAction()
		}
	}
}

func (l *Load) startAction() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	group := l.chooseGroup()
	if group.inFlight.Load() >= group.class.inFlight || l.inFlight.Load() >= maxInFlight {
		return
	}
	group.inFlight.Add(1)
	l.inFlight.Add(1)
	a := action{l, group, rand.New(rand.NewPCG(l.random.Uint64(), 0))}
	group.actions.Go(func() {
		a.run()
		group.inFlight.Add(-1)
		l.inFlight.Add(-1)
	})
}

func (l *Load) chooseGroup() *Group {
	class := 0
	for draw := l.random.Float64() * l.shares; class < len(l.classes)-1 && draw >= l.classes[class].share; class++ {
		draw -= l.classes[class].share
	}
	slot := &l.live[class][l.random.IntN(len(l.live[class]))]
	if (*slot).spent() {
		l.spent = append(l.spent, *slot)
		*slot = l.newGroup(&l.classes[class])
	}
	return *slot
}

// Retire replaces some groups, or all, with new ones, and returns them once
// their last action has ended. The others live on into the next round.
func (l *Load) Retire(all bool) []*Group {
	l.mutex.Lock()
	retired := l.spent
	l.spent = nil
	for _, groups := range l.live {
		for i, group := range groups {
			if all || l.random.Float64() < group.class.retire {
				retired = append(retired, group)
				groups[i] = l.newGroup(group.class)
			}
		}
	}
	l.mutex.Unlock()
	for _, group := range retired {
		group.actions.Wait()
	}
	return slices.DeleteFunc(retired, func(group *Group) bool { return len(group.ops) == 0 })
}

// directShare is the part of the calls that go past a region's gateway.
const directShare = 0.15

// wayIn returns what a client in the region calls: mostly its gateway, if it has one.
func (l *Load) wayIn(region string, random *rand.Rand) *client.Node {
	if gateways := l.in(region, true); len(gateways) > 0 && random.Float64() >= directShare {
		return pick(random, gateways)
	}
	return l.nodeIn(region, random)
}

// nodeIn returns one of the region's nodes, or a gateway if none is known.
func (l *Load) nodeIn(region string, random *rand.Rand) *client.Node {
	if nodes := l.in(region, false); len(nodes) > 0 {
		return pick(random, nodes)
	}
	return pick(random, l.in(region, true))
}

func (l *Load) in(region string, gateways bool) []*client.Node {
	return slices.DeleteFunc(slices.Clone(*l.nodes.Load()), func(n *client.Node) bool {
		return n.Region != region || n.Host.Gateway != gateways
	})
}
