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
	region   int
	due, end time.Duration
	tries    int
	ok       bool
}

// operation is one try; the load repeats it until it succeeds or time is up.
type operation func(ctx context.Context, s *sample) error

// load runs an open loop for d: Poisson arrivals at rate per second, given to
// the regions in turn. Latency counts from when an operation was due. start
// makes each operation; done, if not nil, is called after its last try.
func (p *Probe) load(ctx context.Context, rate float64, d time.Duration, start func(region int) (op operation, done func())) []sample {
	// Poisson arrivals, given their number, are uniform. A fixed number keeps goodputs comparable.
	samples := make([]sample, int(rate*d.Seconds()))
	for i := range samples {
		samples[i].due = rand.N(d)
	}
	slices.SortFunc(samples, func(a, b sample) int { return cmp.Compare(a.due, b.due) })
	var wg sync.WaitGroup
	began := time.Now()
	for i := range samples {
		s := &samples[i]
		s.region = i % wan.N
		time.Sleep(s.due - time.Since(began))
		if ctx.Err() != nil {
			break
		}
		op, done := start(s.region)
		wg.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, began.Add(s.due+Deadline))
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
	wg.Wait()
	return samples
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
	times := make([]time.Duration, len(samples))
	for i, s := range samples {
		if times[i] = Deadline; s.ok {
			times[i] = s.end - s.due
		}
	}
	slices.Sort(times)
	return Result{"p50": millis(times[len(times)/2]), "p99": millis(times[len(times)*99/100])}
}

func filter(samples []sample, keep func(sample) bool) []sample {
	return slices.DeleteFunc(slices.Clone(samples), func(s sample) bool { return !keep(s) })
}

func millis(d time.Duration) float64 { return d.Seconds() * 1e3 }
