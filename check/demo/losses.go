package demo

import (
	"math"
	"slices"
	"sync"
	"time"

	"quorate/check/history"
)

// clockSlack is how far a wrong clock can put a version ahead of the true time.
const clockSlack = 2 * time.Minute

// losses has the spans in which each region may have lost its earlier states (known issue 3068).
type losses struct {
	mutex sync.Mutex
	spans map[string][]history.Span
	// clockSet is when a wall clock was last wrong, or 0.
	clockSet int64
}

// loseHistory notes a start or a move. It lasts until the next calm, since states are copied until then.
func (s *Storms) loseHistory(regions ...string) {
	s.losses.mutex.Lock()
	defer s.losses.mutex.Unlock()
	if s.losses.spans == nil {
		s.losses.spans = map[string][]history.Span{}
	}
	for _, region := range regions {
		s.losses.spans[region] = append(s.losses.spans[region], history.Span{From: history.Now(), To: math.MaxInt64})
	}
}

func (s *Storms) beginMoving() {
	s.moving = true
	s.loseHistory(s.regions...) // A rebalancing may move shards in any region.
}

func (l *losses) end() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := history.Now()
	if l.clockSet != 0 {
		end = max(end, l.clockSet+int64(clockSlack))
	}
	for _, spans := range l.spans {
		for i := range spans {
			spans[i].To = min(spans[i].To, end)
		}
	}
}

// MayHaveForgotten implements exam.Weather.
func (s *Storms) MayHaveForgotten(since history.Span) bool {
	s.losses.mutex.Lock()
	defer s.losses.mutex.Unlock()
	overlaps := func(loss history.Span) bool { return loss.From <= since.To && since.From <= loss.To }
	remembers := func(region string) bool { return !slices.ContainsFunc(s.losses.spans[region], overlaps) }
	return !slices.ContainsFunc(s.regions, remembers)
}
