package demo

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// mayLoseDisk keeps to what is promised: a shard has one replica in each region,
// so at most two regions may have a disk that is not yet recovered.
func (s *Storms) mayLoseDisk(victim *member) bool {
	others := map[string]bool{}
	for _, m := range s.members {
		// While shards move, a ready node may have passed its loss on to another.
		if m.lost && !m.cloned && !s.mayBeMoving(m.Region) && !m.busy.Load() && m.ready() == nil {
			m.lost = false
		}
		if m.lost && m.Region != victim.Region {
			others[m.Region] = true
		}
	}
	return len(others) < s.spare()
}

func (s *Storms) wipe() bool {
	nodes := s.idle(s.mayLoseDisk)
	if len(nodes) > 0 {
		s.episode(nodes[0], s.lasting(), s.loseDisk(nodes[0], false))
	}
	return len(nodes) > 0
}

// oldDisk puts back a copy of a node's folder, or takes one for next time.
func (s *Storms) oldDisk() bool {
	if nodes := s.idle(func(m *member) bool { return m.copied && s.mayLoseDisk(m) }); len(nodes) > 0 {
		s.episode(nodes[0], s.lasting(), s.loseDisk(nodes[0], true))
		return true
	}
	if nodes := s.idle(func(m *member) bool { return !m.copied }); len(nodes) > 0 {
		nodes[0].copied = true
		s.episode(nodes[0], 0, s.copyFolder)
	}
	return false
}

func (s *Storms) copyFolder(m *member, _ time.Duration) { s.copyFolderTo(m, s.olderFolder(m)) }

// takeNewCopy replaces the older copy of a node's folder, if there is one.
func (s *Storms) takeNewCopy(m *member) error {
	err := os.RemoveAll(s.olderFolder(m))
	s.copyFolder(m, 0)
	m.copied = true
	return err
}

func (s *Storms) copyFolderTo(m *member, copy string) {
	s.inject("pause", m.Name) // So that the copy is one that a crash could have left.
	s.note("copy the folder of %s", m.Name)
	s.fail(run("cp", "-a", m.Data, copy))
	s.inject("resume", m.Name)
}

func (s *Storms) olderFolder(m *member) string { return filepath.Join(s.demo.dir, m.Name+".older") }

// loseDisk books the loss, and returns the harm: an empty folder, or the older copy.
func (s *Storms) loseDisk(m *member, older bool) harm {
	m.lost, m.copied = true, m.copied && !older
	rebooted := s.random.IntN(2) == 0
	return func(m *member, lasts time.Duration) {
		if older {
			s.inject("kill", m.Name)
			s.note("give %s its older folder", m.Name)
			s.fail(os.RemoveAll(m.Data))
			s.fail(os.Rename(s.olderFolder(m), m.Data))
		} else {
			s.inject("wipe", m.Name)
		}
		s.changedDisk(m)
		if rebooted {
			s.clearMemory(m)
		}
		s.startAfter(m, lasts)
	}
}

// changedDisk forgets which of a stopped node's writes were unsynced, since its files are now other ones.
func (s *Storms) changedDisk(m *member) {
	if s.demo.machines != nil {
		s.fail(s.demo.machines.settle(m.Node))
	}
}

// amnesia is the worst order of events for a lost disk, which chance would
// seldom draw. Three regions commit without the other two. Then one of the
// three forgets, and can reach only the two that never knew.
func (s *Storms) amnesia() bool {
	nodes := s.idle(s.mayLoseDisk)
	if len(nodes) == 0 || len(s.targets) < len(s.regions) {
		return false
	}
	m := nodes[max(0, slices.IndexFunc(nodes, func(m *member) bool { return m.copied }))]
	others := shuffled(s.random, s.regionsBut(m.Region))
	s.inject("heal")
	s.splitOff(others[:s.spare()])
	time.Sleep(2 * time.Second)
	s.episode(m, 0, s.loseDisk(m, m.copied))
	s.inject("heal")
	for _, witness := range others[s.spare():] {
		s.inject("dark", witness)
	}
	time.Sleep(2 * time.Second)
	return true
}

// trim keeps a region away, and lets it return to peers whose logs no longer have what
// it missed. It must then put their state in place of its own older rows. No disk counts
// as lost, since only the old segments of a log are emptied, which no restart needs. Each peer
// is restarted first, because that makes all the segments that it has written old ones.
func (s *Storms) trim() bool {
	if len(s.targets) < len(s.regions) {
		return false
	}
	away, began := pick(s.random, s.regions), time.Now()
	s.inject("dark", away)
	time.Sleep(time.Second + s.within(4*time.Second))
	s.note("empty the logs of all but %s", away)
	for _, m := range s.idle(in(s.regionsBut(away)...)) {
		s.inject("kill", m.Name)
		s.start(m)
		_ = m.awaitReady(time.Now().Add(2 * time.Second)) // Other faults may keep it from being ready.
		s.fail(emptyLog(m.Data))
	}
	s.trims = append(s.trims, period{began, time.Now()})
	s.inject("heal")
	return true
}

// emptyLog truncates the log's old segments under a running node, which may be deleting them too.
func emptyLog(data string) error {
	files, err := filepath.Glob(filepath.Join(data, "state", "*.old"))
	for _, file := range files {
		if failure := os.Truncate(file, 0); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}
