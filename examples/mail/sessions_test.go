// What one connection sees of the others' commands, and of its own that fail.

package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
	"cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// meddled returns a store that passes each successful call to after, which may fail it.
func meddled(t *testing.T, after func(request, reply any) error) *store {
	intercept := func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := call(ctx, method, in, out, conn, options...); err != nil {
			return err
		}
		return after(in, out)
	}
	return &store{client: must(datastore.NewClient(t.Context(), demoProject, option.WithGRPCDialOption(grpc.WithChainUnaryInterceptor(intercept))))}
}

// loginAt logs in to a server of its own, which uses that store.
func loginAt(t *testing.T, db *store, address string) *client {
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), imapServer(db)
	go server.Serve(listener)
	t.Cleanup(func() { server.Close() })
	c := dialAt(t, listener.Addr().String())
	c.has("LOGIN "+address+" "+running.Password, "t OK")
	return c
}

func writes(request any) bool {
	commit, _ := request.(*datastorepb.CommitRequest)
	return len(commit.GetMutations()) > 0
}

// Bug 3700.
func TestAUIDFromAnotherConnectionIsFound(t *testing.T) {
	address, writer := withNotes(t, 0)
	writer.is("CREATE Archive")
	reader := login(t, usWest, address)
	reader.has("SELECT INBOX", "* 0 EXISTS")
	for n, step := range [][2]string{
		{"UID COPY 1 Archive", " 1 1] COPY completed"},
		{"UID FETCH 2 BODY.PEEK[]", note},
		{"UID SEARCH ALL", "* SEARCH 1 2 3"},
		{`UID STORE 4 +FLAGS (\Flagged)`, `* 4 FETCH (UID 4 FLAGS (\Flagged))`},
		{"UID FETCH 1:* UID", "* 5 FETCH (UID 5)"},
		{"UID COPY 6:* Archive", " 6 2] COPY completed"},
		{"UID MOVE 7 Archive", " 7 3] COPY completed"},
	} {
		writer.has(appending(inbox, note), "t OK")
		got := reader.do(step[0])
		if got[0] != fmt.Sprintf("* %d EXISTS", n+1) || !strings.Contains(strings.Join(got, "\n"), step[1]) {
			t.Errorf("%s: %q", step[0], got)
		}
	}
}

// Bug 3700.
func TestDeletingWhatWasCopiedSparesNewMail(t *testing.T) {
	address, c := withNotes(t, 1)
	c.is("CREATE Archive")
	must(0, send(usWest, note, address))
	c.has("UID COPY 1:* Archive", " 1 1] COPY completed")
	c.has(`UID STORE 1:* +FLAGS.SILENT (\Deleted)`, "t OK")
	c.has("EXPUNGE", "t OK")
	c.is("UID SEARCH ALL", "* SEARCH 2")
}

// Bug 3707. Mail is stored after each of the server's transactions.
func TestUIDNextFollowsTheLastMessageThatIsCounted(t *testing.T) {
	address, _ := withNotes(t, 0)
	c := loginAt(t, meddled(t, func(request, _ any) (err error) {
		if _, ends := request.(*datastorepb.CommitRequest); ends {
			a := db.account(address)
			_, err = a.append(a.inbox(), newMessage(time.Now()), []byte(note))
		}
		return err
	}), address)
	var count, next int
	must(fmt.Sscanf(c.do("STATUS INBOX (MESSAGES UIDNEXT)")[0], "* STATUS INBOX (MESSAGES %d UIDNEXT %d)", &count, &next))
	if count == 0 || next != count+1 {
		t.Errorf("%d messages, and UIDNEXT %d", count, next)
	}
}

// Bug 3709.
func TestACommandThatHasAppliedIsNeverToldNo(t *testing.T) {
	address, other := withNotes(t, 1)
	for n, command := range []string{"COPY 1 INBOX", "APPEND INBOX {1+}\r\nx", "COPY 1 INBOX", "APPEND INBOX {1+}\r\nx"} {
		var hasWritten atomic.Bool
		c := loginAt(t, meddled(t, func(request, _ any) error {
			// The commit's own answer is lost, or only those of the reads after it.
			if hasWritten.Load() || writes(request) && hasWritten.CompareAndSwap(false, true) && n < 2 {
				return status.Error(codes.Unauthenticated, "the token has been revoked")
			}
			return nil
		}), address)
		c.has("SELECT INBOX", "t OK")
		must(fmt.Fprintf(c.conn, "t %s\r\n", command))
		if got := c.line(); !strings.HasPrefix(got, "* BYE") || len(must(io.ReadAll(c.input))) > 0 {
			t.Errorf("%s: %s", command, got)
		}
		other.is("NOOP", fmt.Sprintf("* %d EXISTS", n+2))
	}
}

func TestACommandThatFailsBetweenItsTransactionsIsNeverToldNo(t *testing.T) {
	t.Parallel()
	for _, command := range []string{`STORE 1:* +FLAGS.SILENT (\Flagged)`, "MOVE 1:* Other", "DELETE Work", "FETCH 1 BODY[]", "RENAME INBOX Old"} {
		address := newUser(t)
		a, other := db.account(address), login(t, usEast, address)
		other.is("CREATE Work")
		other.is("CREATE Other")
		other.has(appending("Work", note), "t OK")
		other.has(appending(inbox, note), "t OK")
		other.has("SELECT Work", "t OK")
		for count := 1; count <= batchSize && strings.Contains(command, "*"); count *= 2 {
			other.has("COPY 1:* Work", "t OK")
		}
		other.has("STATUS INBOX (MESSAGES)", "t OK")
		must(a.ledger(must(a.folderKey("Other", errNoFolder))))
		var isArmed, hasWritten atomic.Bool
		c := loginAt(t, meddled(t, func(request, _ any) error {
			if hasWritten.Load() {
				return status.Error(codes.Unauthenticated, "the token has been revoked")
			}
			commit, _ := request.(*datastorepb.CommitRequest)
			hasWritten.Store(isArmed.Load() && slices.ContainsFunc(commit.GetMutations(), func(m *datastorepb.Mutation) bool {
				path := cmp.Or(m.GetUpsert().GetKey(), m.GetDelete()).GetPath()
				kind := path[len(path)-1].GetKind()
				return kind == "Message" || kind == "Folder" && strings.HasPrefix(command, "RENAME")
			}))
			return nil
		}), address)
		c.has("SELECT Work", "t OK")
		isArmed.Store(true)
		must(fmt.Fprintf(c.conn, "t %s\r\n", command))
		if got := c.line(); !strings.HasPrefix(got, "* BYE") {
			t.Errorf("%s: %s", command, got)
		}
	}
}

// A provisional read may lack a folder that exists. Only the commit tells.
func TestARefusalIsCheckedByACommit(t *testing.T) {
	address, _ := withNotes(t, 0)
	isStale := true
	stale := meddled(t, func(_, reply any) error {
		if found, is := reply.(*datastorepb.LookupResponse); is && isStale {
			found.Found, found.Missing = nil, found.Found
		} else if _, is := reply.(*datastorepb.CommitResponse); is && isStale {
			isStale = false
			return status.Error(codes.Aborted, "its reads were stale")
		}
		return nil
	})
	if err := stale.account(address).Subscribe(inbox); err != nil {
		t.Error(err)
	}
}
