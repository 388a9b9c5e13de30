// Google's unmodified Go client against the demo at DATASTORE_EMULATOR_HOST.
package clients

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
	"google.golang.org/api/iterator"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type counter struct{ N int }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// connect gives a client, and the key of a new counter that stands at 0.
func connect(t *testing.T, options ...option.ClientOption) (*datastore.Client, *datastore.Key) {
	client, err := datastore.NewClient(t.Context(), "demo", options...)
	check(t, err)
	t.Cleanup(func() { client.Close() })
	key, err := client.Put(t.Context(), datastore.NameKey("Counter", rand.Text(), nil), &counter{})
	check(t, err)
	return client, key
}

// increment runs a transaction, and gives the number of times that the client ran it and the final count.
func increment(t *testing.T, client *datastore.Client, key *datastore.Key, duringFirstRun func()) [2]int {
	var runs int
	var value counter
	_, err := client.RunInTransaction(t.Context(), func(tx *datastore.Transaction) error {
		if err := tx.Get(key, &value); err != nil {
			return err
		}
		if runs++; runs == 1 {
			duringFirstRun()
		}
		_, err := tx.Put(key, &counter{value.N + 1})
		return err
	})
	check(t, err)
	check(t, client.Get(t.Context(), key, &value))
	return [2]int{runs, value.N}
}

func TestTransaction(t *testing.T) {
	client, key := connect(t)
	if got := increment(t, client, key, func() {}); got != [2]int{1, 1} {
		t.Fatalf("runs and count: %v", got)
	}
}

func TestMessageReachesAnotherGroup(t *testing.T) {
	client, sender := connect(t)
	receiver := datastore.NameKey("Counter", rand.Text(), nil)
	sent := &datastore.Entity{Key: receiver, Properties: []datastore.Property{{Name: "N", Value: int64(7)}}}
	_, err := client.Put(t.Context(), datastore.IncompleteKey("__outbox__", sender), &datastore.PropertyList{{Name: "upsert", Value: sent}})
	check(t, err)
	var got counter
	for end := time.Now().Add(time.Minute); client.Get(t.Context(), receiver, &got) != nil && time.Now().Before(end); {
		time.Sleep(50 * time.Millisecond)
	}
	if got.N != 7 {
		t.Fatalf("the receiver has %d", got.N)
	}
}

func TestCommitsTakeTheNextNumbers(t *testing.T) {
	client, root := connect(t)
	type next struct {
		Counter string `datastore:"__next__"`
	}
	var keys []*datastore.Key
	for range 3 {
		key, err := client.Put(t.Context(), datastore.IncompleteKey("Message", root), &struct{ N next }{next{"N"}})
		check(t, err)
		keys = append(keys, key)
	}
	got := make([]counter, 4)
	check(t, client.GetMulti(t.Context(), append(keys, root), got))
	if [4]counter(got) != [4]counter{{1}, {2}, {3}, {3}} {
		t.Fatalf("the messages and their root have %v", got)
	}
}

func TestConflictIsRetried(t *testing.T) {
	client, key := connect(t)
	got := increment(t, client, key, func() {
		_, err := client.Put(t.Context(), key, &counter{10})
		check(t, err)
	})
	if got != [2]int{2, 11} {
		t.Fatalf("runs and count: %v", got)
	}
}

func TestPagedQuery(t *testing.T) {
	client, parent := connect(t)
	var keys []*datastore.Key
	var values []counter
	for n := range 5 {
		keys, values = append(keys, datastore.IncompleteKey("Item", parent)), append(values, counter{n})
	}
	_, err := client.PutMulti(t.Context(), keys, values)
	check(t, err)
	query := datastore.NewQuery("Item").Ancestor(parent).Order("-N").Limit(2)
	for _, want := range [][]int{{4, 3}, {2, 1}, {0}} {
		var page []int
		var value counter
		results := client.Run(t.Context(), query)
		for _, err := results.Next(&value); err != iterator.Done; _, err = results.Next(&value) {
			check(t, err)
			page = append(page, value.N)
		}
		if !slices.Equal(page, want) {
			t.Fatalf("got %v, want %v", page, want)
		}
		cursor, err := results.Cursor()
		check(t, err)
		query = query.Start(cursor)
	}
}

// lossy is a connection that breaks when the first answer arrives after armed is set.
type lossy struct {
	net.Conn
	armed *atomic.Bool
}

func (c lossy) Read(into []byte) (int, error) {
	const pingAndWindowUpdate = 17 + 13
	n, err := c.Conn.Read(into)
	if n > pingAndWindowUpdate && c.armed.Swap(false) {
		c.Close()
		return 0, io.EOF
	}
	return n, err
}

// The client connects again, here to another region, sends the same commit, and is told that it has committed.
func TestDroppedAnswerAppliesOnce(t *testing.T) {
	var armed, dialled atomic.Bool
	dial := func(_ context.Context, address string) (net.Conn, error) {
		if dialled.Swap(true) {
			address = os.Getenv("QUORATE_OTHER_HOST")
		}
		conn, err := net.Dial("tcp", address)
		return lossy{conn, &armed}, err
	}
	client, key := connect(t, option.WithGRPCDialOption(grpc.WithContextDialer(dial)))
	if got := increment(t, client, key, func() { armed.Store(true) }); got != [2]int{1, 1} || armed.Load() {
		t.Fatalf("runs and count: %v; still armed: %v", got, armed.Load())
	}
}

// garbleAnswer lets one commit through once *armed is set, and reports INTERNAL in place of its answer.
func garbleAnswer(armed *bool) option.ClientOption {
	return option.WithGRPCDialOption(grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn,
			invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoke(ctx, method, request, reply, conn, options...)
			if err == nil && *armed && method == "/google.datastore.v1.Datastore/Commit" {
				*armed = false
				return status.Error(codes.Internal, "the answer was garbled")
			}
			return err
		}))
}

// The client would run the transaction again, if Rollback let it.
func TestGarbledAnswerAppliesOnce(t *testing.T) {
	var armed bool
	client, key := connect(t, garbleAnswer(&armed))
	var value counter
	armed = true
	_, err := client.RunInTransaction(t.Context(), func(tx *datastore.Transaction) error {
		check(t, tx.Get(key, &value))
		_, err := tx.Put(key, &counter{value.N + 1})
		return err
	})
	check(t, client.Get(t.Context(), key, &value))
	if err == nil || value.N != 1 {
		t.Fatalf("error %v, count %d", err, value.N)
	}
}

func TestMain(m *testing.M) {
	if os.Getenv("DATASTORE_EMULATOR_HOST") == "" {
		panic("without DATASTORE_EMULATOR_HOST the client would dial Google; use tests/clients/run")
	}
	m.Run()
}
