package demo

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"time"
)

const restlessVariable = "QUORATE_RESTLESS_PARTITIONS"

// MakeRestless has the nodes of later demos fold and spread their partitions at random, about once in that time, unless it is zero.
// By themselves they would do so only as they fall ill and recover, and seldom with votes and reads under way.
func MakeRestless(every time.Duration) error {
	if every == 0 {
		return nil
	}
	return os.Setenv(restlessVariable, fmt.Sprint(every.Milliseconds()))
}

// countMoves notes how often partitions have changed workers since the last calm. It misses some, since a restart clears a node's count.
func (s *Storms) countMoves() {
	for _, m := range s.members {
		page, _ := m.Get("/metrics") // A node that has been replaced may be down.
		_, rest, _ := strings.Cut(page, "\nquorate_partition_moves_total ")
		var moves int64
		if _, err := fmt.Sscan(rest, &moves); err != nil {
			continue
		}
		if moves < m.moves {
			m.moves = 0
		}
		s.Effects.moves.Add(moves - m.moves)
		m.moves = moves
	}
}

// VaryWorkers restarts the nodes with unequal numbers of workers, from one up to the number of
// partitions. From then on, a node has another number after each start.
func (s *Storms) VaryWorkers(partitions int) error {
	s.partitions, s.Effects.mustMove = partitions, partitions > 1 && os.Getenv(restlessVariable) != ""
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
