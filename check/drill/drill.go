// Package drill asks queries without an ancestor at a node that is far behind, which random storms seldom bring about.
package drill

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"quorate/check/client"
	"quorate/check/demo"
	"quorate/check/judge"
)

// stage is a demo, and a connection to each of its nodes.
type stage struct {
	*demo.Demo
	nodes []*client.Node
}

// PlayAll plays each drill so many times, and returns what each has found.
func PlayAll(binary, folder string, port, times int) (err error) {
	for name, play := range map[string]func(stage, string) error{"returning": stage.returning, "starved": stage.starved} {
		flags := []string{"--port", strconv.Itoa(port), "--partitions", "2", "--shards", "16", "--set", "catch_up_window=64"}
		cluster, failed := demo.Start(binary, filepath.Join(folder, name), flags)
		if failed == nil {
			failed = repeat(cluster, times, play)
			cluster.Stop()
		}
		if failed != nil {
			err = errors.Join(err, fmt.Errorf("at a %s node: %w", name, failed))
		}
	}
	return err
}

func repeat(cluster *demo.Demo, times int, play func(stage, string) error) error {
	nodes, err := cluster.Nodes()
	s := stage{Demo: cluster}
	for _, node := range nodes {
		connection, err := client.Dial(client.Address{Name: node.Name, Region: node.Region, Endpoint: node.Endpoint, Plain: true})
		if err != nil {
			return err
		}
		defer connection.Close()
		s.nodes = append(s.nodes, connection)
	}
	for n := 0; n < times && err == nil; n++ {
		err = play(s, fmt.Sprint("drill-", n))
	}
	return err
}

// returning has a region miss thousands of groups, beside those of another project, whose large entries have shown whose they are.
func (s stage) returning(project string) error {
	const groups, neighbours = 15_000, 600
	home, away := s.nodes[0], s.nodes[len(s.nodes)-1]
	err := errors.Join(fill(home, project+"-other", neighbours, 70_000), s.Command("fault", "dark", away.Region))
	time.Sleep(6 * time.Second) // Its links time out.
	err = errors.Join(err, fill(home, project+"-other", neighbours, 0), fill(home, project, groups, 0), s.Command("fault", "heal"))
	if err != nil {
		return err
	}
	return expectSum(away, project, groups)
}

// starved has a node take seconds to apply one large transaction over two groups.
func (s stage) starved(project string) error {
	home, slow := s.nodes[0], s.nodes[len(s.nodes)-2]
	large := accounts(1, 2, 1, 0)
	for id := range int64(40_000) {
		large = append(large, item(id+1))
	}
	if err := errors.Join(commit(home, project, accounts(1, 2, 0, 0)), expectSum(slow, project, 0),
		s.Command("fault", "throttle", slow.Name, "90"), commit(home, project, large)); err != nil {
		return err
	}
	resumed := make(chan error)
	time.AfterFunc(8*time.Second, func() { resumed <- s.Command("fault", "resume", slow.Name) })
	return errors.Join(expectSum(slow, project, 2), <-resumed)
}

// expectSum asks for the sum of a project's accounts ten times a second, for four seconds, and then until it is answered.
func expectSum(node *client.Node, project string, right int64) error {
	judged := func(got int64, err error) error {
		if err == nil && got != right {
			return fmt.Errorf("BROKEN: %s\nA sum without an ancestor at %s is %d, and not %d", judge.CurrentReads, node.Name, got, right)
		}
		return nil
	}
	var asking sync.WaitGroup
	wrong := make([]error, 40)
	for n := range wrong {
		asking.Go(func() { wrong[n] = judged(sum(node, project)) })
		time.Sleep(100 * time.Millisecond)
	}
	asking.Wait()
	var last int64
	err := insist(func() (err error) {
		last, err = sum(node, project)
		return err
	})
	return cmp.Or(append(wrong, err, judged(last, err))...)
}
