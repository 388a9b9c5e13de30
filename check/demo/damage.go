package demo

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const sector = 512

// damage harms one file of a node that is down, which may also be rebooted. The node must become
// ready by itself. It may notice the damage at any later time, so its disk counts as lost until it
// is wiped when the storm ends.
func (s *Storms) damage() bool {
	nodes := s.idle(s.mayLoseDisk)
	if len(nodes) == 0 {
		return false
	}
	nodes[0].lost, nodes[0].damaged = true, true
	random := s.fork()
	s.episode(nodes[0], s.lasting(), func(m *member, lasts time.Duration) {
		s.inject("kill", m.Name)
		done, err := damageFile(m.Data, random)
		s.note("damage %s: %s", m.Name, done)
		s.fail(err)
		if random.IntN(2) == 0 {
			s.clearMemory(m)
		}
		s.startAfter(m, lasts)
		<-s.calmed
		if err := m.awaitReady(time.Now().Add(recoveryLimit)); err != nil {
			s.fail(err)
			return // The damaged folder is the evidence.
		}
		s.inject("wipe", m.Name)
		s.changedDisk(m)
		s.start(m)
	})
	return true
}

// checkNoStoreGivenUp fails if a node has called its store or a part of it damaged, although the check has not
// damaged it. The other regions would hide that until it happened at three nodes at once.
func (s *Storms) checkNoStoreGivenUp() error {
	for _, m := range s.members {
		reports := damageReport.FindAll(m.log(), -1)
		if len(reports) > m.damageReports && !m.damaged {
			return fmt.Errorf("BROKEN: a crash, a full disk or a power cut is not damage\n%s logged: %s", m.Name, reports[m.damageReports])
		}
		if m.damaged {
			s.Effects.damage.count(len(reports) > m.damageReports)
		}
		m.damageReports, m.damaged = len(reports), false
	}
	return nil
}

var damageReport = regexp.MustCompile(`ERROR.*store is damaged.*|copy of a group is damaged.*|the scrubber has found a bad.*|a part of a table cannot be read.*`)

// damageFile cuts, flips, zeroes or deletes a file under folder, and says what it did.
func damageFile(folder string, random *rand.Rand) (string, error) {
	files, err := filesIn(folder)
	files = slices.DeleteFunc(files, func(f file) bool { return f.Size() == 0 })
	if err != nil || len(files) == 0 {
		return "it has no file", err
	}
	victim := chooseFile(files, random)
	// The vote log's files are filled with zeros beforehand, and harm to those would show nothing.
	data, err := os.ReadFile(victim.path)
	if err != nil {
		return "read " + victim.path, err
	}
	used := max(1, len(bytes.TrimRight(data, "\x00")))
	at := random.IntN(used)
	switch random.IntN(4) {
	case 0:
		return "delete " + victim.path, os.Remove(victim.path)
	case 1:
		at = pick(random, []int{at, at, at / sector * sector, used - 1})
		return fmt.Sprintf("cut %s from %d to %d bytes", victim.path, victim.Size(), at), os.Truncate(victim.path, int64(at))
	case 2:
		// Formats tend to put their headers at round offsets.
		at -= at % pick(random, []int{sector, 4 << 10, 32 << 10})
		return fmt.Sprintf("zero the sector at %d in %s", at, victim.path), rewrite(victim.path, func(data []byte) []byte {
			clear(data[at:min(at+sector, len(data))])
			return data
		})
	}
	flips := pick(random, []int{1, 1 + random.IntN(20)})
	return fmt.Sprintf("flip %d bits in %s", flips, victim.path), rewrite(victim.path, func(data []byte) []byte {
		for range flips {
			data[random.IntN(used)] ^= 1 << random.IntN(8)
		}
		return data
	})
}

// chooseFile favours large files half of the time, as chance would. Otherwise every kind of
// file is equally likely, because the few small ones say what the many large ones mean.
func chooseFile(files []file, random *rand.Rand) file {
	victim, total, kinds := files[0], int64(0), map[string][]file{}
	for _, f := range files {
		if total += f.Size(); random.Int64N(total) < f.Size() {
			victim = f
		}
		kind := digits.ReplaceAllString(f.path, "")
		kinds[kind] = append(kinds[kind], f)
	}
	if random.IntN(2) == 0 {
		return victim
	}
	return pick(random, kinds[pick(random, slices.Sorted(maps.Keys(kinds)))])
}

var digits = regexp.MustCompile(`[0-9]+`)

// file is a regular file and its path.
type file struct {
	fs.FileInfo
	path string
}

func filesIn(folder string) (files []file, err error) {
	err = filepath.Walk(folder, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			files = append(files, file{info, path})
		}
		return err
	})
	return files, err
}

func rewrite(path string, change func([]byte) []byte) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, change(data), 0)
}
