// Command compare measures replicated stores on an emulated five-region WAN.
// See README.md.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"syscall"

	"compare/backend"
	"compare/launch"
	"compare/report"
	"compare/wan"
)

const usage = `usage:
  compare measure etcd|cassandra|mongodb|mongodb-one-set FOLDER    FOLDER is what install.sh filled
  compare measure quorate|b299f29f|5637b1b BINARY                  a build of Quorate
  compare table RESULTS
  compare plot RESULTS
Names of steps, such as write_most, may follow a measure, which then takes only those.`

func main() {
	log.SetFlags(log.Ltime)
	// The clients keep little, so without this their garbage would be collected dozens of times a second.
	ballast := make([]byte, 512<<20)
	defer runtime.KeepAlive(ballast)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var err error
	switch args := os.Args[1:]; {
	case len(args) >= 3 && args[0] == "measure":
		err = measure(ctx, args[1], args[2], args[3:])
	case len(args) == 2 && args[0] == "table":
		err = report.Print(args[1], report.Results.Table)
	case len(args) == 2 && args[0] == "plot":
		err = report.Print(args[1], report.Results.Plot)
	default:
		log.Fatal(usage)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// measure starts a store on fresh data, runs the suite, and prints one line of JSON.
func measure(ctx context.Context, name, path string, only []string) error {
	path, err := filepath.Abs(path)
	if err != nil {
		return err
	}
	system, s := launch.Quorate(path), suite{open: backend.OpenDatastore, stages: everything}
	switch name {
	case "5637b1b":
		system = launch.FirstQuorate(path)
	case "mongodb":
		system, s = launch.MongoDB(path, wan.N), suite{open: backend.OpenMongoDB, stages: onSets}
	case "mongodb-one-set":
		system, s = launch.MongoDB(path, 1), suite{open: backend.OpenOneMongoDB, stages: onlyCapacity}
	case "etcd":
		system, s.open = launch.Etcd(path), backend.OpenEtcd
	case "cassandra":
		system, s = launch.Cassandra(path), suite{open: backend.OpenCassandra, stages: onJVM}
	}
	if s.stages, err = named(s.stages, only); err != nil {
		return err
	}
	s.run = report.Run{System: name, Figures: map[string]float64{}}
	for _, steps := range s.stages {
		dir, err := os.MkdirTemp("", "compare-"+name+"-")
		if err != nil {
			return err
		}
		use := func(ctx context.Context, cluster launch.Cluster) error { return s.measure(ctx, cluster, steps) }
		if err := launch.Run(ctx, system, dir, use); err != nil {
			return fmt.Errorf("%s: %w (its logs are kept in %s)", name, err, dir)
		}
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	return json.NewEncoder(os.Stdout).Encode(s.run)
}
