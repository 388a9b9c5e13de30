package load

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"quorate/check/client"
	"quorate/check/history"
)

// banks are the classes whose transactions span groups. Their shares come on top of the others'.
var banks = []class{
	{name: history.Bank, branches: 6, share: 0.09, rate: 8, writes: 0.45, strangers: 0.3, moves: 0.01, retire: 0.7, logged: true, inFlight: 40, inDoubt: maxWrites},
	{name: "hot-" + history.Bank, branches: 3, share: 0.03, rate: 20, writes: 0.5, strangers: 1, retire: 1, logged: true, inFlight: 60, inDoubt: maxWrites},
	{name: "hub-" + history.Bank, branches: 16, hasHub: true, share: 0.03, rate: 20, writes: 0.7, strangers: 1, retire: 1, logged: true, inFlight: 60, inDoubt: maxWrites},
	{name: "wide-" + history.Bank, branches: 25, share: 0.03, rate: 8, writes: 0.45, strangers: 0.3, retire: 0.7, logged: true, inFlight: 20, inDoubt: maxWrites},
}

// A branch's cells, beside those that the judge knows. An address's value ends with the number of its user's branch.
const (
	item    = history.ItemPrefix
	note    = "note"
	address = "address"
)

// addresses is how many of a bank's branches have an address.
const addresses = 2

func (g *Group) branches() (branches []string) {
	for n := range g.class.branches {
		branches = append(branches, string(rune('a'+n)))
	}
	return branches
}

func each(name string, branches []string) (cells []string) {
	for _, branch := range branches {
		cells = append(cells, history.At(name, branch))
	}
	return cells
}

// columns are all of a bank's cells but the counts. Each has the cells of one name.
func (g *Group) columns() [][]string {
	branches := g.branches()
	columns := [][]string{each(history.Balance, branches), each(item, branches), each(note, branches), each(address, branches[:addresses])}
	for _, branch := range branches[:addresses] {
		columns = append(columns, each(history.User+branch, branches))
	}
	return columns
}

// plan makes a transaction's reads. It returns its write, or nil if a read has failed.
type plan func(action, *client.View) *history.Op

func (a action) writeBank() {
	node := a.node(max(0.4, a.group.class.strangers))
	var op *history.Op
	if a.chance(0.3) {
		op = pick(a.random, []func() *history.Op{a.blindTransfer, a.blindTransfer, a.blindNotes, a.blindNotes, a.blindSignUp})()
		a.watch(op)
		a.put(node, op)
		// An older transaction may abort one that has read nothing. A library's copy after that is a new commit.
		last := len(op.Answers) - 1
		isOver := func(answer history.Answer) bool { return answer.Code == history.Aborted && len(op.Branches()) > 1 }
		op.Answers = append(slices.DeleteFunc(op.Answers[:last:last], isOver), op.Answers[last])
	} else {
		view := a.view(node, client.ReadWrite)
		if op = pick(a.random, []plan{action.transfer, action.transfer, action.signUp, action.claimByQuery, action.claimByKeys, action.skew})(a, view); op == nil {
			return
		}
		if a.chance(0.05) {
			a.sleep(dawdling)
		}
		a.watch(op)
		a.commit(view, op)
	}
	a.group.Record(op)
	if op.Success() != nil && a.chance(0.7) {
		// The branches that did not decide the transaction may not have heard of its end yet.
		a.peek(pick(a.random, cellsOf(op)))
	}
}

func cellsOf(write *history.Op) []string {
	cells := slices.AppendSeq(slices.Sorted(maps.Keys(write.Writes)), maps.Keys(write.Adds))
	return slices.DeleteFunc(cells, func(cell string) bool { return strings.HasPrefix(cell, history.Count) })
}

func (a action) peek(cell string) {
	view := a.view(a.node(0.5), client.Strong)
	a.finish(view, view.Lookup([]string{cell}))
}

// watch may start another client, which reads a write's cells at some moment of its commit: one after another, or together.
func (a action) watch(write *history.Op) {
	if a.chance(0.6) {
		return
	}
	a.random = rand.New(rand.NewPCG(a.random.Uint64(), 0))
	cells := a.shuffled(cellsOf(write))
	a.group.actions.Go(func() {
		a.sleep(2 * commitTime)
		view := a.view(a.node(0.5), client.ReadOnly)
		switch a.random.IntN(3) {
		case 0:
			for _, cell := range cells[:min(3, len(cells))] {
				a.peek(cell)
			}
			return
		case 1:
			view.Op.Kind, view.Op.ReadTime = history.Snapshot, history.VersionAt(time.Now())
		}
		a.lookAndLeave(view, a.lookups(view, cells))
	})
}

func (a action) lookAndLeave(view *client.View, calls []call) {
	if a.gather(view, calls...) && view.Transaction != nil {
		a.group.Record(a.rollBack(view.Node, leftoverOf(view, view.Node), shortTimeout))
	}
}

// bankWrite enters a write in the log of each branch that fill has made it write. It gives fill a number that no other write has.
func (a action) bankWrite(how string, fill func(op *history.Op, number int64)) *history.Op {
	op := a.group.newWrite(nil, how, nil)
	clear(op.Adds)
	fill(op, op.ID*100)
	for _, cell := range cellsOf(op) {
		_, branch := history.Split(cell)
		op.Adds[history.At(history.Count, branch)] = 1
	}
	return op
}

// someBranches returns at least so many in a random order: mostly few, and sometimes all.
func (a action) someBranches(least int) []string {
	branches := a.shuffled(a.group.branches())
	if a.chance(0.08) {
		return branches
	}
	some := branches[:least+a.random.IntN(2)]
	if hub := a.group.branches()[0]; a.group.class.hasHub && !slices.Contains(some, hub) && a.chance(0.9) {
		some[a.random.IntN(len(some))] = hub
	}
	return some
}

func (a action) shuffled(names []string) []string {
	a.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

// payments moves money from the first of the balances to each of the others.
func (a action) payments(balances []string) history.Cells {
	changes := history.Cells{}
	for _, cell := range balances[1:] {
		changes[cell] = 2 * (1 + a.random.Int64N(1e6))
		changes[balances[0]] -= changes[cell]
	}
	return changes
}

func (a action) blindTransfer() *history.Op {
	return a.bankWrite("blind transfer", func(op *history.Op, _ int64) { op.Adds = a.payments(each(history.Balance, a.someBranches(2))) })
}

// blindNotes is often an ordinary commit to one group, which must wait for its lock.
func (a action) blindNotes() *history.Op { return a.notes("blind") }

func (a action) notes(how string) *history.Op {
	return a.bankWrite(how, func(op *history.Op, number int64) {
		for _, cell := range each(note, a.someBranches(1)) {
			op.Writes[cell] = pick(a.random, []int64{number, number, history.Absent})
		}
	})
}

// transfer sometimes moves all that an account has, and so deletes it.
func (a action) transfer(view *client.View) *history.Op {
	balances := each(history.Balance, a.someBranches(2))
	if !a.gather(view, a.lookups(view, balances)...) {
		return nil
	}
	changes := a.payments(balances)
	if all := view.Op.Reads[balances[0]]; a.chance(0.2) {
		changes = history.Cells{balances[0]: -all, balances[1]: all}
	}
	return a.bankWrite("transfer", func(op *history.Op, _ int64) {
		for cell, change := range changes {
			op.Writes[cell] = view.Op.Reads[cell] + change
		}
	})
}

// signUp claims an address and creates its user if the address is free, and otherwise deletes both.
func (a action) signUp(view *client.View) *history.Op {
	branches := a.group.branches()
	branch := pick(a.random, branches[:addresses])
	cell := history.At(address, branch)
	if !a.gather(view, a.lookups(view, []string{cell})...) {
		return nil
	}
	holder := view.Op.Reads[cell]
	if holder == history.Absent {
		return a.newUser("sign-up", branch)
	}
	return a.bankWrite("sign-off", func(op *history.Op, _ int64) {
		op.Writes = history.Cells{cell: history.Absent, history.At(history.User+branch, branches[holder%100]): history.Absent}
	})
}

// blindSignUp relies on an insert of the address.
func (a action) blindSignUp() *history.Op {
	branch := pick(a.random, a.group.branches()[:addresses])
	op := a.newUser("sign-up by insert", branch)
	op.Reads = history.Cells{history.At(address, branch): history.Absent}
	return op
}

func (a action) newUser(how, branch string) *history.Op {
	home := a.random.IntN(a.group.class.branches)
	return a.bankWrite(how, func(op *history.Op, number int64) {
		op.Writes = history.Cells{history.At(address, branch): number + int64(home), history.At(history.User+branch, a.group.branches()[home]): number}
	})
}

func (a action) claimByQuery(view *client.View) *history.Op {
	scan := history.Scan{Colour: 1 + a.random.Int64N(history.Colours), Order: history.ByKey, Limit: a.random.IntN(2)}
	if !a.gather(view, func() history.Answer { return view.QueryBank(scan) }) {
		return nil
	}
	return a.claim("claim by query", scan.Colour, view.Op.Scans[0].Rows)
}

func (a action) claimByKeys(view *client.View) *history.Op {
	if !a.gather(view, a.lookups(view, each(item, a.shuffled(a.group.branches())))...) {
		return nil
	}
	scan := history.Scan{Colour: 1 + a.random.Int64N(history.Colours)}
	return a.claim("claim by keys", scan.Colour, scan.Evaluate(view.Op.Reads))
}

// claim keeps a colour to one item at most: it creates that, moves it to another branch, or deletes it.
func (a action) claim(how string, colour int64, holders []history.Row) *history.Op {
	return a.bankWrite(how, func(op *history.Op, number int64) {
		for _, row := range holders {
			op.Writes[row.Cell] = history.Absent
		}
		if len(holders) == 0 || a.chance(0.5) {
			op.Writes[history.At(item, pick(a.random, a.group.branches()))] = number + colour
		}
	})
}

// skew writes to branches that it need not have read, and leaves some that it has read unwritten.
func (a action) skew(view *client.View) *history.Op {
	calls := a.lookups(view, each(note, a.someBranches(1)))
	if a.chance(0.3) {
		calls = append(calls, a.survey(view)...)
	}
	if !a.gather(view, calls...) {
		return nil
	}
	return a.notes("skew")
}

// call is one read of a view.
type call = func() history.Answer

// lookups reads the cells in one to three calls.
func (a action) lookups(view *client.View, cells []string) (calls []call) {
	for part := range slices.Chunk(cells, 1+(len(cells)-1)/(1+a.random.IntN(3))) {
		calls = append(calls, func() history.Answer { return view.Lookup(part) })
	}
	return calls
}

// survey looks at all branches: by a query, by a sum, or by the keys of one column.
func (a action) survey(view *client.View) []call {
	switch draw := a.random.Float64(); {
	case draw < 0.2:
		return []call{func() history.Answer { return view.QueryBank(a.someScan()) }}
	case draw < 0.35:
		return []call{view.SumBank}
	case draw < 0.7:
		return a.lookups(view, each(history.Balance, a.shuffled(a.group.branches())))
	}
	return a.lookups(view, a.shuffled(pick(a.random, a.group.columns())))
}

// gather makes a view's calls, and reports whether all were answered. What the first ones have returned
// must be of one state even if a later one fails, because the program has seen it.
func (a action) gather(view *client.View, calls ...call) bool {
	if view.Mode != client.Strong && a.chance(0.5) {
		calls = slices.Insert(calls, 0, view.Begin)
	}
	answer := calls[0]()
	for _, next := range calls[1:] {
		if answer.Code != history.OK {
			break
		}
		if a.chance(0.3) {
			a.sleep(300 * time.Millisecond)
		}
		earlier, soFar, answered := *view, *view.Op, answer
		earlier.Op = &soFar
		if answer = next(); answer.Code != history.OK {
			a.finish(&earlier, answered)
			if view.Mode == client.ReadWrite && a.chance(0.2) {
				a.group.leave(&a.group.unsettled, leftoverOf(view, view.Node))
			}
		}
	}
	return a.finish(view, answer)
}

func (a action) readBank() {
	node := a.node(a.group.class.strangers)
	var view *client.View
	switch draw := a.random.Float64(); {
	case draw < 0.4:
		view = a.view(node, pick(a.random, []client.Mode{client.Strong, client.Strong, client.Strong, client.Eventual}))
		if view.Op.Loose = true; a.chance(0.25) {
			a.finish(view, view.QueryBank(history.Scan{Colour: a.random.Int64N(history.Colours + 1), Order: history.ByKey}))
		} else {
			a.finish(view, view.Lookup(each(pick(a.random, []string{history.Balance, note, item}), a.someBranches(1))))
		}
		return
	case draw < 0.75:
		view = a.view(node, client.ReadOnly)
	default:
		view = a.viewOfThePast()
	}
	calls := a.survey(view)
	if a.chance(0.4) && view.Mode == client.ReadOnly {
		calls = append(calls, a.survey(view)...)
	}
	a.lookAndLeave(view, calls)
}

func (a action) payAll(how string) *history.Op {
	return a.bankWrite(how, func(op *history.Op, _ int64) { op.Adds = a.payments(each(history.Balance, a.group.branches())) })
}

// auditWrite reads by a query without an ancestor, and writes every branch. It commits only if none has stayed locked.
func (a action) auditWrite(node *client.Node) *history.Op {
	view := a.view(node, client.ReadWrite)
	if view.Timeout = LongTimeout; !a.gather(view, view.SumBank) {
		return view.Op
	}
	op := a.payAll("audit")
	op.Reads, op.Call = view.Op.Reads, history.Now()
	op.Answers = []history.Answer{node.Commit(client.NewCommit(op, view.Transaction), LongTimeout)}
	a.group.Record(op)
	return op
}
