// Mail programs that go on running while an operator puts mail back.

package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
)

const ada = "ada@example.com"

// A node is a store of a test's own, which the test can replace by a restored one.
type node struct {
	account
	t            *testing.T
	data, backup string
	stop         func()
}

func newNode(t *testing.T) *node {
	n := &node{t: t, stop: func() {}}
	n.serve()
	must(0, n.register(running.Password))
	return n
}

func (n *node) serve(arguments ...string) {
	n.stop()
	n.data, n.backup = n.t.TempDir()+"/data", "file://"+n.t.TempDir()+"/backup"
	addresses, stop := start(n.t, quorateProgram, append([]string{"serve", "--listen=127.0.0.1:0", "--dir", n.data}, arguments...)...)
	n.account, n.stop = storeAt(n.t, addresses[0]).account(ada), stop
}

// save returns what restores the present state.
func (n *node) save() func() {
	run(n.t, quorateProgram, "backup", "start", "--to", n.backup, "--dir", n.data)
	for _, verb := range []string{"wait", "stop"} {
		run(n.t, quorateProgram, "backup", verb, "--dir", n.data)
	}
	backup := n.backup
	return func() { n.serve("--restore-from", backup) }
}

func letter(subject string) []byte {
	return fmt.Appendf(nil, "Message-ID: <%s@example.com>\r\nSubject: %[1]s\r\n\r\nHello\r\n", subject)
}

func (a account) inboxUIDs() (uids []int64) {
	for _, e := range must(a.open(inbox)).entries {
		uids = append(uids, e.Key.ID)
	}
	return uids
}

// Bug 5260. Nobody has opened the inbox at the restored time.
func TestARestoredInboxGetsHigherUIDs(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	must(0, n.deliver(letter("early")))
	restore := n.save()
	must(0, n.deliver(letter("lost")))
	before := n.inboxUIDs()
	restore()
	if after := n.inboxUIDs(); after[0] <= slices.Max(before) {
		t.Errorf("%v became %v", before, after)
	}
}

// restoreToBeforeTheUpgrade returns the UIDs of an old and a lost message, and then those of the old and a new one.
func restoreToBeforeTheUpgrade(t *testing.T) (before, after []int64) {
	n := newNode(t)
	run(t, quorateProgram, "delete", "--project", demoProject, "--recursive", `Ledger/"`+ada+`:INBOX"`, "--dir", n.data)
	m := &message{Body: datastore.NameKey("Body", "old", n.root), Size: len(note), Date: time.Now()}
	keys := []*datastore.Key{n.inbox(), datastore.IDKey("Message", 5, n.inbox()), m.chunkKeys(everything)[0]}
	must(n.client.PutMulti(t.Context(), keys, []any{&struct{ Validity, NextUID int64 }{7, 9}, m, &chunk{[]byte(note)}}))
	restore := n.save()
	must(0, n.deliver(letter("lost")))
	before = n.inboxUIDs()
	time.Sleep(3 * time.Second) // Only the clock tells the two upgrades apart.
	restore()
	must(0, n.deliver(letter("new")))
	return before, n.inboxUIDs()
}

// Bug 5260.
func TestNewMailGetsHigherUIDsAfterARestoreToBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	if before, after := restoreToBeforeTheUpgrade(t); after[1] <= before[1] {
		t.Errorf("%v became %v", before, after)
	}
}

// Bug 5261. Each backup is restored twice.
func TestUIDsRiseWithEveryRestore(t *testing.T) {
	t.Parallel()
	n, last := newNode(t), int64(0)
	must(0, n.deliver(letter("stays")))
	n.inboxUIDs()
	for range 3 {
		restore := n.save()
		for range 2 {
			restore()
			uid := n.inboxUIDs()[0]
			if uid <= last {
				t.Fatalf("%d became %d", last, uid)
			}
			last = uid
		}
	}
}

// Bug 5440. The other cluster has the user already, and so a ledger that knows nothing of the imported UIDs.
func TestAnInboxFromAnotherClusterGetsHigherUIDs(t *testing.T) {
	t.Parallel()
	n, export := newNode(t), t.TempDir()+"/export"
	must(0, n.deliver(letter("early")))
	n.inboxUIDs()
	run(t, quorateProgram, "export", "--project", demoProject, "--output", export, "--dir", n.data)
	must(0, n.deliver(letter("lost")))
	before := n.inboxUIDs()
	time.Sleep(time.Second) // Only the clock tells apart the folders of two clusters that share nothing.
	n = newNode(t)
	run(t, quorateProgram, "import", "--project", demoProject, export, "--dir", n.data)
	if after := n.inboxUIDs(); after[0] <= slices.Max(before) {
		t.Errorf("%v became %v", before, after)
	}
}

// Bug 5262. An import writes the user first, and the folders last.
func TestNoFolderIsReplacedDuringAnImport(t *testing.T) {
	address, c := withNotes(t, 1)
	c.is("CREATE Archive")
	c.is("UNSELECT")
	a, putBack := db.account(address), save(t, address, "import")
	var root user
	must(0, db.client.Get(t.Context(), a.root, &root))
	operate(t, "delete", "--project", demoProject, "--recursive", "User/"+address)
	c.has("CREATE INBOX", "t NO")
	must(db.client.Put(t.Context(), a.root, &root))
	c.is("CREATE Drafts")
	for _, command := range []string{"CREATE INBOX", "CREATE Archive", "RENAME Drafts INBOX"} {
		c.has(command, "t NO [ALREADYEXISTS]")
	}
	putBack()
	must(0, a.deliver(letter("new")))
	c.has("SELECT INBOX", "* 2 EXISTS")
	if list := strings.Join(c.do(`LIST "" *`), "\n"); strings.Contains(list, "Restored") {
		t.Error(list)
	}
}

func TestANameWhoseFolderNeverComesBackCanBeUsedAgain(t *testing.T) {
	t.Parallel()
	address := newUser(t)
	a, c := db.account(address), login(t, usEast, address)
	must(0, db.client.DeleteMulti(t.Context(), []*datastore.Key{must(a.create("Archive")), a.inbox()}))
	c.is("DELETE Archive")
	c.is("CREATE Archive")
	must(0, a.register(running.Password))
	c.has("SELECT INBOX", "t OK")
}

// Bug 5265.
func TestAMailboxThatIsPutBackRepeatsNoValidity(t *testing.T) {
	t.Parallel()
	address := newUser(t)
	a := db.account(address)
	validity := func(name string) int64 {
		must(a.create(name))
		return must(a.open(name)).validity
	}
	putBack := save(t, address, "delete and import")
	// That is what making many folders at once does, only more so.
	must(0, a.editUser(func(_ *txn, u *user) error {
		u.LastValidity = time.Now().Unix() + 1000
		return nil
	}))
	before := validity("Archive")
	putBack()
	if after := validity("Archive"); after <= before {
		t.Errorf("%d became %d", before, after)
	}
}

// Bug 5270.
func TestMailWaitsForAUserWhoIsBeingPutBack(t *testing.T) {
	address, c := withNotes(t, 0)
	operate(t, "delete", "--project", demoProject, "--recursive", "User/"+address)
	for peek[user](db, db.account(address).root) != nil {
		time.Sleep(20 * time.Millisecond)
	}
	if err := send(usEast, note, address); err == nil || !strings.HasPrefix(err.Error(), "451") {
		t.Error("the sender is told", err)
	}
	c.has("SELECT INBOX", "t NO [UNAVAILABLE]")
}

// knownIssue marks the assertion of an open bug, which is expected to fail (docs/testing.md).
func knownIssue(t *testing.T, isRight bool) {
	if isRight {
		t.Error("this known issue no longer shows")
	}
}

// mbsync stops only if the old message gets another UID.
func Test_known_issue_5271_a_restore_to_before_the_upgrade_gives_all_mail_other_uids(t *testing.T) {
	t.Parallel()
	before, after := restoreToBeforeTheUpgrade(t)
	knownIssue(t, after[0] != before[0])
}
