package probe

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"compare/wan"
)

const (
	// Deadline is for one operation with its retries.
	Deadline   = 10 * time.Second
	tryTimeout = 3 * time.Second
)

// sample is one operation. Times count from the start of the load.
type sample struct {
	region          int
	due, began, end time.Duration
	tries           int
	ok              bool
}

// operation is one try; the load repeats it until it succeeds or time is up.
type operation func(ctx context.Context, s *sample) error

// starter makes an operation. done, if not nil, is called after its last try.
type starter func(region int) (op operation, done func())

// load runs an open loop for d: Poisson arrivals at rate per second, given to
// the regions in turn. Latency counts from when an operation was due.
func (p *Probe) load(ctx context.Context, rate float64, d time.Duration, start starter) []sample {
	// Poisson arrivals, given their number, are uniform. A fixed number keeps goodputs comparable.
	samples := make([]sample, int(rate*d.Seconds()))
	for i := range samples {
		samples[i].due = rand.N(d)
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.due, b.due) })
	var regions sync.WaitGroup
	began := time.Now()
	for region := range wan.N {
		regions.Go(func() {
			crew := newCrew()
			defer crew.wait()
			for i := region; i < len(samples) && ctx.Err() == nil; i += wan.N {
				s := &samples[i]
				s.region = region
				time.Sleep(s.due - time.Since(began))
				op, done := start(region)
				crew.run(func() {
					s.began = time.Since(began)
					// A parent that can be cancelled has a lock, for which all operations would queue.
					ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), began.Add(s.due+Deadline))
					defer cancel()
					s.ok = p.retry(ctx, func(ctx context.Context) error {
						s.tries++
						return op(ctx, s)
					})
					s.end = time.Since(began)
					if done != nil {
						done()
					}
				})
			}
		})
	}
	regions.Wait()
	return samples
}

// crew runs each job at once, on a goroutine that has done one before if any is free.
// A new one would first have to grow its stack, which costs about as much as a call.
type crew struct {
	jobs    chan func()
	members sync.WaitGroup
}

func newCrew() *crew { return &crew{jobs: make(chan func())} }

func (c *crew) run(job func()) {
	select {
	case c.jobs <- job:
	default:
		c.members.Go(func() {
			for ; job != nil; job = <-c.jobs {
				job()
			}
		})
	}
}

func (c *crew) wait() {
	close(c.jobs)
	c.members.Wait()
}

// retry calls try until it succeeds or ctx ends, with full-jitter exponential
// backoff from 50 ms to 1.6 s.
func (p *Probe) retry(ctx context.Context, try func(context.Context) error) bool {
	for n := 0; ctx.Err() == nil; n++ {
		tryCtx, cancel := context.WithTimeout(ctx, tryTimeout)
		err := try(tryCtx)
		cancel()
		if err == nil {
			return true
		}
		p.checks.tryFailed(err)
		sleep(ctx, rand.N(50*time.Millisecond<<min(n, 5)))
	}
	return false
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// latencies gives percentiles in ms. A failure counts as the slowest: it took the Deadline.
func latencies(samples []sample) Result {
	took := func(s sample) time.Duration {
		if !s.ok {
			return Deadline
		}
		return s.end - s.due
	}
	return Result{"p50": percentile(samples, 50, took), "p99": percentile(samples, 99, took)}
}

// percentile is in ms.
func percentile(samples []sample, percent int, of func(sample) time.Duration) float64 {
	times := make([]time.Duration, len(samples))
	for i, s := range samples {
		times[i] = of(s)
	}
	slices.Sort(times)
	return millis(times[len(times)*percent/100])
}

func filter(samples []sample, keep func(sample) bool) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !keep(s) })
}

func millis(d time.Duration) float64 { return d.Seconds() * 1e3 }
