package hostile

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
)

// The trials of this file make requests that are valid, and far more work than their size suggests.
// Each may be refused with an error that names a limit, and must then have no effect.
// Otherwise its answer must be right. Whom else it delays is judged from the ordinary load's record.

const (
	documentKind = "Document"
	// mostValues is just under Datastore's limit on an entity's indexed values.
	mostValues = 19_990
)

// documents returns count entities with the same properties.
func (t *Trial) documents(kind string, count int, values properties) (entities []*pb.Entity) {
	for id := range int64(count) {
		entities = append(entities, &pb.Entity{Key: t.key(kind, id+1), Properties: values})
	}
	return entities
}

func keysOf(entities []*pb.Entity) []*pb.Key { return each(entities, (*pb.Entity).GetKey) }

// attempt commits expensive mutations, for a caller who sometimes hangs up and sends them again.
// It then checks that the entity is as the mutations leave it, or as it was if they were refused.
func (t *Trial) attempt(how string, mutations []*pb.Mutation, key *pb.Key, before, after *pb.Entity) (committed bool) {
	c := t.begin(t.anyNode(), client.ReadWrite).excused(history.Expensive)
	c.hangUp = t.impatience()
	op := t.commit(c, how, mutations...)
	t.need(!op.InDoubt() || op.Disowned())
	if succeeded(op) {
		t.holds(caller{node: t.anyNode()}, nil, key, after, judge.IntactData, op)
	} else {
		t.holds(caller{node: t.anyNode()}, nil, key, before, judge.AbortedIsFinal, op)
	}
	return succeeded(op)
}

// holds checks that a current read finds this entity, or none if that is nil.
func (t *Trial) holds(c caller, mask *pb.PropertyMask, key *pb.Key, want *pb.Entity, promise judge.Promise, cause *history.Op) {
	op, reply := t.lookup(c, mask, key)
	if len(reply.GetMissing()) > 0 && want != nil || len(reply.GetFound()) > 0 && (want == nil || !sameProperties(reply.Found[0].Entity, want)) {
		t.object(promise, "The entity is not as the answer to this commit says that it must be.", cause, op)
	}
}

// store attempts to write new entities.
func (t *Trial) store(how string, entities []*pb.Entity) bool {
	last := entities[len(entities)-1]
	return t.attempt(how, each(entities, upsert), last.Key, nil, last)
}

// discard deletes entities, which is a small request for much work, and keeps the nodes' disks small.
// It returns those that are left, because every commit that deleted them was told that it had no effect.
func (t *Trial) discard(entities []*pb.Entity) (left []*pb.Entity) {
	last := entities[len(entities)-1]
	if t.attempt(fmt.Sprintf("deletes %d entities", len(entities)), each(keysOf(entities), remove), last.Key, last, nil) {
		return nil
	}
	if len(entities) == 1 {
		return entities
	}
	return slices.Concat(t.discard(entities[:len(entities)/2]), t.discard(entities[len(entities)/2:]))
}

// impatience returns how soon a caller hangs up, which is mostly never.
func (t *Trial) impatience() time.Duration {
	return pick(t, 0, 0, 0, time.Duration(1+t.random.IntN(100))*time.Millisecond)
}

// crowd runs count expensive reads at once, at some nodes or all at one.
func (t *Trial) crowd(count int, read func(caller)) {
	nodes := pick(t, t.nodes(), t.nodes(), []*client.Node{t.anyNode()})
	callers := make([]caller, count)
	for i := range callers {
		callers[i] = caller{node: nodes[i%len(nodes)], eventual: t.chance(0.5), excuse: history.Expensive, hangUp: t.impatience()}
	}
	together(count, func(i int) { read(callers[i]) })
	t.need(true)
}

// dearQuery has as many conditions as are allowed, and only a document's last
// value passes them all. It matches the documents of zones 0 to 29.
func (t *Trial) dearQuery() *pb.Query {
	var filters []*pb.Filter
	for i := range int64(12) {
		filters = append(filters, where("values", pb.PropertyFilter_NOT_IN, array(integers(-8*(i+1), 8))))
	}
	return t.query(documentKind, append(filters,
		where("values", pb.PropertyFilter_GREATER_THAN_OR_EQUAL, integer(mostValues-1)),
		where("zone", pb.PropertyFilter_IN, array(integers(0, 30))))...)
}

func (t *Trial) dearDocuments(count int, zone int64) []*pb.Entity {
	return t.documents(documentKind, count, properties{"values": array(integers(0, mostValues)), "zone": integer(zone)})
}

// expectIDs runs an expensive query, which must give these results, or the first of them if it may lag.
func (t *Trial) expectIDs(c caller, how string, query *pb.Query, want ...int64) *history.Op {
	op, batch := t.runQuery(c, how, query)
	got := idsOf(batch)
	partial := batch == nil || t.mayLag(c)
	if !slices.Equal(got, want) && !(partial && len(got) < len(want) && slices.Equal(got, want[:len(got)])) {
		t.object(judge.ExactQueries, "The query should give "+brief(want)+".", op)
	}
	return op
}

// dearQueries sends many copies of a query that tries every condition on every
// value, and of one whose automatic index would have a huge definition.
func dearQueries(t *Trial) {
	t.loadNotes()
	documents := t.dearDocuments(3, 99)
	documents[1] = t.dearDocuments(2, 29)[1]
	t.need(t.store("writes entities with the most indexed values", documents))
	query := t.dearQuery()
	t.crowd(15, func(c caller) { t.expectIDs(c, "the dear query", query, 2) })

	wordy := t.query(noteKind)
	for i := range 90 {
		wordy.Order = append(wordy.Order, orderBy(fmt.Sprint(i, strings.Repeat("n", 1400)), false))
	}
	t.crowd(5, func(c caller) { t.expectIDs(c, "a query with 90 orders of long names", wordy) })
	t.discard(documents)
}

// dearTransaction repeats the dear query while that costs nothing, fills the
// group, and commits. Every replica must then decide whether the answers have changed.
func dearTransaction(t *Trial) {
	c := t.begin(t.anyNode(), client.ReadWrite).excused(history.Expensive)
	var reads []*history.Op
	for i := range int64(pick(t, 1, 10, 30)) {
		query := t.dearQuery()
		all := query.Filter.GetCompositeFilter()
		all.Filters[1] = where("values", pb.PropertyFilter_NOT_IN, array(integers(-1000-i, 8))) // No two are alike.
		if op := t.expectIDs(c, "the dear query", query); !succeeded(op) {
			c.excuse = history.Irregular // A refused read may have ended the transaction.
			break
		} else {
			reads = append(reads, op)
		}
	}
	documents, phantom := t.dearDocuments(8, 99), t.chance(0.3)
	if phantom {
		documents[7] = t.dearDocuments(8, 29)[7]
	}
	t.need(t.store("writes entities with the most indexed values", documents))
	op := t.commit(c, fmt.Sprintf("after %d dear queries", len(reads)))
	if phantom && len(reads) > 0 && succeeded(op) {
		t.object(judge.Serializable, "The transaction committed, although its query would by then have found an entity.", reads[0], op)
	}
	t.discard(documents)
}

// masks names one large array hundreds of times, in the masks of writes and of reads.
func masks(t *Trial) {
	large := array(unindexed(integers(0, 40_000)))
	documents := t.documents(documentKind, 4, properties{"a": large})
	mask := &pb.PropertyMask{Paths: slices.Repeat([]string{"a"}, pick(t, 2, 100, 1000))}
	mutations := each(t.documents(documentKind, 4, properties{"a": large, "masked": integer(1)}), upsert)
	for _, mutation := range mutations {
		mutation.PropertyMask = mask
	}
	if !t.attempt(fmt.Sprintf("masks that name an array %d times", len(mask.Paths)), mutations, documents[0].Key, nil, documents[0]) {
		t.need(t.store("writes large arrays", documents))
	}
	cause := t.write("", "unrelated")
	t.crowd(10, func(c caller) {
		c.eventual = false
		t.holds(c, &pb.PropertyMask{Paths: slices.Repeat([]string{"a"}, 1000)}, documents[0].Key, documents[0], judge.IntactData, cause)
	})
	t.discard(documents)
}

// transforms appends to and removes from a large array, where comparing each element with each is ruinous.
func transforms(t *Trial) {
	const length = 30_000
	holding := func(first int64) []*pb.Entity {
		return t.documents(documentKind, 1, properties{"a": array(unindexed(integers(first, length)))})
	}
	documents := holding(0)
	t.need(t.store("writes a large array", documents))
	// Each pair of transforms moves the array's range of integers up by step.
	pairs := pick(t, 1, 10, 200)
	step := length / 2 / pairs
	mutation := upsert(&pb.Entity{Key: documents[0].Key})
	mutation.PropertyMask = &pb.PropertyMask{}
	for i := range int64(pairs) {
		removed := &pb.ArrayValue{Values: unindexed(integers(i*int64(step), step))}
		added := &pb.ArrayValue{Values: unindexed(integers(length+(i-1)*int64(step), 2*step))}
		mutation.PropertyTransforms = append(mutation.PropertyTransforms,
			&pb.PropertyTransform{Property: "a", TransformType: &pb.PropertyTransform_RemoveAllFromArray{RemoveAllFromArray: removed}},
			&pb.PropertyTransform{Property: "a", TransformType: &pb.PropertyTransform_AppendMissingElements{AppendMissingElements: added}})
	}
	moved := holding(length / 2)
	if t.attempt(fmt.Sprintf("%d transforms of a large array", 2*pairs), []*pb.Mutation{mutation}, documents[0].Key, documents[0], moved[0]) {
		documents = moved
	}
	t.discard(documents)
}

// indexRows writes entities whose two arrays multiply into as many as a million
// rows of the check's composite index. Queries must find them, whatever becomes of the index.
func indexRows(t *Trial) {
	side := pick(t, 100, 400, 1100)
	items := t.documents("Item", 1+400/side, properties{
		"colour": array(integers(0, side)), "value": array(integers(0, side)), "padding": padding(side*800, 0)})
	t.need(t.store(fmt.Sprintf("writes entities with two indexed arrays of %d values", side), items))
	query := t.query("Item", where("colour", pb.PropertyFilter_EQUAL, integer(int64(side-1))))
	query.Order = []*pb.PropertyOrder{orderBy("value", true)}
	t.crowd(5, func(c caller) { t.expectIDs(c, "a query of the composite index", query, each(keysOf(items), idOf)...) })
	left := t.discard(items)
	t.crowd(5, func(c caller) {
		c.eventual = false
		t.expectIDs(c, "a query of the composite index, after the delete", query, each(keysOf(left), idOf)...)
	})
}

// largeEntities reads more than fits in one reply, while the entities are rewritten.
// In a read-only transaction, the deferred part must come from the same state as the first.
func largeEntities(t *Trial) {
	version := func(fill byte) []*pb.Entity {
		return t.documents(documentKind, 5, properties{"padding": padding(900_000, fill)})
	}
	old, next := version(1), version(2)
	t.need(t.store("writes large entities", old))
	c := t.begin(t.anyNode(), client.ReadOnly).excused(history.Expensive)
	current, keys := old, keysOf(old)
	for calls := 0; len(keys) > 0 && calls < len(old); calls++ {
		op, reply := t.lookup(c, nil, keys...)
		if len(reply.GetMissing()) > 0 || slices.ContainsFunc(reply.GetFound(), func(r *pb.EntityResult) bool { return !sameProperties(r.Entity, old[0]) }) {
			t.object(judge.CommittedPrefix, "A read-only transaction did not show the entities as they were at its first read.", op)
		}
		if keys = reply.GetDeferred(); calls == 0 && t.attempt("rewrites large entities", each(next, upsert), old[0].Key, old[0], next[0]) {
			current = next
		}
	}
	c.node.Rollback(t.Group.Name, c.transaction, c.timeout())
	t.discard(current)
}

// overfill makes the first of these documents of edition 1 too large for one reply. Only that ends a current query's batch.
func (t *Trial) overfill(documents []*pb.Entity) {
	copy(documents, t.documents(documentKind, 5, properties{"edition": integer(1), "padding": padding(900_000, 0)}))
}

// longReads reads a group outside any transaction. After the first reply, one commit rewrites all that it reads,
// or else the first entity, and adds one at the end.
// Whoever follows the cursors or the deferred keys, at any nodes, must be shown one state, or get an error.
func longReads(t *Trial) {
	c := caller{node: t.anyNode(), eventual: t.chance(0.3), excuse: history.Expensive}
	isQuery := t.chance(0.5)
	edition := func(number int64) []*pb.Entity {
		if isQuery {
			return t.documents(documentKind, 2100, properties{"edition": integer(number)})
		}
		return t.documents(documentKind, 4, properties{"edition": integer(number), "padding": padding(900_000, 0)})
	}
	old := edition(1)
	// The request for a current query's next batch may be a new query, which must see the new edition.
	mayAbort := isQuery && !c.eventual && t.chance(0.7)
	if mayAbort {
		t.overfill(old)
	}
	t.need(t.store(fmt.Sprintf("writes %d entities", len(old)), old))
	current := old
	var ops []*history.Op
	var found []*pb.EntityResult
	query, keys := t.query(documentKind), keysOf(old)
	query.Limit = pick(t, nil, nil, wrapperspb.Int32(1<<30))
	for query != nil && len(keys) > 0 {
		if len(ops) == 1 {
			current = edition(2)
			if isQuery && t.chance(0.5) {
				current = t.documents(documentKind, len(old)+1, properties{"edition": integer(2)})
				copy(current[1:], old[1:])
				t.write(history.Expensive, "rewrites the first, and adds one", upsert(current[0]), upsert(current[len(old)]))
			} else {
				t.write(history.Expensive, "rewrites them all", each(current, upsert)...)
			}
			c.node = pick(t, c.node, t.anyNode())
		}
		if isQuery {
			op, batch := t.runBatch(c, "a batch of a long query", query)
			ops, found, query = append(ops, op), append(found, batch.GetEntityResults()...), client.Rest(query, batch)
		} else {
			op, reply := t.lookup(c, nil, keys...)
			ops, found, keys = append(ops, op), append(found, reply.GetFound()...), reply.GetDeferred()
		}
	}
	last := ops[len(ops)-1]
	isMixed := slices.ContainsFunc(found, func(r *pb.EntityResult) bool { return !sameProperties(r.Entity, found[0].Entity) })
	if mayAbort {
		isMixed = !slices.EqualFunc(found, old, func(got *pb.EntityResult, want *pb.Entity) bool { return sameProperties(got.Entity, want) })
	}
	switch isWhole := len(found) == len(old) || len(found) == 0 && c.eventual; {
	case succeeded(last) && (!isWhole || isMixed):
		t.object(judge.CommittedPrefix, "The replies to one read do not show one state of the group.", ops...)
	case last.Answers[0].Code == history.Aborted && t.calm() && !mayAbort:
		t.object(judge.Progress, "A long read was aborted by a write, although no fault was active.", ops...)
	}
	t.discard(current)
}

// wideLookups sends small requests for large entities of many groups, from many callers at once.
func wideLookups(t *Trial) {
	const groups = 24
	values := properties{"padding": padding(400_000, 3)}
	var keys []*pb.Key
	for i := range 1000 {
		keys = append(keys, keyIn(fmt.Sprint(t.Group.Name, "-", i%groups), documentKind, int64(1+i/groups)))
	}
	// These commits span groups, so they are in no log. Only the entities that they are known to have written are judged.
	spanning := func(how string, mutations []*pb.Mutation) *history.Op {
		c := caller{node: t.anyNode(), excuse: history.Expensive}
		return t.probe(c, how, func(ctx context.Context, api pb.DatastoreClient) error {
			_, err := api.Commit(ctx, &pb.CommitRequest{ProjectId: t.project(), Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: mutations})
			return err
		})
	}
	defer spanning("deletes the large entities", each(keys[:groups], remove))
	for some := range slices.Chunk(keys[:groups], 8) {
		t.need(succeeded(spanning("writes a large entity in each of 8 groups",
			each(some, func(key *pb.Key) *pb.Mutation { return upsert(&pb.Entity{Key: key, Properties: values}) }))))
	}
	t.crowd(12, func(c caller) {
		op, reply := t.lookup(c, nil, keys...)
		wrong := func(r *pb.EntityResult) bool {
			return idOf(r.GetEntity().GetKey()) != 1 || !sameProperties(r.Entity, &pb.Entity{Properties: values})
		}
		lost := func(r *pb.EntityResult) bool { return idOf(r.GetEntity().GetKey()) == 1 && !c.eventual }
		if slices.ContainsFunc(reply.GetFound(), wrong) || slices.ContainsFunc(reply.GetMissing(), lost) {
			t.object(judge.IntactData, "The lookup should find the first entity of each group as it was written, and no other.", op)
		}
	})
}

// manyMutations writes and deletes tens of thousands of tiny entities at once, and skips over them by an offset.
func manyMutations(t *Trial) {
	documents := t.documents(documentKind, pick(t, 2000, 20_000), properties{"zone": integer(1)})
	t.need(t.store(fmt.Sprintf("writes %d entities", len(documents)), documents))
	query := t.query(documentKind, where("zone", pb.PropertyFilter_EQUAL, integer(1)))
	query.Offset = int32(len(documents) - 1)
	t.crowd(5, func(c caller) { t.expectIDs(c, "a query that skips all but one", query, int64(len(documents))) })
	t.discard(documents)
}
