package demo

import (
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"quorate/check/client"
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
	{"pause", 5, func(s *Storms) bool { return s.onNodes(1, s.pause) }},
	{"stall", 2, func(s *Storms) bool { return s.onNodes(1, s.stall) }},
	{"stop", 2, func(s *Storms) bool { return s.onNodes(1, s.stopGracefully) }},
	{"kill", 4, func(s *Storms) bool { return s.onNodes(1, s.crash) }},
	{"coordinator", 6, (*Storms).killCoordinator},
	{"kill-all", 1, func(s *Storms) bool { return s.onNodes(len(s.members), s.crash) }},
	{"reboot", 2, func(s *Storms) bool { return s.onNodes(1, s.reboot) }},
	{"reboot-all", 1, func(s *Storms) bool { return s.onNodes(len(s.members), s.reboot) }},
	{"shutdown", 3, func(s *Storms) bool { return s.onNodes(1, s.shutDown) }},
	{"indexes", 3, (*Storms).changeIndexes},
	{"damage", 3, (*Storms).damage},
	{"wipe", 2, (*Storms).wipe},
	{"old-disk", 4, (*Storms).oldDisk},
	{"amnesia", 3, (*Storms).amnesia},
	{"trim", 3, (*Storms).trim},
	{"full-disk", 4, (*Storms).fillDisks},
	{"power-cut", 4, (*Storms).powerCut},
	{"clock", 3, (*Storms).wrongClock},
	{"skew", 3, (*Storms).skew},
	{"clone", 3, (*Storms).clone},
	{"revenant", 2, (*Storms).revenant},
	{"readdress", 2, (*Storms).readdress},
	{"tokens", 4, (*Storms).turnOverTokens},
	{"standstill", 3, (*Storms).standstill},
	{"gateway-kill", 5, func(s *Storms) bool { return s.onGateways(s.killGateway) }},
	{"gateway-stop", 2, func(s *Storms) bool { return s.onGateways(s.stopGateway) }},
	{"gateway-pause", 3, (*Storms).pauseGateways},
	{"gateway-wipe", 3, func(s *Storms) bool { return s.onGateways(s.wipeGateway) }},
}

// needMachines are the kinds of fault that need the preloaded library.
var needMachines = []string{"full-disk", "power-cut", "clock", "skew", "standstill"}

// moves is the kind of fault that adds, drains and replaces nodes.
const moves = "moves"

// FaultNames lists the kinds of fault.
func FaultNames() []string {
	names := []string{moves}
	for _, f := range faults {
		names = append(names, f.name)
	}
	for _, a := range ambushes {
		names = append(names, a.name)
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
	other := pick(s.random, s.regionsBut(target))
	s.inject(slices.Concat([]string{"cut"}, shuffled(s.random, []string{target, other}), flags)...)
	return true
}

// split leaves two regions that hear each other, and nobody else.
func (s *Storms) split() bool {
	s.splitOff(shuffled(s.random, s.targets)[:s.spare()])
	return true
}

func (s *Storms) splitOff(minority []string) {
	for _, inside := range minority {
		for _, outside := range s.regionsBut(minority...) {
			s.inject("cut", inside, outside)
		}
	}
}

func (s *Storms) loss() bool {
	if len(s.targets) < len(s.regions) {
		return false // It would hit the links between the healthy regions too.
	}
	s.inject("loss", pick(s.random, []string{"1", "5", "20"}))
	return true
}

// changeIndexes declares or drops the clients' indexes, for all projects or for theirs alone. That must change no answer.
func (s *Storms) changeIndexes() bool {
	nodes := s.idle(func(*member) bool { return true })
	if len(nodes) == 0 {
		return false
	}
	arguments := []string{"--via", nodes[0].Name, pick(s.random, []string{"apply", "drop"}), s.Indexes}
	if s.random.IntN(2) == 0 {
		arguments = append(arguments, "--project", client.Project(""))
	}
	// The storm may well keep it from succeeding.
	s.episodes.Go(func() {
		s.note("index %s: succeeded %t", strings.Join(arguments, " "), s.demo.Command("index", arguments...) == nil)
	})
	return true
}

// harm is done to one node, and undone after a time or when the storm is calmed.
type harm func(m *member, lasts time.Duration)

func (s *Storms) pause(m *member, lasts time.Duration) {
	s.inject("pause", m.Name)
	s.resumeAfter(m, lasts)
}

// stall keeps trying, because a node that has just started has no disk writer
// to stall yet. It must have one by the time that it should be ready.
func (s *Storms) stall(m *member, lasts time.Duration) {
	err := s.demo.Command("fault", "stall", m.Name)
	for deadline := time.Now().Add(recoveryLimit); err != nil && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		err = s.demo.Command("fault", "stall", m.Name)
	}
	s.note("stall %s", m.Name)
	s.fail(err)
	s.resumeAfter(m, lasts)
}

func (s *Storms) resumeAfter(m *member, lasts time.Duration) {
	sleep(lasts, s.calmed)
	s.inject("resume", m.Name)
}

func (s *Storms) crash(m *member, lasts time.Duration) {
	s.inject("kill", m.Name)
	s.startAfter(m, lasts)
}

func (s *Storms) stopGracefully(m *member, lasts time.Duration) {
	s.note("SIGTERM %s", m.Name)
	s.fail(s.demo.terminate(m.Name))
	s.startAfter(m, lasts)
}

func (s *Storms) reboot(m *member, lasts time.Duration) {
	s.inject("kill", m.Name)
	s.clearMemory(m)
	s.startAfter(m, lasts)
}

// shutDown is a reboot that is announced, as by the systemd unit.
func (s *Storms) shutDown(m *member, lasts time.Duration) {
	s.note("SIGPWR and SIGTERM %s", m.Name)
	s.fail(s.demo.terminate(m.Name, syscall.SIGPWR))
	s.clearMemory(m)
	s.startAfter(m, lasts)
}

func (s *Storms) clearMemory(m *member) {
	s.note("clear the memory of %s's machine", m.Name)
	s.fail(s.demo.forget(m.Node))
}

func (s *Storms) startAfter(m *member, lasts time.Duration) {
	sleep(lasts, s.calmed)
	s.start(m)
}

func (s *Storms) onNodes(most int, do harm) bool {
	nodes := s.idle(func(*member) bool { return true })
	for _, m := range nodes[:min(most, len(nodes))] {
		s.episode(m, s.lasting(), do)
	}
	return len(nodes) > 0
}
