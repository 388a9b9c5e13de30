package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"quorate/check/history"
)

// turn is something that needs a place in a bank's serial order.
type turn struct {
	op *history.Op
	// end is when it was acknowledged, if ever.
	end int64
	// part is set for a loose read, which has one turn for each branch.
	part   *history.Op
	branch string
}

// ordering searches for a serial order of a bank that respects real time. The logs leave a choice only between
// writes that share no branch. A read takes the first place that fits it, which never costs another operation its own.
type ordering struct {
	*bank
	// turns are in the order of their calls.
	turns    []turn
	tried    map[string]bool
	deadline time.Time
	// fewestLeft is the number of turns that the best order so far has left out. It ends with lastWrites, and stuck cannot follow.
	fewestLeft int
	lastWrites []*history.Op
	stuck      *history.Op
}

func (b *bank) findOrder(ops []*history.Op) *Violation {
	o := &ordering{bank: b, tried: map[string]bool{}, deadline: time.Now().Add(searchLimit), fewestLeft: math.MaxInt}
	for _, op := range ops {
		switch success := op.Success(); {
		case success == nil && b.places[op] != nil:
			o.turns = append(o.turns, turn{op: op, end: math.MaxInt64})
		case success == nil || op.Kind == history.Snapshot:
		case op.Loose:
			for branch := range b.branches {
				if part := op.In(branch); part != nil {
					o.turns = append(o.turns, turn{op, success.At, part, branch})
				}
			}
		default:
			o.turns = append(o.turns, turn{op: op, end: success.At})
		}
	}
	slices.SortFunc(o.turns, func(a, b turn) int { return cmp.Compare(a.op.Call, b.op.Call) })
	if o.extend(nil, state{}, cut{}, nil, 0) {
		return nil
	}
	if time.Now().After(o.deadline) {
		return broken(Undecided, "The search for a serial order ran out of time.")
	}
	why := "Each group's log is sound, but no serial order of all explains the record. The longest ends with the writes below, and the last operation cannot follow."
	return broken(Serializable, why, append(o.lastWrites, o.stuck)...)
}

// extend reports whether an order can be completed that has these writes, and all turns before next but the open ones.
func (o *ordering) extend(writes []*history.Op, s state, at cut, open []int, next int) bool {
	fits := func(i int) bool {
		if t := o.turns[i]; t.part != nil {
			return o.branches[t.branch].states[at[t.branch]].shows(t.part)
		}
		return o.turns[i].op.Kind != history.Write && s.shows(o.turns[i].op)
	}
	byEnd := func(i, j int) int { return cmp.Or(cmp.Compare(o.turns[i].end, o.turns[j].end), i-j) }
	open = slices.DeleteFunc(open, fits)
	for ; next < len(o.turns) && (len(open) == 0 || o.turns[next].op.Call <= o.turns[open[0]].end); next++ {
		if !fits(next) {
			open = append(open, next)
			slices.SortFunc(open, byEnd)
		}
	}
	if len(open) == 0 {
		return true
	}
	key := fmt.Sprint(open, next)
	if o.tried[key] || time.Now().After(o.deadline) {
		return false
	}
	o.tried[key] = true
	if left := len(open) + len(o.turns) - next; left < o.fewestLeft {
		o.fewestLeft, o.lastWrites, o.stuck = left, slices.Clone(writes[max(0, len(writes)-6):]), o.turns[open[0]].op
	}
	for n, i := range open {
		write := o.turns[i].op
		isNext := write.Kind == history.Write && s.shows(write)
		for branch, place := range o.places[write] {
			isNext = isNext && place == at[branch]+1
		}
		if !isNext {
			continue
		}
		after, _ := s.after(write)
		further := maps.Clone(at)
		maps.Copy(further, o.places[write])
		if o.extend(append(writes, write), after, further, slices.Concat(open[:n], open[n+1:]), next) {
			return true
		}
	}
	return false
}
