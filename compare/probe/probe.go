// Package probe holds the workloads and the checks on their answers.
package probe

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"compare/backend"
	"compare/launch"
	"compare/wan"
)

// Config is the cluster and the load.
type Config struct {
	launch.Cluster
	Clients  []backend.Client // one per region
	Rate     float64          // operations per second, all regions together
	Duration time.Duration    // of the load, or of the fault
}

// Probe is the state of one run.
type Probe struct {
	Config
	runID  string
	checks *Checks
	groups []*group

	idleMu sync.Mutex
	idle   [wan.N][]*group
}

// Result holds figures by name.
type Result map[string]float64

// Workload is one of Probe's exported methods.
type Workload func(*Probe, context.Context) (Result, error)

// Run runs a workload on new groups and then audits them.
func Run(ctx context.Context, workload Workload, cfg Config) (Result, *Checks, error) {
	p := &Probe{Config: cfg, runID: rand.Text()[:8], checks: &Checks{FailedTries: map[string]int{}}}
	result, err := workload(p, ctx)
	if err != nil {
		return nil, nil, err
	}
	p.audit(ctx)
	return result, p.checks, ctx.Err()
}

// Write reads a user's counter at home, then writes it and a message if it is unchanged.
func (p *Probe) Write(ctx context.Context) (Result, error) {
	return p.steady(ctx, p.onIdleUsers(p.readModifyWrite))
}

// Read is a linearizable read of a user's counter at home.
func (p *Probe) Read(ctx context.Context) (Result, error) { return p.steady(ctx, p.onAnyUser(p.read)) }

// WriteAway is Write from the other regions.
func (p *Probe) WriteAway(ctx context.Context) (Result, error) {
	return p.steady(ctx, p.onIdleUsers(away(p.readModifyWrite)))
}

// ReadAway is Read from the other regions.
func (p *Probe) ReadAway(ctx context.Context) (Result, error) {
	return p.steady(ctx, p.onAnyUser(away(p.read)))
}

func (p *Probe) steady(ctx context.Context, start starter) (Result, error) {
	if err := p.seedUsers(ctx); err != nil {
		return nil, err
	}
	return p.measure(ctx, p.Rate, start)
}

// measure also divides all the CPU time that the servers use meanwhile,
// background work included, by the operations that succeeded.
func (p *Probe) measure(ctx context.Context, rate float64, start starter) (Result, error) {
	before, err := p.CPUTime()
	if err != nil {
		return nil, err
	}
	ownBefore := launch.OwnCPUTime()
	samples := p.load(ctx, rate, p.Duration, start)
	own := launch.OwnCPUTime() - ownBefore
	after, err := p.CPUTime()
	result := latencies(samples)
	result["generator_cpu"] = own.Seconds() * 1e6 / float64(len(samples))
	result["generator_late"] = percentile(samples, 99, func(s sample) time.Duration { return s.began - s.due })
	succeeded := len(filter(samples, func(s sample) bool { return s.ok }))
	result["cpu"] = (after - before).Seconds() * 1e6 / float64(max(succeeded, 1))
	return result, err
}

// MostWrites finds the highest rate of Write that the store carries.
func (p *Probe) MostWrites(ctx context.Context) (Result, error) {
	return p.most(ctx, p.onIdleUsers(p.readModifyWrite))
}

// MostReads finds the highest rate of Read that the store carries.
func (p *Probe) MostReads(ctx context.Context) (Result, error) {
	return p.most(ctx, p.onAnyUser(p.read))
}

// MostAbsentReads is MostReads for users that nobody has written, and that so have no home.
func (p *Probe) MostAbsentReads(ctx context.Context) (Result, error) {
	return p.most(ctx, p.onAbsentUsers(p.read))
}

// most searches for the highest rate at which the p99 is within a second, and returns the figures at that rate.
func (p *Probe) most(ctx context.Context, start starter) (Result, error) {
	const limitMillis = 1000
	if err := p.seedUsers(ctx); err != nil {
		return nil, err
	}
	best := Result{"rate": 0}
	err := search(p.Rate, func(rate float64) (bool, error) {
		result, err := p.measure(ctx, rate, start)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return false, err
		}
		log.Printf("%.0f/s: %.0f / %.0f ms, %.0f µs; generator %.0f µs, %.0f ms late", rate,
			result["p50"], result["p99"], result["cpu"], result["generator_cpu"], result["generator_late"])
		if result["p99"] > limitMillis {
			// A generator that is itself late has not shown the store's limit.
			best["generator_late_beyond"] = result["generator_late"]
			sleep(ctx, recovery)
			return false, nil
		}
		best, result["rate"] = result, rate
		return true, nil
	})
	return best, err
}

// HotEvents has all regions insert different events into one group, each if absent.
func (p *Probe) HotEvents(ctx context.Context) (Result, error) {
	g := p.newGroup(0)
	g.events = true
	return p.hot(ctx, g, p.insertEvent), nil
}

// HotCounter has all regions do Write in one group, so that they really conflict.
func (p *Probe) HotCounter(ctx context.Context) (Result, error) {
	return p.hot(ctx, p.newGroup(0), p.readModifyWrite), nil
}

func (p *Probe) hot(ctx context.Context, g *group, op func(*group) operation) Result {
	samples := p.load(ctx, p.Rate, p.Duration, func(int) (operation, func()) { return op(g), nil })
	result := latencies(samples)
	// Goodput leaves out what finishes only after the load has stopped.
	during := filter(samples, func(s sample) bool { return s.ok && s.end <= p.Duration })
	result["goodput"] = float64(len(during)) / p.Duration.Seconds()
	return result
}

// Dark is Write while the central region is cut off.
func (p *Probe) Dark(ctx context.Context) (Result, error) {
	return p.underFault(ctx, wan.Fault{Dark: true})
}

// Slow is Write while the central region's round trips take 500 ms longer.
func (p *Probe) Slow(ctx context.Context) (Result, error) {
	return p.underFault(ctx, wan.Fault{Extra: 500 * time.Millisecond})
}

// underFault loads all regions. The fault lasts until every operation has ended.
// The figures are the other regions', from the moment that it begins.
func (p *Probe) underFault(ctx context.Context, f wan.Fault) (Result, error) {
	const onset = 2 * time.Second
	if err := p.seedUsers(ctx); err != nil {
		return nil, err
	}
	fault := time.AfterFunc(onset, func() { p.Relay.SetFault(wan.Central, f) })
	end := onset + p.Duration
	samples := p.load(ctx, p.Rate, end, p.onIdleUsers(p.readModifyWrite))
	fault.Stop()
	p.Relay.SetFault(wan.Central, wan.Fault{})

	inTheDark := func(s sample) bool { return s.region == wan.Central && s.ok && s.due > onset+100*time.Millisecond }
	if acknowledged := len(filter(samples, inTheDark)); f.Dark && acknowledged > 0 {
		p.checks.record(fmt.Errorf("the dark region acknowledged %d writes", acknowledged))
	}
	others := filter(samples, func(s sample) bool { return s.region != wan.Central && s.end > onset })
	if len(others) == 0 {
		return nil, context.Cause(ctx)
	}
	result := latencies(others)
	result["stall"] = millis(longestGap(others, onset, end))
	return result, nil
}

// longestGap is the longest stretch of [from, to] in which nothing succeeded.
func longestGap(samples []sample, from, to time.Duration) (gap time.Duration) {
	times := []time.Duration{from, to}
	for _, s := range samples {
		if s.ok && s.end > from && s.end < to {
			times = append(times, s.end)
		}
	}
	slices.Sort(times)
	for i := 1; i < len(times); i++ {
		gap = max(gap, times[i]-times[i-1])
	}
	return gap
}
