package clients

import (
	"testing"

	"cloud.google.com/go/datastore"
	"google.golang.org/api/iterator"
)

// The first message and the last always have the same number. They are rewritten between all the batches.
func TestLongQueryShowsOneState(t *testing.T) {
	const messages = 2500
	client, parent := connect(t)
	var keys []*datastore.Key
	for id := range int64(messages) {
		keys = append(keys, datastore.IDKey("Message", id+1, parent))
	}
	_, err := client.PutMulti(t.Context(), keys, make([]counter, messages))
	check(t, err)
	all, edition := datastore.NewQuery("Message").Ancestor(parent), 0
	tx, err := client.NewTransaction(t.Context(), datastore.ReadOnly)
	check(t, err)
	for _, query := range []*datastore.Query{all.Transaction(tx), all, all.Limit(1e9), all.Limit(messages)} {
		var seen []counter
		var value counter
		results := client.Run(t.Context(), query)
		for _, err := results.Next(&value); err != iterator.Done; _, err = results.Next(&value) {
			check(t, err)
			if seen = append(seen, value); len(seen)%900 == 0 {
				edition++
				_, err := client.PutMulti(t.Context(), []*datastore.Key{keys[0], keys[messages-1]}, []counter{{edition}, {edition}})
				check(t, err)
			}
		}
		if len(seen) != messages || seen[0] != seen[messages-1] {
			t.Fatalf("%d messages, from %v to %v", len(seen), seen[0], seen[len(seen)-1])
		}
	}
}

func TestLargeLookupShowsOneState(t *testing.T) {
	type part struct {
		N    int
		Body []byte `datastore:",noindex"`
	}
	client, parent := connect(t)
	keys, parts := make([]*datastore.Key, 5), make([]part, 5)
	for i := range keys {
		keys[i], parts[i].Body = datastore.IDKey("Part", int64(i+1), parent), make([]byte, 750_000)
	}
	_, err := client.PutMulti(t.Context(), keys, parts)
	check(t, err)
	written := make(chan error)
	go func() {
		var err error
		for n := 1; n <= 20 && err == nil; n++ {
			_, err = client.PutMulti(t.Context(), []*datastore.Key{keys[0], keys[4]}, []part{{N: n}, {N: n}})
		}
		written <- err
	}()
	for {
		seen := make([]part, 5)
		check(t, client.GetMulti(t.Context(), keys, seen))
		if seen[0].N != seen[4].N {
			t.Errorf("one lookup shows the editions %d and %d", seen[0].N, seen[4].N)
		}
		select {
		case err := <-written:
			check(t, err)
			return
		default:
		}
	}
}
