// Users and their passwords. All that a user has lies below one key, and so in one entity group.

package main

import (
	"cmp"
	"errors"
	"net/mail"
	"strings"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
	"golang.org/x/crypto/bcrypt"
)

// A user is the root entity of a group.
type user struct {
	PasswordHash []byte       `datastore:",noindex"`
	Folders      []folderName `datastore:",noindex"`
	Subscribed   []string     `datastore:",noindex"`
	LastValidity int64        `datastore:",noindex"` // Only older servers raise it.
}

// An account is the way to one user's group.
type account struct {
	*store
	root    *datastore.Key
	onDoubt func() // Called if a command that fails may have applied, even in part.
}

var (
	errNoUser   = refusal(imap.ResponseCodeUnavailable, "The mailbox is not there at present")
	errAway     = errors.New("the user has been deleted, and may be put back")
	errBadLogin = errors.New("wrong address or password")
)

func (db *store) account(address string) account {
	return account{store: db, root: datastore.NameKey("User", strings.ToLower(address), nil)}
}

func (a account) hasValidAddress() bool {
	parsed, err := mail.ParseAddress(a.root.Name)
	return err == nil && parsed.Address == a.root.Name && len(a.root.Name) <= 254
}

func (u *user) load(tx *txn, root *datastore.Key) error {
	*u = user{}
	if err := tx.Get(root, u); err == datastore.ErrNoSuchEntity {
		return errNoUser
	} else if err != nil {
		return err
	}
	return u.matchFolders(tx, root)
}

func (a account) user() (u user, err error) {
	if !a.hasValidAddress() {
		return u, errNoUser
	}
	err = a.read(func(tx *txn) error { return u.load(tx, a.root) })
	return u, err
}

// checkExists may trust an old answer, because a user is deleted only to be put back. The inbox's ledger stays meanwhile.
func (a account) checkExists() error {
	if !a.hasValidAddress() {
		return errNoUser
	} else if peek[user](a.store, a.root) != nil {
		return nil
	} else if _, err := a.user(); err != errNoUser {
		return err
	} else if l, err := a.ledger(a.inbox()); err != nil || len(l.stored) > 0 {
		return cmp.Or(err, errAway)
	}
	return errNoUser
}

// editUser changes the root entity in a transaction.
func (a account) editUser(edit func(*txn, *user) error) error {
	return a.transact(func(tx *txn) error {
		var u user
		if err := u.load(tx, a.root); err != nil {
			return err
		}
		err := edit(tx, &u)
		tx.put(a.root, &u)
		return err
	})
}

// register creates the user, or changes the password of one who exists.
func (a account) register(password string) error {
	if !a.hasValidAddress() || password == "" {
		return errors.New("a user needs a mail address and a password")
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	if err != nil {
		return err
	}
	var lacksInbox bool
	err = a.transact(func(tx *txn) error {
		var u user
		if err := u.load(tx, a.root); err == errNoUser {
			u.Folders, u.Subscribed = []folderName{{inbox, a.inbox()}}, []string{inbox}
		} else if err != nil {
			return err
		}
		u.PasswordHash = hash
		tx.put(a.root, &u)
		err := tx.Get(a.inbox(), new(folder))
		if lacksInbox = err == datastore.ErrNoSuchEntity; !lacksInbox {
			return err
		}
		tx.putDated(a.inbox(), &folder{FirstName: inbox})
		return nil
	})
	if err == nil && lacksInbox {
		a.begin(a.inbox())
	}
	return err
}

func (a account) checkPassword(password string) error {
	u, err := a.user()
	if err == errNoUser || err == nil && bcrypt.CompareHashAndPassword(u.PasswordHash, []byte(password)) != nil {
		return errBadLogin
	}
	return err
}
