// The transactions that add, copy, move, flag and remove messages.

package main

import (
	"slices"
	"strings"
	"time"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
)

// A message is a child of its folder, and the id in its key is its UID.
type message struct {
	Key     *datastore.Key `datastore:"__key__"`
	Body    *datastore.Key
	Size    int
	Flags   []imap.Flag
	Date    time.Time
	Zone    int       // Seconds east of UTC, which a stored time does not keep.
	Written time.Time `datastore:",noindex"`
}

func newMessage(date time.Time) *message {
	_, zone := date.Zone()
	return &message{Date: date, Zone: zone}
}

func (m *message) uid() imap.UID   { return imap.UID(m.Key.ID) }
func (m *message) date() time.Time { return m.Date.In(time.FixedZone("", m.Zone)) }

func sameAs(flag imap.Flag) func(imap.Flag) bool {
	return func(other imap.Flag) bool { return strings.EqualFold(string(flag), string(other)) }
}

func (m *message) has(flag imap.Flag) bool { return slices.ContainsFunc(m.Flags, sameAs(flag)) }

func (m *message) changeFlags(change *imap.StoreFlags) (changed bool) {
	before := slices.Clone(m.Flags)
	if change.Op == imap.StoreFlagsSet {
		m.Flags = nil
	}
	for _, flag := range change.Flags {
		if change.Op == imap.StoreFlagsDel {
			m.Flags = slices.DeleteFunc(m.Flags, sameAs(flag))
		} else if !m.has(flag) && !sameAs(`\Recent`)(flag) {
			m.Flags = append(m.Flags, flag)
		}
	}
	return !slices.Equal(before, m.Flags)
}

func adding(flags ...imap.Flag) *imap.StoreFlags {
	return &imap.StoreFlags{Op: imap.StoreFlagsAdd, Flags: flags}
}

// existing leaves out the messages that another session has removed.
func existing(tx *txn, keys []*datastore.Key) ([]*message, error) {
	messages, err := lookup[message](tx, keys)
	return slices.DeleteFunc(messages, func(m *message) bool { return m == nil }), err
}

// batchSize is how many messages one transaction changes, if the command need not be atomic.
const batchSize = 2000

func (a account) append(folderKey *datastore.Key, m *message, raw []byte) (data *imap.AppendData, err error) {
	err = a.write(m, raw, func(finish func(*txn) error) error {
		return a.editFolder(folderKey, func(tx *txn, f *folder) error {
			data = &imap.AppendData{UIDValidity: uint32(f.Validity), UID: f.add(tx, m)}
			return finish(tx)
		})
	})
	return data, err
}

// transfer adds messages to a folder, and perhaps deletes the originals in the same transaction.
func (a account) transfer(keys []*datastore.Key, to *datastore.Key, deletes bool) (data imap.CopyData, err error) {
	err = a.editFolder(to, func(tx *txn, f *folder) error {
		messages, err := existing(tx, keys)
		data = imap.CopyData{UIDValidity: uint32(f.Validity)}
		for _, m := range messages {
			data.SourceUIDs.AddNum(m.uid())
			data.DestUIDs.AddNum(f.add(tx, m))
			if deletes {
				tx.delete(m.Key)
			} else if m.Written.IsZero() {
				tx.delete(m.Body) // Older mail has a count of its copies there, which is false from now on.
			}
		}
		return err
	})
	return data, err
}

// copy is one transaction, because a COPY that fails must leave nothing behind.
func (a account) copy(keys []*datastore.Key, to *datastore.Key) (imap.CopyData, error) {
	return a.transfer(keys, to, false)
}

func (a account) move(keys []*datastore.Key, to *datastore.Key) (all imap.CopyData, err error) {
	for keys := range slices.Chunk(keys, batchSize) {
		data, err := a.transfer(keys, to, true)
		if err != nil {
			return all, a.partway(len(all.DestUIDs) > 0, err)
		}
		all.UIDValidity = data.UIDValidity
		all.SourceUIDs.AddSet(data.SourceUIDs)
		all.DestUIDs.AddSet(data.DestUIDs)
	}
	return all, nil
}

func messageKeys(messages []*message) (keys []*datastore.Key) {
	for _, m := range messages {
		keys = append(keys, m.Key)
	}
	return keys
}

func (a account) editMessages(keys []*datastore.Key, edit func(*txn, []*message) error) error {
	hasApplied := false
	for keys := range slices.Chunk(keys, batchSize) {
		err := a.transact(func(tx *txn) error {
			messages, err := existing(tx, keys)
			if err != nil {
				return err
			}
			return edit(tx, messages)
		})
		if err != nil {
			return a.partway(hasApplied, err)
		}
		hasApplied = true
	}
	return nil
}

func (a account) flag(keys []*datastore.Key, change *imap.StoreFlags) error {
	return a.editMessages(keys, func(tx *txn, messages []*message) error {
		for _, m := range messages {
			if m.changeFlags(change) {
				tx.putDated(m.Key, m)
			}
		}
		return nil
	})
}

// remove deletes messages for good, except those that are spared as the transaction finds them. Their chunks wait for a
// sweep, because an import may be about to write another message that names them.
func (a account) remove(all []*message, spared func(*message) bool) error {
	return a.editMessages(messageKeys(all), func(tx *txn, messages []*message) error {
		bodies := map[string]*message{}
		for _, m := range slices.DeleteFunc(messages, spared) {
			tx.delete(m.Key)
			bodies[m.Body.Name] = &message{Body: m.Body, Size: m.Size}
		}
		for name, leftover := range bodies {
			tx.put(datastore.NameKey("Leftover", name, a.root), leftover)
		}
		return nil
	})
}
