package demo

import (
	"slices"
	"strings"
	"time"
)

const (
	// takenForAFork is part of what such a node answers at /readyz.
	takenForAFork = "which has served apart from the other's"
	// refusalIsFinal is longer than a node goes on reporting a refusal that has ended, which is 10 s.
	refusalIsFinal = 15 * time.Second
	// peersSearch is longer than the pause between two searches of a node for its peers.
	peersSearch = 5 * time.Second
)

// emptyRefusedNodes does what docs/operations.md tells an operator to do about known issue 462. It is
// the only help that the check ever gives a node. It is called after a heal, and extends no deadline.
//
// A node is emptied only if a clone may have stood in for it in this storm, nodes of three other
// regions may have moved unknown to it, it says that it is taken for a fork, and the cluster can afford to lose its disk.
func (s *Storms) emptyRefusedNodes() {
	var refused, emptied []*member
	isFinal := false
	for _, m := range s.members {
		if !m.cloned && !m.displaced.Load() || m.replaced || len(m.missedMoves) < 3 {
			continue
		}
		if err := m.ready(); err == nil || !strings.Contains(err.Error(), takenForAFork) {
			m.refusedSince = time.Time{}
			continue
		}
		if m.refusedSince.IsZero() {
			m.refusedSince = time.Now()
		}
		isFinal = isFinal || time.Since(m.refusedSince) > refusalIsFinal
		refused = append(refused, m)
	}
	if !isFinal {
		return
	}
	// They are emptied together, because an empty node could otherwise join through one that is refused.
	for _, m := range refused {
		if s.mayLoseDisk(m) {
			s.note("known issue 462: %s is taken for a fork after its clone", m.Name)
			s.inject("wipe", m.Name)
			s.changedDisk(m)
			m.lost = true
			emptied = append(emptied, m)
		}
	}
	if len(emptied) == 0 {
		return
	}
	s.Emptied += len(emptied)
	time.Sleep(peersSearch)
	for _, m := range emptied {
		s.inject("start", m.Name)
	}
	for _, m := range s.members {
		m.refusedSince = time.Time{}
	}
}

// noteMove records that the nodes of other regions may miss this node's change of address.
func (s *Storms) noteMove(moved *member) {
	for _, m := range s.members {
		if m.Region != moved.Region && !slices.Contains(m.missedMoves, moved.Region) {
			m.missedMoves = append(m.missedMoves, moved.Region)
		}
	}
}

// forgetExcuses is called when the cluster is calm. Every node has then met its peers, but its older folder has not.
func (s *Storms) forgetExcuses() {
	for _, m := range s.members {
		m.displaced.Store(false)
		m.refusedSince = time.Time{}
		if !m.copied {
			m.missedMoves = nil
		}
	}
}
