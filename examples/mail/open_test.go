// Known issues. Each test asserts the right behaviour, and passes for as long as that is missing.

package main

import (
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
)

func knownIssue(t *testing.T, number int, isRight bool) {
	t.Helper()
	if isRight {
		t.Errorf("known issue %d no longer shows", number)
	}
}

// That is what a restore with --discard-newer leaves of a message that a session has flagged meanwhile.
func TestKnownIssue4275AListedMessageHasItsBytes(t *testing.T) {
	address, c := withNotes(t, 1)
	var m message
	must(0, db.client.Get(t.Context(), datastore.IDKey("Message", 1, db.account(address).inbox()), &m))
	must(0, db.client.DeleteMulti(t.Context(), m.chunkKeys(everything)))
	isListed := strings.Contains(strings.Join(c.do("SELECT INBOX"), ""), "* 1 EXISTS")
	knownIssue(t, 4275, !isListed || strings.Contains(strings.Join(c.do("UID FETCH 1 BODY.PEEK[]"), ""), "BODY[]"))
}

func TestKnownIssue4278AMailboxThatIsPutBackKeepsItsValidity(t *testing.T) {
	address, c := withNotes(t, 1)
	before, putBack := c.do("STATUS INBOX (UIDVALIDITY)")[0], save(t, address, "delete and import")
	time.Sleep(longestCommit + time.Second)
	forget(t, address)
	putBack()
	knownIssue(t, 4278, login(t, usEast, address).do("STATUS INBOX (UIDVALIDITY)")[0] == before)
}

func TestKnownIssue4582AStateIsSeenToBePutBackWhileVersionsAreAhead(t *testing.T) {
	knownIssue(t, 4582, isPutBack(time.Now().Add(-24*time.Hour), time.Now().Add(time.Minute)))
}

func TestKnownIssue4584AUserWhoIsMadeAgainTwiceGetsNoUsedUID(t *testing.T) {
	address, _ := withNotes(t, 1)
	a := db.account(address)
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
	knownIssue(t, 4584, makeAgain() >= first+1<<10)
}

func TestKnownIssue4903AnUndatedFolderRepeatsNoUIDAfterALargeCopy(t *testing.T) {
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
	knownIssue(t, 4903, putBack() > first+1000)
}
