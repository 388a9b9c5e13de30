// Noticing what an operator has put back, with `quorate restore --group` or `quorate import`.
//
// Those take a folder's counter back, and bring messages back under UIDs that were expunged. Mail programs would
// fetch neither such a message nor new mail with a used UID. The group's record of deletions shows both.
// But that record is short, so folders and messages also say when this server wrote them.

package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"cloud.google.com/go/datastore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	// A commit's version is later than its request by less than this. If not, mail programs only fetch mail again.
	longestCommit = 10 * time.Second
	// A folder that gets a new UIDVALIDITY skips so many UIDs, lest a later import overwrite new mail.
	skippedUIDs = 1 << 20
)

// isPutBack says whether an entity got its version long after this server wrote what it holds.
// Versions that a fast clock has left in the future say nothing of that.
func isPutBack(written, version time.Time) bool {
	return !written.IsZero() && version.Sub(written) > longestCommit && time.Until(version) < longestCommit
}

// versions returns when each entity of a kind in a folder was last written, by the id in its key.
func versions(tx *txn, kind string, folderKey *datastore.Key) (map[int64]time.Time, error) {
	var found []versioned
	keys, err := tx.query(datastore.NewQuery(kind).Ancestor(folderKey).Project("__version__"), &found)
	times := map[int64]time.Time{}
	for n, key := range keys {
		times[key.ID] = time.UnixMicro(found[n].Version)
	}
	return times, err
}

// expunged returns the UIDs whose deletion the group remembers, and whether it remembers all since some time.
func expunged(tx *txn, folderKey *datastore.Key, since time.Time) (uids map[int64]bool, isWhole bool, err error) {
	_, err = tx.query(deletedSince(folderKey, max(1, since.UnixMicro())).Limit(1), nil)
	if isWhole = err == nil; !isWhole && status.Code(err) != codes.OutOfRange {
		return nil, false, err
	}
	keys, err := tx.query(deletedSince(folderKey, 0), nil)
	uids = map[int64]bool{}
	for _, key := range keys {
		uids[key.ID] = true // Only messages have ids.
	}
	return uids, isWhole, err
}

// trueFolder reads a folder, and corrects it so that it gives no UID twice under one UIDVALIDITY.
// The evidence for that does not last, so the folder should be saved if it isDue.
func trueFolder(tx *txn, key *datastore.Key) (f folder, isDue bool, err error) {
	if err := tx.Get(key, &f); err != nil {
		return f, false, err
	}
	times, err := versions(tx, "Folder", key)
	version := times[key.ID]
	if f.version = version; err != nil || version.Truncate(time.Millisecond).Equal(f.Written) {
		return f, false, err
	}
	used, isWhole, err := expunged(tx, key, f.Written)
	if err != nil {
		return f, false, err
	}
	stored := f.NextUID
	err = f.passMessages(tx)
	for uid := range used {
		f.NextUID = max(f.NextUID, uid+1)
	}
	if isDue = isPutBack(f.Written, version); isDue && !isWhole {
		f.Validity, f.NextUID = max(f.Validity+1, version.Unix()), f.NextUID+skippedUIDs
	} else if f.Written.IsZero() && !isWhole { // Nothing tells whether an undated folder has been put back.
		f.NextUID = max(f.NextUID, highUID())
	}
	return f, isDue || f.NextUID != stored, err
}

// correct does that within a transaction that writes, which began with the true folder as it was a moment ago.
// It looks at the deletions only if the folder has since got a version that this server has not given it.
func (f *folder) correct(tx *txn, earlier folder) error {
	times, err := versions(tx, "Folder", f.Key)
	now := earlier
	if err == nil && !f.Written.After(earlier.Written) && !times[f.Key.ID].Equal(earlier.version) {
		now, _, err = trueFolder(tx, f.Key)
	}
	f.Validity, f.NextUID = max(f.Validity, earlier.Validity, now.Validity), max(f.NextUID, earlier.NextUID, now.NextUID)
	return cmp.Or(err, f.passMessages(tx))
}

// passMessages raises the counter above every message that exists.
func (f *folder) passMessages(tx *txn) error {
	above := datastore.NewQuery("Message").Ancestor(f.Key).FilterField("__key__", ">=", datastore.IDKey("Message", f.NextUID, f.Key))
	keys, err := tx.query(above.KeysOnly(), nil)
	for _, key := range keys {
		f.NextUID = max(f.NextUID, key.ID+1)
	}
	return err
}

// firstUID is that of a new user's inbox. If the user has existed before, an import may bring back mail with any low UID.
func firstUID(tx *txn, root *datastore.Key) (int64, error) {
	if keys, err := tx.query(deletedSince(root, 0).Limit(1), nil); len(keys) == 0 {
		return 1, err
	}
	return highUID(), nil
}

func highUID() int64 { return skippedUIDs + time.Now().Unix()%(1<<30) }

// A repair is what must be done before a folder is shown.
type repair struct {
	savesFolder bool
	renumbered  []*datastore.Key // These may have been expunged.
	kept        []*datastore.Key // These were put back over themselves.
}

func (r *repair) isDue() bool { return r.savesFolder || len(r.renumbered)+len(r.kept) > 0 }

// examine looks at all the messages of a folder.
func (r *repair) examine(tx *txn, folderKey *datastore.Key, messages []*message) error {
	times, err := versions(tx, "Message", folderKey)
	if err != nil {
		return err
	}
	var oldest time.Time
	for _, m := range messages {
		if isPutBack(m.Written, times[m.Key.ID]) && (oldest.IsZero() || m.Written.Before(oldest)) {
			oldest = m.Written
		}
	}
	gone, isWhole, err := expunged(tx, folderKey, oldest)
	for _, m := range messages {
		if isBack := isPutBack(m.Written, times[m.Key.ID]); gone[m.Key.ID] || isBack && !isWhole {
			r.renumbered = append(r.renumbered, m.Key)
		} else if isBack {
			r.kept = append(r.kept, m.Key)
		}
	}
	return err
}

// carryOut may be called by any number of sessions at once.
func (r *repair) carryOut(a account, folderKey *datastore.Key) error {
	err := a.editFolder(folderKey, func(*txn, *folder) error { return nil })
	if err == nil {
		_, err = a.move(r.renumbered, folderKey)
	}
	if err == nil {
		err = a.editMessages(r.kept, func(tx *txn, messages []*message) error {
			for _, m := range messages {
				tx.putDated(m.Key, m)
			}
			return nil
		})
	}
	return err
}

// matchFolders makes the user's names fit the folders that exist. Only one side may have been put back.
func (u *user) matchFolders(tx *txn, root *datastore.Key) error {
	keys, err := tx.query(datastore.NewQuery("Folder").Ancestor(root).KeysOnly(), nil)
	if err != nil {
		return err
	}
	unnamed := map[string]bool{}
	for _, key := range keys {
		unnamed[key.Name] = true
	}
	u.Folders = slices.DeleteFunc(u.Folders, func(f folderName) bool { return !unnamed[f.Folder.Name] })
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
