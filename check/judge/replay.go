package judge

import (
	"cmp"
	"fmt"
	"slices"

	"quorate/check/history"
)

// serial is a logged group's one possible serial execution.
type serial struct {
	writes []*history.Op
	// states[n] is the group after its first n writes.
	states []state
	// position counts from 1: write w leads to states[position[w]].
	position map[*history.Op]int
}

// replay judges a logged group. The log fixes the order of the writes, so
// nothing is searched for, and no amount of concurrency can make it time out.
func replay(ops []*history.Op) *Violation {
	run, violation := serialize(ops)
	if violation != nil {
		return violation
	}
	return run.check(ops)
}

func (run *serial) check(ops []*history.Op) *Violation {
	if violation := run.checkRealTime(ops); violation != nil {
		return violation
	}
	return cmp.Or(run.checkNoLateWrites(), run.checkMissedWrites(ops), run.checkTimes(ops))
}

func serialize(ops []*history.Op) (*serial, *Violation) {
	witness, violation := longestLog(ops)
	if violation != nil {
		return nil, violation
	}
	run, violation := orderWrites(ops, witness)
	if violation != nil {
		return nil, violation
	}
	return run, run.execute(witness)
}

// longestLog returns the read that saw most, if all others saw a prefix of that.
func longestLog(ops []*history.Op) (*history.Op, *Violation) {
	var longest *history.Op
	for _, op := range ops {
		if !op.SawLog() {
			continue
		}
		if op.Reads[history.Count] > int64(len(op.Log)) {
			return nil, broken(AtMostOnce, "The group has counted more writes than its log has distinct ones.", op)
		}
		if longest == nil {
			longest = op
		}
		shorter := op
		if len(op.Log) >= len(longest.Log) {
			shorter, longest = longest, op
		}
		for i, id := range shorter.Log {
			if other := longest.Log[i]; other != id {
				why := fmt.Sprintf("Write number %d of the group is #%d to one read and #%d to another.", i+1, id, other)
				return nil, broken(OneOrder, why, shorter, longest)
			}
		}
	}
	if longest == nil {
		return nil, broken(Undecided, "Nobody read the group's log.")
	}
	return longest, nil
}

// orderWrites holds the log against what the writers were told.
func orderWrites(ops []*history.Op, witness *history.Op) (*serial, *Violation) {
	byID := map[int64]*history.Op{}
	var lastAudit *history.Op
	for _, op := range ops {
		if op.Kind == history.Write {
			byID[op.ID] = op
		} else if op.Kind == history.Read && op.SawLog() && (lastAudit == nil || op.Call > lastAudit.Call) {
			lastAudit = op
		}
	}
	run := &serial{position: map[*history.Op]int{}}
	for _, id := range witness.Log {
		write := byID[id]
		switch {
		case write == nil:
			return nil, broken(IntactData, fmt.Sprintf("The log has #%d, which nobody sent.", id), witness)
		case run.position[write] != 0:
			return nil, broken(AtMostOnce, "The log has this write twice.", write, witness)
		case write.Denial() != nil:
			return nil, committedThoughDenied(write, witness)
		case write.Disowned():
			return nil, broken(AbortedIsFinal, "The client was told that nothing was written, and it was.", write, witness)
		}
		run.writes = append(run.writes, write)
		run.position[write] = len(run.writes)
	}
	for _, op := range ops {
		if op.Kind != history.Write || op.Success() == nil || run.position[op] != 0 {
			continue
		}
		if lastAudit == nil || lastAudit.Call < op.Success().At {
			return nil, broken(Undecided, "Nobody read the group's log after this write.", op)
		}
		return nil, broken(Durable, "This write was acknowledged, and is not in the group's log.", op, lastAudit)
	}
	for _, op := range ops {
		saidCommitted := func(a history.Answer) bool { return a.SaysCommitted() && lastAudit != nil && a.At < lastAudit.Call }
		// An irregular transaction may have committed to another group.
		if op.Excuse == "" && run.position[op] == 0 && slices.ContainsFunc(op.Answers, saidCommitted) {
			return nil, broken(HonestRollback, "Rollback was told that the transaction has committed, and it is not in the log.", op, lastAudit)
		}
	}
	return run, nil
}

// execute runs the writes one at a time. Each must have read what those before it left.
func (run *serial) execute(witness *history.Op) *Violation {
	run.states = []state{{}}
	for n, write := range run.writes {
		before := run.states[n]
		if !before.shows(write) {
			why := fmt.Sprintf("The last write below committed as number %d, when what it had read was no longer so: the group was %s.", n+1, before.cells)
			return broken(Serializable, why, append(run.spoiler(write, n), write)...)
		}
		after, sumsRight := before.after(write)
		if !sumsRight {
			why := fmt.Sprintf("The log has this write as number %d, where its increments give %s.", n+1, after.cells)
			return broken(Serializable, why, write, witness)
		}
		run.states = append(run.states, after)
	}
	return nil
}

// lastShowing returns the last state up to limit in which op could have read, or -1.
func (run *serial) lastShowing(op *history.Op, limit int) int {
	for limit >= 0 && !run.states[limit].shows(op) {
		limit--
	}
	return limit
}

// spoiler returns the write, among the first limit, that ended what op read.
// It returns none if that was never so.
func (run *serial) spoiler(op *history.Op, limit int) []*history.Op {
	if n := run.lastShowing(op, limit); n >= 0 {
		return slices.Clone(run.writes[n : n+1])
	}
	return nil
}
