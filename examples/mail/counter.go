// A folder's counter of UIDs. It commits with the messages, and so goes back with them if the mailbox is put back.

package main

import (
	"cmp"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

type counter struct {
	folder
	version int64 // The group's, when it was read.
	isExact bool  // No UID from NextUID on has ever been given.
}

// readCounter passes every message that exists, or has been deleted since the folder's state was first written.
func readCounter(tx *txn, key *datastore.Key) (c counter, err error) {
	if err := tx.Get(key, &c.folder); err != nil {
		return c, err
	}
	if c.version, err = groupVersion(tx, key.Parent); err != nil || c.Follows == 0 {
		return c, err
	}
	next := messageKey(key, c.Validity, c.NextUID)
	above, err := tx.query(datastore.NewQuery("Message").Ancestor(next.Parent).FilterField("__key__", ">=", next).KeysOnly(), nil)
	if err != nil {
		return c, err
	}
	deleted, err := tx.query(deletedSince(next.Parent, c.Follows), nil)
	for _, key := range append(above, deleted...) {
		c.NextUID = max(c.NextUID, key.ID+1)
	}
	if c.isExact = err == nil; status.Code(err) == codes.OutOfRange {
		err = nil
	}
	return c, err
}

// fit skips all UIDs that may have been given, if the counter cannot tell. It says whether that is worth saving.
func (c *counter) fit(l *ledger) (isDue bool) {
	if isDue = c.Validity != l.Validity; isDue {
		next := l.Bound
		if c.Validity != 0 { // It may come from another cluster, whose UIDs this ledger knows nothing of.
			next = max(next, (c.NextUID+lostUIDs)%highestFirstUID)
		}
		c.Validity, c.NextUID = l.Validity, next
	} else if !c.isExact && c.NextUID < l.Bound || l.gone.Contains(imap.UID(c.NextUID)) {
		c.NextUID, isDue = l.Bound, true
	}
	return isDue
}

// add is the only source of UIDs. The counter commits with the message, so they appear in rising order.
func (f *folder) add(tx *txn, m *message) imap.UID {
	tx.putDated(messageKey(f.Key, f.Validity, f.NextUID), m)
	f.NextUID++
	return imap.UID(f.NextUID - 1)
}

// editFolder runs a transaction whose first read is the folder. Rivals then take turns, and do not abort each other.
func (a account) editFolder(key *datastore.Key, edit func(*txn, *folder) error) error {
	err := a.withLedger(key, func() error { return a.count(key, edit) })
	if err == datastore.ErrNoSuchEntity {
		return errNoTarget
	}
	return err
}

func noEdit(*txn, *folder) error { return nil }

func (a account) count(key *datastore.Key, edit func(*txn, *folder) error) error {
	return a.transact(func(tx *txn) error {
		var guard folder
		if err := tx.Get(key, &guard); err != nil {
			return err
		}
		// Within the transaction, these reads would conflict with every delivery, and lock two groups.
		// What they say of UIDs holds until its commit, since whoever gives one also writes the folder.
		var c counter
		var l *ledger
		var reads errgroup.Group
		reads.Go(func() (err error) {
			l, err = a.ledger(key)
			return err
		})
		err := a.read(func(tx *txn) (err error) {
			c, err = readCounter(tx, key)
			return err
		})
		if err = cmp.Or(err, reads.Wait()); err != nil || !l.isTrue {
			return cmp.Or(err, errNoLedger)
		} else if c.Follows != guard.Follows { // A provisional read can be ahead of a later one.
			return datastore.ErrConcurrentTransaction
		}
		isDue := c.fit(l)
		if err := edit(tx, &c.folder); err != nil || !isDue && len(tx.writes) == 0 {
			return err
		}
		c.Follows = c.version
		tx.putDated(key, &c.folder)
		return a.record(l, c.NextUID, nil)
	})
}
