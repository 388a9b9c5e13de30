package clients

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"cloud.google.com/go/datastore"
)

type body struct {
	Bytes []byte `datastore:",noindex"`
	N     int
}

// A counter must equal its acknowledged commits, or else that way of beginning a transaction must be refused with advice.
func TestNoUpdateIsLost(t *testing.T) {
	type read = func(*datastore.Client, *datastore.Transaction, *datastore.Key) (int, error)
	bodies := func(key *datastore.Key) []*datastore.Key {
		return []*datastore.Key{datastore.IDKey("Body", 1, key), datastore.IDKey("Body", 2, key), datastore.IDKey("Body", 3, key)}
	}
	reads := map[string]read{
		"get": func(_ *datastore.Client, tx *datastore.Transaction, key *datastore.Key) (int, error) {
			var value counter
			err := tx.Get(key, &value)
			return value.N, err
		},
		"large get": func(_ *datastore.Client, tx *datastore.Transaction, key *datastore.Key) (int, error) {
			values := make([]body, 4)
			err := tx.GetMulti(append(bodies(key), key), values)
			return values[3].N, err
		},
		"two gets at once": func(_ *datastore.Client, tx *datastore.Transaction, key *datastore.Key) (int, error) {
			var value counter
			other := make(chan error)
			go func() { other <- tx.Get(datastore.IDKey("Settings", 1, key), &counter{}) }()
			err := errors.Join(tx.Get(key, &value), <-other)
			return value.N, err
		},
		"query": func(client *datastore.Client, tx *datastore.Transaction, key *datastore.Key) (int, error) {
			var value counter
			_, err := client.Run(t.Context(), datastore.NewQuery("Counter").Ancestor(key).Transaction(tx)).Next(&value)
			return value.N, err
		},
	}
	for name, read := range reads {
		t.Run(name, func(t *testing.T) {
			client, key := connect(t)
			_, err := client.Put(t.Context(), datastore.IDKey("Settings", 1, key), &counter{})
			check(t, err)
			if name == "large get" {
				large := body{Bytes: make([]byte, 800_000)}
				_, err := client.PutMulti(t.Context(), bodies(key), []body{large, large, large})
				check(t, err)
			}
			increment := func(options ...datastore.TransactionOption) error {
				_, err := client.RunInTransaction(t.Context(), func(tx *datastore.Transaction) error {
					n, err := read(client, tx, key)
					if err == nil {
						_, err = tx.Put(key, &counter{n + 1})
					}
					return err
				}, options...)
				return err
			}
			if err := increment(datastore.BeginLater); err == nil || !strings.Contains(err.Error(), "Begin the transaction first") {
				t.Fatalf("with BeginLater: %v", err)
			}
			var acknowledged atomic.Int64
			var racers sync.WaitGroup
			for range 4 {
				racers.Add(1)
				go func() {
					defer racers.Done()
					for range 3 {
						if err := increment(datastore.MaxAttempts(1)); err == nil {
							acknowledged.Add(1)
						} else if !errors.Is(err, datastore.ErrConcurrentTransaction) {
							t.Error(err)
						}
					}
				}()
			}
			racers.Wait()
			var value counter
			check(t, client.Get(t.Context(), key, &value))
			if value.N == 0 || int64(value.N) != acknowledged.Load() {
				t.Fatalf("%d commits were acknowledged, and the counter is %d", acknowledged.Load(), value.N)
			}
		})
	}
}
