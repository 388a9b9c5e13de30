package demo

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"time"
)

// ErrGap says that a restore was refused because the backup lacks that time, as it may if every replica has trimmed its log.
var ErrGap = errors.New("the backup has a gap at that time")

// StartBackup begins a continuous backup to a URL, or else to a folder beside the demo's.
func (d *Demo) StartBackup(url string) error {
	d.backupURL = cmp.Or(url, "file://"+d.dir+"-backup")
	return d.Command("backup", "start", "--to", d.backupURL)
}

// FinishBackup waits until the backup has all that was acknowledged, and has the store verify it. The cluster must be calm.
func (s *Storms) FinishBackup() error {
	for _, command := range []string{"wait", "verify"} {
		s.note("backup %s", command)
		if err := s.demo.Command("backup", command, "--via", s.running().Name); err != nil {
			return err
		}
	}
	return nil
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
