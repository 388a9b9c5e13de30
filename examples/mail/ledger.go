// A folder's ledger has what mail programs may have been told: its UIDVALIDITY, a bound on its UIDs, and those that are gone.
//
// An operator may put a mailbox back to an earlier state, but cannot make those programs forget. So the ledger is
// an entity group of its own, and is written before they are told.

package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"log"
	"slices"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A page is one state of a ledger. Each deletes the one before and has a higher key, so no import overwrites it.
type page struct {
	Validity int64  `datastore:",noindex"`
	Number   int64  `datastore:",noindex"`
	FirstUID int64  `datastore:",noindex"` // Only a server that kept no ledger has given lower ones.
	Bound    int64  `datastore:",noindex"` // Every UID that has been given is lower.
	Gone     []byte `datastore:",noindex"`
	Replaces string `datastore:",noindex"` // The name in the key of the page before.
	Follows  int64  `datastore:",noindex"` // The version of the newest page that it has deleted.
}

func (p *page) name() string { return fmt.Sprintf("%010d-%012d", p.Validity, p.Number) }

type ledger struct {
	page
	folder  *datastore.Key
	stored  []*datastore.Key // Its pages, with any that an import has brought back.
	gone    imap.UIDSet
	isTrue  bool  // No later page has ever been written.
	version int64 // The highest of its pages' versions.
	seals   []*datastore.Key
}

func ledgerKey(folderKey *datastore.Key) *datastore.Key {
	return datastore.NameKey("Ledger", folderKey.Parent.Name+":"+folderKey.Name, nil)
}

func readLedger(tx *txn, folderKey *datastore.Key) (*ledger, error) {
	var pages []page
	keys, err := tx.query(datastore.NewQuery("Page").Ancestor(ledgerKey(folderKey)), &pages)
	l := &ledger{folder: folderKey, stored: keys}
	if err != nil || len(keys) == 0 {
		return l, err
	}
	l.page = pages[len(keys)-1]
	l.gone = unpack(l.Gone)
	var versions []versioned
	if _, err = tx.query(datastore.NewQuery("Page").Ancestor(ledgerKey(folderKey)).Project("__version__"), &versions); err != nil {
		return l, err
	}
	for _, page := range versions {
		l.version = max(l.version, page.Version)
	}
	if l.seals, err = tx.query(datastore.NewQuery("Seal").Ancestor(ledgerKey(folderKey)).KeysOnly(), nil); err != nil {
		return l, err
	}
	// A restored or salvaged cluster cannot list the deletions since either version. Nor can one that has only imported the page.
	since := l.Follows
	if l.isSealed() {
		since = l.version
	}
	deleted, err := tx.query(deletedSince(ledgerKey(folderKey), since), nil)
	if status.Code(err) == codes.OutOfRange {
		return l, nil
	}
	l.isTrue = (l.isSealed() || slices.ContainsFunc(deleted, func(key *datastore.Key) bool { return key.Kind == "Page" && key.Name == l.Replaces })) &&
		!slices.ContainsFunc(deleted, func(key *datastore.Key) bool { return key.Name > l.name() })
	return l, err
}

// A seal says that the ledger was true at the version in its key. The deletion that shows this is forgotten after a month.
// Whatever puts a page back gives it another version, and so breaks its seal.
func (l *ledger) seal() *datastore.Key {
	return datastore.IDKey("Seal", l.version, ledgerKey(l.folder))
}

func (l *ledger) isSealed() bool { return slices.ContainsFunc(l.seals, l.seal().Equal) }

// ledger reads a folder's ledger, and seals it if that is due.
func (a account) ledger(folderKey *datastore.Key) (l *ledger, err error) {
	err = a.read(func(tx *txn) (err error) {
		l, err = readLedger(tx, folderKey)
		return err
	})
	if err == nil && l.isTrue && !l.isSealed() {
		if err := (account{store: a.store}).transact(func(tx *txn) error {
			tx.put(l.seal(), &struct{}{})
			return nil
		}); err != nil {
			log.Print("a ledger gets its seal later: ", err)
		}
	}
	return l, err
}

// editLedger writes a new page if edit says that it has changed something.
func (a account) editLedger(folderKey *datastore.Key, edit func(*ledger) (bool, error)) error {
	root := ledgerKey(folderKey)
	err := a.transact(func(tx *txn) error {
		if _, err := lookup[struct{}](tx, []*datastore.Key{root}); err != nil { // Rivals take turns at this entity.
			return err
		}
		l, err := readLedger(tx, folderKey)
		if err != nil || len(l.stored) == 0 {
			return cmp.Or(err, errNoLedger)
		} else if isChanged, err := edit(l); !isChanged {
			return err
		}
		l.Number, l.Gone, l.Replaces = l.Number+1, pack(l.gone), l.stored[len(l.stored)-1].Name
		l.Follows = l.version
		tx.delete(append(l.stored, l.seals...)...)
		tx.put(datastore.NameKey("Page", l.name(), root), &l.page)
		tx.put(root, &struct{}{})
		return nil
	})
	if err == nil { // The folder may not be opened again for months.
		_, err = a.ledger(folderKey)
	}
	return err
}

// record raises a ledger's bound and adds to the UIDs that are gone, unless it has all that already.
func (a account) record(known *ledger, bound int64, gone imap.UIDSet) error {
	add := func(l *ledger) (bool, error) {
		if !l.isTrue || l.Validity != known.Validity {
			return false, errNoLedger
		}
		isHigher := bound > l.Bound
		if isHigher {
			l.Bound = bound + spareUIDs
		}
		l.gone.AddSet(gone)
		return isHigher || !bytes.Equal(pack(l.gone), l.Gone), nil
	}
	if isDue, err := add(known); !isDue {
		return err
	}
	return a.editLedger(known.folder, add)
}

// spareUIDs can be given before the ledger must be written again.
const spareUIDs = 1000

// key has the UIDVALIDITY in it. So no two messages ever have one key, and no import overwrites other mail.
func (l *ledger) key(uid int64) *datastore.Key {
	if uid < l.FirstUID {
		return datastore.IDKey("Message", uid, l.folder)
	}
	return messageKey(l.folder, l.Validity, uid)
}

func messageKey(folderKey *datastore.Key, validity, uid int64) *datastore.Key {
	return datastore.IDKey("Message", uid, datastore.IDKey("Validity", validity, folderKey))
}

// pack writes the distance of each end of a range from the one before.
func pack(set imap.UIDSet) (packed []byte) {
	var last imap.UID
	for _, r := range set {
		packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(r.Start-last)), uint64(r.Stop-r.Start))
		last = r.Stop
	}
	return packed
}

func unpack(packed []byte) (set imap.UIDSet) {
	var last uint64
	for numbers := bytes.NewReader(packed); numbers.Len() > 0; {
		gap, _ := binary.ReadUvarint(numbers)
		length, _ := binary.ReadUvarint(numbers)
		last += gap + length
		set = append(set, imap.UIDRange{Start: imap.UID(last - length), Stop: imap.UID(last)})
	}
	return set
}
