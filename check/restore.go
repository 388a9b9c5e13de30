package main

import (
	"errors"
	"fmt"
	"strconv"

	"quorate/check/client"
	"quorate/check/demo"
	"quorate/check/exam"
	"quorate/check/history"
)

// examineBackup stops the cluster, and restores it twice in another shape: to its end, and to the middle of the run.
func (r run) examineBackup(e *exam.Exam, cluster *demo.Demo, storms *demo.Storms) error {
	gaps, err := storms.FinishBackup()
	if err != nil {
		return err
	}
	cluster.Stop()
	for _, at := range []int64{0, history.TimeOf(e.Moment).UnixMicro()} {
		if err := r.examineRestored(e, cluster, at); errors.Is(err, demo.ErrGap) && gaps.Include(at) {
			fmt.Println("the middle of the run cannot be restored, since the logs were emptied then")
		} else if err != nil {
			return err
		}
	}
	return report(e.Findings, e.Totals, r.folder)
}

func (r run) examineRestored(e *exam.Exam, cluster *demo.Demo, at int64) error {
	restored, err := cluster.Restore(at, "--port", strconv.Itoa(r.port), "--regions", "3", "--partitions", "2")
	if err != nil {
		return err
	}
	defer restored.Stop()
	nodes, err := restored.Nodes()
	if err != nil {
		return err
	}
	var connections []*client.Node
	for _, node := range nodes {
		connection, err := client.Dial(client.Address{Name: node.Name, Region: node.Region, Endpoint: node.Endpoint, Plain: true})
		if err != nil {
			return err
		}
		defer connection.Close()
		connections = append(connections, connection)
	}
	when := map[bool]string{true: "the end", false: "the middle"}[at == 0]
	fmt.Printf("%d groups judged after a restore to %s of the run\n", e.JudgeRestored(connections, at != 0), when)
	return nil
}
