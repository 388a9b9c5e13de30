// Package hostile runs clients that are authorised, but do what no official
// client would. They work in a project of their own, beside the ordinary load.
//
// A client runs one trial at a time, in a new group that nobody else uses. It
// therefore knows what the group holds, and compares each answer with a model.
// Each of its commits also appends to the group's log, so the ordinary audit
// and judge decide whether the commit took effect as its client was told.
package hostile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/load"
)

// kind is one kind of trial.
type kind struct {
	name string
	run  func(*Trial)
	// clients is how many clients repeat it. The expensive kinds have none of
	// their own: they take turns, which keeps the check's memory and disk use modest.
	clients int
}

var kinds = []kind{
	{"cursors", damagedCursors, 2},
	{"overlap", overlap, 3},
	{"odd-queries", oddQueries, 2},
	{"aggregations", aggregations, 1},
	{"call-orders", callOrders, 8},
	{"forged-ids", forgedIDs, 1},
	{"twins", twins, 1},
	{"new-keys", newKeys, 3},
	{"allocated-ids", allocatedIDs, 2},
	{"versions", versions, 1},
	{"places", places, 1},
	{"stored-cursors", storedCursors, 1},
	{"mirrors", mirrors, 6},
	{"queues", queues, 6},
	{"numbers", numbers, 2},
	{Expiries, expiries, 2},
	{"unfinished-cursors", unfinishedCursors, 0},
	{"dear-queries", dearQueries, 0},
	{"dear-transactions", dearTransaction, 0},
	{"masks", masks, 0},
	{"transforms", transforms, 0},
	{"index-rows", indexRows, 0},
	{"large-entities", largeEntities, 0},
	{"long-reads", longReads, 0},
	{"wide-lookups", wideLookups, 0},
	{"many-mutations", manyMutations, 0},
}

// expensiveClients is how many expensive trials run at once.
const expensiveClients = 2

// Names lists the kinds of trial.
func Names() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

// KindOf returns the kind of trial that a group was made for, or nothing for an ordinary group.
func KindOf(group string) string {
	_, rest, _ := strings.Cut(group, "-"+client.Hostile+"-")
	return strings.TrimRight(rest, "-0123456789")
}

// Options shape the hostile clients.
type Options struct {
	load.Options
	// Kinds are some of Names.
	Kinds []string
	// Pause is how long a client rests between trials, and waits for a replica to build an index.
	Pause time.Duration
}

// Clients are the hostile clients, and the trials that they have finished.
type Clients struct {
	options Options
	kinds   []kind
	nodes   atomic.Pointer[[]*client.Node]
	// calmSince is when the last fault was undone, or zero while faults may be active.
	calmSince atomic.Int64
	started   atomic.Uint64
	// allocated and reserved have the call that took each id.
	allocated, reserved sync.Map

	mutex    sync.Mutex
	finished []*Trial
	tallies  map[string]*tally
}

// tally counts the trials of one kind, and how many of them faults or refusals cut short.
type tally struct{ ended, cutShort int }

// New prepares hostile clients. The nodes should be connections of their own,
// since a store may penalise a connection that makes bad calls.
func New(options Options, nodes []*client.Node) (*Clients, error) {
	c := &Clients{options: options, tallies: map[string]*tally{}}
	c.SetNodes(nodes)
	for _, name := range options.Kinds {
		i := slices.IndexFunc(kinds, func(k kind) bool { return k.name == name })
		if i < 0 {
			return nil, fmt.Errorf("unknown hostile client %q: choose from %s", name, strings.Join(Names(), ","))
		}
		c.kinds = append(c.kinds, kinds[i])
		c.tallies[name] = &tally{}
	}
	return c, nil
}

// SetNodes follows a change of membership.
func (c *Clients) SetNodes(nodes []*client.Node) { c.nodes.Store(&nodes) }

// SetCalm says whether the cluster is known to be free of faults from now on.
func (c *Clients) SetCalm(calm bool) {
	if calm {
		c.calmSince.Store(history.Now())
	} else {
		c.calmSince.Store(0)
	}
}

// Run starts trials until ctx ends, and returns when the last has ended.
func (c *Clients) Run(ctx context.Context) {
	var running sync.WaitGroup
	repeat := func(next func() kind) {
		running.Go(func() {
			for ctx.Err() == nil {
				c.try(ctx, next())
				sleep(ctx, c.options.Pause/2)
			}
		})
	}
	var expensive []kind
	for _, k := range c.kinds {
		for range k.clients {
			repeat(func() kind { return k })
		}
		if k.clients == 0 {
			expensive = append(expensive, k)
		}
	}
	// The other clients get a head start, in case an expensive request stops the cluster.
	sleep(ctx, 4*c.options.Pause)
	var turn atomic.Int64
	for range min(len(expensive), expensiveClients) {
		repeat(func() kind { return expensive[int(turn.Add(1)-1)%len(expensive)] })
	}
	running.Wait()
}

func (c *Clients) try(ctx context.Context, k kind) {
	number := c.started.Add(1)
	name := fmt.Sprintf("%s-%s-%s-%d", c.options.Run, client.Hostile, k.name, number)
	t := &Trial{Kind: k.name, Group: load.NewLoggedGroup(name), clients: c, ctx: ctx,
		began: history.Now(), random: rand.New(rand.NewPCG(c.options.Seed, number))}
	completed := false
	together(1, func(int) {
		k.run(t)
		completed = true
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.finished = append(c.finished, t)
	c.tallies[k.name].ended++
	if !completed {
		c.tallies[k.name].cutShort++
	}
}

// Retire returns the trials that have ended since it was last called.
func (c *Clients) Retire() []*Trial {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	finished := c.finished
	c.finished = nil
	return finished
}

// Untried returns the kinds of which no trial has run to its end. An expensive
// trial only has to have ended, because the store may refuse its first step.
func (c *Clients) Untried() (names []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, k := range c.kinds {
		if count := c.tallies[k.name]; count.ended == 0 || k.clients > 0 && count.ended == count.cutShort {
			names = append(names, k.name)
		}
	}
	return names
}

// String says, for each kind, how many trials ran to their end out of how many.
func (c *Clients) String() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var counts []string
	for _, k := range c.kinds {
		count := c.tallies[k.name]
		counts = append(counts, fmt.Sprintf("%s %d/%d", k.name, count.ended-count.cutShort, count.ended))
	}
	return strings.Join(counts, ", ")
}

// together runs count calls at once, and waits for them. Each has a goroutine
// of its own, so it may end early with runtime.Goexit.
func together(count int, do func(i int)) {
	var running sync.WaitGroup
	for i := range count {
		running.Add(1)
		go func() {
			defer running.Done()
			do(i)
		}()
	}
	running.Wait()
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}
