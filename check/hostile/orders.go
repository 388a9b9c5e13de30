package hostile

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// call is one step of a transaction.
type call string

const (
	read        call = "read"
	readOther   call = "read of another group"
	rival       call = "a rival's write"
	rollback    call = "rollback"
	commit      call = "commit"
	commitOther call = "commit to another group"
)

// scripts are orders of calls that deserve more than their share of chance.
var scripts = [][]call{
	{readOther, rollback, commit},
	{readOther, commit, commit},
	{readOther, commit, rollback},
	{read, rival, commit, commit, read},
	{read, rival, read, rollback, commit},
	{commit, read, rollback, commit},
	{commit, readOther, rollback},
	{commitOther, rollback, commit},
	{commitOther, commit},
}

// callOrders makes a transaction's calls in any order, at any nodes, and
// sometimes all at once. It goes on whatever it is told. All answers go into the
// record of the transaction's write, where the ordinary judge holds them against the log.
func callOrders(t *Trial) {
	for id := range int64(3) {
		calls := pick(t, scripts...)
		if t.chance(0.5) {
			calls = []call{commit}
			for range 1 + t.random.IntN(4) {
				calls = slices.Insert(calls, t.random.IntN(len(calls)+1), pick(t, read, read, readOther, rival, rollback, commit, commitOther))
			}
		}
		t.misuse(id+1, calls)
	}
}

// misuse is one transaction, and what its client has seen of it.
type misuse struct {
	*Trial
	transaction []byte
	// key is the entity that the transaction reads and writes, and that its rival writes.
	key     *pb.Key
	write   *history.Op
	request *client.Commit

	mutex sync.Mutex
	// spoilsOther has a rival change whatever the transaction reads in another group.
	spoilsOther bool
	// reads were answered, and the rivals' writes acknowledged.
	reads, rivals, otherRivals []*history.Op
	// otherCommits went to another group under the same id, with any outcome.
	otherCommits []*history.Op
	// firstCommit is when a commit was first sent.
	firstCommit int64
}

func (t *Trial) misuse(id int64, calls []call) {
	mode := pick(t, client.ReadWrite, client.ReadWrite, client.ReadWrite, client.ReadWrite, client.ReadOnly)
	home := t.begin(t.anyNode(), mode).excused(history.Irregular)
	m := &misuse{Trial: t, transaction: home.transaction, key: t.key(noteKind, id), spoilsOther: t.chance(0.6)}
	how := string(mode) + " begun at " + home.node.Name + ": " + strings.Join(each(calls, func(c call) string { return string(c) }), ", ")
	concurrent := t.chance(0.3)
	if concurrent {
		how += ", all at once"
	}
	m.write, m.request = t.newCommit(home, how, m.signed("transaction"))

	// Like a client behind a load balancer that fails over, it mostly commits at home and does the rest at one other node.
	away := pick(t, t.anyNode(), t.anyNode(), home.node)
	nodes := each(calls, func(c call) *client.Node {
		if c == commit {
			return pick(t, home.node, home.node, away, t.anyNode())
		}
		return pick(t, home.node, away, away, away, t.anyNode())
	})
	if concurrent {
		delays := each(calls, func(call) time.Duration {
			return time.Duration(t.random.Int64N(2)*t.random.Int64N(150)) * time.Millisecond
		})
		together(len(calls), func(i int) {
			time.Sleep(delays[i])
			m.make(calls[i], nodes[i])
		})
	} else {
		for i := range calls {
			m.make(calls[i], nodes[i])
		}
	}
	m.judge(mode)
}

// signed writes the name of its writer into the entity.
func (m *misuse) signed(writer string) *pb.Mutation {
	return upsert(&pb.Entity{Key: m.key, Properties: properties{"writer": {ValueType: &pb.Value_StringValue{StringValue: writer}}}})
}

func (m *misuse) make(what call, node *client.Node) {
	c := caller{node: node, transaction: m.transaction, excuse: history.Irregular}
	var answer history.Answer
	switch what {
	case commit:
		m.mutex.Lock()
		if m.firstCommit == 0 {
			m.firstCommit = history.Now()
		}
		m.mutex.Unlock()
		answer = node.Commit(m.request, c.timeout())
	case rollback:
		answer = node.Rollback(m.Group.Name, m.transaction, c.timeout())
	case rival:
		op, request := m.newCommit(caller{}, "the rival", m.signed("rival"))
		op.Answers = []history.Answer{node.Commit(request, c.timeout())}
		m.keep(&m.rivals, op)
		return
	case commitOther:
		entity := &pb.Entity{Key: keyIn(m.Group.Name+"-other", noteKind, 2)}
		op := m.probe(c, string(what), func(ctx context.Context, api pb.DatastoreClient) error {
			_, err := api.Commit(ctx, &pb.CommitRequest{ProjectId: m.project(), Mode: pb.CommitRequest_TRANSACTIONAL,
				TransactionSelector: &pb.CommitRequest_Transaction{Transaction: m.transaction}, Mutations: []*pb.Mutation{upsert(entity)}})
			return err
		})
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.otherCommits = append(m.otherCommits, op)
		return
	case readOther:
		key := keyIn(m.Group.Name+"-other", noteKind, 1)
		op, _ := m.lookup(c, nil, key)
		if succeeded(op) && m.spoilsOther {
			m.keep(&m.otherRivals, m.probe(caller{node: node}, "a rival's write to another group", func(ctx context.Context, api pb.DatastoreClient) error {
				entity := &pb.Entity{Key: key, Properties: map[string]*pb.Value{"at": {ValueType: &pb.Value_IntegerValue{IntegerValue: history.Now()}}}}
				_, err := api.Commit(ctx, &pb.CommitRequest{ProjectId: m.project(), Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: []*pb.Mutation{upsert(entity)}})
				return err
			}))
		}
		answer, answer.Read = op.Answers[0], true
	case read:
		op, reply := m.lookup(c, nil, m.key)
		for _, result := range reply.GetFound() {
			op.Result = "the write of the " + result.GetEntity().GetProperties()["writer"].GetStringValue()
		}
		m.keep(&m.reads, op)
		answer, answer.Read = op.Answers[0], true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.write.Answers = append(m.write.Answers, answer)
}

func (m *misuse) keep(list *[]*history.Op, op *history.Op) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if succeeded(op) {
		*list = append(*list, op)
	}
}

// judge checks what the log cannot show: what the transaction's reads returned, and that they counted.
func (m *misuse) judge(mode client.Mode) {
	committed := succeeded(m.write)
	counts := func(read *history.Op) bool { return committed && read.Success().At < m.firstCommit }
	if committed && mode == client.ReadOnly {
		m.object(judge.Serializable, "A read-only transaction wrote.", m.write)
	}
	m.judgeTwoCommits(mode, committed)
	for _, rival := range m.otherRivals {
		if counts(rival) {
			m.object(judge.Serializable, "The transaction committed, although a rival had changed what it had read in another group.", rival, m.write)
		}
	}
	for _, read := range m.reads {
		if read.Result != m.reads[0].Result || strings.HasSuffix(read.Result, "transaction") {
			m.object(judge.CommittedPrefix, "A transaction's reads must all show one state, from before its own write.", m.reads[0], read, m.write)
		}
		for _, rival := range m.rivals {
			if counts(read) && rival.Success().At < m.firstCommit && !strings.HasSuffix(read.Result, "rival") {
				m.object(judge.Serializable, "The transaction committed, although a rival had written what it had found missing.", read, rival, m.write)
			}
		}
	}
}

// judgeTwoCommits judges a transaction that was also asked to commit to another group. Whichever of the two
// commits applies, no call may have been told that the transaction never commits.
func (m *misuse) judgeTwoCommits(mode client.Mode, committed bool) {
	isFalse := func(a history.Answer) bool { return a.Code == history.Aborted || a.Rollback && a.Code == history.OK }
	for _, other := range m.otherCommits {
		answer := other.Answers[0]
		isAborted := func(copy *history.Op) bool { return copy.Answers[0].Code == history.Aborted }
		lie, aborted := slices.IndexFunc(m.write.Answers, isFalse), slices.IndexFunc(m.otherCommits, isAborted)
		switch {
		case answer.Code == history.Aborted && committed:
			m.object(judge.AbortedIsFinal, "A transaction was told ABORTED, and committed to another group.", other, m.write)
		case answer.Code != history.OK:
		case committed:
			m.object(judge.AtMostOnce, "One transaction committed to two groups.", other, m.write)
		case mode == client.ReadOnly:
			m.object(judge.Serializable, "A read-only transaction wrote.", other, m.write)
		case aborted >= 0:
			m.object(judge.AbortedIsFinal, "One copy of a commit was told ABORTED, and another was acknowledged.", other, m.otherCommits[aborted])
		case lie >= 0 && m.write.Answers[lie].Rollback:
			m.object(judge.HonestRollback, "A transaction was rolled back, and committed to another group.", other, m.write)
		case lie >= 0:
			m.object(judge.AbortedIsFinal, "A transaction was told ABORTED, and committed to another group.", other, m.write)
		}
	}
}

// twins sends two different commits for one group under one id, in turn or at once. At most one may
// apply, and the other must then neither be acknowledged nor invite its client to run the transaction again.
func twins(t *Trial) {
	for id := int64(1); id < 8; id += 2 {
		c := t.begin(t.anyNode(), client.ReadWrite).excused(history.Irregular)
		keys := []*pb.Key{t.key(noteKind, id), t.key(noteKind, id+1)}
		if t.chance(0.5) {
			t.lookup(c, nil, keys...)
		}
		var ops []*history.Op
		var sending sync.WaitGroup
		for _, key := range keys {
			op, request := t.newCommit(c, "one of two commits under one id", upsert(&pb.Entity{Key: key}))
			node := pick(t, c.node, c.node, t.anyNode())
			sending.Go(func() { op.Answers = []history.Answer{node.Commit(request, c.timeout())} })
			if ops = append(ops, op); t.chance(0.5) {
				sending.Wait()
			}
		}
		sending.Wait()
		read, reply := t.lookup(caller{node: t.anyNode()}, nil, keys...)
		isAborted := func(op *history.Op) bool { return op.Last().Code == history.Aborted }
		switch applied := len(reply.GetFound()); {
		case applied == 2 || succeeded(ops[0]) && succeeded(ops[1]):
			t.object(judge.AtMostOnce, "Two different commits under one id were both applied, or both acknowledged.", ops[0], ops[1], read)
		case applied == 1 && slices.ContainsFunc(ops, isAborted):
			t.object(judge.AbortedIsFinal, "A transaction was told ABORTED, and committed.", ops[0], ops[1], read)
		}
	}
}

// forgedIDs reads and commits with damaged transaction ids. Whatever such a commit
// is told must be true, and it must not keep later transactions from committing.
func forgedIDs(t *Trial) {
	for range 6 {
		c := t.begin(t.anyNode(), client.ReadWrite).excused(history.Forged)
		sound := c.transaction
		// Damage can give the id of somebody else's transaction, which that client would then find
		// misused. This one only flips, drops or adds bytes, and so relies on ids being hard to guess.
		if c.transaction = t.damage(sound, []byte{0xff}); t.chance(0.5) {
			c.node = t.anyNode()
		}
		t.need(len(c.transaction) > 0)
		if t.chance(0.5) {
			t.lookup(c, nil, t.key(noteKind, 1))
		}
		op, request := t.newCommit(c, fmt.Sprintf("with the id %x, damaged from %x", c.transaction, sound))
		op.Answers = []history.Answer{c.node.Commit(request, c.timeout())}
	}
	t.commit(t.begin(t.anyNode(), client.ReadWrite), "after the forged ones")
}
