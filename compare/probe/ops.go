package probe

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"compare/backend"
	"compare/wan"
)

const users, absentUsers, seedsAtOnce = 500, 20_000, 25

func (p *Probe) newGroup(home int) *group {
	g := newGroup(fmt.Sprintf("%d-%s-%d", home, p.runID, len(p.groups)), home)
	p.groups = append(p.groups, g)
	return g
}

// onAnyUser gives each operation one of the region's seeded users. It is for reads, which never contend.
func (p *Probe) onAnyUser(op func(*group) operation) starter {
	return func(region int) (operation, func()) { return op(anyOf(p.groups[:users], region)), nil }
}

// onAbsentUsers is the same for users that are never written.
func (p *Probe) onAbsentUsers(op func(*group) operation) starter {
	absent := make([]*group, absentUsers)
	for i := range absent {
		absent[i] = newGroup(fmt.Sprintf("%d-%s-absent-%d", i%wan.N, p.runID, i), i%wan.N)
	}
	return func(region int) (operation, func()) { return op(anyOf(absent, region)), nil }
}

// anyOf picks among groups whose homes are the regions in turn.
func anyOf(groups []*group, home int) *group { return groups[rand.N(len(groups)/wan.N)*wan.N+home] }

// onIdleUsers gives each operation the region's longest-idle user. If all are
// busy it adds one, so writers never contend and the loop stays open.
func (p *Probe) onIdleUsers(op func(*group) operation) starter {
	return func(region int) (operation, func()) {
		p.idleMu.Lock()
		defer p.idleMu.Unlock()
		var g *group
		if idle := p.idle[region]; len(idle) > 0 {
			g, p.idle[region] = idle[0], idle[1:]
		} else {
			g = p.newGroup(region)
		}
		return op(g), func() {
			p.idleMu.Lock()
			defer p.idleMu.Unlock()
			p.idle[region] = append(p.idle[region], g)
		}
	}
}

// seedUsers makes the users and writes once to each from its home, so that no
// measured operation is the first in its group.
func (p *Probe) seedUsers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var writers sync.WaitGroup
	slots := make(chan struct{}, seedsAtOnce)
	for i := range users {
		g := p.newGroup(i % wan.N)
		p.idle[g.home] = append(p.idle[g.home], g)
		slots <- struct{}{}
		writers.Go(func() {
			defer func() { <-slots }()
			write := p.readModifyWrite(g)
			p.retry(ctx, func(ctx context.Context) error { return write(ctx, &sample{region: g.home}) })
		})
	}
	writers.Wait()
	if slices.ContainsFunc(p.groups, func(g *group) bool { return g.known() == 0 }) {
		return fmt.Errorf("could not write to every user; failed tries: %v", p.checks.FailedTries)
	}
	return nil
}

// away sends each of a user's operations from any region but the user's own.
func away(op func(*group) operation) func(*group) operation {
	return func(g *group) operation {
		region, try := (g.home+1+rand.N(wan.N-1))%wan.N, op(g)
		return func(ctx context.Context, s *sample) error {
			s.region = region
			return try(ctx, s)
		}
	}
}

func (p *Probe) read(g *group) operation {
	return func(ctx context.Context, s *sample) error {
		floor := g.known()
		n, err := p.Clients[s.region].Read(ctx, g.name)
		if err == nil {
			p.checks.record(g.observed(floor, n))
		}
		return err
	}
}

func (p *Probe) readModifyWrite(g *group) operation {
	return func(ctx context.Context, s *sample) error {
		floor := g.known()
		t, err := p.Clients[s.region].Begin(ctx, g.name)
		if err != nil {
			return err
		}
		if !t.Provisional {
			p.checks.record(g.observed(floor, t.Counter))
		}
		item := g.newItem()
		err = p.Clients[s.region].Commit(ctx, t, item)
		if t.Provisional && err == nil {
			p.checks.record(g.observed(floor, t.Counter))
		}
		p.checks.record(g.committed(item.ID, t.Counter, err))
		return err
	}
}

// insertEvent keeps one ID across its tries, so on a retry "exists" is success.
func (p *Probe) insertEvent(g *group) operation {
	item := g.newItem()
	return func(ctx context.Context, s *sample) error {
		err := p.Clients[s.region].Insert(ctx, g.name, item)
		if errors.Is(err, backend.ErrExists) {
			if s.tries == 1 {
				p.checks.record(fmt.Errorf("%s: exists before it was written", item.ID))
			}
			err = nil
		}
		if err == nil {
			g.inserted(item.ID)
		}
		return err
	}
}
