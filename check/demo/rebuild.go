package demo

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// rebuildAfter is short enough for ordinary faults to start automatic rebuilds too.
const rebuildAfter = 6 * time.Second

// Flags returns what the demo must be started with for these kinds of fault.
func Flags(kinds []string) []string {
	if !wantsRebuilds(kinds) {
		return nil
	}
	return []string{"--set", "rebuild_after_s=" + strconv.Itoa(int(rebuildAfter.Seconds()))}
}

func wantsRebuilds(kinds []string) bool {
	return slices.Contains(kinds, "rebuild") || slices.Contains(kinds, "last-copy")
}

// rebuild keeps a node silent until the cluster begins to rebuild its shards elsewhere, which a
// healthy cluster must do. The node returns during the storm, and may be added again at once.
func (s *Storms) rebuild(region string) {
	silent := s.oneOfSeveralHolders(region)
	paused := s.random.IntN(2) == 0
	silent.busy.Store(true)
	s.inject(map[bool]string{true: "pause", false: "kill"}[paused], silent.Name)
	for deadline := time.Now().Add(recoveryLimit); s.err() == nil && s.activeNodes()[silent.Name]; time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.fail(fmt.Errorf("BROKEN: a silent node's shards are rebuilt\n%s is still active after %s of silence", silent.Name, recoveryLimit))
		}
	}
	s.moving = true
	back := map[bool]harm{true: s.resumeAfter, false: s.startAfter}[paused]
	if s.random.IntN(2) == 0 {
		s.episode(silent, s.lasting(), back)
		return
	}
	back(silent, 0)
	s.fail(silent.awaitReady(time.Now().Add(recoveryLimit)))
	s.addAgain(silent)
	silent.busy.Store(false)
}

// lastCopy lets three regions commit alone. A node in two of them then loses its disk, and one in the
// third stays off for longer than the cluster waits. It holds the last copy of some writes.
func (s *Storms) lastCopy(region string) {
	keeper := s.oneOfSeveralHolders(region)
	others := shuffled(s.random, s.regionsBut(region))
	// The regions that forget have second holders, so that the shard map may be outside the damage.
	var forgetful []*member
	for _, other := range others[:s.spare()] {
		forgetful = append(forgetful, s.oneOfSeveralHolders(other))
	}
	s.fail(s.takeNewCopy(forgetful[0]))
	s.splitOff(others[s.spare():])
	time.Sleep(3 * time.Second)
	s.episode(keeper, rebuildAfter+14*time.Second, s.crash)
	for i, m := range forgetful {
		s.episode(m, 0, s.loseDisk(m, i == 0))
	}
	time.Sleep(500 * time.Millisecond)
	s.inject("heal")
	s.episodes.Wait()
}

// oneOfSeveralHolders returns a node that shares the region's shards with another, which is added if need be.
func (s *Storms) oneOfSeveralHolders(region string) *member {
	if holders, _ := s.roles(region); len(holders) == 1 {
		s.moveShards(region)
		s.hurry()
		s.fail(s.Calm())
	}
	holders, _ := s.roles(region)
	return holders[0]
}

// hurry finishes the moves under way, where they are only the preparation for a fault or the end of one.
func (s *Storms) hurry() { s.fail(s.cluster("rebalance", "--at-once", "256")) }

// activeNodes asks the cluster which nodes are meant to hold shards.
func (s *Storms) activeNodes() map[string]bool {
	var list struct{ Nodes []struct{ Name, Role string } }
	text, err := s.demo.Output("cluster", "--via", s.running().Name, "list", "--json")
	if err == nil {
		err = json.Unmarshal(text, &list)
	}
	s.fail(err)
	active := map[string]bool{}
	for _, node := range list.Nodes {
		active[node.Name] = node.Role == "active"
	}
	return active
}

// noticeRebuilds finds the nodes whose shards the cluster has taken away by itself, and adds half of
// them again. The others stay as spares for later storms.
func (s *Storms) noticeRebuilds() {
	if !s.rebuilds {
		return
	}
	active := s.activeNodes()
	for _, m := range s.members {
		if s.err() == nil && !m.replaced && !m.drained && !active[m.Name] {
			s.note("the cluster has taken the shards of %s away", m.Name)
			s.Faults["automatic rebuild"]++
			m.drained, s.moving = true, true
			if s.random.IntN(2) == 0 {
				s.addAgain(m)
			}
			s.hurry()
		}
	}
}

// mayBeMoving reports whether shards may be passing between the nodes of a region.
func (s *Storms) mayBeMoving(region string) bool {
	neighbours := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.Region != region })
	return s.moving || s.rebuilds && len(neighbours) > 1
}
