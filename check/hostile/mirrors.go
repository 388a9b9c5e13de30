package hostile

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
	"quorate/check/history"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	versionProperty = "__version__"
	// longestWatch is enough for a watch that has missed a write to break its promise.
	longestWatch = 45 * time.Second
)

// mirror is a group with a writer, a watcher, and a client that asks what has changed. Each fills its own part of the record.
type mirror struct {
	judge.Mirror
	// acknowledged is the writer's latest version.
	acknowledged atomic.Int64
}

func mirrors(t *Trial) {
	m := &mirror{}
	t.Verdict = func(load.Auditor) *judge.Violation { return m.Judge() }
	writing, stop := context.WithCancel(t.ctx)
	watcher, asker := t.beside(t.ctx), t.beside(writing)
	parts := []func(){
		func() { defer stop(); m.edit(t) },
		func() { m.watch(watcher, writing) },
		func() { m.ask(asker) },
	}
	together(len(parts), func(i int) { parts[i]() })
	t.need(len(m.Deltas) > 0 && slices.ContainsFunc(m.Watches, func(w judge.Watch) bool { return len(w.Messages) > 1 }))
}

// elsewhere sometimes returns a write to another group, which makes its commit one over several.
func (t *Trial) elsewhere() []*pb.Mutation {
	if t.chance(0.7) {
		return nil
	}
	return []*pb.Mutation{upsert(&pb.Entity{Key: keyIn(t.Group.Name+"-other", documentKind, 1)})}
}

func (m *mirror) edit(t *Trial) {
	exists := map[int64]bool{}
	for range 10 {
		edit, mutations := judge.Edit{}, t.elsewhere()
		for _, i := range t.random.Perm(8)[:1+t.random.IntN(4)] {
			id := int64(i + 1)
			key := t.key(documentKind, id)
			if exists[id] = !exists[id] || t.chance(0.5); exists[id] {
				entity := &pb.Entity{Key: key, Properties: properties{"padding": padding(pick(t, 1, 700, 4000), 0)}}
				edit.Written, mutations = append(edit.Written, id), append(mutations, upsert(entity))
			} else {
				edit.Deleted, mutations = append(edit.Deleted, id), append(mutations, remove(key))
			}
		}
		edit.Op = t.commit(t.begin(t.anyNode(), client.ReadWrite), fmt.Sprint("writes ", edit.Written, " and deletes ", edit.Deleted), mutations...)
		m.Edits = append(m.Edits, edit)
		t.need(succeeded(edit.Op))
		m.acknowledged.Store(edit.Version())
	}
}

// watch goes from node to node, until the writer has ended and its last version has been reported.
func (m *mirror) watch(t *Trial, writing context.Context) {
	var known int64
	goesOn := func() bool { return t.ctx.Err() == nil && (writing.Err() == nil || known < m.acknowledged.Load()) }
	for ; goesOn(); sleep(t.ctx, t.clients.options.Pause/4) {
		op := &history.Op{Group: t.Group.Name, Kind: history.Probe, How: fmt.Sprint("watch from ", known), Call: history.Now()}
		watch := judge.Watch{Op: op, From: known}
		op.Answers = []history.Answer{t.anyNode().Watch(t.ctx, t.Group.Name, known, longestWatch, func(version int64) bool {
			watch.Messages, known = append(watch.Messages, judge.Message{At: history.Now(), Version: version}), max(known, version)
			return goesOn() && (version == 0 || t.chance(0.7))
		})}
		op.Result = fmt.Sprint(watch.Messages)
		t.Group.Record(op)
		m.Watches = append(m.Watches, watch)
	}
}

func (m *mirror) ask(t *Trial) {
	for known := []int64{0}; t.ctx.Err() == nil; sleep(t.ctx, t.clients.options.Pause/4) {
		delta, began := judge.Delta{Since: pick(t, known...)}, history.Now()
		c, isWhole := t.begin(t.anyNode(), client.ReadOnly), true
		versionsOf := func(kind string, filters ...*pb.Filter) map[int64]int64 {
			op, batch := t.runQuery(c, fmt.Sprint(kind, " since ", delta.Since), t.query(kind, filters...))
			delta.Op, isWhole = op, isWhole && batch != nil
			versions := map[int64]int64{}
			for _, result := range batch.GetEntityResults() {
				id := idOf(result.Entity.GetKey())
				versions[id] = max(versions[id], cmp.Or(result.Entity.GetProperties()[versionProperty].GetIntegerValue(), result.Version))
			}
			return versions
		}
		newer := where(versionProperty, pb.PropertyFilter_GREATER_THAN, integer(delta.Since))
		delta.Version, delta.Deleted, delta.Changed = versionsOf("__entity_group__")[1], versionsOf("__deleted__", newer), versionsOf(documentKind, newer)
		if isWhole {
			delta.Call, delta.Result = began, fmt.Sprint("version ", delta.Version, ", changed ", delta.Changed, ", deleted ", delta.Deleted)
			m.Deltas, known = append(m.Deltas, delta), append(known, delta.Version)
		}
	}
}
