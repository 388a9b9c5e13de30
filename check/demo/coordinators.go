package demo

import (
	"slices"
	"time"
)

// allPhases is about as long as a commit over several groups takes, until its last group is unlocked.
const allPhases = 350 * time.Millisecond

// killCoordinator waits until a region is sent a commit over several groups, and strikes at some moment of that commit.
// No client knows which of the region's nodes drives it, so all of them go, and half of the time its gateway too.
func (s *Storms) killCoordinator() bool {
	region := pick(s.random, s.targets)
	sent := func() (sum int64) {
		for _, m := range slices.Concat(s.members, s.gateways) {
			if m.Region == region {
				sum += m.Host.Spanning.Load()
			}
		}
		return sum
	}
	for before, end := sent(), time.Now().Add(time.Second); sent() == before; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	time.Sleep(s.within(allPhases))
	lasts, do := s.lasting(), pick(s.random, []harm{s.crash, s.crash, s.reboot, s.pause})
	nodes := s.idle(in(region))
	for _, m := range nodes {
		s.episode(m, lasts, do)
	}
	for _, g := range s.gateways {
		if g.Region == region && !g.busy.Load() && s.random.IntN(2) == 0 {
			s.episode(g, lasts, s.killGateway)
		}
	}
	return len(nodes) > 0
}
