// The bytes of messages. They never change, so all copies of a message share them.

package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"

	"cloud.google.com/go/datastore"
	"golang.org/x/sync/errgroup"
)

const (
	maxMessageSize = 25 << 20
	chunkSize      = 250 << 10 // An entity has at most 1 MB.
	writesAtOnce   = 32
	readAhead      = 2 << 20
)

// A body counts the messages that share its children, the chunks.
type body struct{ Copies int }

type chunk struct {
	Bytes []byte `datastore:",noindex"`
}

// chunkKeys names the chunks that hold the first size bytes of a message.
func (m *message) chunkKeys(size int) (keys []*datastore.Key) {
	for n := 0; n*chunkSize < min(size, m.Size); n++ {
		keys = append(keys, datastore.IDKey("Chunk", int64(n+1), m.Body))
	}
	return keys
}

// write stores raw as the body of m. The first chunk goes last, in one transaction with whatever
// publish writes. So nobody sees half a message, and a small one takes a single commit.
func (a account) write(m *message, raw []byte, publish func(*txn) error) error {
	m.Body, m.Size = datastore.NameKey("Body", rand.Text(), a.root), len(raw)
	keys, pieces := m.chunkKeys(m.Size), slices.Collect(slices.Chunk(raw, chunkSize))
	writers, failed := errgroup.WithContext(context.Background())
	writers.SetLimit(writesAtOnce)
	for n := 1; n < len(keys) && failed.Err() == nil; n++ {
		writers.Go(func() error {
			return a.transact(func(tx *txn) error {
				tx.put(keys[n], &chunk{pieces[n]})
				return nil
			})
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	return a.transact(func(tx *txn) error {
		tx.put(m.Body, &body{Copies: 1})
		tx.put(keys[0], &chunk{pieces[0]})
		return publish(tx)
	})
}

// addCopies counts each message's body once more (+1) or less (-1), and deletes those left unused.
func addCopies(tx *txn, messages []*message, change int) error {
	var keys []*datastore.Key
	sharing := map[string][]*message{}
	for _, m := range messages {
		if sharing[m.Body.Name] == nil {
			keys = append(keys, m.Body)
		}
		sharing[m.Body.Name] = append(sharing[m.Body.Name], m)
	}
	bodies, err := lookup[body](tx, keys)
	for n, b := range bodies {
		copies := sharing[keys[n].Name]
		if b.Copies += change * len(copies); b.Copies > 0 {
			tx.put(keys[n], b)
		} else {
			tx.delete(append(copies[0].chunkKeys(everything), keys[n])...)
		}
	}
	return err
}

// How many bytes of each message a command needs.
const (
	nothing    = 0
	headerOnly = chunkSize
	everything = 2 * maxMessageSize
)

// readBodies returns the first need bytes of one or more of the first messages, since a call for
// each would be slow. A body is empty if it has been deleted.
func (a account) readBodies(messages []*entry, need int) (bodies [][]byte, err error) {
	var keys []*datastore.Key
	var counts []int
	for size := 0; len(counts) < len(messages) && size < readAhead; {
		m := messages[len(counts)]
		own := m.chunkKeys(need)
		keys, counts, size = append(keys, own...), append(counts, len(own)), size+min(need, m.Size)
	}
	if len(keys) == 1 && !messages[0].gone {
		if c := peek[chunk](a.store, keys[0]); c != nil {
			return [][]byte{c.Bytes}, nil
		}
	}
	var chunks []*chunk
	if len(keys) > 0 {
		err = a.read(func(tx *txn) error {
			chunks, err = lookup[chunk](tx, keys)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	for _, count := range counts {
		var pieces [][]byte
		for _, c := range chunks[:count] {
			if c != nil {
				pieces = append(pieces, c.Bytes)
			}
		}
		bodies, chunks = append(bodies, bytes.Join(pieces, nil)), chunks[count:]
	}
	return bodies, nil
}
