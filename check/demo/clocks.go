package demo

import (
	"maps"
	"slices"
	"time"
)

// mostWrongClocks keeps to assumption D: most regions' wall clocks are right.
const mostWrongClocks = 2

// clockErrors stay within the lifetime of a certificate.
var clockErrors = []time.Duration{3 * time.Second, 11 * time.Minute, 6 * time.Hour, 365 * 24 * time.Hour}

// wrongClock sets a region's wall clocks far ahead or behind, until the storm is calmed. Its nodes
// may be restarted, so that they have never known the right time, and may hear only one other region.
func (s *Storms) wrongClock() bool {
	region := pick(s.random, s.targets)
	if len(s.clockErrors) == mostWrongClocks {
		region = pick(s.random, slices.Sorted(maps.Keys(s.clockErrors)))
	}
	offset := pick(s.random, clockErrors) * pick(s.random, []time.Duration{1, 1, -1})
	if s.random.IntN(2) == 0 {
		others := slices.DeleteFunc(slices.Clone(s.targets), func(other string) bool { return other == region })
		for _, far := range s.regionsBut(region, pick(s.random, others)) {
			s.inject("cut", region, far)
		}
	}
	s.setClocks(region, offset)
	if s.random.IntN(2) == 0 {
		for _, m := range s.idle(in(region)) {
			s.episode(m, 0, s.crash)
		}
	}
	if s.random.IntN(2) == 0 {
		// A further jump makes the node believe that time has passed in which old commits may be forgotten.
		time.Sleep(s.within(3 * time.Second))
		s.setClocks(region, offset+11*time.Minute)
	}
	return true
}

func (s *Storms) setClocks(region string, offset time.Duration) {
	s.note("set the clocks of %s off by %s", region, offset)
	s.clockErrors[region] = offset
	for _, m := range s.members {
		if m.Region == region {
			s.control(m, clockOffsetSeconds, int64(offset.Seconds()))
		}
	}
}

func (s *Storms) correctClocks() {
	for region := range s.clockErrors {
		s.setClocks(region, 0)
	}
	clear(s.clockErrors)
}
