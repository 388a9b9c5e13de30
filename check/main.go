// Command quorate-check tries to break Quorate's promises from the outside.
// docs/guarantees.md lists them, and says how each is checked.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"quorate/check/demo"
	"quorate/check/drill"
	"quorate/check/history"
	"quorate/check/hostile"
)

type options struct {
	length, storm, patience time.Duration
	seed                    uint64
	rate                    float64
	keepGoing               bool
	secure, direct, backup  bool
	repeatable              bool
	dir, backupTo, feeds    string

	binary, readers, faults string
	nodesPerRegion, port    int
	partitions, regions     int
	restless                time.Duration
	// demoFlags are whatever follows "--".
	demoFlags []string

	provisional, banks, onlyBanks bool

	hostile string
	calm    time.Duration
	drills  int

	endpoints, gateways, survivors string
	ca                             string
	judge                          string
}

func parseFlags() options {
	var o options
	flag.DurationVar(&o.length, "length", 5*time.Minute, "how long to go on")
	flag.DurationVar(&o.storm, "storm", 30*time.Second, "how long each round's faults go on")
	flag.DurationVar(&o.patience, "patience", 20*time.Second, "how long a healthy majority may fail to serve a request")
	flag.Uint64Var(&o.seed, "seed", rand.Uint64N(1e9), "draws the load and the faults; timing still varies")
	flag.Float64Var(&o.rate, "rate", 2000, "client actions a second, in all regions together")
	flag.BoolVar(&o.keepGoing, "keep-going", false, "go on after a round with a wrong answer, to look for other kinds")
	flag.StringVar(&o.dir, "dir", os.TempDir(), "where to make the run's folder, which is kept if the check fails")
	flag.StringVar(&o.binary, "binary", "target/release/quorate", "the program to examine")
	flag.StringVar(&o.readers, "readers", "adaptive", "the demo's reader policy: adaptive, all or none")
	flag.StringVar(&o.faults, "faults", strings.Join(demo.FaultNames(), ","), "the kinds of fault to draw from")
	flag.BoolVar(&o.secure, "secure", false, "run the demo with TLS and tokens, and revoke tokens during the run")
	flag.BoolVar(&o.direct, "direct", false, "start no gateways, and send every call straight to a node")
	flag.BoolVar(&o.repeatable, "repeatable-commits", false, "the nodes have allow_repeatable_commits: start the demo so, or say so of an outside cluster")
	flag.BoolVar(&o.backup, "backup", true, "back the demo up throughout, and judge two clusters that are restored from that")
	flag.StringVar(&o.backupTo, "backup-to", "", "the backup's `URL`, where there must be none yet. The nodes inherit the AWS_ variables for it (default: a folder of the run)")
	flag.StringVar(&o.feeds, "feeds", "check,check-hostile", "follow the feeds of these projects of the demo throughout, and compare each copy with an export")
	flag.BoolVar(&o.provisional, "provisional-reads", false, "the gateways read provisionally: start the demo so, or say so of those that --gateways names")
	flag.BoolVar(&o.banks, "banks", true, "add transactions over several groups, as 15% more actions")
	flag.BoolVar(&o.onlyBanks, "only-banks", false, "leave out the actions on single groups")
	flag.IntVar(&o.regions, "regions", 5, "the demo's regions: 3, 5 or 7")
	flag.IntVar(&o.nodesPerRegion, "nodes-per-region", 1, "the demo's size")
	flag.IntVar(&o.partitions, "partitions", 4, "the demo's partitions; each start of a node draws between one worker and this many")
	flag.DurationVar(&o.restless, "restless", time.Second, "about how often each node draws how many of its workers have partitions; 0 leaves that to its load")
	flag.IntVar(&o.port, "port", 0, "the demo's first port (default: free ones)")
	flag.StringVar(&o.hostile, "hostile", strings.Join(hostile.Names(), ","), "the kinds of hostile client that run beside the ordinary load")
	flag.DurationVar(&o.calm, "calm", 15*time.Second, "how long the demo is left without faults, before every sixth round; no ordinary request may fail then")
	flag.StringVar(&o.endpoints, "endpoints", "", "examine this cluster instead of a demo, and leave the faults to you: `REGION=HOST:PORT,...`")
	flag.StringVar(&o.gateways, "gateways", "", "with --endpoints, gateways of that cluster, which must keep their commit lists: `REGION=HOST:PORT,...`")
	flag.StringVar(&o.ca, "ca", "", "with --endpoints, use TLS and trust the authority in this `PEM` file. The nodes are shown $QUORATE_TOKEN")
	flag.StringVar(&o.survivors, "survivors", "", "with --endpoints, the `REGION,...` that must answer the final audit (default all)")
	flag.StringVar(&o.judge, "judge", "", "only judge the history in this `FILE`")
	flag.IntVar(&o.drills, "drills", 0, "only play each drill so many times, on a demo of its own")
	flag.Parse()
	o.demoFlags = flag.Args()
	return o
}

func main() {
	o := parseFlags()
	debug.SetGCPercent(300) // The cores are better spent on the nodes.
	// The first signal ends the run early, with an audit. The second ends it at once.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	var err error
	switch {
	case o.judge != "":
		err = judgeFile(o.judge)
	case o.rate <= 0 || o.storm <= 0 || o.partitions <= 0:
		err = errors.New("--rate, --storm and --partitions must be above zero")
	case o.drills > 0:
		err = inFolder(o, func(r run) error { return drill.PlayAll(r.binary, r.folder, r.port, r.drills) })
	case o.endpoints != "":
		err = inFolder(o, func(r run) error { return r.examineEndpoints(ctx) })
	default:
		err = inFolder(o, func(r run) error { return r.examineDemo(ctx) })
	}
	if o.drills == 0 {
		fmt.Println(history.Pardons())
	}
	if err != nil {
		fmt.Println("FAILED:", err)
		os.Exit(1)
	}
	fmt.Println("PASSED")
}
