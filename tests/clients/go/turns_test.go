package clients

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"sync"
	"testing"

	"cloud.google.com/go/datastore"
)

// The demo's five regions listen on consecutive ports.
func connectToEachRegion(t *testing.T) []*datastore.Client {
	host, port, err := net.SplitHostPort(os.Getenv("DATASTORE_EMULATOR_HOST"))
	check(t, err)
	first, err := strconv.Atoi(port)
	check(t, err)
	var clients []*datastore.Client
	for region := range 5 {
		t.Setenv("DATASTORE_EMULATOR_HOST", fmt.Sprintf("%s:%d", host, first+region))
		client, _ := connect(t)
		clients = append(clients, client)
	}
	return clients
}

func TestTwentySimultaneousDeliveriesSucceedWithTheDefaultRetries(t *testing.T) {
	home, mailbox := connect(t)
	clients := connectToEachRegion(t)
	var senders sync.WaitGroup
	for number := range 20 {
		senders.Add(1)
		go func() {
			defer senders.Done()
			_, err := clients[number%len(clients)].RunInTransaction(t.Context(), func(tx *datastore.Transaction) error {
				var unread counter
				if err := tx.Get(mailbox, &unread); err != nil {
					return err
				}
				keys := []*datastore.Key{mailbox, datastore.IDKey("Message", int64(number+1), mailbox)}
				_, err := tx.PutMulti(keys, []counter{{unread.N + 1}, {number}})
				return err
			})
			if err != nil {
				t.Errorf("delivery %d: %v", number, err)
			}
		}()
	}
	senders.Wait()
	var unread counter
	check(t, home.Get(t.Context(), mailbox, &unread))
	messages, err := home.Count(t.Context(), datastore.NewQuery("Message").Ancestor(mailbox))
	check(t, err)
	if unread.N != 20 || messages != 20 {
		t.Fatalf("the mailbox counts %d messages, and has %d", unread.N, messages)
	}
}
