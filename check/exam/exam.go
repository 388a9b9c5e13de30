// Package exam runs the check in rounds: faults under load, an audit of the
// groups that retire, and a judgement of their records. Judged records are
// dropped, so memory is bounded by a round and not by the run.
package exam

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quorate/check/history"
	"quorate/check/hostile"
	"quorate/check/judge"
	"quorate/check/load"
)

const (
	// auditors is how many groups are audited at once.
	auditors = 400
	// rereadsPerRound is how many groups of earlier rounds each round reads
	// again. The last round reads them all.
	rereadsPerRound = 200
)

// Weather is whatever does harm to the cluster.
type Weather interface {
	// Storm injects one round's faults. It returns the regions that must then
	// make progress, while any others stay as broken as they are.
	Storm(ctx context.Context) (healthy []string, err error)
	// Calm undoes every fault, and waits until every node is ready.
	Calm() error
}

// Finding is a violation, with the whole record of its group if it has one.
type Finding struct {
	*judge.Violation
	Group  string
	Record []*history.Op
}

// archived is a group that passed, and must keep what it had for ever.
type archived struct {
	group *load.Group
	// final is nil if a write in doubt may still change the group.
	final *history.Op
	// moment is what it was at the exam's Moment, if that is known.
	moment judge.Moment
}

// Exam is one run of the check.
type Exam struct {
	Load    *load.Load
	Hostile *hostile.Clients
	Weather Weather
	// Metrics returns the page of metrics of each node that answers, by the node's name.
	Metrics func() map[string]string
	// Groups lists the ordinary project's groups. It is nil if nothing can. Scans counts the lists that were judged.
	Groups func() ([]string, error)
	Scans  atomic.Int64
	// Length is the time after which no further round begins. Calm spells do not count towards it.
	Length time.Duration
	// CalmSpell is the least length of the spells without faults. Zero means that there are none.
	CalmSpell time.Duration
	// Patience is how long a healthy region may fail to serve a request.
	Patience time.Duration
	// Moment is the version to which a backup will be restored.
	Moment int64
	// KeepGoing lets the run go on after a wrong answer.
	KeepGoing bool
	// Progress is told the totals after each round.
	Progress func(Totals)

	mutex      sync.Mutex
	Totals     Totals
	Findings   []Finding
	archive    []archived
	calmSpells []history.Span
	unjudged   []*hostile.Trial
	// stuck cuts an audit short: waiting for every other group would tell no more.
	stuck atomic.Bool
}

// Run goes on until the time is up, ctx ends, or a round has findings.
func (e *Exam) Run(ctx context.Context) error {
	var watcher, clients sync.WaitGroup
	watching, stopWatching := context.WithCancel(context.Background())
	watcher.Go(func() { e.watchMetrics(watching) })
	if e.Groups != nil {
		watcher.Go(func() { e.watchScans(watching) })
	}
	defer watcher.Wait()
	defer stopWatching()
	ctx, cancel := context.WithCancel(ctx)
	end, timer := time.Now().Add(e.Length), time.AfterFunc(e.Length, cancel)
	clients.Go(func() { e.Load.Run(ctx) })
	clients.Go(func() { e.Hostile.Run(ctx) })
	defer clients.Wait()
	defer cancel()
	for last := false; !last; {
		if e.CalmSpell > 0 && e.Totals.Rounds%roundsPerCalm == 0 && timer.Stop() {
			end = end.Add(e.calmSpell(ctx))
			timer.Reset(time.Until(end))
		}
		healthy, err := e.Weather.Storm(ctx)
		if err != nil {
			cancel()
			clients.Wait()
			e.retire(true) // What the clients saw may say why the cluster did not recover.
			return err
		}
		if last = ctx.Err() != nil; last {
			clients.Wait()
		}
		auditor := load.Auditor{Load: e.Load, Regions: healthy, Patience: e.Patience}
		e.reread(auditor, last)
		retired := e.retire(last)
		forEach(e.unjudged, &e.stuck, func(trial *hostile.Trial) { e.report(trial.Group, trial.Verdict(auditor)) })
		e.unjudged = nil
		forEach(retired, &e.stuck, func(group *load.Group) { e.examine(auditor, group) })
		e.Totals.Rounds++
		e.Progress(e.Totals)
		if e.stuck.Load() || e.hasFindings() && !e.KeepGoing {
			return nil // Leave the cluster as it is, for whoever looks into it.
		}
		if err := e.Weather.Calm(); err != nil {
			return err
		}
	}
	if e.Groups != nil {
		e.demandScan()
	}
	return nil
}

// retire returns the groups that are due for an audit. It first reports what
// needs no audit, which a cluster that has stopped would cut short.
func (e *Exam) retire(all bool) []*load.Group {
	groups := e.Load.Retire(all)
	for _, group := range groups {
		e.judgeService(group)
	}
	for _, trial := range e.Hostile.Retire() {
		for _, violation := range trial.Violations {
			e.report(trial.Group, violation)
		}
		if trial.Verdict != nil {
			e.unjudged = append(e.unjudged, trial)
		}
		groups = append(groups, trial.Group)
	}
	return groups
}

func (e *Exam) examine(auditor load.Auditor, group *load.Group) {
	if failed := auditor.Audit(group); failed != nil {
		e.reportStuck(group, failed)
		return
	}
	violation := judge.Group(group.Ops(), false)
	e.report(group, violation)
	moment := judge.MomentOf(group.Ops(), e.Moment)
	isLater := slices.ContainsFunc(group.Ops(), func(op *history.Op) bool { return op.Version() > e.Moment })
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.Totals.Add(group.Ops())
	if violation == nil {
		final := group.Forget()
		// Most banks have a write in doubt. The audit has written every branch, so if that came after the Moment, such a write would too.
		if final == nil && !(history.IsBank(group.Name) && isLater) {
			moment = nil
		}
		e.archive = append(e.archive, archived{group, final, moment})
	}
}

// reread checks that groups of earlier rounds have survived all faults since.
func (e *Exam) reread(auditor load.Auditor, all bool) {
	rand.Shuffle(len(e.archive), func(i, j int) { e.archive[i], e.archive[j] = e.archive[j], e.archive[i] })
	sample := e.archive
	if !all {
		sample = sample[:min(len(sample), rereadsPerRound)]
	}
	forEach(sample, &e.stuck, func(old archived) {
		switch read := auditor.Reread(old.group); {
		case read.Success() == nil:
			e.reportStuck(old.group, read)
		case old.final == nil:
			e.report(old.group, judge.Group(old.group.Ops(), false))
		default:
			e.report(old.group, judge.Unchanged(old.final, read))
		}
	})
}

func (e *Exam) reportStuck(group *load.Group, failed *history.Op) {
	e.stuck.Store(true)
	e.report(group, judge.Failed(failed))
}

func (e *Exam) report(group *load.Group, violation *judge.Violation) {
	if violation != nil {
		e.add(Finding{violation, group.Name, group.Ops()})
	}
}

func (e *Exam) add(finding Finding) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.Findings = append(e.Findings, finding)
}

func (e *Exam) hasFindings() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.Findings) > 0
}

func forEach[T any](items []T, stop *atomic.Bool, do func(T)) {
	var running sync.WaitGroup
	slots := make(chan struct{}, auditors)
	for _, item := range items {
		if slots <- struct{}{}; stop.Load() {
			break
		}
		running.Go(func() {
			do(item)
			<-slots
		})
	}
	running.Wait()
}

// Outside is the weather of a cluster that somebody else does harm to. It lasts
// the whole run, after which these regions must answer.
type Outside struct{ Survivors []string }

// Storm waits for the end of the run.
func (o Outside) Storm(ctx context.Context) ([]string, error) {
	<-ctx.Done()
	return o.Survivors, nil
}

// Calm has nothing to undo.
func (Outside) Calm() error { return nil }
