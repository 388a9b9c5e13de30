package main

import (
	"context"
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
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestMailFromOneRegionWakesAnIdleClientInAnother(t *testing.T) {
	t.Parallel()
	idler := login(t, euEast, running.User)
	idler.has("SELECT INBOX", "* 0 EXISTS")
	idler.idle()
	// The look with which IDLE begins might find the first message. Only the watch can find the second.
	for n, region := range []int{usWest, usEast} {
		run(t, "swaks", "--server", running.Servers[region].SMTP, "--helo", "localhost", "--from", otherUser, "--to", running.User,
			"--auth", "PLAIN", "--auth-user", otherUser, "--auth-password", running.Password)
		idler.await(fmt.Sprintf("* %d EXISTS", n+1))
	}
	other := login(t, usCentral, running.User)
	other.has("SELECT INBOX", "* 2 EXISTS")
	other.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	idler.await(`* 1 FETCH (UID 1 FLAGS (\Deleted))`)
	other.is("CLOSE")
	idler.await("* 1 EXPUNGE")
}

var uidAndSubject = regexp.MustCompile(`(?s)UID (\d+) .*Subject: (\S+)`)

// subjects maps each UID in the selected folder to its message's subject.
func (c *client) subjects() map[string]string {
	c.has("NOOP", "t OK")
	found := map[string]string{}
	for _, response := range c.do("UID FETCH 1:* BODY.PEEK[]") {
		if match := uidAndSubject.FindStringSubmatch(response); match != nil {
			if found[match[1]] != "" {
				c.t.Errorf("two messages have the UID %s", match[1])
			}
			found[match[1]] = match[2]
		}
	}
	return found
}

// mbsync brings a Maildir up to date from a region, and returns its subjects. It fails if UIDVALIDITY has changed.
func mbsync(t *testing.T, dir string, region int, address string) []string {
	return mbsyncAt(t, dir, running.Servers[region].IMAP, address)
}

func mbsyncAt(t *testing.T, dir, server, address string) (subjects []string) {
	host, port, _ := strings.Cut(server, ":")
	configuration := fmt.Sprintf("FSync no\n\nIMAPStore far\nHost %s\nPort %s\nUser %s\nPass %s\nSSLType None\nAuthMechs LOGIN\nTimeout 0\n\n"+
		"MaildirStore near\nInbox %s/inbox\n\nChannel mail\nFar :far:\nNear :near:\nCreate Near\nExpunge Near\nSyncState *\n",
		host, port, address, running.Password, dir)
	must(0, os.WriteFile(dir+"/mbsyncrc", []byte(configuration), 0o600))
	run(t, "mbsync", "-c", dir+"/mbsyncrc", "mail")
	for _, file := range must(filepath.Glob(dir + "/inbox/*/*")) {
		_, rest, _ := strings.Cut(string(must(os.ReadFile(file))), "Subject: ")
		subjects = append(subjects, strings.Fields(rest)[0])
	}
	slices.Sort(subjects)
	return subjects
}

// This test is not parallel, so the others wait until the region is back.
func TestAcceptedMailIsThereOnceThoughARegionGoesDark(t *testing.T) {
	address, maildir := newUser(t), t.TempDir()
	var accepted sync.Map
	var counts [5]atomic.Int32
	var senders sync.WaitGroup
	sending, stop := context.WithCancel(t.Context())
	defer senders.Wait()
	defer stop()
	for sender := range 3 * len(counts) {
		senders.Go(func() {
			for n, region := 0, sender%len(counts); sending.Err() == nil; n++ {
				subject := fmt.Sprintf("%d-%d", sender, n)
				if send(region, "Subject: "+subject+"\r\n\r\nHello\r\n", address) == nil {
					accepted.Store(subject, true)
					counts[region].Add(1)
				}
			}
		})
	}
	var readers []*client
	for region := range counts {
		readers = append(readers, login(t, region, address))
		readers[region].has("SELECT INBOX", "t OK")
	}
	// These two compete to number the arrivals, so the fault meets such transactions too.
	idlers := []*client{login(t, usEast, address), login(t, euWest, address)}
	for _, idler := range idlers {
		idler.has("SELECT INBOX", "t OK")
		idler.idle()
	}

	known := map[string]string{}
	look := func(region int) {
		now := readers[region].subjects()
		for uid, subject := range known {
			if now[uid] != subject {
				t.Fatalf("UID %s was %q, and is %q in region %d", uid, subject, now[uid], region)
			}
		}
		known = now
	}
	carryOn := func(regions ...int) {
		for _, region := range regions {
			for enough := counts[region].Load() + 40; counts[region].Load() < enough; {
				time.Sleep(10 * time.Millisecond)
			}
			look(region)
		}
	}
	senders.Go(func() {
		for sending.Err() == nil && !t.Failed() {
			mbsync(t, maildir, usWest, address)
		}
	})
	carryOn(usEast, euEast)
	run(t, quorateProgram, "fault", "--dir", demoData, "dark", "us-east")
	heal := func() { run(t, quorateProgram, "fault", "--dir", demoData, "heal") }
	defer heal()
	carryOn(euWest, usCentral, usWest, euEast)
	heal()
	carryOn(usEast, usWest)
	stop()
	senders.Wait()

	for region := range readers {
		look(region)
	}
	there := slices.Sorted(maps.Values(known))
	if distinct := slices.Compact(slices.Clone(there)); len(distinct) != len(there) {
		t.Errorf("%d messages are there twice", len(there)-len(distinct))
	}
	for subject := range accepted.Range {
		if !slices.Contains(there, subject.(string)) {
			t.Errorf("message %s was accepted, and is lost", subject)
		}
	}
	if synced := mbsync(t, maildir, usEast, address); !slices.Equal(synced, there) {
		t.Errorf("mbsync has %v, and the server %v", synced, there)
	}
	for _, idler := range idlers {
		idler.await(fmt.Sprintf("* %d EXISTS", len(there)))
	}
	t.Log(len(there), "messages")
}

func TestACommitWhoseAnswersAreLostAppliesOnce(t *testing.T) {
	t.Parallel()
	address, toLose := newUser(t), 2
	lose := func(ctx context.Context, method string, in, out any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := call(ctx, method, in, out, conn, options...)
		if err == nil && strings.HasSuffix(method, "/Commit") && toLose > 0 {
			toLose--
			return status.Error(codes.Unavailable, "the answer was lost")
		}
		return err
	}
	lossy := store{client: must(datastore.NewClient(t.Context(), demoProject, option.WithGRPCDialOption(grpc.WithChainUnaryInterceptor(lose))))}
	a := lossy.account(address)
	if data := must(a.append(a.inbox(), newMessage(time.Now()), []byte(note))); data.UID != 1 || toLose > 0 {
		t.Errorf("the UID is %d, and %d answers were not lost", data.UID, toLose)
	}
	login(t, usWest, address).is("STATUS INBOX (MESSAGES)", "* STATUS INBOX (MESSAGES 1)")
}
