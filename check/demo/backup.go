package demo

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"quorate/check/history"
)

// ErrGap says that a restore was refused because the backup lacks that time.
var ErrGap = errors.New("the backup has a gap at that time")

// period is the time between two moments.
type period [2]time.Time

func (p period) overlaps(other period) bool {
	return p[0].Before(other[1]) && other[0].Before(p[1])
}

// Gaps are the periods that a backup cannot restore.
type Gaps []period

// Include says whether a time in microseconds is in a gap.
func (g Gaps) Include(at int64) bool {
	return slices.ContainsFunc(g, period{time.UnixMicro(at), time.UnixMicro(at)}.overlaps)
}

// check fails unless the logs were emptied during each gap, give or take the slack. Otherwise some replica had the entries.
func (g Gaps) check(trims []period, slack time.Duration) error {
	for _, gap := range g {
		if !slices.ContainsFunc(trims, period{gap[0].Add(-slack), gap[1].Add(slack)}.overlaps) {
			return fmt.Errorf("the backup has a needless gap between %v and %v", gap[0], gap[1])
		}
		history.BackupGap.Use()
	}
	return nil
}

// StartBackup begins a continuous backup to a URL, or else to a folder beside the demo's.
func (d *Demo) StartBackup(url string) error {
	d.backupURL = cmp.Or(url, "file://"+d.dir+"-backup")
	return d.Command("backup", "start", "--to", d.backupURL)
}

// FinishBackup waits until the backup has all that was acknowledged, and has the store verify it. The cluster must be calm.
// It returns the gaps that the faults explain, and fails on any other.
func (s *Storms) FinishBackup() (Gaps, error) {
	var status struct{ Gaps Gaps }
	for _, command := range []string{"wait", "verify"} {
		s.note("backup %s", command)
		said, err := s.demo.Output("backup", command, "--json", "--via", s.running().Name)
		if err == nil {
			err = json.Unmarshal(said, &status)
		}
		if err != nil {
			return nil, err
		}
	}
	// A gap's ends are by the nodes' clocks.
	slack := time.Second
	if s.Faults["clock"]+s.Faults["standstill"] > 0 {
		slack = 2 * time.Minute
	}
	return status.Gaps, status.Gaps.check(s.trims, slack)
}

// Restore starts a new demo from the backup, as of a time in microseconds, or else of its end.
func (d *Demo) Restore(at int64, flags ...string) (*Demo, error) {
	dir := fmt.Sprintf("%s-restored-%d", d.dir, at)
	flags = append(flags, "--restore-from", d.backupURL)
	if at != 0 {
		flags = append(flags, "--time", time.UnixMicro(at).UTC().Format(time.RFC3339Nano))
	}
	restored, err := Start(d.binary, dir, flags)
	if log, _ := os.ReadFile(dir + ".log"); err != nil && at != 0 && bytes.Contains(log, []byte("lacks the history")) {
		return nil, ErrGap
	}
	return restored, err
}
