// An IMAP connection. go-imap parses the commands, and calls Poll after each to report its effects.

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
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
	// NO would tell the client that its command has left nothing behind.
	s.onDoubt = func() { s.conn.Bye("The mail store is out of reach, and the last command may have applied") }
	err := s.checkPassword(password)
	if err == errBadLogin {
		return imapserver.ErrAuthFailed
	} else if err == nil {
		go func() {
			if err := s.db.account(address).sweep(time.Now()); err != nil {
				log.Print("sweeping chunks: ", err)
			}
		}()
	}
	return err
}

func (s *imapSession) Close() error        { return nil }
func (s *imapSession) AppendLimit() uint32 { return maxMessageSize }

func (s *imapSession) Namespace() (*imap.NamespaceData, error) {
	return &imap.NamespaceData{Personal: []imap.NamespaceDescriptor{{Delim: '/'}}}, nil
}

func (s *imapSession) Status(name string, _ *imap.StatusOptions) (*imap.StatusData, error) {
	v, err := s.open(name)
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
	data := &imap.StatusData{Mailbox: name, UIDValidity: uint32(v.validity), UIDNext: imap.UID(v.nextUID), NumRecent: new(uint32)}
	data.NumMessages, data.Size = total(v.entries)
	data.NumDeleted, data.DeletedStorage = total(filter(v.entries, deleted))
	data.NumUnseen, _ = total(filter(v.entries, unseen))
	return data, nil
}

func (s *imapSession) Select(name string, options *imap.SelectOptions) (*imap.SelectData, error) {
	v, err := s.open(name)
	if err != nil {
		return nil, err
	}
	s.selected, v.readOnly = v, options.ReadOnly
	data := &imap.SelectData{NumMessages: uint32(v.told), UIDValidity: uint32(v.validity), UIDNext: imap.UID(v.nextUID)}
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

// refresh ends the connection if it fails. Otherwise go-imap would answer NO to a command that has applied,
// and a client in IDLE would wait in vain.
func (s *imapSession) refresh() error {
	err := s.selected.refresh()
	if err != nil {
		s.conn.Bye("The folder must be opened again")
	}
	return err
}

// announce tells the client of new mail before a command uses it. go-imap offers that only afterwards.
func (s *imapSession) announce() error {
	v, err := s.selected, s.refresh()
	if err == nil && v.told < len(v.entries) {
		v.told = len(v.entries)
		_, err = fmt.Fprintf(s.conn.NetConn(), "* %d EXISTS\r\n", v.told)
	}
	return err
}

// pick finds the messages of a set. The client may have a UID from another of its connections.
func (s *imapSession) pick(set imap.NumSet) ([]*entry, error) {
	if s.selected.reachesBeyond(set) {
		if err := s.announce(); err != nil {
			return nil, err
		}
	}
	return s.selected.pick(set), nil
}

func (s *imapSession) Poll(w *imapserver.UpdateWriter, mayRenumber bool) error {
	if s.selected == nil {
		return nil
	} else if s.skipLook {
		s.skipLook = false
	} else if err := s.refresh(); err != nil {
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
	entries, err := s.pick(set)
	return cmp.Or(err, s.flagEntries(entries, change))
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
	}
	err := s.refresh()
	entries := s.selected.entries
	if err == nil && uids != nil {
		entries, err = s.pick(*uids)
	}
	if err == nil {
		err = s.remove(messagesOf(filter(entries, deleted)), func(m *message) bool { return !m.has(imap.FlagDeleted) })
	}
	if err != nil {
		return err
	}
	return s.refresh() // This strikes their UIDs. No Poll follows a CLOSE.
}

func (s *imapSession) Copy(set imap.NumSet, name string) (*imap.CopyData, error) {
	return s.send(set, name, func(keys []*datastore.Key, to *datastore.Key) (imap.CopyData, error) {
		data, err := s.copy(keys, to)
		// A program may now delete the same set. Its "*" must not have come to mean mail that was not copied.
		s.skipLook = err == nil && !to.Equal(s.selected.folder)
		return data, err
	})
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
	entries, err := s.pick(set)
	if err != nil {
		return nil, err
	}
	data, err := how(keysOf(entries), target)
	if err != nil || len(data.DestUIDs) == 0 {
		return nil, err
	}
	return &data, nil
}
