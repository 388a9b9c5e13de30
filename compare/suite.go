package main

import (
	"context"
	"fmt"
	"log"
	"math"
	"slices"
	"time"

	"compare/backend"
	"compare/launch"
	"compare/probe"
	"compare/report"
)

// step is one workload. Its figures are named "name.figure", and those of a
// step with no name are not kept.
type step struct {
	name     string
	workload probe.Workload
	rate     float64
	seconds  time.Duration
}

var (
	warmUp = []step{{"", (*probe.Probe).Write, 300, 2}}
	// A JVM compiles as it goes, and collapses if it is loaded at once.
	warmUpJVM = []step{
		{"", (*probe.Probe).Write, 100, 5},
		{"", (*probe.Probe).Write, 300, 10},
		{"", (*probe.Probe).Write, 500, 35},
		{"", (*probe.Probe).Read, 1000, 12},
	}
	// Each call in progress needs a connection, which a sudden load would open all at once.
	warmUpSets = []step{{"", (*probe.Probe).Write, 100, 4}, {"", (*probe.Probe).Write, 300, 8}}
	steady     = []step{
		{"write", (*probe.Probe).Write, 300, 8},
		{"read", (*probe.Probe).Read, 1000, 8},
		{"write_away", (*probe.Probe).WriteAway, 300, 6},
		{"read_away", (*probe.Probe).ReadAway, 300, 6},
	}
	stressed = []step{
		{"slow", (*probe.Probe).Slow, 300, 10},
		{"dark", (*probe.Probe).Dark, 300, 10},
		{"events", (*probe.Probe).HotEvents, 80, 10},
		{"counter", (*probe.Probe).HotCounter, 80, 10},
	}
	// Their rates are the first that are tried.
	most = []step{
		{"read_most", (*probe.Probe).MostReads, 2000, 3},
		{"write_most", (*probe.Probe).MostWrites, 400, 3},
		{"read_absent_most", (*probe.Probe).MostAbsentReads, 2000, 3},
	}

	// Each of those leaves a backlog, so it gets servers of its own.
	onlyCapacity = apart(most)
	everything   = append([]stage{slices.Concat(warmUp, steady, stressed)}, onlyCapacity...)
	onSets       = append([]stage{slices.Concat(warmUpSets, steady, stressed)}, onlyCapacity...)
	// Five Cassandras on one machine collapse at the first of those rates.
	onJVM = []stage{slices.Concat(warmUpJVM, steady, stressed)}
)

// stage is the steps that are taken on one set of fresh servers.
type stage = []step

func apart(steps []step) (stages []stage) {
	for _, s := range steps {
		stages = append(stages, slices.Concat(warmUp, stage{s}))
	}
	return stages
}

// named keeps the steps of these names with their warm-ups, or all steps if there is no name.
func named(stages []stage, names []string) (kept []stage, _ error) {
	for _, name := range names {
		if !slices.ContainsFunc(slices.Concat(stages...), func(s step) bool { return s.name == name }) {
			return nil, fmt.Errorf("this store has no step %q. suite.go lists them", name)
		}
	}
	isLeftOut := func(s step) bool { return len(names) > 0 && s.name != "" && !slices.Contains(names, s.name) }
	for _, steps := range stages {
		if steps = slices.DeleteFunc(slices.Clone(steps), isLeftOut); steps[len(steps)-1].name != "" {
			kept = append(kept, steps)
		}
	}
	return kept, nil
}

// suite is one round on one store.
type suite struct {
	open   backend.Open
	stages []stage
	run    report.Run
}

func (s *suite) measure(ctx context.Context, cluster launch.Cluster, steps stage) error {
	s.keep("relay", probe.Result{"excess": cluster.Relay.Excess(time.Second)})
	for _, step := range steps {
		if err := s.take(ctx, cluster, step); err != nil {
			return fmt.Errorf("step %q: %w", step.name, err)
		}
	}
	return nil
}

// take opens the store anew, since the step before may have moved etcd's leader.
func (s *suite) take(ctx context.Context, cluster launch.Cluster, step step) error {
	var endpoints []backend.Endpoint
	for i, address := range cluster.Addresses {
		endpoints = append(endpoints, backend.Endpoint{Addr: address, Netns: cluster.Relay.Netns[i]})
	}
	clients, err := s.open(ctx, endpoints)
	if err != nil {
		return err
	}
	for _, client := range clients {
		defer client.Close()
	}
	config := probe.Config{Cluster: cluster, Clients: clients, Rate: step.rate, Duration: step.seconds * time.Second}
	result, checks, err := probe.Run(ctx, step.workload, config)
	if err != nil {
		return err
	}
	s.keep(step.name, result)
	log.Printf("%s %s at %v/s: %v; %d groups audited; failed tries: %v",
		s.run.System, step.name, step.rate, result, checks.GroupsAudited, checks.FailedTries)
	if checks.Violations > 0 || checks.Unauditable > 0 {
		return fmt.Errorf("%d wrong answers %v, and %d groups could not be read back",
			checks.Violations, checks.Examples, checks.Unauditable)
	}
	return nil
}

// keep rounds the figures, and files them under the step's name if it has one.
func (s *suite) keep(name string, result probe.Result) {
	for figure, value := range result {
		if result[figure] = math.Round(value*10) / 10; name != "" {
			s.run.Figures[name+"."+figure] = result[figure]
		}
	}
}
