package client

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

// Host is what the faults tell the clients about the machine behind an endpoint. It serves mostly to
// keep to the exceptions that the guarantees state. The zero Host is that of an ordinary node.
type Host struct {
	Gateway bool
	// Spanning counts the commits over several groups that it has been sent, so that a fault can aim at one.
	Spanning atomic.Int64
	// lists counts the commit lists that the gateway has lost.
	lists atomic.Int64
	// echoes is shared by the libraries' copies of commits without an id, which rely on the list.
	echoes sync.RWMutex
}

// LoseList runs wipe, which must leave the gateway down and without its commit list.
func (h *Host) LoseList(wipe func()) {
	h.echoes.Lock()
	defer h.echoes.Unlock()
	wipe()
	h.lists.Add(1)
}

// list is one of the commit lists that a gateway has had.
type list struct {
	host   *Host
	number int64
}

func (h *Host) list() list { return list{h, h.lists.Load()} }

// issuers has the list of each transaction that a gateway has begun, by the hash of its id.
var issuers = struct {
	sync.Mutex
	seed  maphash.Seed
	lists map[uint64]list
}{seed: maphash.MakeSeed(), lists: map[uint64]list{}}

func (l list) issued(transaction []byte) {
	if l.host.Gateway && len(transaction) > 0 {
		issuers.Lock()
		defer issuers.Unlock()
		issuers.lists[maphash.Bytes(issuers.seed, transaction)] = l
	}
}

// isStrangerTo reports whether a gateway has begun the transaction, with a list that this host does not have.
func (h *Host) isStrangerTo(transaction []byte) bool {
	issuers.Lock()
	defer issuers.Unlock()
	issuer, found := issuers.lists[maphash.Bytes(issuers.seed, transaction)]
	return found && issuer != h.list()
}
