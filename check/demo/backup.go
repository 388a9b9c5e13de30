package demo

import (
	"cmp"
	"encoding/json"
	"fmt"
	"time"
)

// StartBackup begins a continuous backup to a URL, or else to a folder beside the demo's.
func (d *Demo) StartBackup(url string) error {
	d.backupURL = cmp.Or(url, "file://"+d.dir+"-backup")
	return d.Command("backup", "start", "--to", d.backupURL)
}

// FinishBackup waits until the backup has all that was acknowledged, and has the store verify it. The cluster must be calm.
// No run loses a majority's logs or keeps the backup from them for minutes, so any gap is needless.
func (s *Storms) FinishBackup() error {
	for _, command := range []string{"wait", "verify"} {
		s.note("backup %s", command)
		said, err := s.demo.Output("backup", command, "--json", "--via", s.running().Name)
		if err != nil {
			return err
		}
		if err := checkGaps(said); err != nil {
			return err
		}
	}
	return nil
}

func checkGaps(said []byte) error {
	var status struct{ Gaps [][2]string }
	if err := json.Unmarshal(said, &status); err != nil || len(status.Gaps) == 0 {
		return err
	}
	return fmt.Errorf("the backup was never stopped, but has gaps between %v", status.Gaps)
}

// Restore starts a new demo from the backup, as of a time in microseconds, or else of its end.
func (d *Demo) Restore(at int64, flags ...string) (*Demo, error) {
	dir := fmt.Sprintf("%s-restored-%d", d.dir, at)
	flags = append(flags, "--restore-from", d.backupURL)
	if at != 0 {
		flags = append(flags, "--time", time.UnixMicro(at).UTC().Format(time.RFC3339Nano))
	}
	return Start(d.binary, dir, flags)
}
