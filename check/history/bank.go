package history

import (
	"maps"
	"slices"
	"strings"
)

// Bank, in a group's name, makes it a bank: several entity groups that transactions use together, and that so
// have one record. Each of them is a branch, and a cell's name ends with its branch, as in "balance@c".
const Bank = "bank"

// Names of a bank's cells, without their branch.
const (
	// Balance is an even amount, and may be negative. A bank's balances add up to zero.
	Balance = "balance"
	// User, with an address's branch after it, holds that address. One branch at most has such a cell.
	User = "user"
)

// Total is not stored. It is what an aggregation has made of all a bank's balances.
const Total = "total"

// IsBank reports whether the group is a bank.
func IsBank(group string) bool { return strings.Contains(group, "-"+Bank+"-") }

// At returns the name of a branch's cell.
func At(name, branch string) string { return name + "@" + branch }

// Split undoes At. The branch is empty outside a bank.
func Split(cell string) (name, branch string) {
	name, branch, _ = strings.Cut(cell, "@")
	return name, branch
}

// Branches returns those that a write to a bank writes. It increments the count of each.
func (op *Op) Branches() (branches []string) {
	for _, cell := range slices.Sorted(maps.Keys(op.Adds)) {
		if name, branch := Split(cell); name == Count && branch != "" {
			branches = append(branches, branch)
		}
	}
	return branches
}

// Lists reports whether a read has seen a write's ID in any log.
func (op *Op) Lists(id int64) bool {
	has := func(log []int64) bool { return slices.Contains(log, id) }
	return has(op.Log) || slices.ContainsFunc(slices.Collect(maps.Values(op.Logs)), has)
}

// AsRead returns what a write depends on.
func (op *Op) AsRead() *Op {
	return &Op{Group: op.Group, Kind: Read, Call: op.Call, Reads: op.Reads, Scans: op.Scans}
}

// In returns what a bank's operation is to one branch, as if that were an ordinary logged group, or nil if it is nothing.
func (op *Op) In(branch string) *Op {
	part := *op
	part.Reads, part.Writes, part.Adds = op.Reads.in(branch), op.Writes.in(branch), op.Adds.in(branch)
	part.Log, part.Logs, part.Scans, part.Answers = op.Logs[branch], nil, nil, slices.Clone(op.Answers)
	for i, answer := range op.Answers {
		part.Answers[i].Sums = answer.Sums.in(branch)
	}
	for _, scan := range op.Scans {
		rows := scan.Rows
		scan.Rows = nil
		for _, row := range rows {
			if name, at := Split(row.Cell); at == branch {
				scan.Rows = append(scan.Rows, Row{name, row.Value})
			}
		}
		if scan.Limit == 0 {
			part.Scans = append(part.Scans, scan)
		}
	}
	if len(part.Adds) == 0 && (op.Kind == Write || len(part.Reads)+len(part.Scans) == 0) {
		return nil
	}
	return &part
}

func (c Cells) in(branch string) Cells {
	part := Cells{}
	for cell, value := range c {
		if name, at := Split(cell); at == branch {
			part[name] = value
		}
	}
	return part
}
