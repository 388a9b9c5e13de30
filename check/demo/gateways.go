package demo

import (
	"slices"
	"time"
)

// longPause is longer than any library waits before it sends a commit again.
const longPause = 16 * time.Second

// onGateways harms one gateway, or all. Half of the faults end at once, as under a supervisor.
func (s *Storms) onGateways(do harm) bool {
	gateways := slices.DeleteFunc(shuffled(s.random, s.gateways), func(g *member) bool {
		return g.busy.Load() || !slices.Contains(s.targets, g.Region)
	})
	for _, g := range gateways[:min(len(gateways), pick(s.random, []int{1, 1, len(gateways)}))] {
		s.episode(g, pick(s.random, []time.Duration{0, s.lasting()}), do)
	}
	return len(gateways) > 0
}

func (s *Storms) killGateway(g *member, lasts time.Duration) {
	s.inject("kill", g.Name)
	sleep(lasts, s.calmed)
	s.inject("start", g.Name)
}

func (s *Storms) wipeGateway(g *member, lasts time.Duration) {
	g.Host.LoseList(func() { s.inject("wipe", g.Name) })
	sleep(lasts, s.calmed)
	s.inject("start", g.Name)
}

// stopGateway ends it in order. The demo starts the next one.
func (s *Storms) stopGateway(g *member, _ time.Duration) {
	s.note("SIGTERM %s", g.Name)
	s.fail(s.demo.terminate(g.Name))
	s.inject("start", g.Name)
}

func (s *Storms) pauseGateways() bool {
	lasts := pick(s.random, []time.Duration{s.lasting(), s.lasting(), s.within(longPause), longPause})
	isKilled := s.random.IntN(4) == 0
	return s.onGateways(func(g *member, _ time.Duration) {
		s.inject("pause", g.Name)
		if sleep(lasts, s.calmed); isKilled {
			s.inject("restart", g.Name)
		} else {
			s.inject("resume", g.Name)
		}
	})
}
