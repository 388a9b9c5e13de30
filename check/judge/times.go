package judge

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/check/history"
)

// checkTimes holds the versions of a log's writes, and the read_time of requests and replies, against its order.
func (run *serial) checkTimes(ops []*history.Op) *Violation {
	var last *history.Op
	for _, write := range run.writes {
		if write.Version() == 0 {
			continue
		}
		if last != nil && write.Version() <= last.Version() {
			return broken(Versions, "The second write comes later in the log, and has no higher version.", last, write)
		}
		last = write
	}
	timed := slices.DeleteFunc(slices.Clone(ops), func(op *history.Op) bool { return timeOf(op) == 0 })
	slices.SortStableFunc(timed, func(a, b *history.Op) int { return cmp.Compare(timeOf(a), timeOf(b)) })
	// A write in doubt has no known version. But all reads of one time show one state, and later times no earlier one.
	var earlier []*history.Op
	for least := 0; len(timed) > 0; {
		at, count := timeOf(timed[0]), 1
		for count < len(timed) && timeOf(timed[count]) == at {
			count++
		}
		first, last := run.statesAt(at)
		differs := func(read *history.Op) bool { return !run.states[least].shows(read) }
		for least = max(least, first); least <= last && slices.ContainsFunc(timed[:count], differs); {
			least++
		}
		if least > last {
			why := fmt.Sprintf("At the time %d the group had %d to %d writes. None of those states fits all the reads of that time, after the reads of earlier ones.", at, first, last)
			return broken(ReadTimes, why, slices.Concat(run.writes[max(0, first-1):min(last+1, len(run.writes))], earlier, timed[:count])...)
		}
		earlier, timed = timed[:1], timed[count:]
	}
	return nil
}

// timeOf returns the time whose state a successful read claims to show, or 0.
func timeOf(op *history.Op) int64 {
	if op.Kind == history.Write || op.Success() == nil {
		return 0
	}
	return cmp.Or(op.ReadTime, op.ReplyTime)
}

// statesAt returns the first and the last state that may be that of a time.
func (run *serial) statesAt(at int64) (first, last int) {
	for n, write := range run.writes {
		if version := write.Version(); version > at {
			return first, n
		} else if version != 0 {
			first = n + 1
		}
	}
	return first, len(run.writes)
}

// Moment judges a read of a cluster that has been restored to some time. A write in doubt leaves more than one right answer.
type Moment func(read *history.Op) *Violation

// MomentOf takes a record that has passed, and to which nothing more can commit. It returns nil unless that has a log.
func MomentOf(ops []*history.Op, at int64) Moment {
	if isBank(ops) {
		if b, violation := openBank(withoutProbes(ops)); violation == nil {
			return b.moment(at)
		}
		return nil
	}
	run, violation := serialize(withoutProbes(ops))
	if violation != nil {
		return nil
	}
	first, last := run.statesAt(at)
	states := slices.Clone(run.states[first : last+1])
	return func(read *history.Op) *Violation {
		if slices.ContainsFunc(states, func(s state) bool { return s.shows(read) }) {
			return nil
		}
		return broken(Restores, fmt.Sprintf("At the time to which it was restored, the group was %s.", states[0].cells), read)
	}
}
