package demo

import (
	"math/rand/v2"
	"slices"
	"time"
)

// The faults in this file lose nothing that was synced, so they may hit every node at once.

// someNodes returns one idle node, several or all of them.
func (s *Storms) someNodes() []*member {
	nodes := s.idle(func(*member) bool { return true })
	return nodes[:min(len(nodes), pick(s.random, []int{1, 2 + s.random.IntN(3), len(nodes)}))]
}

// fork returns random numbers for an episode, which must not share the storm's.
func (s *Storms) fork() *rand.Rand { return rand.New(rand.NewPCG(s.random.Uint64(), 0)) }

// powerCut holds up the next sync, or the next one of a large write, and then tears what is unsynced.
// Most syncs of votes cover 4 KiB, and the largest limit lets them go on while a checkpoint's tables wait.
func (s *Storms) powerCut() bool {
	nodes, held, least := s.someNodes(), s.within(time.Second), pick(s.random, []int64{1, 1, 8 << 10, 16 << 10, 128 << 10})
	for _, m := range nodes {
		random := s.fork()
		s.episode(m, s.lasting(), func(m *member, lasts time.Duration) {
			s.control(m, holdSyncsFrom, least)
			time.Sleep(held)
			s.losePower(m, random)
			s.control(m, holdSyncsFrom, 0)
			s.startAfter(m, lasts)
		})
	}
	return len(nodes) > 0
}

func (s *Storms) losePower(m *member, random *rand.Rand) {
	s.inject("kill", m.Name)
	torn, err := s.demo.machines.losePower(m.Node, random)
	s.note("cut the power of %s, with unsynced writes in %v", m.Name, torn)
	s.Effects.powerCuts.count(slices.ContainsFunc(torn, isVoteLog))
	s.fail(err)
	s.clearMemory(m)
}

// fillDisks leaves a few bytes of room, so that a write fails halfway. Most nodes are left to
// notice by themselves when there is room again. The others are restarted on the full disk.
// Votes overwrite files that were filled beforehand, so on half of the disks overwriting needs room too.
func (s *Storms) fillDisks() bool {
	nodes, lasts := s.someNodes(), s.lasting()
	for _, m := range nodes {
		random := s.fork()
		s.episode(m, lasts, func(m *member, lasts time.Duration) {
			room := random.Int64N(pick(random, []int64{1, 4 << 10, 256 << 10}))
			s.note("fill the disk of %s but for %d bytes", m.Name, room)
			s.control(m, bytesLeft, room)
			s.control(m, copyOnWrite, random.Int64N(2))
			s.control(m, refusedWrites, 0)
			s.control(m, diskFull, 1)
			// On half of the disks, something else frees a little room now and then.
			if random.IntN(2) == 0 {
				for end := time.Now().Add(lasts / 2); time.Now().Before(end) && sleep(20*time.Millisecond, s.calmed); {
					s.control(m, bytesLeft, random.Int64N(room+1))
				}
			} else {
				sleep(lasts/2, s.calmed)
			}
			switch random.IntN(6) {
			case 0:
				s.inject("kill", m.Name)
			case 1:
				s.losePower(m, random)
			default:
				sleep(lasts/2, s.calmed)
				s.makeRoom(m)
				return
			}
			// The node need not listen before it has room, and starting it waits for that.
			s.control(m, bytesLeft, room)
			started := make(chan struct{})
			go func() {
				s.start(m)
				close(started)
			}()
			sleep(lasts/2, s.calmed)
			s.makeRoom(m)
			<-started
		})
	}
	return len(nodes) > 0
}

func (s *Storms) makeRoom(m *member) {
	s.note("make room on the disk of %s", m.Name)
	s.control(m, diskFull, 0)
	refused, err := s.demo.machines.get(m.Node, refusedWrites)
	s.fail(err)
	s.Effects.fullDisks.count(refused > 0)
}

func (s *Storms) control(m *member, which control, value int64) {
	s.fail(s.demo.machines.set(m.Node, which, value))
}
