// A mailbox that an operator puts back, in each way of docs/backup.md.

package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
	"cloud.google.com/go/datastore/apiv1/datastorepb"
)

func operate(t *testing.T, arguments ...string) {
	t.Helper()
	if run(t, quorateProgram, append(arguments, "--dir", demoData)...); t.Failed() {
		t.FailNow()
	}
}

func presentTime(db *store, address string) string {
	return time.UnixMicro(must(db.account(address).version())).UTC().Format(time.RFC3339Nano)
}

// save notes the present state of a mailbox, and returns what puts it back in that way.
func save(t *testing.T, address, way string) func() {
	url, file, root := "file://"+demoData+"/backup", t.TempDir()+"/mailbox.jsonl", "User/"+address
	if !strings.HasPrefix(way, "--") {
		operate(t, "export", "--project", demoProject, "--output", file, root)
		return func() {
			if way == "delete and import" {
				operate(t, "delete", "--project", demoProject, "--recursive", root)
			}
			operate(t, "import", "--project", demoProject, file)
		}
	}
	moment := presentTime(db, address)
	return func() {
		operate(t, "backup", "wait")
		run(t, "env", "-C", t.TempDir(), must(filepath.Abs(quorateProgram)), "restore", "--dir", demoData,
			"--from", url, "--time", moment, "--group", root, "--project", demoProject, "--apply", way)
	}
}

var ofMbsync = regexp.MustCompile(`X-TUID: .*\n|\r`)

func (c *client) hasTheBytesOf(maildir string) {
	stored := ofMbsync.ReplaceAllString(strings.Join(c.do("FETCH 1:* BODY.PEEK[]"), ""), "")
	for _, file := range must(filepath.Glob(maildir + "/inbox/*/*")) {
		if text := ofMbsync.ReplaceAllString(string(must(os.ReadFile(file))), ""); !strings.Contains(stored, "}"+text+")") {
			c.t.Errorf("mbsync has %q", text)
		}
	}
}

// Bugs 3701, 3702, 4278 and 4582.
func TestAMailboxThatIsPutBackLosesNoMailAndRepeatsNoUID(t *testing.T) {
	t.Parallel()
	operate(t, "backup", "start", "--to", "file://"+demoData+"/backup")
	operate(t, "backup", "wait")
	for way, keepsNewer := range map[string]bool{"--keep-newer": true, "--discard-newer": false, "import": true, "delete and import": false} {
		for _, forgets := range []bool{false, true} {
			t.Run(fmt.Sprint(way, " ", forgets), func(t *testing.T) { putBackAndCompare(t, way, keepsNewer, forgets) })
		}
	}
}

// If the group forgets, it has more deletions after the operator's command than it can remember.
func putBackAndCompare(t *testing.T, way string, keepsNewer, forgets bool) {
	address, c := withNotes(t, 0)
	deliver := func(subjects ...string) {
		for _, subject := range subjects {
			must(0, send(usEast, "Subject: "+subject+"\r\n\r\nHello\r\n", address))
		}
	}
	named := map[string]string{}
	look := func(folder string) (validity string, subjects []string) {
		c = login(t, usEast, address)
		validity = c.do("STATUS " + folder + " (UIDVALIDITY)")[0]
		c.has("SELECT "+folder, "t OK")
		found := c.subjects()
		for uid, subject := range found {
			if earlier := named[validity+uid]; earlier != "" && earlier != subject {
				t.Errorf("UID %s was %s, and is %s", uid, earlier, subject)
			}
			named[validity+uid] = subject
		}
		return validity, slices.Sorted(maps.Values(found))
	}
	expunge := func(subject string) {
		for uid, other := range c.subjects() {
			if other == subject {
				c.has(`UID STORE `+uid+` +FLAGS (\Deleted)`, "t OK")
			}
		}
		c.has("EXPUNGE", "EXPUNGE\nt OK")
	}

	deliver("moved", "mistake", "stays")
	look(inbox)
	putBack, maildir := save(t, address, way), t.TempDir()
	c.is("CREATE Archive")
	c.has("UID MOVE 1 Archive", "t OK")
	deliver("newer", "spam")
	look(inbox)
	mbsync(t, maildir, usEast, address)
	expunge("mistake")
	expunge("spam")
	before, _ := look(inbox)
	mbsync(t, maildir, usEast, address)
	putBack()
	if forgets {
		forget(t, address)
	}
	login(t, usEast, address).has(appending(inbox, "Subject: appended\r\n\r\n"), "t OK")
	deliver("latest")

	want := []string{"appended", "latest", "mistake", "moved", "newer", "stays"}
	if !keepsNewer {
		want = slices.Delete(want, 4, 5)
	}
	after, there := look(inbox)
	if after != before {
		t.Errorf("%s became %s", before, after)
	}
	if synced := mbsync(t, maildir, usEast, address); !slices.Equal(there, want) || !slices.Equal(synced, want) {
		t.Errorf("the server has %v and mbsync %v, instead of %v", there, synced, want)
	}
	c.hasTheBytesOf(maildir)
	if expunge("moved"); keepsNewer {
		if _, archived := look("Archive"); !slices.Equal(archived, []string{"moved"}) {
			t.Error("the archive has", archived)
		}
	}
}

// Bug 3701.
func TestAnOpenSessionIsToldOfAMessageThatComesBack(t *testing.T) {
	address, c := withNotes(t, 2)
	putBack := save(t, address, "import")
	c.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	c.is("EXPUNGE", "* 1 EXPUNGE")
	putBack()
	c.is("NOOP", "* 2 EXISTS")
	c.is("FETCH 1:* UID", "* 1 FETCH (UID 2)", "* 2 FETCH (UID 3)")
}

// Bugs 4270 and 4584. Once the server has begun to look at the folder, a rival gets a UID, and an import takes the counter back.
func TestAnImportDuringAnAppendRepeatsNoUID(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{`\Seen`, `\Deleted`} {
		t.Run(flag[1:], func(t *testing.T) {
			address, rival := withNotes(t, 1)
			putBack := save(t, address, "import")
			meddle := sync.OnceFunc(func() {
				rival.has(appending(inbox, note), "t OK")
				rival.has("UID STORE 2 +FLAGS ("+flag+")", "t OK")
				rival.has("EXPUNGE", "t OK")
				putBack()
			})
			a := meddled(t, func(_, reply any) error {
				if _, is := reply.(*datastorepb.LookupResponse); is {
					meddle()
				}
				return nil
			}).account(address)
			if uid := must(a.append(a.inbox(), newMessage(time.Now()), []byte(note))).UID; uid != 3 {
				t.Error("its UID is", uid)
			}
		})
	}
}

// Bug 4583. Each commit of a repair is followed by another message that comes back.
func TestMailThatComesBackDuringARepairNeverShowsUnderItsOldUID(t *testing.T) {
	const count = 8
	address, c := withNotes(t, count)
	var saved []*message
	keys := must(db.client.GetAll(t.Context(), datastore.NewQuery("Message").Ancestor(db.account(address).inbox()), &saved))
	c.is("CREATE Archive")
	c.has("MOVE 1:* Archive", "t OK")
	var back atomic.Int32
	bringBack := func() {
		if n := back.Add(1); n <= count {
			must(db.client.Put(t.Context(), keys[n-1], saved[n-1]))
		}
	}
	bringBack()
	c = loginAt(t, meddled(t, func(request, _ any) error {
		if writes(request) {
			bringBack()
		}
		return nil
	}), address)
	c.has("SELECT INBOX", "t OK")
	for range count {
		c.has(fmt.Sprint("UID SEARCH UID 1:", count), "* SEARCH\n")
		c.has("NOOP", "t OK")
	}
	c.has("SELECT INBOX", fmt.Sprintf("* %d EXISTS", count))
}

// forget gives a user's group more deletions than it remembers.
func forget(t *testing.T, address string) {
	c := login(t, usEast, address)
	c.is("CREATE Many")
	c.has(appending("Many", note), "t OK")
	c.has("SELECT Many", "t OK")
	for range 12 {
		c.has("COPY 1:* Many", "t OK")
	}
	c.has("DELETE Many", "t OK")
}

// Bug 4276.
func TestAnUndatedFolderThatIsPutBackRepeatsNoUID(t *testing.T) {
	address, c := withNotes(t, 2)
	a, f := db.account(address), folder{}
	must(0, db.client.Get(t.Context(), a.inbox(), &f))
	c.is(`STORE 2 +FLAGS.SILENT (\Deleted)`)
	c.is("EXPUNGE", "* 2 EXPUNGE")
	forget(t, address)
	must(db.client.Put(t.Context(), a.inbox(), &struct{ Validity, NextUID int64 }{f.Validity, 2}))
	if data := must(a.append(a.inbox(), newMessage(time.Now()), []byte(note))); data.UID <= 2 || int64(data.UIDValidity) != f.Validity {
		t.Errorf("it has got %+v", data)
	}
}

// Bug 4271.
func TestACopyLeavesNoFalseCount(t *testing.T) {
	address, c := withNotes(t, 1)
	key, m := firstKey(address), message{}
	must(0, db.client.Get(t.Context(), key, &m))
	must(db.client.PutMulti(t.Context(), []*datastore.Key{key, m.Body}, []any{&message{Body: m.Body, Size: m.Size}, &struct{ Copies int }{1}}))
	c.has("COPY 1 INBOX", "t OK")
	if err := db.client.Get(t.Context(), m.Body, &datastore.PropertyList{}); err != datastore.ErrNoSuchEntity {
		t.Error("the count is still there:", err)
	}
	c.has("FETCH 2 BODY[]", note)
}

func firstKey(address string) *datastore.Key {
	a := db.account(address)
	return must(a.changesSince(a.inbox(), 0)).written[0].Key
}

// Bugs 4274 and 4584.
func TestAUserWhoIsMadeAgainTwiceGetsNoUsedUID(t *testing.T) {
	address, _ := withNotes(t, 1)
	a, putBack := db.account(address), save(t, address, "import")
	makeAgain := func() uint32 {
		operate(t, "delete", "--project", demoProject, "--recursive", "User/"+address)
		must(0, a.register(running.Password))
		return uint32(must(a.append(a.inbox(), newMessage(time.Now()), []byte(note))).UID)
	}
	first, c := makeAgain(), login(t, usEast, address)
	c.has("SELECT INBOX", "t OK")
	for range 10 {
		c.has("COPY 1:* INBOX", "t OK")
	}
	if second := makeAgain(); first == 1 || second < first+1<<10 {
		t.Errorf("the UIDs are %d and %d", first, second)
	}
	putBack()
	login(t, usEast, address).has("SELECT INBOX", "* 2 EXISTS")
}

// Bug 4903.
func TestAnUndatedFolderRepeatsNoUIDAfterALargeCopy(t *testing.T) {
	address, c := withNotes(t, 1)
	a, f := db.account(address), folder{}
	must(0, db.client.Get(t.Context(), a.inbox(), &f))
	putBack := func() uint32 {
		forget(t, address)
		must(db.client.Put(t.Context(), a.inbox(), &struct{ Validity, NextUID int64 }{f.Validity, 2}))
		return uint32(must(a.append(a.inbox(), newMessage(time.Now()), []byte(note))).UID)
	}
	first := putBack()
	for range 9 {
		c.has("NOOP", "t OK")
		c.has("COPY 1:* INBOX", "t OK")
	}
	c.has(`UID STORE 1:* +FLAGS.SILENT (\Deleted)`, "t OK")
	c.has("EXPUNGE", "t OK")
	if second := putBack(); second <= first+1022 {
		t.Errorf("the UIDs are %d and %d", first, second)
	}
}

// Bug 4278. The state that is put back is much older than any commit takes.
func TestALargeMailboxThatIsPutBackKeepsItsValidity(t *testing.T) {
	address, c := withNotes(t, 1)
	before, putBack := c.do("STATUS INBOX (UIDVALIDITY)")[0], save(t, address, "delete and import")
	aged := time.After(11 * time.Second)
	forget(t, address)
	<-aged
	putBack()
	c.is("STATUS INBOX (UIDVALIDITY)", before)
	c.is("UID SEARCH ALL", "* SEARCH 1")
}

// Bug 4275. That is what --discard-newer leaves of a message that is flagged meanwhile, and an import for a moment.
func TestAMessageIsListedOnlyWhileItHasItsBytes(t *testing.T) {
	address, c := withNotes(t, 1)
	var m message
	must(0, db.client.Get(t.Context(), firstKey(address), &m))
	for n, step := range [][2]string{{"SELECT INBOX", "* 0 EXISTS"}, {"UID FETCH 2 BODY.PEEK[HEADER]", "* 1 EXPUNGE"}} {
		must(0, db.client.DeleteMulti(t.Context(), m.chunkKeys(everything)))
		for peek[chunk](db, m.chunkKeys(everything)[0]) != nil {
			time.Sleep(20 * time.Millisecond)
		}
		c.has(step[0], step[1])
		must(db.client.Put(t.Context(), m.chunkKeys(everything)[0], &chunk{[]byte(note)}))
		c.is("NOOP", "* 1 EXISTS")
		c.has("FETCH 1 (UID BODY.PEEK[HEADER])", fmt.Sprint("UID ", n+2), "Subject")
	}
}

// No look follows a CLOSE, but the program knows that the message is gone.
func TestAMessageThatComesBackAfterACloseGetsANewUID(t *testing.T) {
	address, c := withNotes(t, 1)
	putBack := save(t, address, "import")
	c.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	c.is("CLOSE")
	putBack()
	c.has("SELECT INBOX", "t OK")
	c.is("UID SEARCH ALL", "* SEARCH 2")
}

func TestAFolderWithoutALedgerKeepsItsUIDs(t *testing.T) {
	t.Parallel()
	address := newUser(t)
	a := db.account(address)
	m := &message{Body: datastore.NameKey("Body", "old", a.root), Size: len(note), Date: time.Now()}
	const next = 3 << 29 // Far above where a new ledger would start if it overlooked the old counter.
	keys := []*datastore.Key{a.inbox(), datastore.IDKey("Message", 5, a.inbox()), m.chunkKeys(everything)[0]}
	must(db.client.PutMulti(t.Context(), keys, []any{&struct{ Validity, NextUID int64 }{7, next}, m, &chunk{[]byte(note)}}))
	operate(t, "delete", "--project", demoProject, "--recursive", `Ledger/"`+address+`:INBOX"`)
	uid, c := must(a.append(a.inbox(), newMessage(time.Now()), []byte(note))).UID, login(t, usEast, address)
	c.has("SELECT INBOX", "t OK")
	if c.is("UID SEARCH BODY hello", fmt.Sprint("* SEARCH 5 ", uid)); uid < next {
		t.Error("its UID is", uid)
	}
}

// Bug 4277. All that the server has written seems two minutes older than its version, as after a clock was set back.
func TestAFolderOpensWhileVersionsAreAheadOfTheClock(t *testing.T) {
	address, _ := withNotes(t, 1)
	var commits atomic.Int32
	c := loginAt(t, meddled(t, func(request, reply any) error {
		found, _ := reply.(*datastorepb.LookupResponse)
		for _, result := range found.GetFound() {
			if written := result.Entity.Properties["Written"].GetTimestampValue(); written != nil {
				written.Seconds -= 120
			}
		}
		if writes(request) && commits.Add(1) > 10 {
			return errors.New("the repair does not end")
		}
		return nil
	}), address)
	c.has("SELECT INBOX", "* 1 EXISTS", "t OK")
}
