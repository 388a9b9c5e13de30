package demo

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// fault is a kind of harm. Those to the network last until the next heal, and
// those to nodes undo themselves.
type fault struct {
	name   string
	weight int
	// strike reports whether it found something that it may harm.
	strike func(*Storms) bool
}

var faults = []fault{
	{"dark", 5, func(s *Storms) bool { return s.onRegion("dark") }},
	{"slow", 3, func(s *Storms) bool { return s.onRegion("slow", pick(s.random, []string{"50", "200", "500", "1500"})) }},
	{"bandwidth", 1, func(s *Storms) bool { return s.onRegion("bandwidth", pick(s.random, []string{"1", "5", "20"})) }},
	{"cut", 4, func(s *Storms) bool { return s.cut() }},
	{"one-way", 4, func(s *Storms) bool { return s.cut("--one-way") }},
	{"split", 2, (*Storms).split},
	{"loss", 1, (*Storms).loss},
	{"pause", 5, func(s *Storms) bool { return s.onNodes(1, s.freezing("pause")) }},
	{"stall", 2, func(s *Storms) bool { return s.onNodes(1, s.freezing("stall")) }},
	{"kill", 4, func(s *Storms) bool { return s.onNodes(1, s.crash) }},
	{"kill-all", 1, func(s *Storms) bool { return s.onNodes(len(s.members), s.crash) }},
	{"reboot", 2, func(s *Storms) bool { return s.onNodes(1, s.reboot) }},
	{"reboot-all", 1, func(s *Storms) bool { return s.onNodes(len(s.members), s.reboot) }},
	{"wipe", 2, (*Storms).wipe},
	{"old-disk", 4, (*Storms).oldDisk},
}

// moves is the kind of fault that adds, drains and replaces nodes.
const moves = "moves"

// FaultNames lists the kinds of fault.
func FaultNames() []string {
	names := []string{moves}
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

// lasting draws from 50 ms to 8 s, evenly in the logarithm, so that faults end
// before, at and after whatever time-outs the store has.
func (s *Storms) lasting() time.Duration {
	return time.Duration(float64(50*time.Millisecond) * math.Pow(160, s.random.Float64()))
}

func (s *Storms) onRegion(fault string, arguments ...string) bool {
	s.inject(append([]string{fault, pick(s.random, s.targets)}, arguments...)...)
	return true
}

func (s *Storms) cut(flags ...string) bool {
	target := pick(s.random, s.targets)
	other := pick(s.random, slices.DeleteFunc(slices.Clone(s.regions), func(r string) bool { return r == target }))
	s.inject(slices.Concat([]string{"cut"}, shuffled(s.random, []string{target, other}), flags)...)
	return true
}

// split leaves two regions that hear each other, and nobody else.
func (s *Storms) split() bool {
	pair := shuffled(s.random, s.targets)[:2]
	for _, inside := range pair {
		for _, outside := range s.regions {
			if !slices.Contains(pair, outside) {
				s.inject("cut", inside, outside)
			}
		}
	}
	return true
}

func (s *Storms) loss() bool {
	if len(s.targets) < len(s.regions) {
		return false // It would hit the links between the healthy regions too.
	}
	s.inject("loss", pick(s.random, []string{"1", "5", "20"}))
	return true
}

// harm is done to one node, and undone after a time or when the storm is calmed.
type harm func(m *member, lasts time.Duration)

func (s *Storms) freezing(fault string) harm {
	return func(m *member, lasts time.Duration) {
		s.inject(fault, m.Name)
		sleep(lasts, s.calmed)
		s.inject("resume", m.Name)
	}
}

func (s *Storms) crash(m *member, lasts time.Duration) {
	s.inject("kill", m.Name)
	s.startAfter(m, lasts)
}

func (s *Storms) reboot(m *member, lasts time.Duration) {
	s.inject("kill", m.Name)
	s.clearMemory(m)
	s.startAfter(m, lasts)
}

func (s *Storms) clearMemory(m *member) {
	s.note("clear the memory of %s's machine", m.Name)
	s.fail(s.demo.forget(m.Node))
}

func (s *Storms) startAfter(m *member, lasts time.Duration) {
	sleep(lasts, s.calmed)
	s.inject("start", m.Name)
}

func (s *Storms) onNodes(most int, do harm) bool {
	nodes := s.idle(func(*member) bool { return true })
	for _, m := range nodes[:min(most, len(nodes))] {
		s.episode(m, s.lasting(), do)
	}
	return len(nodes) > 0
}

// mayLoseDisk keeps to what is promised: a shard has one seat in each region,
// so at most two regions may have a disk that is not yet recovered.
func (s *Storms) mayLoseDisk(victim *member) bool {
	others := map[string]bool{}
	for _, m := range s.members {
		// While shards move, a ready node may have passed its loss on to another.
		if m.lost && !s.moving && !m.busy.Load() && m.ready() == nil {
			m.lost = false
		}
		if m.lost && m.Region != victim.Region {
			others[m.Region] = true
		}
	}
	return len(others) < 2
}

func (s *Storms) wipe() bool {
	nodes := s.idle(s.mayLoseDisk)
	if len(nodes) == 0 {
		return false
	}
	nodes[0].lost = true
	s.episode(nodes[0], s.lasting(), func(m *member, lasts time.Duration) {
		s.inject("wipe", m.Name)
		s.startAfter(m, lasts)
	})
	return true
}

// oldDisk puts back a copy of a node's folder, or takes one for next time.
func (s *Storms) oldDisk() bool {
	nodes := s.idle(func(m *member) bool { return !m.copied || s.mayLoseDisk(m) })
	if len(nodes) == 0 {
		return false
	}
	m := nodes[max(0, slices.IndexFunc(nodes, func(m *member) bool { return m.copied }))]
	saved := filepath.Join(s.demo.dir, m.Name+".older")
	if m.copied = !m.copied; m.copied {
		s.episode(m, 0, func(*member, time.Duration) {
			s.inject("pause", m.Name) // So that the copy is one that a crash could have left.
			s.note("copy the folder of %s", m.Name)
			s.fail(run("cp", "-a", m.Data, saved))
			s.inject("resume", m.Name)
		})
		return false
	}
	m.lost = true
	rebooted := s.random.IntN(2) == 0
	s.episode(m, s.lasting(), func(m *member, lasts time.Duration) {
		s.inject("kill", m.Name)
		if rebooted {
			s.clearMemory(m)
		}
		s.note("give %s its older folder", m.Name)
		s.fail(os.RemoveAll(m.Data))
		s.fail(os.Rename(saved, m.Data))
		s.startAfter(m, lasts)
	})
	return true
}
