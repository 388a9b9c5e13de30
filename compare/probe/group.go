package probe

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"compare/backend"
)

const bodySize = 2048

// body is incompressible and follows from the ID, so an audit can check it.
func body(id string) []byte {
	b := make([]byte, bodySize)
	rand.NewChaCha8(sha256.Sum256([]byte(id))).Read(b)
	return b
}

type outcome int

const (
	unknown outcome = iota // in flight, or ended without a definite answer
	acked
	refused
)

// group records what the store has said about one group, to check its answers.
type group struct {
	name string
	home int

	mu      sync.Mutex
	items   map[string]outcome
	won     map[int64]bool // counter values that an acknowledged commit replaced
	floor   int64          // the highest counter value acknowledged or read
	ceiling int64          // commits sent and not refused
	events  bool           // written by Insert, so the counter stays 0
}

func newGroup(name string, home int) *group {
	return &group{name: name, home: home, items: map[string]outcome{}, won: map[int64]bool{}}
}

// newItem registers a write that is about to be sent.
func (g *group) newItem() backend.Item {
	g.mu.Lock()
	id := fmt.Sprintf("%s.%d", g.name, len(g.items))
	g.items[id] = unknown
	if !g.events {
		g.ceiling++
	}
	g.mu.Unlock()
	return backend.Item{ID: id, Body: body(id)}
}

// known is the least that a read starting now may return.
func (g *group) known() int64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.floor
}

// observed checks a read that began when known returned floor.
func (g *group) observed(floor, got int64) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if got < floor || got > g.ceiling {
		return fmt.Errorf("%s: read %d, outside [%d, %d]", g.name, got, floor, g.ceiling)
	}
	g.floor = max(g.floor, got)
	return nil
}

// committed records and checks the result of a commit conditional on old.
func (g *group) committed(id string, old int64, result error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case result == nil:
		g.items[id] = acked
		g.floor = max(g.floor, old+1)
		if g.won[old] {
			return fmt.Errorf("%s: two commits replaced counter %d", g.name, old)
		}
		g.won[old] = true
	case errors.Is(result, backend.ErrConflict):
		g.items[id] = refused
		g.ceiling--
	}
	return nil
}

func (g *group) inserted(id string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.items[id] = acked
}

// verify checks a dump taken after the load: every acknowledged item is there
// intact, no refused one is, and the counter counts them. It also returns how
// many writes took effect without an acknowledgement.
func (g *group) verify(counter int64, items []backend.Item) (unacked int, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	present := map[string]bool{}
	for _, item := range items {
		present[item.ID] = true
		switch o, sent := g.items[item.ID]; {
		case !sent || o == refused:
			return 0, fmt.Errorf("%s: stored but refused or never sent", item.ID)
		case !bytes.Equal(item.Body, body(item.ID)):
			return 0, fmt.Errorf("%s: wrong body", item.ID)
		case o == unknown:
			unacked++
		}
	}
	for id, o := range g.items {
		if o == acked && !present[id] {
			return 0, fmt.Errorf("%s: acknowledged but missing", id)
		}
	}
	if !g.events && counter != int64(len(items)) {
		return 0, fmt.Errorf("%s: counter %d but %d items", g.name, counter, len(items))
	}
	return unacked, nil
}
