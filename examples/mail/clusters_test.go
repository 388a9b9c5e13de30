// Mail in a whole cluster that has gone back to an earlier state.

package main

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

var loopback = regexp.MustCompile(`127\.0\.0\.1:\d+`)

// start runs a program until the test ends, and returns the addresses in its first line.
func start(t *testing.T, program string, arguments ...string) (addresses []string, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	process := child(ctx, program, arguments...)
	output := must(process.StdoutPipe())
	must(0, process.Start())
	stop = sync.OnceFunc(func() {
		cancel()
		process.Wait()
	})
	t.Cleanup(stop)
	return loopback.FindAllString(must(bufio.NewReader(output).ReadString('\n')), -1), stop
}

func storeAt(t *testing.T, address string) *store {
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials())))
	t.Cleanup(func() { conn.Close() })
	return &store{client: must(datastore.NewClient(t.Context(), demoProject, option.WithGRPCConn(conn)))}
}

// Bug 3055.
func TestAClusterThatGoesBackRepeatsNoUID(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"restore", "salvage", "import", "import elsewhere", "import beside new mail"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			goBackAndCompare(t, way)
		})
	}
}

func goBackAndCompare(t *testing.T, way string) {
	const address = "ada@example.com"
	dir, maildir, named := t.TempDir(), t.TempDir(), map[string]string{}
	data, backup, export := dir+"/first", "file://"+dir+"/backup", dir+"/export"
	var db *store
	stop := func() {}
	serve := func(arguments ...string) {
		var addresses []string
		stop()
		addresses, stop = start(t, quorateProgram, append([]string{"serve", "--listen=127.0.0.1:0", "--dir", data}, arguments...)...)
		db = storeAt(t, addresses[0])
	}
	operate := func(arguments ...string) { run(t, quorateProgram, append(arguments, "--dir", data)...) }
	deliver := func(subjects ...string) {
		for _, subject := range subjects {
			must(0, db.account(address).deliver(fmt.Appendf(nil, "Message-ID: <%s@example.com>\r\nSubject: %[1]s\r\n\r\nHello\r\n", subject)))
		}
	}
	look := func() (c *client, validity string) {
		c = loginAt(t, db, address)
		validity = c.do("STATUS INBOX (UIDVALIDITY)")[0]
		c.has("SELECT INBOX", "t OK")
		for uid, subject := range c.subjects() {
			if earlier := named[validity+uid]; earlier != "" && earlier != subject {
				t.Errorf("UID %s was %s, and is %s", uid, earlier, subject)
			}
			named[validity+uid] = subject
		}
		return c, validity
	}

	if serve(); way == "restore" {
		operate("backup", "start", "--to", backup)
		operate("backup", "wait")
	}
	must(0, db.account(address).register(running.Password))
	deliver("mistake", "stays")
	look()
	switch way {
	case "salvage":
		stop()
		run(t, "cp", "-a", data, dir+"/copy")
		serve()
	default:
		operate("export", "--project", demoProject, "--output", export)
	}
	moment := presentTime(db, address)
	deliver("newer")
	c, before := look()
	mbsyncAt(t, maildir, c.conn.RemoteAddr().String(), address)
	c.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	c.is("EXPUNGE", "* 1 EXPUNGE")
	mbsyncAt(t, maildir, c.conn.RemoteAddr().String(), address)

	want := []string{"latest", "mistake", "stays"}
	switch way {
	case "restore":
		operate("backup", "wait")
		data = dir + "/second"
		serve("--restore-from", backup, "--time", moment)
	case "salvage":
		stop()
		for _, file := range append(must(filepath.Glob(data+"/state/MANIFEST*")), data+"/state/FILES") {
			must(0, os.Remove(file))
		}
		operate("restore-store", "--from", dir+"/copy/state")
		serve()
	case "import":
		operate("import", "--project", demoProject, export)
		want = slices.Insert(want, 2, "newer")
	default:
		data = dir + "/second"
		if serve(); way == "import beside new mail" {
			must(0, db.account(address).register(running.Password))
			deliver("early")
			time.Sleep(time.Second) // Only the clock tells apart the folders of two clusters that share nothing.
			look()
			want = slices.Insert(want, 0, "early")
		}
		operate("import", "--project", demoProject, export)
	}
	deliver("latest")
	c, after := look()
	if (after == before) != (way == "import") {
		t.Errorf("%s became %s", before, after)
	} else if after != before {
		maildir = t.TempDir() // That is what mbsync asks its user for.
	}
	there, synced := slices.Sorted(maps.Values(c.subjects())), mbsyncAt(t, maildir, c.conn.RemoteAddr().String(), address)
	if !slices.Equal(there, want) || !slices.Equal(synced, want) {
		t.Errorf("the server has %v and mbsync %v, instead of %v", there, synced, want)
	}
	c.hasTheBytesOf(maildir)
}

func TestARestoredClusterSweepsTheBytesOfRemovedMail(t *testing.T) {
	t.Parallel()
	const address = "ada@example.com"
	dir := t.TempDir()
	backup := "file://" + dir + "/backup"
	start(t, quorateProgram, "serve", "--listen=127.0.0.1:0", "--dir", dir+"/first")
	run(t, quorateProgram, "backup", "start", "--to", backup, "--dir", dir+"/first")
	run(t, quorateProgram, "backup", "wait", "--dir", dir+"/first")
	addresses, _ := start(t, quorateProgram, "serve", "--listen=127.0.0.1:0", "--dir", dir+"/second", "--restore-from", backup)
	db := storeAt(t, addresses[0])
	a := db.account(address)
	must(0, a.register(running.Password))
	must(0, a.deliver([]byte(note)))
	c := loginAt(t, db, address)
	c.has("SELECT INBOX", "t OK")
	c.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	c.is("CLOSE")
	chunksAfterSweep := func(now time.Time) int {
		must(0, a.sweep(now))
		return must(db.client.Count(t.Context(), datastore.NewQuery("Chunk").Ancestor(a.root)))
	}
	if young, old := chunksAfterSweep(time.Now()), chunksAfterSweep(afterAnyImport()); young != 1 || old != 0 {
		t.Errorf("%d chunks are kept at first, and %d after a day", young, old)
	}
}
