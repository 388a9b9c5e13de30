package demo

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
)

// VaryWorkers restarts the nodes with unequal numbers of workers, from one up to the number of
// partitions. From then on, a node has another number after each start.
func (s *Storms) VaryWorkers(partitions int) error {
	s.partitions = partitions
	wanted := map[*member]int{}
	for i, m := range shuffled(s.random, s.members) {
		wanted[m] = partitions - i%partitions
		s.setWorkers(m, wanted[m])
		s.episode(m, 0, s.stopGracefully)
	}
	s.episodes.Wait()
	if err := s.err(); err != nil {
		return err
	}
	if err := s.awaitReady(); err != nil {
		return err
	}
	for m, workers := range wanted {
		page, err := m.Get("/metrics")
		if err != nil {
			return err
		}
		if !strings.Contains(page, fmt.Sprintf("\nquorate_workers %d\n", workers)) {
			return fmt.Errorf("%s does not report the %d workers that it was given", m.Name, workers)
		}
	}
	return nil
}

// start starts a node, and then changes its number of workers for the next start. That one may
// be by the node itself, as after a full disk, or of a clone.
func (s *Storms) start(m *member) {
	s.inject("start", m.Name)
	if s.partitions > 1 {
		s.Effects.restarts.Add(1)
		s.setWorkers(m, 1+(m.workers+rand.IntN(s.partitions-1))%s.partitions)
	}
}

func (s *Storms) setWorkers(m *member, workers int) {
	s.note("%s will next start with %d workers", m.Name, workers)
	m.workers = workers
	s.fail(editConfig(m.Config, m.Config, func(text string) string { return withSetting(text, "workers", strconv.Itoa(workers)) }))
}
