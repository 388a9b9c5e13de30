// Users and their passwords. All that a user has lies below one key, and so in one entity group.

package main

import (
	"errors"
	"net/mail"
	"strings"

	"cloud.google.com/go/datastore"
	"golang.org/x/crypto/bcrypt"
)

// A user is the root entity of a group.
type user struct {
	PasswordHash []byte       `datastore:",noindex"`
	Folders      []folderName `datastore:",noindex"`
	Subscribed   []string     `datastore:",noindex"`
	LastValidity int64        `datastore:",noindex"`
}

// An account is the way to one user's group.
type account struct {
	*store
	root    *datastore.Key
	onDoubt func() // Called if a commit may or may not have applied.
}

var (
	errNoUser   = errors.New("no such user")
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
	if err := tx.Get(root, u); err != nil {
		return err
	}
	return u.matchFolders(tx, root)
}

func (a account) user() (u user, err error) {
	if !a.hasValidAddress() {
		return u, errNoUser
	}
	err = a.read(func(tx *txn) error { return u.load(tx, a.root) })
	if err == datastore.ErrNoSuchEntity {
		err = errNoUser
	}
	return u, err
}

// checkExists may trust an old answer, because no user is ever deleted.
func (a account) checkExists() (err error) {
	if !a.hasValidAddress() || peek[user](a.store, a.root) == nil {
		_, err = a.user()
	}
	return err
}

// editUser changes the root entity in a transaction, and creates it if need be.
func (a account) editUser(edit func(*txn, *user) error) error {
	return a.transact(func(tx *txn) error {
		var u user
		if err := u.load(tx, a.root); err != nil && err != datastore.ErrNoSuchEntity {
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
	return a.editUser(func(tx *txn, u *user) error {
		u.PasswordHash = hash
		if len(u.Folders) > 0 {
			return nil
		}
		u.Subscribed = []string{inbox}
		return u.addFolder(tx, inbox, a.inbox())
	})
}

func (a account) checkPassword(password string) error {
	u, err := a.user()
	if err == errNoUser || err == nil && bcrypt.CompareHashAndPassword(u.PasswordHash, []byte(password)) != nil {
		return errBadLogin
	}
	return err
}
