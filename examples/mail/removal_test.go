// Removing mail leaves nothing behind.

package main

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"cloud.google.com/go/datastore"
	"cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Bug 3706. The messages only claim their size, which saves writing 600 MB five times.
func TestNoCommitDeletesMoreThanTheStoreAllows(t *testing.T) {
	address, _ := withNotes(t, 0)
	var chunks atomic.Int64
	counting := meddled(t, func(request, _ any) error {
		commit, _ := request.(*datastorepb.CommitRequest)
		if chunks.Add(int64(len(commit.GetMutations()))); len(commit.GetMutations())*chunkSize > 512<<20 {
			t.Errorf("a commit deletes %d entities", len(commit.GetMutations()))
		}
		return nil
	})
	c := loginAt(t, counting, address)
	a := db.account(address)
	trash := must(a.create("Trash"))
	for _, command := range []string{"EXPUNGE", "DELETE Trash"} {
		for range 24 {
			m := newMessage(time.Now())
			uid := must(a.append(trash, m, []byte(note))).UID
			m.Size = maxMessageSize
			must(db.client.PutMulti(t.Context(), m.chunkKeys(everything), make([]chunk, len(m.chunkKeys(everything)))))
			must(db.client.Put(t.Context(), must(a.ledger(trash)).key(int64(uid)), m))
		}
		c.has("SELECT Trash", "* 24 EXISTS")
		c.is(`STORE 1:* +FLAGS.SILENT (\Deleted)`)
		c.has(command, "t OK")
	}
	must(0, counting.account(address).sweep(afterAnyImport()))
	if chunks.Load() < 2*24*maxMessageSize/chunkSize {
		t.Error("not all chunks were deleted")
	}
	checkEmpty(t, address)
}

// failingAfter returns a store whose calls all fail once it has made so many commits that write.
func failingAfter(t *testing.T, commits int32) *store {
	var made atomic.Int32
	return meddled(t, func(request, _ any) error {
		if made.Load() >= commits {
			return status.Error(codes.Unauthenticated, "the token has been revoked")
		} else if writes(request) {
			made.Add(1)
		}
		return nil
	})
}

// Bug 3126.
func TestAnInterruptedDeleteCanBeFinished(t *testing.T) {
	address, c := withNotes(t, 0)
	c.is("CREATE Trash")
	c.has(appending("Trash", note), "t OK")
	if failingAfter(t, 1).account(address).Delete("Trash") == nil {
		t.Fatal("it was not interrupted")
	}
	c.is("DELETE Trash")
	checkEmpty(t, address)
}

// Bug 3126.
func TestASweepDeletesWhatAnOldUploadHasLeftUnlessAnImportHasWrittenIt(t *testing.T) {
	address, _ := withNotes(t, 0)
	a, large := db.account(address), strings.Repeat("x", 3*chunkSize)
	keys := func(kind string) []*datastore.Key {
		return must(db.client.GetAll(t.Context(), datastore.NewQuery(kind).Ancestor(a.root).KeysOnly(), nil))
	}
	for range 2 {
		if failingAfter(t, 2).account(address).deliver([]byte(large)) == nil {
			t.Fatal("it was not interrupted")
		}
	}
	uploads := keys("Upload")
	if len(uploads) != 2 {
		t.Fatal("nothing names the chunks", keys("Chunk"))
	}
	// Both are old, as in a restored store. An import has just written a chunk of the second again.
	for _, key := range uploads {
		var old message
		must(0, db.client.Get(t.Context(), key, &old))
		must(db.client.Put(t.Context(), key, &message{Body: old.Body, Size: old.Size}))
	}
	must(0, a.sweep(time.Now()))
	if len(keys("Upload")) != 2 {
		t.Fatal("an upload whose chunks were just written is gone")
	}
	imported := datastore.IDKey("Chunk", 2, datastore.NameKey("Body", uploads[1].Name, a.root))
	must(db.client.Put(t.Context(), imported, &chunk{[]byte("x")}))
	var version int64
	must(0, db.read(func(tx *txn) (err error) {
		version, err = groupVersion(tx, a.root)
		return err
	}))
	must(0, a.sweep(time.UnixMicro(version).Add(longestImport)))
	if left := keys("Upload"); len(left) != 1 || !left[0].Equal(uploads[1]) {
		t.Error("only the imported upload should be left:", left)
	}
	if left := keys("Chunk"); len(left) == 0 || left[0].Parent.Name != uploads[1].Name || left[len(left)-1].Parent.Name != uploads[1].Name {
		t.Error("only the imported upload should have chunks:", left)
	}
	must(0, db.client.DeleteMulti(t.Context(), keys("Chunk")))
	for login(t, usWest, address); len(keys("Upload")) > 0; {
		time.Sleep(20 * time.Millisecond)
	}
}

// Bug 5263. An import has yet to write a copy when the original is expunged, or when a sweep finds its leftover old enough.
func TestTheBytesOfACopyThatIsBeingImportedAreSpared(t *testing.T) {
	t.Run("an expunge", func(t *testing.T) { removeDuringImport(t, false) })
	t.Run("a sweep", func(t *testing.T) { removeDuringImport(t, true) })
}

func removeDuringImport(t *testing.T, wasExpungedLongAgo bool) {
	address, c := withNotes(t, 1)
	a := db.account(address)
	archive := must(a.create("Archive"))
	c.has("COPY 1 Archive", "t OK")
	c.is(`STORE 1 +FLAGS.SILENT (\Deleted)`)
	copied := must(a.changesSince(archive, 0)).written[0]
	must(0, db.client.Delete(t.Context(), copied.Key))
	c.is("CLOSE")
	now := time.Now()
	if wasExpungedLongAgo {
		now = time.UnixMicro(must(a.version()) + 1).Add(longestImport)
		must(db.client.Put(t.Context(), copied.chunkKeys(everything)[0], &chunk{[]byte(note)}))
	}
	must(0, a.sweep(now))
	must(db.client.Put(t.Context(), copied.Key, copied))
	must(0, a.sweep(afterAnyImport()))
	if len(must(a.open("Archive")).entries) != 1 {
		t.Error("the copy is hidden")
	}
}
