package exam_test

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc"

	"quorate/check/client"
	"quorate/check/exam"
	"quorate/check/judge"
	"quorate/check/load"
)

var regions = []string{"a", "b", "c", "d", "e"}

// rounds is weather that only ends each round.
type rounds struct{ store *standIn }

func (r rounds) Storm(context.Context) ([]string, error) {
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

// examine runs the whole check, clients included, against the stand-in.
func examine(t *testing.T, b bug) *exam.Exam {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	store := &standIn{bug: b, groups: map[string]*group{}, transactions: map[string]*transaction{}}
	server := grpc.NewServer()
	pb.RegisterDatastoreServer(server, store)
	go server.Serve(listener)
	defer server.Stop()
	var nodes []*client.Node
	for _, region := range regions {
		node, err := client.Dial(region, region, listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer node.Close()
		nodes = append(nodes, node)
	}
	e := &exam.Exam{
		Load:    load.New(load.Options{Run: "test", Seed: uint64(time.Now().UnixNano()), Rate: 1500}, nodes),
		Weather: rounds{store}, Length: 2 * time.Second, Patience: 30 * time.Second, Progress: func(exam.Totals) {},
	}
	if b == stuck {
		e.Patience = 100 * time.Millisecond
	}
	if err := e.Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	return e
}

func TestACorrectStorePasses(t *testing.T) {
	e := examine(t, none)
	for _, finding := range e.Findings {
		t.Errorf("%s: %s", finding.Group, finding.Violation)
	}
	if e.Totals.Committed == 0 || e.Totals.Reads == 0 {
		t.Errorf("too little was judged: %s", e.Totals)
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
		internalErrors: judge.RetryableErrors,
		flippedBits:    judge.IntactData,
		stuck:          judge.Progress,
	} {
		t.Run(string(b), func(t *testing.T) {
			t.Parallel()
			// A bug shows only if the load happens to meet it. One that the
			// check cannot see at all survives every try.
			for range 40 {
				findings := examine(t, b).Findings
				if i := slices.IndexFunc(findings, func(f exam.Finding) bool { return f.Promise == promise }); i >= 0 {
					t.Log(findings[i].Violation)
					return
				}
			}
			t.Errorf("nothing broke %q", promise)
		})
	}
}
