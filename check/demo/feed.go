package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"quorate/check/judge"
)

// feedParts is how many consumers share a project. It divides no number of shards, so some shards have two.
const feedParts = 3

// Follower keeps a copy of a project through `quorate feed`.
type Follower struct {
	storms  *Storms
	project string
	copy    judge.Copy
	stop    context.CancelFunc
	ended   chan error
}

// Follow runs the feed's parts in turn at any nodes, and kills each at a random moment, until Judge or Stop is called.
func (s *Storms) Follow(project string) *Follower {
	ctx, stop := context.WithCancel(context.Background())
	f := &Follower{storms: s, project: project, stop: stop, ended: make(chan error, 1)}
	go func() {
		defer close(f.ended)
		for part := 0; ctx.Err() == nil; part++ {
			nodes := *s.audience.Load()
			via := strings.TrimSuffix(nodes[rand.IntN(len(nodes))].Name, ".clone")
			life, end := context.WithTimeout(ctx, rand.N(4*time.Second))
			output, _ := f.read(life, part%feedParts, "--via", via) // Under faults it may fail, but not be wrong.
			<-life.Done()
			end()
			if err := f.copy.Apply(output); err != nil {
				f.ended <- err
				return
			}
		}
	}()
	return f
}

func (f *Follower) read(ctx context.Context, part int, flags ...string) ([]byte, error) {
	d := f.storms.demo
	position := filepath.Join(filepath.Dir(d.dir), fmt.Sprintf("%s-%d.position", f.project, part))
	command := exec.CommandContext(ctx, d.binary, append([]string{"feed", "--dir", d.dir, "--project", f.project,
		"--part", fmt.Sprintf("%d/%d", part+1, feedParts), "--position", position}, flags...)...)
	var remarks bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), d.tokenVariable()...), &remarks
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("the feed of %s has failed: %w\n%s", f.project, err, &remarks)
	}
	return output, err
}

// Stop ends the following.
func (f *Follower) Stop() error {
	f.stop()
	return <-f.ended
}

// catchUp applies all changes so far, and reports whether there were any.
func (f *Follower) catchUp(via string) (bool, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	before := f.copy.Lines
	for part := range feedParts {
		output, err := f.read(ctx, part, "--once", "--via", via)
		if err = errors.Join(err, f.copy.Apply(output)); err != nil {
			return false, err
		}
	}
	return f.copy.Lines > before, nil
}

// Judge compares the copy with an export. The cluster must be calm, and its clients must have ended.
func (f *Follower) Judge() error {
	if err := f.Stop(); err != nil {
		return err
	}
	via := f.storms.running().Name
	if _, err := f.catchUp(via); err != nil {
		return err
	}
	// A write in doubt or a queued message may still arrive, and clocks that were ahead make the feed repeat lines.
	for attempt := 1; ; attempt++ {
		export, err := f.storms.demo.Output("export", "--project", f.project, "--via", via)
		if err != nil {
			return err
		}
		violation := f.copy.Compare(export)
		if violation == nil {
			fmt.Printf("%d lines of the feed of %s give its export of %d entities\n", f.copy.Lines, f.project, bytes.Count(export, []byte("\n")))
			return nil
		}
		if hasChanged, err := f.catchUp(via); err != nil || !hasChanged || attempt == 5 {
			return errors.Join(err, errors.New(violation.String()))
		}
	}
}
