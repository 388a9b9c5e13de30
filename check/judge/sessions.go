package judge

import (
	"fmt"
	"maps"
	"slices"

	"quorate/check/history"
)

// Sessions is the record of some entities that expire.
type Sessions struct {
	// Writes are in order. Only the last may have failed.
	Writes []SessionWrite
}

// SessionWrite gives entities a time that has long passed, or one that is far ahead.
type SessionWrite struct {
	*history.Op
	IDs   []int64
	IsDue bool
}

// Judge compares a later current read with the writes. The verdict is final unless it is about an entity that may yet be deleted.
func (s *Sessions) Judge(look *history.Op, present []int64) (violation *Violation, isFinal bool) {
	last := map[int64]SessionWrite{}
	for _, write := range s.Writes {
		for _, id := range write.IDs {
			if last[id] = write; write.Success() == nil {
				delete(last, id)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(last)) {
		switch write, isPresent := last[id], slices.Contains(present, id); {
		case !write.IsDue && !isPresent:
			return broken(Expiry, fmt.Sprintf("Session %d has been deleted before its time.", id), write.Op, look), true
		case write.IsDue && isPresent:
			violation = broken(Expiry, fmt.Sprintf("Session %d has expired, and a healthy majority has not deleted it.", id), write.Op, look)
		}
	}
	return violation, violation == nil
}
