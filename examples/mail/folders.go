// Folders, and IMAP's commands on them. Only the user's entity has their names, so renaming one moves no mail.

package main

import (
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"
)

const inbox = "INBOX"

type folderName struct {
	Name   string
	Folder *datastore.Key
}

type folder struct {
	Key       *datastore.Key `datastore:"__key__"`
	Validity  int64          // The counter is that of the ledger which has this.
	NextUID   int64
	Follows   int64     `datastore:",noindex"` // The counter is above every UID that was given up to this version of the group.
	FirstName string    `datastore:",noindex"` // It gets that name again if the user has none for it.
	Written   time.Time `datastore:",noindex"`
}

var (
	errNoFolder     = refusal(imap.ResponseCodeNonExistent, "No such folder")
	errNoTarget     = refusal(imap.ResponseCodeTryCreate, "No such folder")
	errFolderExists = refusal(imap.ResponseCodeAlreadyExists, "That folder exists")
	errBadName      = refusal(imap.ResponseCodeCannot, "A folder cannot have that name")
)

func (a account) inbox() *datastore.Key { return datastore.NameKey("Folder", inbox, a.root) }

func (u *user) find(name string) int {
	return slices.IndexFunc(u.Folders, func(f folderName) bool { return f.Name == name })
}

func (u *user) checkNewName(name string) error {
	parts := strings.Split(name, "/")
	if parts[0] != inbox && strings.EqualFold(parts[0], inbox) { // Its parent would be listed as a second inbox.
		return refusal(imap.ResponseCodeCannot, "Write INBOX in capitals")
	} else if slices.Contains(parts, "") || strings.ContainsAny(name, "*%") || len(name) > 1000 {
		return errBadName
	} else if u.find(name) >= 0 {
		return errFolderExists
	}
	return nil
}

func (u *user) addFolder(tx *txn, name string, key *datastore.Key) error {
	if err := u.checkNewName(name); err != nil {
		return err
	}
	u.Folders = append(u.Folders, folderName{name, key})
	tx.putDated(key, &folder{FirstName: name})
	return nil
}

func (a account) folderKey(name string, ifMissing error) (*datastore.Key, error) {
	u, err := a.user()
	if err != nil {
		return nil, err
	} else if n := u.find(name); n >= 0 {
		return u.Folders[n].Folder, nil
	}
	return nil, ifMissing
}

func (a account) create(name string) (*datastore.Key, error) {
	key := datastore.NameKey("Folder", rand.Text(), a.root)
	err := a.editUser(func(tx *txn, u *user) error { return u.addFolder(tx, name, key) })
	if err == nil {
		a.begin(key)
	}
	return key, err
}

func (a account) Create(name string, _ *imap.CreateOptions) error {
	_, err := a.create(strings.TrimSuffix(name, "/"))
	return err
}

func (a account) Delete(name string) error {
	if name == inbox {
		return refusal(imap.ResponseCodeCannot, "The inbox cannot be deleted")
	}
	key, err := a.folderKey(name, errNoFolder)
	hasApplied := false
	// The folder goes last, so an interruption leaves no mail that nobody can reach.
	for isGone := false; err == nil && !isGone; {
		var left []*message
		err = a.editUser(func(tx *txn, u *user) error {
			left = nil
			_, err := tx.query(datastore.NewQuery("Message").Ancestor(key).Limit(batchSize), &left)
			if isGone = err == nil && len(left) == 0; isGone {
				u.Folders = slices.DeleteFunc(u.Folders, func(f folderName) bool { return f.Folder.Equal(key) })
				tx.delete(key) // It then takes no more messages. Its ledger stays, in case it is restored.
			}
			return err
		})
		if err == nil {
			err = a.remove(left, func(*message) bool { return false })
			hasApplied = hasApplied || err == nil
		}
	}
	return a.partway(hasApplied, err)
}

// Rename takes a folder's children along. The inbox stays, and gives up its messages (RFC 3501, 6.3.5).
func (a account) Rename(from, to string, _ *imap.RenameOptions) error {
	if from == inbox {
		return a.emptyInboxInto(to)
	}
	return a.editUser(func(_ *txn, u *user) error {
		renamed, outcome := slices.Clone(u.Folders), errNoFolder
		for n, f := range u.Folders {
			if strings.HasPrefix(f.Name+"/", from+"/") {
				renamed[n].Name = to + f.Name[len(from):]
				if outcome = u.checkNewName(renamed[n].Name); outcome != nil {
					break
				}
			}
		}
		u.Folders = renamed
		return outcome
	})
}

func (a account) emptyInboxInto(name string) error {
	all, err := a.changesSince(a.inbox(), 0)
	if err != nil {
		return err
	}
	target, err := a.create(name)
	if err != nil {
		return err
	}
	if _, err = a.move(messageKeys(all.written), target); err == nil { // This strikes their UIDs. If it fails, the next look does.
		a.changesSince(a.inbox(), all.version)
	}
	return a.partway(true, err)
}

func (a account) Subscribe(name string) error {
	return a.editUser(func(_ *txn, u *user) error {
		if u.find(name) < 0 {
			return errNoFolder
		} else if !slices.Contains(u.Subscribed, name) {
			u.Subscribed = append(u.Subscribed, name)
		}
		return nil
	})
}

func (a account) Unsubscribe(name string) error {
	return a.editUser(func(_ *txn, u *user) error {
		u.Subscribed = slices.DeleteFunc(u.Subscribed, func(other string) bool { return other == name })
		return nil
	})
}

// List serves LIST and LSUB. A name that is only the parent of others is listed as \Noselect.
func (a account) List(w *imapserver.ListWriter, reference string, patterns []string, options *imap.ListOptions) error {
	if len(patterns) == 0 {
		return w.WriteList(&imap.ListData{Delim: '/', Attrs: []imap.MailboxAttr{imap.MailboxAttrNoSelect}})
	}
	matches := func(name string) bool {
		return slices.ContainsFunc(patterns, func(pattern string) bool {
			if name == inbox {
				pattern = strings.ToUpper(pattern)
			}
			return imapserver.MatchList(name, '/', reference, pattern)
		})
	}
	u, err := a.user()
	if err != nil {
		return err
	}
	names := u.Subscribed
	if !options.SelectSubscribed {
		names = nil
		for _, f := range u.Folders {
			names = append(names, f.Name)
		}
	}
	selectable := map[string]bool{}
	for _, name := range names {
		for end, letter := range name {
			if letter == '/' && !selectable[name[:end]] && !(options.SelectSubscribed && matches(name)) {
				selectable[name[:end]] = false
			}
		}
		selectable[name] = u.find(name) >= 0
	}
	for _, name := range slices.Sorted(maps.Keys(selectable)) {
		if !matches(name) {
			continue
		}
		attributes := []imap.MailboxAttr{imap.MailboxAttrHasNoChildren}
		if slices.ContainsFunc(u.Folders, func(f folderName) bool { return strings.HasPrefix(f.Name, name+"/") }) {
			attributes[0] = imap.MailboxAttrHasChildren
		}
		if !selectable[name] {
			attributes = append(attributes, imap.MailboxAttrNoSelect)
		}
		if err := w.WriteList(&imap.ListData{Mailbox: name, Delim: '/', Attrs: attributes}); err != nil {
			return err
		}
	}
	return nil
}
