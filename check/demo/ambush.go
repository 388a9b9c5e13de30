package demo

import (
	"math"
	"slices"
	"time"
)

// ambush plays one order of events around a change of nodes, which chance draws
// once in hours. An order must be accepted, so it opens a storm, and the storm's
// own faults then fall on the recovery.
type ambush struct {
	name   string
	spring func(s *Storms, region string)
}

var ambushes = []ambush{
	{"handover", (*Storms).handover},
	{"relapse", (*Storms).relapse},
	{"heir", (*Storms).heir},
	{"stutter", (*Storms).stutter},
	{"rebuild", (*Storms).rebuild},
	{"last-copy", (*Storms).lastCopy},
	{"old-tokens", (*Storms).oldTokens},
}

// handover loses two regions' disks in the last step of a third region's move:
// the new node has superseded the old one, and has not yet copied the votes.
func (s *Storms) handover(region string) {
	others := shuffled(s.random, s.regionsBut(region))
	witnesses, absent := others[:s.spare()], others[s.spare():]
	older := map[string]bool{witnesses[0]: s.random.IntN(4) > 0}
	for _, witness := range witnesses[1:] {
		older[witness] = s.random.IntN(2) > 0
	}
	for _, m := range s.idle(func(m *member) bool { return older[m.Region] && !m.copied }) {
		m.copied = true
		s.copyFolder(m, 0)
	}
	sources, targets := s.moveShards(region)

	// The move waits for the absent, while writes reach only the old node and the witnesses.
	s.splitOff(absent)
	time.Sleep(3 * time.Second)
	s.waylay(sources, 3*time.Second, s.pause, s.crash, s.reboot, s.reboot)

	// It may go on, but what the witnesses know travels slowly, and only to the new node.
	s.inject("heal")
	for _, witness := range witnesses {
		s.inject("slow", witness, "700")
		for _, other := range absent {
			s.inject("cut", witness, other)
		}
	}
	time.Sleep(s.within(2500 * time.Millisecond))
	for _, m := range s.idle(in(witnesses...)) {
		s.episode(m, s.lasting(), s.loseDisk(m, older[m.Region]))
	}
	s.waylay(targets, 0, s.crash, s.reboot)
	time.Sleep(time.Second)
	s.inject("heal")
}

// relapse copies a node's disk in the last step of a move to it, and puts that copy
// back while the shards wait to move on. Other regions reboot, so that they need it.
func (s *Storms) relapse(region string) {
	sources, targets := s.moveShards(region)
	source, target := sources[0], targets[0]
	source.awaitLog("Superseded", 5*time.Second)
	s.fail(s.takeNewCopy(target))
	s.fail(s.cluster("rebalance", "--at-once", "256"))

	if source.drained {
		s.addAgain(source)
	} else {
		s.drain(target)
	}
	others := shuffled(s.random, s.regionsBut(region))
	s.inject("dark", others[0])
	time.Sleep(3 * time.Second)
	s.episode(target, s.lasting(), s.loseDisk(target, true))
	s.rebootAll(others[s.random.IntN(s.spare()+1):])
	time.Sleep(time.Second)
	s.inject("heal")
}

// stutter pauses a move's old nodes again and again, each time for a little less than a lease.
// So they wake with reads waiting and a lease in hand, and have not heard that a replica has moved.
func (s *Storms) stutter(region string) {
	sources, _ := s.moveShards(region)
	s.fail(s.cluster("rebalance", "--no-wait", "--at-once", "16"))
	for range 20 {
		lasts := 250*time.Millisecond + s.within(200*time.Millisecond)
		for _, m := range sources {
			s.episode(m, lasts, s.pause)
		}
		s.episodes.Wait()
		time.Sleep(100*time.Millisecond + s.within(400*time.Millisecond))
	}
}

// moveShards orders a move within a region, and returns who gives and who takes.
func (s *Storms) moveShards(region string) (sources, targets []*member) {
	holders, spares := s.roles(region)
	switch {
	case len(spares) > 0:
		s.addAgain(spares[0])
		return holders, spares[:1]
	case len(holders) == 1:
		return holders, []*member{s.grow(region)}
	}
	s.drain(holders[0])
	return holders[:1], holders[1:]
}

// heir replaces a node in one region or two, and reboots all the others. Every shard of
// the dead, perhaps the map's own, then needs its heirs in order to recover.
func (s *Storms) heir(region string) {
	bereaved := append([]string{region}, shuffled(s.random, s.regionsBut(region))[:s.random.IntN(s.spare())]...)
	s.restoreAddresses() // A spare may be needed.
	var wills []will
	for _, region := range bereaved {
		wills = append(wills, s.drawWill(region))
	}
	for _, w := range wills {
		s.writeOff(w.dead)
	}
	for _, w := range wills {
		s.execute(w)
	}
	time.Sleep(s.within(pick(s.random, []time.Duration{100 * time.Millisecond, 2 * time.Second})))
	s.rebootAll(s.regionsBut(bereaved...))
	time.Sleep(s.within(4 * time.Second))
	for _, w := range wills {
		s.waylayHeir(w.heir, 0)
	}
}

// allOrders is about how long it takes to replace a node in each spare region, since each is first given time to answer.
func (s *Storms) allOrders() time.Duration { return time.Duration(s.spare()) * 3500 * time.Millisecond }

// will says which node is to die, and one that inherits from it.
type will struct {
	dead, heir *member
	// sole means that the heir is a spare, which the order names.
	sole bool
}

func (s *Storms) drawWill(region string) will {
	holders, spares := s.roles(region)
	switch {
	case len(spares) > 0:
		spares[0].drained = false
		return will{holders[0], spares[0], true}
	case len(holders) == 1:
		return will{holders[0], s.startSpare(region), true}
	}
	return will{holders[0], holders[1], false}
}

// execute gives the order. The heir may be kept from acting on it, or from hearing of it.
func (s *Storms) execute(w will) {
	if w.sole {
		s.order("replace", w.dead.Name, "--with", w.heir.Name) // Refused unless the heir answers.
		s.waylayHeir(w.heir, s.allOrders())
	} else {
		s.waylayHeir(w.heir, s.allOrders())
		s.order("replace", w.dead.Name)
	}
	// The dead node mostly stays silent: as a zombie it could stand in for its heir.
	s.episode(w.dead, pick(s.random, []time.Duration{math.MaxInt64, math.MaxInt64, s.lasting()}), s.haunt)
}

// waylayHeir may wipe it too, since its region counts as a lost disk already.
func (s *Storms) waylayHeir(heir *member, atLeast time.Duration) {
	s.waylay([]*member{heir}, atLeast, s.pause, s.crash, s.reboot, s.loseDisk(heir, false))
}

func (s *Storms) rebootAll(regions []string) {
	for _, m := range s.idle(in(regions...)) {
		s.episode(m, s.within(2*time.Second), s.reboot)
	}
}

// waylay does one of the harms, or none, to those of the nodes that are idle.
func (s *Storms) waylay(nodes []*member, atLeast time.Duration, harms ...harm) {
	if i := s.random.IntN(len(harms) + 1); i < len(harms) {
		for _, m := range s.idle(func(m *member) bool { return slices.Contains(nodes, m) }) {
			s.episode(m, atLeast+s.lasting(), harms[i])
		}
	}
}

func (s *Storms) within(most time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(most)))
}

func in(regions ...string) func(*member) bool {
	return func(m *member) bool { return slices.Contains(regions, m.Region) }
}
