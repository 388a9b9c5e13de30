// The bytes of messages. They never change, so all copies of a message share them.

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"time"

	"cloud.google.com/go/datastore"
	"golang.org/x/sync/errgroup"
)

const (
	maxMessageSize  = 25 << 20
	chunkSize       = 250 << 10 // An entity has at most 1 MB.
	writesAtOnce    = 32
	readAhead       = 2 << 20
	longestImport   = 24 * time.Hour
	valuesInAFilter = 30
)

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

// write stores raw as the body of m. The first chunk goes last, when publish calls finish in its own transaction.
// So nobody sees half a message, and a small one takes a single commit.
func (a account) write(m *message, raw []byte, publish func(finish func(*txn) error) error) error {
	m.Body, m.Size = datastore.NameKey("Body", rand.Text(), a.root), len(raw)
	keys, pieces := m.chunkKeys(m.Size), slices.Collect(slices.Chunk(raw, chunkSize))
	putFirst := func(tx *txn) error {
		tx.put(keys[0], &chunk{pieces[0]})
		return nil
	}
	if len(keys) == 1 {
		return publish(putFirst)
	}
	upload := datastore.NameKey("Upload", m.Body.Name, a.root)
	err := a.transact(func(tx *txn) error {
		tx.putDated(upload, m)
		return nil
	})
	writers, failed := errgroup.WithContext(context.Background())
	writers.SetLimit(writesAtOnce)
	for n := 1; n < len(keys) && err == nil && failed.Err() == nil; n++ {
		writers.Go(func() error {
			return a.transact(func(tx *txn) error {
				tx.put(keys[n], &chunk{pieces[n]})
				return nil
			})
		})
	}
	if err = cmp.Or(err, writers.Wait()); err != nil {
		return err
	}
	return publish(func(tx *txn) error {
		if err := tx.Get(upload, new(message)); err != nil {
			return fmt.Errorf("the upload has been given up: %w", err)
		}
		tx.delete(upload)
		return putFirst(tx)
	})
}

// sweep deletes the chunks that unfinished uploads and removed messages have left, if those are old enough at that time.
func (a account) sweep(now time.Time) error {
	var uploads, leftovers []*message
	var anyLeftover []*datastore.Key
	err := a.read(func(tx *txn) (err error) {
		uploads = nil
		if _, err = tx.query(datastore.NewQuery("Upload").Ancestor(a.root), &uploads); err == nil {
			anyLeftover, err = tx.query(datastore.NewQuery("Leftover").Ancestor(a.root).KeysOnly().Limit(1), nil)
		}
		return err
	})
	uploads = slices.DeleteFunc(uploads, func(m *message) bool { return m.Written.After(now.Add(-longestImport)) })
	if err != nil || len(uploads)+len(anyLeftover) == 0 { // That spares the write which measures the offset.
		return err
	}
	offset, err := a.versionOffset()
	if err != nil {
		return err
	}
	settled := now.Add(offset - longestImport).UnixMicro()
	err = a.read(func(tx *txn) (err error) {
		leftovers = nil
		_, err = tx.query(datastore.NewQuery("Leftover").Ancestor(a.root).FilterField("__version__", "<", settled), &leftovers)
		return err
	})
	return cmp.Or(err, a.deleteInBatches(append(uploads, leftovers...), settled))
}

// isRewritten tells whether a body has chunks of this version or later. They may be those of an import, which has yet to
// write a message that names them.
func isRewritten(tx *txn, m *message, version int64) (bool, error) {
	keys, err := tx.query(datastore.NewQuery("Chunk").Ancestor(m.Body).FilterField("__version__", ">=", version).KeysOnly(), nil)
	return len(keys) > 0, err
}

// One transaction of a sweep has at most so many bodies, and so much mail. A commit may delete 512 MiB.
const (
	sweptAtOnce = 100
	batchBytes  = 64 << 20
)

func (a account) deleteInBatches(all []*message, settled int64) (err error) {
	for len(all) > 0 && err == nil {
		count := 0
		for size := 0; count < min(len(all), sweptAtOnce) && size < batchBytes; count++ {
			size += all[count].Size
		}
		err = a.editMessages(messageKeys(all[:count]), func(tx *txn, found []*message) error {
			var leaving []*message
			for _, m := range found {
				if spared, err := isRewritten(tx, m, settled); err != nil {
					return err
				} else if !spared {
					leaving = append(leaving, m)
				}
			}
			return a.deleteWithBodies(tx, leaving)
		})
		all = all[count:]
	}
	return err
}

// deleteWithBodies deletes uploads or leftovers, and those of their bodies that no message names. A count of each
// body's messages would be wrong after a restore that has brought only some entities back.
func (a account) deleteWithBodies(tx *txn, messages []*message) error {
	unused := map[string]*message{}
	var arrivals []*datastore.Key
	var bodies []any
	for _, m := range messages {
		arrivals, bodies = append(arrivals, a.arrival(m)), append(bodies, m.Body)
		unused[m.Body.Name] = m
		tx.delete(m.Key)
	}
	sharers, err := existing(tx, arrivals)
	for bodies := range slices.Chunk(bodies, valuesInAFilter) {
		if err == nil {
			_, err = tx.query(datastore.NewQuery("Message").Ancestor(a.root).FilterField("Body", "in", bodies), &sharers)
		}
	}
	for _, m := range sharers {
		delete(unused, m.Body.Name)
	}
	for _, m := range unused {
		tx.delete(append(m.chunkKeys(everything), m.Body)...) // Older mail has an entity at the body's own key.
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
// each would be slow. A body is empty if its message or any of its chunks has been deleted.
func (a account) readBodies(messages []*entry, need int) (bodies [][]byte, err error) {
	var keys []*datastore.Key
	var counts []int
	for size := 0; len(counts) < len(messages) && size < readAhead; {
		m := messages[len(counts)]
		own := m.chunkKeys(need)
		if m.gone {
			own = nil
		}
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
			if c == nil {
				pieces = nil
				break
			}
			pieces = append(pieces, c.Bytes)
		}
		bodies, chunks = append(bodies, bytes.Join(pieces, nil)), chunks[count:]
	}
	return bodies, nil
}
