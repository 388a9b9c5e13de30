package judge

import (
	"fmt"
	"maps"
	"time"

	"quorate/check/history"
)

const (
	// unwritten is the version of a group that was never written.
	unwritten = 1
	// watchLag is how far a watch's later messages may be behind when they are made.
	watchLag = int64(30 * time.Second)
	// burst is the time within which messages that a fault has held up arrive together.
	burst = int64(2 * time.Second)
)

// Mirror is the record of a group that one client writes, while others watch it and ask what has changed.
type Mirror struct {
	// Edits are in order. All but the last have been acknowledged.
	Edits   []Edit
	Watches []Watch
	Deltas  []Delta
}

// Edit is a commit that has written and deleted the entities with these ids.
type Edit struct {
	*history.Op
	Written, Deleted []int64
}

// Watch is one call, from a version on.
type Watch struct {
	*history.Op
	From     int64
	Messages []Message
}

// Message has the Version 0 if it reports no change.
type Message struct{ At, Version int64 }

// Delta is what one transaction was told of the changes after Since, and of the group's Version.
type Delta struct {
	*history.Op
	Since, Version int64
	// Changed and Deleted have a version for each id.
	Changed, Deleted map[int64]int64
}

// Judge returns the first violation, or nil.
func (m *Mirror) Judge() *Violation {
	for _, watch := range m.Watches {
		if violation := m.judgeWatch(watch); violation != nil {
			return violation
		}
	}
	for _, delta := range m.Deltas {
		if violation := m.judgeDelta(delta); violation != nil {
			return violation
		}
	}
	return nil
}

// upTo returns the edits that a version reflects, and whether the group can have had that version.
func (m *Mirror) upTo(version int64) ([]Edit, bool) {
	if version <= unwritten {
		return nil, true
	}
	for i, edit := range m.Edits {
		if edit.Version() >= version || edit.InDoubt() {
			return m.Edits[:i+1], edit.Version() <= version
		}
	}
	return nil, false
}

// missed returns an edit above the version that was acknowledged before the time, or nil.
func (m *Mirror) missed(version, before int64) *history.Op {
	for _, edit := range m.Edits {
		if edit.Version() > version && edit.Success().At < before {
			return edit.Op
		}
	}
	return nil
}

func (m *Mirror) judgeWatch(watch Watch) *Violation {
	known := watch.From
	for i, message := range watch.Messages {
		if _, isReal := m.upTo(message.Version); !isReal || message.Version != 0 && message.Version <= known {
			return broken(Watches, fmt.Sprintf("After %d it reports %d, which is no later version of the group.", known, message.Version), watch.Op)
		}
		known = max(known, message.Version)
		// The record does not say when a message was made, but that was after the burst before its own had arrived.
		due := watch.Call
		for _, earlier := range watch.Messages[:i] {
			if earlier.At < message.At-burst {
				due = max(due, earlier.At-watchLag)
			}
		}
		if edit := m.missed(known, due); edit != nil {
			return broken(Watches, fmt.Sprintf("Its message at %s leaves it at version %d.", history.Clock(message.At), known), edit, watch.Op)
		}
		for _, delta := range m.Deltas {
			if delta.Call > message.At && max(delta.Version, unwritten) < message.Version {
				return broken(Watches, fmt.Sprintf("It has reported %d, and a later read shows %d.", message.Version, delta.Version), watch.Op, delta.Op)
			}
		}
	}
	return nil
}

func (m *Mirror) judgeDelta(delta Delta) *Violation {
	if edit := m.missed(delta.Version, delta.Call); edit != nil {
		return broken(CurrentReads, fmt.Sprintf("The group's version is given as %d.", delta.Version), edit, delta.Op)
	}
	edits, isReal := m.upTo(delta.Version)
	if !isReal {
		return broken(Changes, fmt.Sprintf("No commit has the version %d.", delta.Version), delta.Op)
	}
	changed, deleted := map[int64]int64{}, map[int64]int64{}
	for _, edit := range edits {
		version := edit.Version()
		if edit.InDoubt() {
			version = delta.Version
		}
		if version <= delta.Since {
			continue
		}
		for _, id := range edit.Written {
			changed[id] = version
		}
		for _, id := range edit.Deleted {
			deleted[id] = version
			delete(changed, id)
		}
	}
	if !maps.Equal(delta.Changed, changed) || !maps.Equal(delta.Deleted, deleted) {
		return broken(Changes, fmt.Sprintf("By the commits, %v have changed and %v were deleted.", changed, deleted), delta.Op)
	}
	return nil
}
