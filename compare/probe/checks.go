package probe

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"sync"
	"time"

	"compare/wan"
)

// Checks is what checking the store's answers found.
type Checks struct {
	Violations     int
	Examples       []string
	GroupsAudited  int
	Unauditable    int
	AppliedUnacked int            // allowed: the outcome was unknown
	FailedTries    map[string]int // by error, the audit's included

	mu sync.Mutex
}

func (c *Checks) record(violation error) {
	if violation == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.Violations++; len(c.Examples) < 5 {
		c.Examples = append(c.Examples, violation.Error())
	}
}

var digits = regexp.MustCompile(`[0-9]+`)

func (c *Checks) tryFailed(err error) {
	kind := fmt.Sprintf("%.100s", digits.ReplaceAllString(err.Error(), "N"))
	c.mu.Lock()
	defer c.mu.Unlock()
	c.FailedTries[kind]++
}

// audit reads every written group back from a region other than its home.
func (p *Probe) audit(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	var wg sync.WaitGroup
	slots := make(chan struct{}, 250)
	for i, g := range p.groups {
		if len(g.items) == 0 {
			continue
		}
		client := p.Clients[(g.home+1+i%(wan.N-1))%wan.N]
		slots <- struct{}{}
		wg.Go(func() {
			defer func() { <-slots }()
			var unacked int
			ok := p.retry(ctx, func(ctx context.Context) error {
				floor := g.known()
				counter, items, err := client.Dump(ctx, g.name)
				if err != nil {
					return err
				}
				unacked, err = g.verify(counter, items)
				p.checks.record(errors.Join(err, g.observed(floor, counter)))
				return nil
			})
			p.checks.mu.Lock()
			defer p.checks.mu.Unlock()
			if ok {
				p.checks.GroupsAudited++
				p.checks.AppliedUnacked += unacked
			} else {
				p.checks.Unauditable++
			}
		})
	}
	wg.Wait()
}
