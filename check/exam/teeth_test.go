package exam_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc"

	"quorate/check/client"
	"quorate/check/exam"
	"quorate/check/hostile"
	"quorate/check/judge"
	"quorate/check/load"
)

var regions = []string{"a", "b", "c", "d", "e"}

// rounds is weather that only ends each round.
type rounds struct{ store *standIn }

func (r rounds) Storm(context.Context) ([]string, error) {
	r.store.calm.Store(false)
	time.Sleep(700 * time.Millisecond)
	return regions[:3], nil
}

// Calm comes after an audit, and so is when a store could forget unnoticed.
func (r rounds) Calm() error {
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	for name, g := range r.store.groups {
		if r.store.bug == forgetting && strings.Contains(name, "plain") {
			g.versions = append(g.versions, version{})
		}
	}
	return nil
}

// metrics shows a repair only until the first storm, as a node would that is killed then.
func (s *standIn) metrics() map[string]string {
	repairs := 0
	if s.bug == quietRepair && s.calm.Load() {
		repairs = 1
	}
	return map[string]string{"a": fmt.Sprintf(
		"quorate_groups_diverged_total 0\nquorate_groups_repaired_total %d\nquorate_groups_stopped 0\n", repairs)}
}

func (s *standIn) list() (names []string, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for name := range s.groups {
		if !s.sometimes(shortScans) {
			names = append(names, name)
		}
	}
	return names, nil
}

// serve gives a node a server of its own.
func serve(t *testing.T, region string, r pb.DatastoreServer) *client.Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.MaxRecvMsgSize(10 << 20))
	pb.RegisterDatastoreServer(server, r)
	go server.Serve(listener)
	node, err := client.Dial(client.Address{Name: region, Region: region, Endpoint: listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		node.Close()
		server.Stop()
	})
	return node
}

// examine runs the whole check, clients included, against the stand-in. With
// hostile clients of some kinds, it begins with a calm spell.
func examine(t *testing.T, b bug, kinds ...string) *exam.Exam {
	store := &standIn{bug: b, groups: map[string]*group{}, transactions: map[string]*transaction{}}
	shared := &library{groups: map[string]version{}, sessions: map[string]*session{}, locked: map[string]bool{}, reserved: map[int64]bool{}}
	var nodes []*client.Node
	for i, region := range regions {
		nodes = append(nodes, serve(t, region, replica{store, shared, i == 0}))
	}
	options := load.Options{Run: "test", Seed: uint64(time.Now().UnixNano()), Rate: 1500}
	if len(kinds) > 0 {
		options.Rate = 100
	}
	others, err := hostile.New(hostile.Options{Options: options, Kinds: kinds, Pause: 40 * time.Millisecond}, nodes)
	if err != nil {
		t.Fatal(err)
	}
	e := &exam.Exam{
		Load: load.New(options, nodes), Hostile: others, Metrics: store.metrics, Groups: store.list,
		Weather: rounds{store}, Length: 2 * time.Second, Patience: 30 * time.Second, Progress: func(exam.Totals) {},
	}
	if len(kinds) > 0 {
		store.calm.Store(true)
		e.CalmSpell, e.Length = time.Second, 100*time.Millisecond
	}
	if b == stuck || b == timidRollback {
		e.Patience = 100 * time.Millisecond
	}
	if err := e.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	return e
}

func TestACorrectStorePasses(t *testing.T) {
	// The stand-in has only Datastore's API. The judges of watches, queues, numbers and expiry have tests of their own.
	ofDatastore := slices.DeleteFunc(hostile.Names(), func(kind string) bool {
		return kind == "mirrors" || kind == "queues" || kind == "numbers" || kind == hostile.Expiries
	})
	for _, kinds := range [][]string{nil, ofDatastore} {
		e := examine(t, none, kinds...)
		for _, finding := range e.Findings {
			t.Errorf("%s: %s", finding.Group, finding.Violation)
		}
		if e.Totals.Committed == 0 || e.Totals.Reads == 0 || kinds != nil && e.Totals.Probes == 0 {
			t.Errorf("too little was judged: %s", e.Totals)
		}
	}
}

func TestEveryPlantedBugIsCaughtAndNamed(t *testing.T) {
	for b, promise := range map[bug]judge.Promise{
		staleReads:     judge.CurrentReads,
		earlyReads:     judge.NoGoingBack,
		tornSnapshots:  judge.CommittedPrefix,
		lostWrites:     judge.Durable,
		forgetting:     judge.Durable,
		divergence:     judge.OneOrder,
		noValidation:   judge.Serializable,
		writeSkew:      judge.Serializable,
		phantoms:       judge.Serializable,
		movingView:     judge.CommittedPrefix,
		wrongSums:      judge.Serializable,
		abortedCommits: judge.AbortedIsFinal,
		falseComfort:   judge.AbortedIsFinal,
		appliedTwice:   judge.AtMostOnce,
		lyingRollback:  judge.HonestRollback,
		timidRollback:  judge.HonestRollback,
		falseRollback:  judge.HonestRollback,
		rashRollback:   judge.RetryableErrors,
		internalErrors: judge.RetryableErrors,
		flippedBits:    judge.IntactData,
		shortScans:     judge.WholeScans,
		stuck:          judge.Progress,
	} {
		mustCatch(t, b, promise)
	}
}

func TestEveryBugPlantedForTheHostileClientsIsCaughtAndNamed(t *testing.T) {
	for b, want := range map[bug]struct {
		promise judge.Promise
		kind    string
	}{
		cursorsRepeat:      {judge.ExactQueries, "cursors"},
		cursorsByReplica:   {judge.SameAnswers, "cursors"},
		arrivalsUnseen:     {judge.Serializable, "overlap"},
		leaversUnseen:      {judge.Serializable, "overlap"},
		oldQueriesPass:     {judge.Serializable, "overlap"},
		offsetsUnseen:      {judge.Serializable, "overlap"},
		kindsConflict:      {judge.NoFalseConflicts, "overlap"},
		limitsIgnored:      {judge.NoFalseConflicts, "overlap"},
		limitsDrop:         {judge.ExactQueries, "aggregations"},
		sumsByReplica:      {judge.SameAnswers, "aggregations"},
		readsAbort:         {judge.AbortedIsFinal, "call-orders"},
		twoGroups:          {judge.Serializable, "call-orders"},
		twoCommits:         {judge.AtMostOnce, "call-orders"},
		oddByReplica:       {judge.SameAnswers, "odd-queries"},
		oddUnchecked:       {judge.Serializable, "odd-queries"},
		readOnlyWrites:     {judge.Serializable, "call-orders"},
		readsAfterCommit:   {judge.CommittedPrefix, "call-orders"},
		forgeryLocks:       {judge.RetryableErrors, "forged-ids"},
		refusalApplies:     {judge.AbortedIsFinal, "transforms"},
		refusalHalfDone:    {judge.AbortedIsFinal, "masks"},
		vagueRefusals:      {judge.RetryableErrors, "transforms"},
		deferredMovesOn:    {judge.CommittedPrefix, "large-entities"},
		lookupsMoveOn:      {judge.CommittedPrefix, "long-reads"},
		batchesMoveOn:      {judge.CommittedPrefix, "long-reads"},
		batchesGrow:        {judge.CommittedPrefix, "long-reads"},
		dearQueriesStop:    {judge.Isolation, "dear-queries"},
		twinsAcknowledged:  {judge.AtMostOnce, "twins"},
		doubtInvitesCopies: {judge.AtMostOnce, "new-keys"},
		wrongNewIDs:        {judge.Durable, "new-keys"},
		idsRepeat:          {judge.FreshIDs, "allocated-ids"},
		reservationsLost:   {judge.FreshIDs, "allocated-ids"},
		conditionsIgnored:  {judge.Versions, "versions"},
		namespacesMix:      {judge.IntactData, "places"},
		oldPages:           {judge.ExactQueries, "stored-cursors"},
		oldBatches:         {judge.CurrentReads, "unfinished-cursors"},
		quietRepair:        {judge.NoDivergence, "forged-ids"},
	} {
		mustCatch(t, b, want.promise, want.kind)
	}
}

func mustCatch(t *testing.T, b bug, promise judge.Promise, kinds ...string) {
	mustFind(t, b, promise, func(t *testing.T) *exam.Exam { return examine(t, b, kinds...) })
}

func mustFind(t *testing.T, b bug, promise judge.Promise, run func(*testing.T) *exam.Exam) {
	t.Run(string(b), func(t *testing.T) {
		t.Parallel()
		// A bug shows only if the load happens to meet it. One that the
		// check cannot see at all survives every try.
		for range 40 {
			findings := run(t).Findings
			if i := slices.IndexFunc(findings, func(f exam.Finding) bool { return f.Promise == promise }); i >= 0 {
				t.Log(findings[i].Violation)
				return
			}
		}
		t.Errorf("nothing broke %q", promise)
	})
}
