// Mail that is malformed, cut short or hostile.

package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/textproto"
	"strings"
	"testing"
	"time"
)

// smtpTo returns a connection that has named its recipient.
func smtpTo(t *testing.T, address string) (*net.TCPConn, *textproto.Conn) {
	conn := must(net.Dial("tcp", running.Servers[usEast].SMTP))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	text := textproto.NewConn(conn)
	must(fmt.Fprintf(conn, "EHLO localhost\r\nMAIL FROM:<a@example.org>\r\nRCPT TO:<%s>\r\n", address))
	expect(t, text, 220, 250, 250, 250)
	return conn.(*net.TCPConn), text
}

func expect(t *testing.T, text *textproto.Conn, codes ...int) {
	t.Helper()
	for _, code := range codes {
		if _, _, err := text.ReadResponse(code); err != nil {
			t.Fatal(err)
		}
	}
}

// Bug 3703.
func TestOnlyAWholeMessageIsDelivered(t *testing.T) {
	address, c := withNotes(t, 0)
	for _, start := range []string{"BDAT 100 LAST\r\n", "BDAT 24\r\n", "DATA\r\n"} {
		conn, text := smtpTo(t, address)
		must(io.WriteString(conn, start+note))
		must(0, conn.CloseWrite())
		if said := string(must(io.ReadAll(text.R))); strings.Contains(said, "queued") {
			t.Errorf("%q: %s", start, said)
		}
	}
	c.is("NOOP")
	conn, text := smtpTo(t, address)
	must(io.WriteString(conn, "BDAT 24\r\n"+note+"BDAT 6 LAST\r\n.\r\nend"))
	expect(t, text, 250, 250)
	c.is("NOOP", "* 1 EXISTS")
	c.has("FETCH 1 BODY[]", note+".\r\nend)")
}

// Bug 3704.
func TestDataKeepsEveryMixOfDotsAndLineEnds(t *testing.T) {
	address, c := withNotes(t, 0)
	random := rand.New(rand.NewPCG(3704, 0))
	for n, end := range []string{"\r\r\n", "\r\r\r\n", "\n.\r\n", "\r\n.\r\n", "\r\n.\r\r\n"} {
		sent := note
		for range 2000 {
			sent += string(".\r\n\rx"[random.IntN(5)])
		}
		conn, text := smtpTo(t, address)
		must(io.WriteString(conn, "DATA\r\n"))
		expect(t, text, 354)
		for rest := strings.ReplaceAll(sent+end, "\r\n.", "\r\n..") + ".\r\nNOOP\r\n"; rest != ""; {
			rest = rest[must(io.WriteString(conn, rest[:min(len(rest), 1+random.IntN(1+n*n))])):]
		}
		expect(t, text, 250, 250)
		c.is("NOOP", fmt.Sprintf("* %d EXISTS", n+1))
		c.has("FETCH * BODY.PEEK[]", sent+end+")")
	}
}

func multipart(boundary string, parts ...string) string {
	return "Content-Type: multipart/mixed; boundary=" + boundary + "\r\n\r\n--" + boundary + "\r\n" +
		strings.Join(parts, "\r\n--"+boundary+"\r\n") + "\r\n--" + boundary + "--\r\n"
}

const enclosing = "Content-Type: message/rfc822\r\n\r\n"

// Bug 3705.
func TestAMessageBeyondTheLimitsIsOnePart(t *testing.T) {
	_, c := withNotes(t, 0)
	nested := note
	for level := range 33 {
		nested = multipart(fmt.Sprintf("b%03d", level), nested)
	}
	for _, text := range []string{
		strings.Repeat(enclosing, 33) + note,
		nested,
		multipart("b", append(strings.SplitAfter(strings.Repeat("\r\n", 10_000), "\n")[:10_000], note)...),
		multipart("b", strings.Repeat("A: b\r\n", 400_000)+note),
		strings.Repeat(enclosing, 31) + note + strings.Repeat("x", 6<<20),
	} {
		c.has(appending(inbox, text), "t OK")
		c.has("FETCH * (BODYSTRUCTURE BODY.PEEK[])", `BODYSTRUCTURE ("application" "octet-stream"`, text)
		c.has("FETCH * BODY.PEEK[1]", note)
	}
	c.has(appending(inbox, strings.Repeat(enclosing, 32)+note), "t OK")
	c.has("FETCH * BODYSTRUCTURE", `("text" "plain"`)
	c.is("SEARCH BODY hello", "* SEARCH 1 2 3 4 5 6")
}

// Bug 3705. This server would end if it needed more memory.
func TestHostileMailIsServedWithinAGigabyte(t *testing.T) {
	t.Parallel()
	addresses, _ := start(t, "prlimit", fmt.Sprint("--data=", 1<<30), "env", "GOMAXPROCS=2", mailProgram, "serve", "-gateway", db.gateway, "-smtp=0", "-imap=0")
	c := dialAt(t, addresses[1])
	c.has("LOGIN "+newUser(t)+" "+running.Password, "t OK")
	c.has("SELECT INBOX", "t OK")
	c.has("APPEND INBOX {4000000000}", "t NO [TOOBIG]")
	for _, text := range []string{
		strings.Repeat(enclosing, 20_000) + note,
		multipart("b", strings.Repeat("\r\n--b\r\n", 500_000)+note),
	} {
		c.has(appending(inbox, text), "t OK")
		c.has("FETCH * (ENVELOPE BODYSTRUCTURE BODY.PEEK[1.1] BODY.PEEK[])", `BODYSTRUCTURE ("application" "octet-stream"`, text)
	}
	c.is("SEARCH TEXT hello", "* SEARCH 1 2")
}

// Bug 3708.
func TestSearchAndFetchFindTextInOddMail(t *testing.T) {
	_, c := withNotes(t, 0)
	const needle = "\r\nneedle"
	for n, odd := range []struct{ text, key, section string }{
		{multipart("b", "Content-Type: text/plain; charset=unknown-8bit\r\n\r\nHello", needle), "BODY", "2"},
		{multipart("b", "Content-Transfer-Encoding: uuencode\r\n"+needle), "BODY", "1"},
		{multipart("b", "Content-Transfer-Encoding: base64\r\n"+needle+"!"), "TEXT", "1"},
		{multipart("b", "no header", needle), "BODY", "TEXT"},
		{multipart("=_b", needle), "BODY", "TEXT"},
		{"Content-Type: text/plain; charset\r\n" + needle, "BODY", "1"},
		{" a\r\nSubject: a\r\n" + needle, "BODY", "TEXT"},
		{"From ada@example.com Mon Jan  4 10:00:00 2021\nSubject: needle\n\nHello\n", "SUBJECT", "HEADER"},
		{strings.Repeat("X: "+strings.Repeat("x", 70)+"\r\n", 4000) + "Subject: needle\r\n\r\n", "SUBJECT", "HEADER"},
		{enclosing + "X: needle\r\nContent-Transfer-Encoding: base64\r\n\r\naGF5c3RhY2s=", "BODY haystack BODY", "1"},
	} {
		c.has(appending(inbox, odd.text), "t OK")
		c.is("SEARCH * "+odd.key+" needle", fmt.Sprint("* SEARCH ", n+1))
		c.has("FETCH * BODY.PEEK["+odd.section+"]", "needle")
	}
	c.is("SEARCH TEXT thread", "* SEARCH")
}

// Bug 4273.
func TestAHeaderEndsAfterTenThousandFields(t *testing.T) {
	_, c := withNotes(t, 0)
	c.has(appending(inbox, strings.Repeat("A: b\r\n", 10_000)+"Z: z\r\n\r\nHello"), "t OK")
	c.has("FETCH 1 BODY.PEEK[TEXT]", "}Z: z\r\n\r\nHello)")
}
