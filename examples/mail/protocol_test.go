package main

import (
	"crypto/rand"
	"fmt"
	"net/smtp"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
)

const note = "Subject: Note\r\n\r\nHello\r\n"

// withNotes returns a new user, and a session that has selected an inbox with so many messages.
func withNotes(t *testing.T, count int) (string, *client) {
	t.Parallel()
	address := newUser(t)
	c := login(t, usEast, address)
	for n := range count {
		c.has(appending(inbox, note), fmt.Sprintf(" %d] APPEND completed", n+1))
	}
	c.has("SELECT inbox", fmt.Sprintf("* %d EXISTS", count))
	return address, c
}

func TestOnlyUsersGetMailAndOnlyTheirPasswordsWork(t *testing.T) {
	ada, _ := withNotes(t, 0)
	bob := newUser(t)
	for _, credentials := range []string{ada + " wrong", ada + ` ""`, "nobody@example.com " + running.Password, `"" ""`} {
		dial(t, usEast).has("LOGIN "+credentials, "t NO [AUTHENTICATIONFAILED]")
	}
	wrong := smtp.PlainAuth("", ada, "wrong", "127.0.0.1")
	refused(t, "535", smtp.SendMail(running.Servers[usEast].SMTP, wrong, ada, []string{bob}, []byte(note)))
	refused(t, "550", send(usEast, note, "somebody@example.org"))
	must(0, send(euWest, note, ada, bob, strings.ToUpper(ada)))
	for _, address := range []string{ada, bob} {
		login(t, usWest, address).is("STATUS INBOX (MESSAGES UIDNEXT UNSEEN)", "* STATUS INBOX (MESSAGES 1 UIDNEXT 2 UNSEEN 1)")
	}
}

func refused(t *testing.T, code string, err error) {
	t.Helper()
	if !strings.HasPrefix(fmt.Sprint(err), code) {
		t.Errorf("got %v, want %s", err, code)
	}
}

func TestSequenceNumbersChangeOnlyAsTheClientIsTold(t *testing.T) {
	address, here := withNotes(t, 4)
	there := login(t, euWest, address)
	there.has("SELECT INBOX", "[UNSEEN 1]")
	there.is(`STORE 1,3 +FLAGS (\Deleted)`, `* 1 FETCH (UID 1 FLAGS (\Deleted))`, `* 3 FETCH (UID 3 FLAGS (\Deleted))`)
	there.is("UID EXPUNGE 2:3", "* 3 EXPUNGE")
	there.is("EXPUNGE", "* 1 EXPUNGE")
	there.is(`STORE 2 FLAGS.SILENT ($Work)`)
	there.is(appending(inbox, note), "* 3 EXISTS")

	here.is("FETCH * UID", "* 4 FETCH (UID 4)", "* 5 EXISTS", "* 4 FETCH (UID 4 FLAGS ($Work))")
	here.is("SEARCH KEYWORD $work", "* SEARCH 4")
	here.has("FETCH 1 BODY[]", "t NO [EXPUNGEISSUED]")
	here.is("NOOP", "* 1 EXPUNGE", "* 2 EXPUNGE")
	here.is("UID FETCH 99:* FLAGS", "* 3 FETCH (UID 5 FLAGS ())")

	here.has("EXAMINE INBOX", "[READ-ONLY]")
	here.is("FETCH 1 BODY[TEXT]", "* 1 FETCH (BODY[TEXT] {7}Hello\r\n)")
	here.has(`STORE 1 +FLAGS (\Seen)`, "t NO")
	there.is("FETCH 1 BODY[]<9.4>", `* 1 FETCH (FLAGS (\Seen) BODY[]<9> {4}Note)`)
}

func TestFolders(t *testing.T) {
	_, c := withNotes(t, 3)
	c.has("COPY 1 Work", "t NO [TRYCREATE]")
	c.has(appending("Work", note), "t NO [TRYCREATE]")
	c.is("CREATE Work/")
	c.is("CREATE Work/Entw&APw-rfe")
	c.has("CREATE Work", "t NO [ALREADYEXISTS]")
	c.has("DELETE INBOX", "t NO")
	c.has("COPY 2:3 Work", " 2:3 1:2] COPY completed")
	c.is("UID COPY 99 Work")
	c.has("MOVE 2 Work/Entw&APw-rfe", " 2 1] COPY completed\n* 2 EXPUNGE\nt OK")
	c.has("RENAME Work INBOX", "t NO [ALREADYEXISTS]")
	c.is("RENAME Work Job")
	c.is(`LIST "" J*`, `* LIST (\HasChildren) "/" "Job"`, `* LIST (\HasNoChildren) "/" "Job/Entw&APw-rfe"`)
	c.is("SUBSCRIBE Job/Entw&APw-rfe")
	c.is(`LSUB "" J%`, `* LSUB (\HasChildren \Noselect) "/" "Job"`)
	c.is("STATUS Job (MESSAGES)", `* STATUS "Job" (MESSAGES 2)`)

	validity := c.do("STATUS Job (UIDVALIDITY)")[0]
	c.is("DELETE Job")
	c.is(`LIST "" J%`, `* LIST (\HasChildren \Noselect) "/" "Job"`)
	c.is("CREATE Job")
	if c.do("STATUS Job (UIDVALIDITY)")[0] == validity {
		t.Error("a new folder has its predecessor's", validity)
	}
	c.is("RENAME INBOX Old", "* 1 EXPUNGE", "* 1 EXPUNGE")
	c.has(appending(inbox, note), " 4] APPEND completed")
	c.has("SELECT Old", "* 2 EXISTS")
	c.has("FETCH 2 BODY[]", note) // It has outlived its copy.
}

func TestPartsAndSearch(t *testing.T) {
	_, c := withNotes(t, 1)
	letter := strings.ReplaceAll(`From: Ada <ada@example.com>
Date: Mon, 4 Jan 2021 10:00:00 +0100
Subject: =?utf-8?q?Gr=C3=BC=C3=9Fe?=
Content-Type: multipart/mixed; boundary=b

--b
Content-Type: text/plain; charset=iso-8859-1
Content-Transfer-Encoding: quoted-printable

Caf=E9
--b
Content-Type: application/pdf
Content-Transfer-Encoding: base64

JVBERg==
--b--
`, "\n", "\r\n")
	malformed := "Content-Type: multipart/mixed\r\nno header\r\n"
	c.is(appending(`INBOX (\Flagged) "05-Jan-2021 00:30:00 +0200"`, letter), "* 2 EXISTS")
	c.is(appending(inbox, malformed), "* 3 EXISTS")
	c.has("FETCH 2 (INTERNALDATE ENVELOPE BODYSTRUCTURE)", `5-Jan-2021 00:30:00 +0200"`, `("Ada" NIL "ada" "example.com")`, `("application" "pdf"`)
	c.is("FETCH 2 BODY.PEEK[2]<4.99>", "* 2 FETCH (BODY[2]<4> {4}Rg==)")
	c.has("FETCH 2 BODY.PEEK[HEADER.FIELDS (from)]", "}From: Ada <ada@example.com>\r\n\r\n)")
	c.has("FETCH 3 (ENVELOPE BODYSTRUCTURE BODY.PEEK[])", malformed, "t OK")
	for criteria, found := range map[string]string{
		"CHARSET UTF-8 SUBJECT {7}\r\ngrüße": " 2",
		"CHARSET UTF-8 BODY {5}\r\nCAFÉ":     " 2",
		"ON 5-Jan-2021 SENTON 4-Jan-2021":    " 2",
		"OR TEXT hello FLAGGED":              " 1 2",
		"NOT FROM ada NOT *":                 " 1",
		"LARGER 100 UID 2:*":                 " 2",
		"SEEN":                               "",
	} {
		c.is("SEARCH "+criteria, "* SEARCH"+found)
	}
}

// Bug 2636.
func TestMailWithoutAnEmptyLineHasAHeaderAndAText(t *testing.T) {
	address, c := withNotes(t, 0)
	if err := send(0, "Subject: Lunch\r\n at one\r\nSee you: Ada\r\n", address); err != nil {
		t.Fatal(err)
	}
	c.is("NOOP", "* 1 EXISTS")
	c.has("FETCH 1 BODY.PEEK[HEADER.FIELDS (subject)]", "}Subject: Lunch\r\n at one\r\n\r\n)")
	c.has("FETCH 1 BODY.PEEK[TEXT]", "}See you: Ada\r\n)")
	c.is("SEARCH SUBJECT lunch BODY ada", "* SEARCH 1")
}

// Bug 2636.
func TestThereIsOneInboxInAnySpelling(t *testing.T) {
	_, c := withNotes(t, 0)
	c.has("CREATE Inbox/Work", "t NO [CANNOT]")
	c.is("CREATE INBOX/Work")
	c.is(`LIST "" Inbox`, `* LIST (\HasChildren) "/" INBOX`)
}

func TestTheLargestMessage(t *testing.T) {
	address, c := withNotes(t, 0)
	var text strings.Builder
	for text.WriteString(note); text.Len() < maxMessageSize; {
		text.WriteString(rand.Text() + rand.Text() + "\r\n")
	}
	largest := text.String()[:maxMessageSize-3] + "x\r\n"
	refused(t, "552", send(usEast, "X"+largest, address))
	must(0, send(usWest, largest, address))
	c.is("NOOP", "* 1 EXISTS")
	c.has("FETCH 1 BODY[]", largest)
	c.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	c.is("CLOSE")
	checkEmpty(t, address)
}

func TestASessionCatchesUpOnMoreDeletionsThanTheGroupKeeps(t *testing.T) {
	address, c := withNotes(t, 1)
	for range 12 {
		c.has("COPY 1:* INBOX", "t OK")
	}
	behind := login(t, usWest, address)
	behind.has("SELECT INBOX", "* 4096 EXISTS")
	c.is(`STORE 2:* +FLAGS.SILENT (\Deleted)`)
	c.is("CLOSE")
	if expunged := len(behind.do("NOOP")) - 1; expunged != 4095 {
		t.Errorf("the session was told of %d deletions", expunged)
	}
	behind.is("FETCH 1:* BODY.PEEK[]", "* 1 FETCH (BODY[] {24}"+note+")")
	behind.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	behind.is("CLOSE")
	checkEmpty(t, address)
}

func afterAnyImport() time.Time { return time.Now().Add(longestImport + time.Minute) }

func checkEmpty(t *testing.T, address string) {
	t.Helper()
	must(0, db.account(address).sweep(afterAnyImport()))
	all := datastore.NewQuery("").Ancestor(db.account(address).root).KeysOnly()
	if keys := must(db.client.GetAll(t.Context(), all, nil)); len(keys) != 2 {
		t.Errorf("more than the user and the inbox is left: %v", keys)
	}
}
