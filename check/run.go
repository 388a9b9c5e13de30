package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"quorate/check/client"
	"quorate/check/demo"
	"quorate/check/exam"
	"quorate/check/history"
	"quorate/check/hostile"
	"quorate/check/judge"
)

// run is one examination of a live cluster.
type run struct {
	options
	folder string
}

// inFolder gives a run a folder, and keeps that only if the run fails.
func inFolder(o options, examine func(run) error) error {
	// A node resolves a relative path in its settings against its own folder.
	parent, err := filepath.Abs(cmp.Or(o.dir, os.TempDir()))
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp(parent, "quorate-check-")
	if err != nil {
		return err
	}
	fmt.Printf("seed %d, %s at %.0f actions a second, in %s\n", o.seed, o.length, o.rate, folder)
	if err := examine(run{o, folder}); err != nil {
		return fmt.Errorf("%w\nThe records and logs are in %s", err, folder)
	}
	return os.RemoveAll(folder)
}

// parseEndpoints reads a list of REGION=HOST:PORT.
func parseEndpoints(list string, gateways bool) (nodes []demo.Node, err error) {
	for _, entry := range strings.FieldsFunc(list, func(c rune) bool { return c == ',' }) {
		region, endpoint, found := strings.Cut(entry, "=")
		if !found {
			return nil, fmt.Errorf("the endpoint %q is not REGION=HOST:PORT", entry)
		}
		nodes = append(nodes, demo.Node{Name: entry, Region: region, Endpoint: endpoint, Host: &client.Host{Gateway: gateways}})
	}
	return nodes, nil
}

func (r run) examineEndpoints(ctx context.Context) error {
	nodes, err := parseEndpoints(r.endpoints, false)
	gateways, gatewaysErr := parseEndpoints(r.gateways, true)
	if err := errors.Join(err, gatewaysErr); err != nil {
		return err
	}
	if r.ca != "" {
		trust, err := demo.Trust(r.ca)
		if err != nil {
			return err
		}
		token := os.Getenv("QUORATE_TOKEN")
		client.Secure(trust, token)
		demo.AskSecurely(trust, token)
	}
	nodes = append(nodes, gateways...)
	var regions []string
	for _, node := range nodes {
		if !slices.Contains(regions, node.Region) {
			regions = append(regions, node.Region)
		}
	}
	survivors := regions
	if r.survivors != "" {
		survivors = strings.Split(r.survivors, ",")
	}
	for _, region := range survivors {
		if !slices.Contains(regions, region) {
			return fmt.Errorf("the survivor %q has no endpoint", region)
		}
	}
	r.hostile = strings.ReplaceAll(r.hostile, hostile.Expiries, "") // The check sets no policy in a cluster of yours.
	clients, err := r.connect(nodes)
	if err != nil {
		return err
	}
	r.calm = 0 // Nothing is known about when this cluster is free of faults.
	_, err = r.examine(ctx, clients, exam.Outside{Survivors: survivors}, nil)
	return err
}

func (r run) examineDemo(ctx context.Context) error {
	indexes := filepath.Join(r.folder, "index.yaml")
	if err := os.WriteFile(indexes, []byte(client.Indexes), 0o644); err != nil {
		return err
	}
	kinds := strings.FieldsFunc(r.faults, func(c rune) bool { return c == ',' })
	flags := slices.Concat([]string{"--port", strconv.Itoa(r.port), "--readers", r.readers, "--indexes", indexes, "--regions", strconv.Itoa(r.regions),
		"--nodes-per-region", strconv.Itoa(r.nodesPerRegion), "--partitions", strconv.Itoa(r.partitions)}, demo.Flags(kinds), r.demoFlags)
	if r.repeatable {
		flags = append(flags, "--set", "allow_repeatable_commits=true")
	}
	if r.secure {
		flags = append(flags, "--secure")
	}
	if !r.direct {
		flags = append(flags, "--gateways")
	}
	if r.provisional {
		flags = append(flags, "--provisional-reads")
	}
	if err := demo.MakeRestless(r.restless); err != nil {
		return err
	}
	cluster, err := demo.Start(r.binary, filepath.Join(r.folder, "demo"), flags)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	log, err := os.Create(filepath.Join(r.folder, "faults.log"))
	if err != nil {
		return err
	}
	defer log.Close()
	storms, err := demo.NewStorms(cluster, r.seed, r.storm, kinds, log)
	if err != nil {
		return err
	}
	if storms.Skipped != nil {
		fmt.Println("WARNING:", storms.Skipped)
	}
	if r.secure {
		trust, token, err := storms.Secure(ctx)
		if err != nil {
			return err
		}
		client.Secure(trust, token)
		defer func() { fmt.Printf("%d requests with revoked tokens were answered\n", storms.RevokedTokensShown()) }()
	}
	if err := storms.VaryWorkers(r.partitions); err != nil {
		return err
	}
	if strings.Contains(r.hostile, hostile.Expiries) {
		if err := cluster.Command("ttl", hostile.Policy...); err != nil {
			return err
		}
	}
	clients, err := r.connect(storms.Nodes())
	if err != nil {
		return err
	}
	if history.Offset != 0 && !slices.ContainsFunc(r.demoFlags, func(flag string) bool { return strings.HasPrefix(flag, "--restore-from") }) {
		return fmt.Errorf("in a new cluster, versions are %d microseconds ahead of their times", history.Offset)
	}
	storms.Indexes = indexes
	storms.NodesChanged = clients.use
	if r.backup {
		if err := cluster.StartBackup(r.backupTo); err != nil {
			return err
		}
	}
	var followers []*demo.Follower
	for _, project := range strings.FieldsFunc(r.feeds, func(c rune) bool { return c == ',' }) {
		follower := storms.Follow(project)
		defer follower.Stop()
		followers = append(followers, follower)
	}
	e, err := r.examine(ctx, clients, storms, storms.Groups)
	if err == nil {
		err = errors.Join(storms.Verify(), storms.Effects.Check())
	}
	for _, follower := range followers {
		if err == nil {
			err = follower.Judge()
		}
	}
	if err == nil && r.backup {
		err = r.examineBackup(e, cluster, storms)
	}
	total := 0
	for _, count := range storms.Faults {
		total += count
	}
	fmt.Printf("%d faults: %s\n", total, strings.TrimPrefix(fmt.Sprint(storms.Faults), "map"))
	fmt.Println(&storms.Effects)
	return err
}

func (r run) examine(ctx context.Context, clients *clients, weather exam.Weather, groups func() ([]string, error)) (*exam.Exam, error) {
	start := time.Now()
	e := &exam.Exam{
		Load: clients.ordinary, Hostile: clients.hostile, Metrics: clients.metrics, Groups: groups, CalmSpell: r.calm,
		Weather: weather, Length: r.length, Patience: r.patience, KeepGoing: r.keepGoing, Moment: history.VersionAt(start.Add(r.calm + r.length/2)),
		Progress: func(t exam.Totals) {
			fmt.Printf("%7s  round %d: %d operations judged\n", time.Since(start).Round(time.Second), t.Rounds, t.Operations())
		},
	}
	err := e.Run(ctx)
	fmt.Printf("%.0f s, %s; %d scans of all groups\n", time.Since(start).Seconds(), e.Totals, e.Scans.Load())
	fmt.Println("over several groups:", strings.TrimPrefix(fmt.Sprint(e.Totals.Spanning), "map"))
	fmt.Println("hostile trials that ran to their end:", clients.hostile)
	return e, errors.Join(err, report(e.Findings, e.Totals, r.folder))
}

func judgeFile(path string) error {
	file, err := history.Load(path)
	if err != nil {
		return err
	}
	var totals exam.Totals
	var findings []exam.Finding
	for group, ops := range file.Groups {
		totals.Add(ops)
		if violation := judge.Group(ops, file.Preloaded); violation != nil {
			findings = append(findings, exam.Finding{Violation: violation, Group: group, Record: ops})
		}
	}
	fmt.Println(totals)
	return report(findings, totals, "")
}

// report prints the shortest case of each broken promise, for the ordinary load and
// for each kind of hostile client, and saves its group's record and all other cases if there is a folder.
func report(findings []exam.Finding, totals exam.Totals, folder string) error {
	slices.SortFunc(findings, func(a, b exam.Finding) int { return len(a.Record) - len(b.Record) })
	cases := map[string]int{}
	var err error
	var all []byte
	for _, finding := range findings {
		text := fmt.Sprintf("\nGroup %s\n%s", cmp.Or(finding.Group, "unknown"), finding.Violation)
		all = append(all, text...)
		what := strconv.Quote(string(finding.Promise))
		if kind := hostile.KindOf(finding.Group); kind != "" {
			what += ", by the hostile client " + kind
		}
		if cases[what]++; cases[what] > 1 {
			continue
		}
		fmt.Print(text)
		if folder != "" && finding.Group != "" {
			err = errors.Join(err, history.Save(filepath.Join(folder, finding.Group+".jsonl"), finding.Record))
		}
	}
	if folder != "" && all != nil {
		err = errors.Join(err, os.WriteFile(filepath.Join(folder, "findings.txt"), all, 0o644))
	}
	for _, what := range slices.Sorted(maps.Keys(cases)) {
		err = errors.Join(err, fmt.Errorf("%d cases break %s", cases[what], what))
	}
	if err == nil && totals.Operations() == 0 {
		return errors.New("there was nothing to judge")
	}
	return err
}
