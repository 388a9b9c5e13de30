package judge

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"quorate/check/history"
)

// searchLimit bounds Porcupine on one group. Reaching it is a failure.
const searchLimit = 2 * time.Minute

// search judges a group that has no log, by letting Porcupine look for a
// serial order that respects real time. A transaction is one operation on the
// whole group, so linearizable here means strictly serializable.
func search(ops []*history.Op, preloaded bool) *Violation {
	var operations []porcupine.Operation
	for _, op := range ops {
		switch success := op.Success(); {
		case op.Kind == history.Snapshot:
			return broken(Undecided, "A snapshot read can only be judged in a logged group.", op)
		case success != nil:
			operations = append(operations, porcupine.Operation{Input: op, Call: op.Call, Return: success.At})
		case op.InDoubt() && !op.Disowned():
			operations = append(operations, porcupine.Operation{Input: op, Call: op.Call, Return: math.MaxInt64})
		}
	}
	model := porcupine.Model{
		Init:  func() any { return state{preloaded: preloaded} },
		Step:  func(s, op, _ any) (bool, any) { return step(s.(state), op.(*history.Op)) },
		Equal: func(a, b any) bool { return maps.Equal(a.(state).cells, b.(state).cells) },
	}
	switch result, info := porcupine.CheckOperationsVerbose(model, operations, searchLimit); result {
	case porcupine.Ok:
		return nil
	case porcupine.Illegal:
		why := "No serial order explains the record. The longest that Porcupine found ends with the operations below, but for the last, which cannot follow."
		return broken(Serializable, why, deadEnd(operations, info)...)
	}
	return broken(Undecided, "Porcupine ran out of time.")
}

// step lets a write in doubt do nothing where it cannot commit, or is too late. One
// that never committed at all can always be put last, where nobody sees it.
func step(s state, op *history.Op) (bool, state) {
	if !s.shows(op) {
		return op.InDoubt(), s
	}
	if op.InDoubt() && s.newestSent > lastChance(op) {
		return true, s
	}
	next, sumsRight := s.after(op)
	if op.Kind == history.Write && !op.InDoubt() {
		next.newestSent = max(next.newestSent, op.Call)
	}
	return sumsRight, next
}

// deadEnd returns the end of the longest order found, and the first operation left out.
func deadEnd(operations []porcupine.Operation, info porcupine.LinearizationInfo) []*history.Op {
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	var evidence []*history.Op
	for _, i := range longest[max(0, len(longest)-6):] {
		evidence = append(evidence, operations[i].Input.(*history.Op))
	}
	var left []porcupine.Operation
	for i, operation := range operations {
		if !slices.Contains(longest, i) {
			left = append(left, operation)
		}
	}
	stuck := slices.MinFunc(left, func(a, b porcupine.Operation) int { return cmp.Compare(a.Return, b.Return) })
	return append(evidence, stuck.Input.(*history.Op))
}
