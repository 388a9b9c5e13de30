// An IMAP connection. go-imap parses the commands, and calls Poll after each to report its effects.

package main

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"cloud.google.com/go/datastore"
	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapserver"
)

func imapServer(db *store) *imapserver.Server {
	return imapserver.New(&imapserver.Options{
		NewSession: func(conn *imapserver.Conn) (imapserver.Session, *imapserver.GreetingData, error) {
			return &imapSession{db: db, conn: conn}, nil, nil
		},
		Caps: imap.CapSet{
			imap.CapIMAP4rev1: {}, imap.CapUIDPlus: {}, imap.CapMove: {}, imap.CapChildren: {}, imap.CapNamespace: {},
		},
		InsecureAuth: true,
	})
}

type imapSession struct {
	db       *store
	conn     *imapserver.Conn
	account        // Set by Login.
	selected *view // Set by Select.
	skipLook bool  // The Poll that follows this command need not look for changes.
}

func refusal(code imap.ResponseCode, text string) error {
	return &imap.Error{Type: imap.StatusResponseTypeNo, Code: code, Text: text}
}

var errReadOnly = refusal(imap.ResponseCodeCannot, "The folder is open for reading only")

func (s *imapSession) Login(address, password string) error {
	s.account = s.db.account(address)
	err := s.checkPassword(password)
	if err == errBadLogin {
		return imapserver.ErrAuthFailed
	}
	return err
}

func (s *imapSession) Close() error        { return nil }
func (s *imapSession) AppendLimit() uint32 { return maxMessageSize }

func (s *imapSession) Namespace() (*imap.NamespaceData, error) {
	return &imap.NamespaceData{Personal: []imap.NamespaceDescriptor{{Delim: '/'}}}, nil
}

// inspect reads the counter after the messages, so that it is above all their UIDs.
func (s *imapSession) inspect(name string) (v *view, f folder, err error) {
	if v, err = s.open(name); err == nil {
		err = s.read(func(tx *txn) error { return tx.Get(v.folder, &f) })
	}
	return v, f, err
}

func (s *imapSession) Status(name string, _ *imap.StatusOptions) (*imap.StatusData, error) {
	v, f, err := s.inspect(name)
	if err != nil {
		return nil, err
	}
	total := func(entries []*entry) (*uint32, *int64) {
		var size int64
		for _, e := range entries {
			size += int64(e.Size)
		}
		return new(uint32(len(entries))), &size
	}
	data := &imap.StatusData{Mailbox: name, UIDValidity: uint32(f.Validity), UIDNext: imap.UID(f.NextUID), NumRecent: new(uint32)}
	data.NumMessages, data.Size = total(v.entries)
	data.NumDeleted, data.DeletedStorage = total(filter(v.entries, deleted))
	data.NumUnseen, _ = total(filter(v.entries, unseen))
	return data, nil
}

func (s *imapSession) Select(name string, options *imap.SelectOptions) (*imap.SelectData, error) {
	v, f, err := s.inspect(name)
	if err != nil {
		return nil, err
	}
	s.selected, v.readOnly = v, options.ReadOnly
	data := &imap.SelectData{NumMessages: uint32(v.told), UIDValidity: uint32(f.Validity), UIDNext: imap.UID(f.NextUID)}
	all := message{Flags: []imap.Flag{imap.FlagSeen, imap.FlagAnswered, imap.FlagFlagged, imap.FlagDeleted, imap.FlagDraft}}
	for _, e := range slices.Backward(v.entries) {
		all.changeFlags(adding(e.Flags...))
		if unseen(e) {
			data.FirstUnseenSeqNum = e.number
		}
	}
	data.Flags = all.Flags
	if !v.readOnly {
		data.PermanentFlags = append(all.Flags, imap.FlagWildcard)
	}
	return data, nil
}

func (s *imapSession) Unselect() error {
	s.selected = nil
	return nil
}

func (s *imapSession) Poll(w *imapserver.UpdateWriter, mayRenumber bool) error {
	if s.selected == nil {
		return nil
	} else if s.skipLook {
		s.skipLook = false
	} else if err := s.selected.refresh(); err != nil {
		return err
	}
	return s.selected.tell(w, mayRenumber)
}

func (s *imapSession) Idle(w *imapserver.UpdateWriter, stop <-chan struct{}) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for changed := s.watch(ctx); ; {
		select {
		case <-stop:
			return nil
		case <-changed:
			if err := s.Poll(w, true); err != nil {
				s.conn.Bye("The mail store is out of reach") // Or the client would wait in vain.
				return err
			}
		}
	}
}

func (s *imapSession) Append(name string, r imap.LiteralReader, options *imap.AppendOptions) (*imap.AppendData, error) {
	raw := make([]byte, r.Size())
	if _, err := io.ReadFull(r, raw); err != nil {
		return nil, err
	} else if len(raw) == 0 {
		return nil, refusal(imap.ResponseCodeCannot, "The message is empty")
	}
	key, err := s.folderKey(name, errNoTarget)
	if err != nil {
		return nil, err
	}
	m := newMessage(cmp.Or(options.Time, time.Now()))
	m.changeFlags(adding(options.Flags...))
	return s.append(key, m, raw)
}

func (s *imapSession) Store(_ *imapserver.FetchWriter, set imap.NumSet, change *imap.StoreFlags, _ *imap.StoreOptions) error {
	if s.selected.readOnly {
		return errReadOnly
	}
	return s.flagEntries(s.selected.pick(set), change)
}

func (s *imapSession) flagEntries(entries []*entry, change *imap.StoreFlags) error {
	if err := s.flag(keysOf(entries), change); err != nil {
		return err
	}
	// Poll then reports a silent change only if the outcome is not what the client expects.
	for _, e := range entries {
		e.changeFlags(change)
		e.flagged = e.flagged || !change.Silent
	}
	return nil
}

func (s *imapSession) Expunge(_ *imapserver.ExpungeWriter, uids *imap.UIDSet) error {
	if s.selected.readOnly {
		return errReadOnly
	} else if err := s.selected.refresh(); err != nil {
		return err
	}
	entries := s.selected.entries
	if uids != nil {
		entries = s.selected.pick(*uids)
	}
	return s.remove(keysOf(filter(entries, deleted)), func(m *message) bool { return !m.has(imap.FlagDeleted) })
}

func (s *imapSession) Copy(set imap.NumSet, name string) (*imap.CopyData, error) {
	return s.send(set, name, s.copy)
}

func (s *imapSession) Move(w *imapserver.MoveWriter, set imap.NumSet, name string) error {
	if s.selected.readOnly {
		return errReadOnly
	}
	data, err := s.send(set, name, s.move)
	if data == nil {
		return err
	}
	return w.WriteCopyData(data)
}

// send copies or moves messages to a folder. It returns no data if there were none.
func (s *imapSession) send(set imap.NumSet, name string, how func([]*datastore.Key, *datastore.Key) (imap.CopyData, error)) (*imap.CopyData, error) {
	target, err := s.folderKey(name, errNoTarget)
	if err != nil {
		return nil, err
	}
	data, err := how(keysOf(s.selected.pick(set)), target)
	if err != nil || len(data.DestUIDs) == 0 {
		return nil, err
	}
	return &data, nil
}
