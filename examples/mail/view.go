// One connection's picture of a folder. IMAP also addresses messages by their place in the folder,
// and those sequence numbers may change only as the client is told.

package main

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"
)

type view struct {
	account  account
	folder   *datastore.Key
	validity int64
	nextUID  int64
	readOnly bool
	version  int64    // The entries reflect the group at least up to here.
	entries  []*entry // In the order of their UIDs.
	told     int      // The client knows of this many entries.

	// Some programs fetch a large message in hundreds of pieces, so the last one is kept.
	lastRead *entry
	lastBody []byte
}

type entry struct {
	*message
	number        uint32 // The sequence number.
	gone, flagged bool   // What the client has yet to be told.
}

var errPutBack = errors.New("the open folder has been restored")

func (a account) open(name string) (*view, error) {
	key, err := a.folderKey(name, errNoFolder)
	if err != nil {
		return nil, err
	}
	v := &view{account: a, folder: key}
	if err = v.refresh(); err == nil && v.validity == 0 {
		err = errNoFolder
	}
	v.told = len(v.entries)
	return v, err
}

// refresh takes in what any session in any region has done, and changes no sequence number.
func (v *view) refresh() error {
	c, err := v.account.changesSince(v.folder, v.version)
	isOutOfOrder := func(m *message) bool { return m.Key.ID < v.nextUID && v.find(m.Key) == nil }
	if err != nil {
		return err
	} else if c.validity != 0 {
		if v.validity != 0 && (c.validity != v.validity || slices.ContainsFunc(c.written, isOutOfOrder)) {
			return errPutBack
		}
		v.validity, v.nextUID = c.validity, max(v.nextUID, c.nextUID)
	}
	v.version = c.version
	if c.complete {
		for _, e := range v.entries {
			e.gone = true
		}
	}
	for _, key := range c.deleted {
		if e := v.find(key); e != nil {
			e.gone = true
		}
	}
	slices.SortFunc(c.written, func(a, b *message) int { return cmp.Compare(a.uid(), b.uid()) })
	for _, m := range c.written {
		if e := v.find(m.Key); e != nil {
			e.flagged = e.flagged || !slices.Equal(e.Flags, m.Flags)
			e.message, e.gone = m, false
		} else {
			v.entries = append(v.entries, &entry{message: m, number: uint32(len(v.entries) + 1)})
		}
	}
	return nil
}

func (v *view) find(key *datastore.Key) *entry {
	n, found := slices.BinarySearchFunc(v.entries, key.ID, func(e *entry, id int64) int { return cmp.Compare(e.Key.ID, id) })
	if !found || !v.entries[n].Key.Equal(key) {
		return nil
	}
	return v.entries[n]
}

// tell sends the client what it does not know yet.
func (v *view) tell(w *imapserver.UpdateWriter, mayRenumber bool) (err error) {
	if v.told < len(v.entries) {
		err = w.WriteNumMessages(uint32(len(v.entries)))
	}
	kept := v.entries[:0]
	for _, e := range v.entries {
		e.number = uint32(len(kept) + 1)
		if e.gone && mayRenumber {
			err = cmp.Or(err, w.WriteExpunge(e.number))
			continue
		}
		if e.flagged && !e.gone {
			err = cmp.Or(err, w.WriteMessageFlags(e.number, e.uid(), e.Flags))
			e.flagged = false
		}
		kept = append(kept, e)
	}
	v.entries, v.told = kept, len(kept)
	return err
}

// contains reads a set as RFC 3501 does: "*", which is 0 here, is the last message, and a range has no direction.
func (v *view) contains(set imap.NumSet, e *entry) bool {
	last := v.entries[v.told-1]
	if uids, ok := set.(imap.UIDSet); ok {
		return slices.ContainsFunc(uids, func(r imap.UIDRange) bool { return between(e.uid(), r.Start, r.Stop, last.uid()) })
	}
	return slices.ContainsFunc(set.(imap.SeqSet), func(r imap.SeqRange) bool { return between(e.number, r.Start, r.Stop, last.number) })
}

func between[N ~uint32](n, a, b, star N) bool {
	a, b = cmp.Or(a, star), cmp.Or(b, star)
	return min(a, b) <= n && n <= max(a, b)
}

// reachesBeyond says whether a set names a UID above those that the client has been told of. "1:*" names none.
func (v *view) reachesBeyond(set imap.NumSet) bool {
	var last imap.UID
	if v.told > 0 {
		last = v.entries[v.told-1].uid()
	}
	uids, _ := set.(imap.UIDSet)
	return slices.ContainsFunc(uids, func(r imap.UIDRange) bool {
		low, high := min(r.Start, r.Stop), max(r.Start, r.Stop)
		return high > last && !(low == 0 && high == 1)
	})
}

func (v *view) pick(set imap.NumSet) []*entry {
	return filter(v.entries[:v.told], func(e *entry) bool { return v.contains(set, e) })
}

func filter(entries []*entry, wanted func(*entry) bool) (found []*entry) {
	for _, e := range entries {
		if wanted(e) {
			found = append(found, e)
		}
	}
	return found
}

func unseen(e *entry) bool  { return !e.has(imap.FlagSeen) }
func deleted(e *entry) bool { return e.has(imap.FlagDeleted) }

func messagesOf(entries []*entry) (messages []*message) {
	for _, e := range entries {
		messages = append(messages, e.message)
	}
	return messages
}

func keysOf(entries []*entry) []*datastore.Key { return messageKeys(messagesOf(entries)) }

// each visits entries with the first need bytes of their bodies, and skips those whose body is gone.
func (v *view) each(entries []*entry, need int, visit func(*entry, []byte) error) error {
	if len(entries) == 1 && entries[0] == v.lastRead {
		return visit(v.lastRead, v.lastBody)
	}
	for len(entries) > 0 {
		bodies, err := v.account.readBodies(entries, need)
		if err != nil {
			return err
		}
		for n, raw := range bodies {
			if need == headerOnly && len(raw) == headerOnly {
				if _, text := split(raw); !bytes.Contains(text, []byte("\n")) { // The header may go on.
					if err := v.each(entries[n:n+1], everything, visit); err != nil {
						return err
					}
					continue
				}
			}
			if need != nothing && len(raw) == 0 {
				if !entries[n].gone {
					v.version = 0 // A restore may have taken only the bytes, which a look at everything notices.
				}
				continue
			} else if need == everything {
				v.lastRead, v.lastBody = entries[n], raw
			}
			if err := visit(entries[n], raw); err != nil {
				return err
			}
		}
		entries = entries[len(bodies):]
	}
	return nil
}
