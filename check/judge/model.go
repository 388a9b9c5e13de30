package judge

import (
	"maps"
	"slices"

	"quorate/check/history"
)

// state is the specification: a group on one machine, doing one thing at a
// time. It is never changed in place, because both judges keep old states.
type state struct {
	cells history.Cells
	// preloaded makes a cell that is not in cells unknown, instead of absent.
	preloaded bool
	// newestSent is when the last of the acknowledged writes so far was sent. Only the search keeps it.
	newestSent int64
}

func (s state) get(cell string) (value int64, known bool) {
	value, known = s.cells[cell]
	return value, known || !s.preloaded
}

// shows reports whether op could have read what it did in this state.
func (s state) shows(op *history.Op) bool {
	for cell, saw := range op.Reads {
		value, known := s.get(cell)
		if known && saw != value && (saw != history.Present || value == history.Absent) {
			return false
		}
	}
	for _, scan := range op.Scans {
		if !slices.Equal(scan.Rows, scan.Evaluate(s.cells)) {
			return false
		}
	}
	return true
}

// after returns the state that op leaves, and whether its increments returned
// the right sums. Unknown cells take the first value that is seen in them.
func (s state) after(op *history.Op) (state, bool) {
	if op.Kind != history.Write && !s.preloaded {
		return s, true
	}
	next := state{history.Cells{}, s.preloaded, s.newestSent}
	maps.Copy(next.cells, s.cells)
	for cell, saw := range op.Reads {
		if _, known := next.get(cell); !known && saw != history.Present {
			next.cells[cell] = saw
		}
	}
	maps.Copy(next.cells, op.Writes)
	for cell, amount := range op.Adds {
		if value, known := next.get(cell); known {
			next.cells[cell] = value + amount
		}
	}
	if success := op.Success(); success != nil {
		for cell, sum := range success.Sums {
			if value, known := next.get(cell); known && value != sum {
				return next, false
			}
			next.cells[cell] = sum
		}
	}
	return next, true
}
