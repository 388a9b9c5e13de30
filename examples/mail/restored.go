// What follows a restore, an import or a salvage. A message whose UID is gone by the ledger gets a new one,
// and a ledger that may itself be old gets a new UIDVALIDITY.

package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"maps"
	"slices"
	"time"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
)

var errNoLedger = errors.New("the folder has no ledger that is known to be true")

// A salvaged store doubts even new ledgers for a moment.
const renewalsInARow = 5

// withLedger runs work again if the folder first needs a new ledger.
func (a account) withLedger(folderKey *datastore.Key, work func() error) error {
	err := work()
	for n := 0; n < renewalsInARow && err == errNoLedger; n++ {
		if err = a.renew(folderKey, false); err == nil || err == errNoLedger || err == datastore.ErrNoSuchEntity {
			err = work()
		}
	}
	return err
}

// begin gives a folder that has just been made its ledger. Only now is it certain that no UID has been given.
func (a account) begin(folderKey *datastore.Key) {
	if err := a.renew(folderKey, true); err != nil {
		log.Print("a new folder gets its ledger later: ", err)
	}
}

// renew begins a ledger with a new UIDVALIDITY, unless another session has just done so.
func (a account) renew(folderKey *datastore.Key, isNew bool) error {
	first, err := a.firstPage(folderKey, isNew)
	if err == nil { // The first page too needs one that it replaces.
		err = a.transact(func(tx *txn) error {
			tx.put(datastore.NameKey("Page", "-"+rand.Text(), ledgerKey(folderKey)), &page{})
			return nil
		})
	}
	if err == nil {
		err = a.editLedger(folderKey, func(l *ledger) (bool, error) {
			l.Validity = max(l.Validity+1, first.Validity)
			l.FirstUID, l.Bound, l.gone = first.FirstUID, first.FirstUID, unpack(first.Gone)
			return !l.isTrue, nil
		})
	}
	if err == nil {
		err = a.count(folderKey, noEdit)
	}
	return err
}

// firstPage chooses a new ledger's UIDVALIDITY and UIDs. mbsync overlooks a new UIDVALIDITY if it finds most of its mail
// under the same UIDs, or has none, and then asks only for higher ones. So all messages get UIDs above those that
// may have been given. Only the folder of a server that kept no ledger keeps its old ones, so that mbsync goes on.
func (a account) firstPage(folderKey *datastore.Key, isNew bool) (p page, err error) {
	l, err := a.ledger(folderKey)
	if err != nil {
		return p, err
	}
	var u user
	var f folder
	err = a.read(func(tx *txn) error {
		if err := cmp.Or(tx.Get(a.root, &u), tx.Get(folderKey, &f)); err != nil {
			return err
		}
		keys, err := tx.query(datastore.NewQuery("Message").Ancestor(folderKey).KeysOnly(), nil)
		p.FirstUID = max(1, f.NextUID, l.Bound)
		for _, key := range keys {
			p.FirstUID = max(p.FirstUID, key.ID+1)
		}
		return err
	})
	if err != nil {
		return p, err
	} else if f.Follows != 0 {
		time.Sleep(time.Second) // The clock must pass the UIDVALIDITY of any ledger that was lost.
	}
	began := max(f.Validity, l.Validity)
	p.Validity, err = a.newValidity(max(u.LastValidity, began))
	if !isNew || began != 0 {
		// Each second counts too, so that a state which is restored again gets higher UIDs again.
		p.FirstUID += lostUIDs + max(0, p.Validity-max(began, firstSecond))
	}
	if f.Follows != 0 {
		p.FirstUID = 2 + (p.FirstUID-2)%highestFirstUID
		p.Gone = pack(imap.UIDSet{{Start: 1, Stop: imap.UID(p.FirstUID - 1)}})
	}
	return p, err
}

const (
	lostUIDs        = 1 << 16       // So many may have been given in the time that a restore has lost.
	firstSecond     = 1_767_225_600 // No ledger is older than 2026.
	highestFirstUID = 1 << 31       // A UID has 32 bits, so after 68 years they begin again.
)

// newValidity returns a UIDVALIDITY that none of the user's folders has had. They can run ahead of the clock,
// so the last one is kept outside the mailbox, and in a key, which no import overwrites.
func (a account) newValidity(above int64) (validity int64, err error) {
	root := datastore.NameKey("Ledger", a.root.Name, nil)
	err = a.transact(func(tx *txn) error {
		if _, err := lookup[struct{}](tx, []*datastore.Key{root}); err != nil { // Rivals take turns at this entity.
			return err
		}
		keys, err := tx.query(datastore.NewQuery("Validity").Ancestor(root).KeysOnly(), nil)
		validity = max(above+1, time.Now().Unix())
		for _, key := range keys {
			validity = max(validity, key.ID+1)
		}
		tx.delete(keys...)
		tx.put(datastore.IDKey("Validity", validity, root), &struct{}{})
		tx.put(root, &struct{}{})
		return err
	})
	return validity, err
}

// withBytes leaves out the messages that lack a chunk. They are not deleted, since an import may yet bring that.
func withBytes(tx *txn, root *datastore.Key, messages []*message) ([]*message, error) {
	if len(messages) == 0 {
		return nil, nil
	}
	keys, err := tx.query(datastore.NewQuery("Chunk").Ancestor(root).KeysOnly(), nil)
	chunks := map[string]int{}
	for _, key := range keys {
		chunks[key.Parent.Name]++
	}
	return slices.DeleteFunc(messages, func(m *message) bool { return chunks[m.Body.Name]*chunkSize < m.Size }), err
}

// A repair is what a folder needs to fit its ledger.
type repair struct {
	savesCounter bool
	strays       []*datastore.Key // These have come back, or were expunged during the look.
}

func (r *repair) isDue() bool { return r.savesCounter || len(r.strays) > 0 }

// carryOut may be called by any number of sessions at once.
func (r *repair) carryOut(a account, folderKey *datastore.Key) error {
	if len(r.strays) == 0 {
		return a.editFolder(folderKey, noEdit)
	}
	_, err := a.move(r.strays, folderKey)
	return err
}

// hideStrays takes out the messages that may not be shown under the UIDs that they have.
func (c *changes) hideStrays(l *ledger) (strays []*datastore.Key) {
	c.written = slices.DeleteFunc(c.written, func(m *message) bool {
		isStray := l.gone.Contains(m.uid()) || !m.Key.Equal(l.key(m.Key.ID))
		if isStray {
			strays = append(strays, m.Key)
		}
		return isStray
	})
	return strays
}

// gone returns the UIDs below next that a client will never ask for again, once it has these changes.
func (c *changes) gone(l *ledger, next int64) (gone imap.UIDSet) {
	present := map[int64]bool{next: true}
	for _, m := range c.written {
		present[m.Key.ID] = true
	}
	for _, key := range c.deleted {
		if !present[key.ID] && key.Equal(l.key(key.ID)) {
			gone.AddNum(imap.UID(key.ID))
		}
	}
	var last int64
	for _, uid := range slices.Sorted(maps.Keys(present)) {
		if c.complete && last+1 < uid {
			gone.AddRange(imap.UID(last+1), imap.UID(uid-1))
		}
		last = uid
	}
	return gone
}

// matchFolders names the folders that have been put back without their names. A name without its folder
// stays taken, since an import may yet bring that.
func (u *user) matchFolders(tx *txn, root *datastore.Key) error {
	keys, err := tx.query(datastore.NewQuery("Folder").Ancestor(root).KeysOnly(), nil)
	if err != nil {
		return err
	}
	unnamed := map[string]bool{}
	for _, key := range keys {
		unnamed[key.Name] = true
	}
	for _, f := range u.Folders {
		delete(unnamed, f.Folder.Name)
	}
	folders, err := lookup[folder](tx, slices.DeleteFunc(keys, func(key *datastore.Key) bool { return !unnamed[key.Name] }))
	for _, f := range slices.DeleteFunc(folders, func(f *folder) bool { return f == nil }) {
		name := f.FirstName
		for n := 1; u.checkNewName(name) != nil; n++ {
			name = fmt.Sprint("Restored ", n)
		}
		u.Folders = append(u.Folders, folderName{name, f.Key})
	}
	return err
}
