package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"quorate/check/history"
)

// recoveryLimit is how long a node may take to be ready once all is healed.
const recoveryLimit = 90 * time.Second

// Storms draws faults at random, and lets them overlap.
//
// A wild storm may hit everything, and ends with a heal after which all
// regions must answer. Every third storm hits only a minority of the regions, and the
// others must answer while those are still broken.
type Storms struct {
	demo     *Demo
	length   time.Duration
	kinds    []fault
	ambushes []ambush
	random   *rand.Rand
	log      io.Writer
	members  []*member
	gateways []*member
	// retired are the nodes that were replaced in earlier storms, and are down.
	retired []*member
	// trustedFrom has the time from which a node must refuse revoked tokens again, if its clock has stood still.
	trustedFrom sync.Map
	// visitors are the clones and retired nodes that clients use just now. The audience is these and the members.
	visitors      []Node
	audience      atomic.Pointer[[]Node]
	audienceMutex sync.Mutex
	// clockErrors has the regions whose wall clocks are wrong.
	clockErrors map[string]time.Duration
	// areSkewed means that any region's may be a little wrong.
	areSkewed bool
	// trims has the beginning and the end of each fault that has emptied logs.
	trims []period
	// stampsInDoubt means that a clock has been set since timestamps were last checked.
	stampsInDoubt bool
	// tokens is nil unless the demo is a secure one.
	tokens *tokens
	// Skipped says why some kinds of fault cannot be injected on this system, if any.
	Skipped error
	// known are the names of all nodes that there have ever been.
	known   map[string]bool
	regions []string
	// targets are the regions that this storm may harm.
	targets []string
	storms  int
	// reshapes allows moving shards; moving says that some may be under way.
	reshapes, moving bool
	// rebuilds says that the cluster soon moves a silent node's shards by itself.
	rebuilds bool
	// NodesChanged is told the new Nodes, and must be set.
	NodesChanged func([]Node) error
	// Indexes is the file of the clients' indexes, and must be set.
	Indexes string
	// Faults counts what was injected, by kind. Undoing one is not counted.
	Faults map[string]int
	// Effects counts how often the faults of disks reached the store.
	Effects Effects
	// partitions is the most workers that a node is given. It is zero if their number is left alone.
	partitions int

	// episodes are the faults on nodes that have yet to be undone. Closing
	// calmed undoes them at once.
	episodes sync.WaitGroup
	calmed   chan struct{}
	failure  atomic.Pointer[error]
}

// NewStorms prepares storms of the given length, of the named kinds of fault.
func NewStorms(demo *Demo, seed uint64, length time.Duration, kinds []string, log io.Writer) (*Storms, error) {
	s := &Storms{demo: demo, length: length, random: rand.New(rand.NewPCG(seed, 2)), log: log,
		Faults: map[string]int{}, known: map[string]bool{}, calmed: make(chan struct{}),
		clockErrors: map[string]time.Duration{}, rebuilds: wantsRebuilds(kinds)}
	for _, name := range kinds {
		if demo.machines == nil && slices.Contains(needMachines, name) {
			s.Skipped = fmt.Errorf("the faults %s are skipped, because they need a C compiler and /dev/shm: %w", strings.Join(needMachines, ", "), demo.noMachines)
			continue
		}
		if name == moves {
			s.reshapes = true
			continue
		}
		if i := slices.IndexFunc(ambushes, func(a ambush) bool { return a.name == name }); i >= 0 {
			s.ambushes = append(s.ambushes, ambushes[i])
			continue
		}
		i := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
		if i < 0 {
			return nil, fmt.Errorf("unknown fault %q: choose from %s", name, strings.Join(FaultNames(), ","))
		}
		s.kinds = append(s.kinds, slices.Repeat(faults[i:i+1], faults[i].weight)...)
	}
	s.changeAudience(func() { s.fail(s.discover()) })
	return s, s.err()
}

// Storm implements exam.Weather.
func (s *Storms) Storm(ctx context.Context) ([]string, error) {
	s.storms++
	s.targets = s.regions
	minority := s.storms%3 == 0 && len(s.kinds) > 0
	if minority {
		s.targets = shuffled(s.random, s.regions)[:s.spare()]
	}
	s.note("storm %d, on %s", s.storms, strings.Join(s.targets, " "))
	if s.reshapes && ctx.Err() == nil && s.random.IntN(2) == 0 {
		s.reshape()
	} else if len(s.ambushes) > 0 && ctx.Err() == nil && !minority {
		a := pick(s.random, s.ambushes)
		s.note("ambush: %s", a.name)
		a.spring(s, pick(s.random, s.regions))
		s.Faults[a.name]++
	}
	ctx, cancel := context.WithTimeout(ctx, s.length)
	defer cancel()
	// Some storms are dense; others leave time for leases to form between faults.
	meanGap := s.length / time.Duration(8+s.random.IntN(30))
	for s.failure.Load() == nil && sleep(time.Duration(s.random.ExpFloat64()*float64(meanGap)), ctx.Done()) {
		if len(s.kinds) == 0 {
			continue
		}
		if s.random.IntN(4) == 0 {
			s.inject("heal")
		} else if kind := pick(s.random, s.kinds); kind.strike(s) {
			s.Faults[kind.name]++
		}
	}
	if !minority {
		return s.regions, s.Calm()
	}
	s.keepBroken()
	s.note("audit by the other regions")
	return s.regionsBut(s.targets...), s.err()
}

// keepBroken leaves each target region dark, dead, or as the storm left it.
func (s *Storms) keepBroken() {
	for _, region := range s.targets {
		switch s.random.IntN(3) {
		case 0:
			s.inject("dark", region)
			s.Faults["dark"]++
		case 1:
			for _, m := range s.idle(in(region)) {
				s.episode(m, math.MaxInt64, s.crash)
				s.Faults["kill"]++
			}
		}
	}
}

// Calm implements exam.Weather.
func (s *Storms) Calm() error {
	s.inject("heal")
	s.correctClocks()
	close(s.calmed)
	s.episodes.Wait()
	s.calmed = make(chan struct{})
	if err := s.err(); err != nil {
		return err
	}
	if err := errors.Join(s.awaitReady(), s.checkNoStoreGivenUp()); err != nil {
		return err
	}
	if err := s.settle(); err != nil {
		return err
	}
	s.note("calm")
	if err := s.awaitReady(); err != nil {
		return err
	}
	s.countMoves()
	return errors.Join(s.reconcileTokens(), s.checkStamps())
}

func (s *Storms) awaitReady() error {
	deadline := time.Now().Add(recoveryLimit)
	nodes, err := s.demo.Nodes()
	if err != nil {
		return err
	}
	// The demo restarts no node, and the others may be waiting for one that has ended.
	for _, m := range s.members {
		if !m.replaced && slices.ContainsFunc(nodes, func(n Node) bool { return n.Name == m.Name && n.Pid == 0 }) {
			log := m.log()
			return fmt.Errorf("BROKEN: nodes recover by themselves\n%s has ended, and its log ends with:\n%s", m.Name, log[max(0, len(log)-1000):])
		}
	}
	for _, m := range slices.Concat(s.members, s.gateways) {
		if m.replaced {
			continue
		}
		if err := m.awaitReady(deadline); err != nil {
			return err
		}
		m.lost, m.cloned = false, false
	}
	return nil
}

// spare is how many regions the cluster can do without. The comments in this package speak of five regions, and so of two.
func (s *Storms) spare() int { return len(s.regions) / 2 }

func (s *Storms) regionsBut(these ...string) []string {
	return slices.DeleteFunc(slices.Clone(s.regions), func(region string) bool { return slices.Contains(these, region) })
}

// idle returns the nodes in target regions that match and are not busy, shuffled.
func (s *Storms) idle(match func(*member) bool) []*member {
	return slices.DeleteFunc(shuffled(s.random, s.members), func(m *member) bool {
		return m.busy.Load() || !slices.Contains(s.targets, m.Region) || !match(m)
	})
}

// episode runs beside the storm, with the node to itself.
func (s *Storms) episode(m *member, lasts time.Duration, do harm) {
	m.busy.Store(true)
	s.episodes.Go(func() {
		do(m, lasts)
		m.busy.Store(false)
	})
}

func (s *Storms) inject(fault ...string) {
	s.note("%s", strings.Join(fault, " "))
	s.fail(s.demo.Command("fault", fault...))
}

func (s *Storms) fail(err error) {
	if err != nil {
		s.failure.CompareAndSwap(nil, &err)
	}
}

func (s *Storms) err() error {
	switch err := s.failure.Load(); {
	case err == nil:
		return nil
	case strings.HasPrefix((*err).Error(), "BROKEN"):
		return *err
	default:
		return errors.Join(errors.New("a fault could not be injected or undone"), *err)
	}
}

func (s *Storms) note(format string, args ...any) {
	fmt.Fprintln(s.log, history.Clock(history.Now()), fmt.Sprintf(format, args...))
}

// sleep reports whether it slept for the whole time.
func sleep(duration time.Duration, wake <-chan struct{}) bool {
	select {
	case <-wake:
		return false
	case <-time.After(duration):
		return true
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func shuffled[T any](random *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
