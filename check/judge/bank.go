package judge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"quorate/check/history"
)

// bank is the serial execution of each branch of a bank.
type bank struct {
	branches map[string]*serial
	// places has each write that committed, with its position in the log of each of its branches.
	places map[*history.Op]cut
}

// cut is a position in each branch's log.
type cut map[string]int

func isBank(ops []*history.Op) bool { return len(ops) > 0 && history.IsBank(ops[0].Group) }

// judgeBank holds each branch to all the promises about one group, and then all together to those about transactions.
func judgeBank(ops []*history.Op) *Violation {
	b, violation := openBank(ops)
	if violation != nil {
		return violation
	}
	for _, op := range ops {
		if op.Kind == history.Write || op.Success() == nil || op.Loose && op.Replies > 1 {
			continue
		}
		if violation := b.checkBooks(op); violation != nil {
			return violation
		}
		if at := timeOf(op); at != 0 && !b.showsWholeAt(op, at) {
			return broken(ReadTimes, "The read shows a transaction in some of its groups, and not in others.", op)
		} else if op.Loose && !b.showsWholeAt(op, 0) {
			return broken(Atomic, "One reply shows a transaction in some of its groups, and not in others.", op)
		}
	}
	return cmp.Or(b.findOrder(ops), b.checkVersions(ops))
}

// checkVersions requires that the order of the versions is a serial order, so that each time cuts off a prefix of it.
func (b *bank) checkVersions(ops []*history.Op) *Violation {
	for _, op := range ops {
		if version := op.Version(); version != 0 && !b.showsWholeAt(op.AsRead(), version-1) {
			return broken(Versions, "What this transaction has read was not the state just before its version.", op)
		}
	}
	return nil
}

func openBank(ops []*history.Op) (*bank, *Violation) {
	b := &bank{map[string]*serial{}, map[*history.Op]cut{}}
	var audit *history.Op
	byID := map[int64]*history.Op{}
	for _, op := range ops {
		if op.Kind == history.Write {
			byID[op.ID] = op
		} else if len(op.Logs) > 0 && op.Success() != nil && (audit == nil || op.Call > audit.Call) {
			audit = op
		}
	}
	if audit == nil {
		return nil, broken(Undecided, "Nobody read the bank's logs.")
	}
	for branch, log := range audit.Logs {
		for n, id := range log {
			if write := byID[id]; write != nil {
				if b.places[write] == nil {
					b.places[write] = cut{}
				}
				b.places[write][branch] = n + 1
			}
		}
	}
	for write, places := range b.places {
		if len(places) != len(write.Branches()) {
			why := fmt.Sprintf("Of this transaction's groups, only %v have it.", slices.Sorted(maps.Keys(places)))
			return nil, broken(Atomic, why, write, audit)
		}
		differs := func(result history.Result) bool { return result.Version != write.Version() }
		if success := write.Success(); success != nil && slices.ContainsFunc(success.Results, differs) {
			return nil, broken(Versions, "One transaction has several versions.", write)
		}
	}
	for _, branch := range slices.Sorted(maps.Keys(audit.Logs)) {
		var parts []*history.Op
		for _, op := range ops {
			if part := op.In(branch); part != nil {
				parts = append(parts, part)
			}
		}
		run, violation := serialize(parts)
		if violation == nil {
			violation = run.check(parts)
		}
		if violation != nil {
			violation.Why = fmt.Sprintf("In branch %s: %s", branch, violation.Why)
			return nil, violation
		}
		b.branches[branch] = run
	}
	return b, nil
}

// checkBooks names what every transaction of the load preserves. A serial order implies it, but says less when it is missing.
func (b *bank) checkBooks(read *history.Op) *Violation {
	var balances int
	var total int64
	holders := map[string]map[string]bool{}
	note := func(cell string, value int64) {
		name, branch := history.Split(cell)
		if name == history.ItemPrefix {
			name = fmt.Sprint("colour ", history.Colour(value))
		} else if !strings.HasPrefix(name, history.User) {
			return
		}
		if holders[name] == nil {
			holders[name] = map[string]bool{}
		}
		holders[name][branch] = true
	}
	for cell, value := range read.Reads {
		if strings.HasPrefix(cell, history.Balance) {
			balances, total = balances+1, total+value
		} else if value != history.Absent {
			note(cell, value)
		}
	}
	for _, scan := range read.Scans {
		for _, row := range scan.Rows {
			note(row.Cell, row.Value)
		}
	}
	if balances < len(b.branches) {
		total = 0
	}
	if total = cmp.Or(total, read.Reads[history.Total]); total != 0 {
		return broken(RightTotals, fmt.Sprintf("Money has only been moved, but the balances add up to %d.", total), read)
	}
	for name, branches := range holders {
		if len(branches) > 1 {
			return broken(UniqueValues, fmt.Sprintf("%d branches have %s.", len(branches), name), read)
		}
	}
	return nil
}

// showsWholeAt reports whether a read fits states of that time, or with 0 of any, one for each branch,
// that have each transaction in all of its branches or in none. It raises each state only as far as it must.
func (b *bank) showsWholeAt(read *history.Op, at int64) bool {
	least := cut{}
	for isRaised := true; isRaised; {
		for branch, run := range b.branches {
			first, last := 0, len(run.writes)
			if at != 0 {
				first, last = run.statesAt(at)
			}
			n, part := max(first, least[branch]), read.In(branch)
			for n <= last && part != nil && !run.states[n].shows(part) {
				n++
			}
			if least[branch] = n; n > last {
				return false
			}
		}
		isRaised = false
		for _, places := range b.places {
			inside := 0
			for branch, n := range places {
				if n <= least[branch] {
					inside++
				}
			}
			if inside > 0 && inside < len(places) {
				for branch, n := range places {
					least[branch], isRaised = max(least[branch], n), true
				}
			}
		}
	}
	return true
}

func (b *bank) moment(at int64) Moment {
	return func(read *history.Op) *Violation {
		if b.showsWholeAt(read, at) {
			return nil
		}
		return broken(Restores, fmt.Sprintf("The bank does not have exactly the transactions up to the time %d, each of them whole.", at), read)
	}
}
