// New mail. IMAP numbers a folder's messages, and a counter that every delivery had to read would
// let only one through for each round of consensus. So a delivery reads no counter, and leaves an
// Arrival without a number. Whoever next looks at the inbox numbers all arrivals together.
// The commit could take the number itself with __next__, but would then repeat UIDs in a mailbox that has been put back.

package main

import (
	"time"

	"cloud.google.com/go/datastore"
)

func (a account) deliver(raw []byte) error {
	m := newMessage(time.Now())
	return a.write(m, raw, func(finish func(*txn) error) error {
		return a.transact(func(tx *txn) error {
			tx.put(a.arrival(m), m)
			return finish(tx)
		})
	})
}

func (a account) arrival(m *message) *datastore.Key {
	return datastore.NameKey("Arrival", m.Body.Name, a.inbox())
}

// numberArrivals gives UIDs to all that has been delivered to a folder, in the order of delivery.
// Any number of sessions may do so at once, since only one can move an arrival.
func (a account) numberArrivals(folderKey *datastore.Key) (err error) {
	// Within the transaction that moves them, this query would conflict with every new delivery.
	var keys []*datastore.Key
	err = a.read(func(tx *txn) error {
		keys, err = tx.query(datastore.NewQuery("Arrival").Ancestor(folderKey).Order("__version__").KeysOnly(), nil)
		return err
	})
	if err == nil {
		_, err = a.move(keys, folderKey)
	}
	return err
}
