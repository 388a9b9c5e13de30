// A ledger outlasts the month for which its group remembers deletions.

package main

import (
	"path/filepath"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestAMonthChangesOnlyTheValidityOfAFolderThatWasPutBack(t *testing.T) {
	t.Parallel()
	const quiet, restored = "ada@example.com", "bob@example.com"
	dir := t.TempDir()
	data, export := dir+"/data", dir+"/export"
	serve := func(environment ...string) (*store, func()) {
		addresses, stop := start(t, "env", append(environment, quorateProgram, "serve", "--listen=127.0.0.1:0", "--dir", data)...)
		return storeAt(t, addresses[0]), stop
	}
	validity := func(db *store, address string) string {
		return loginAt(t, db, address).do("STATUS INBOX (UIDVALIDITY)")[0]
	}
	library := append(must(filepath.Glob("/usr/lib/*/faketime/libfaketimeMT.so.1")), must(filepath.Glob("/usr/lib*/faketime/libfaketimeMT.so.1"))...)
	db, stop := serve("LD_PRELOAD="+library[0], "FAKETIME=-40d", "FAKETIME_DONT_FAKE_MONOTONIC=1")
	before := map[string]string{}
	for _, address := range []string{quiet, restored} {
		must(0, db.account(address).register(running.Password))
		must(0, db.account(address).deliver([]byte(note)))
		before[address] = validity(db, address)
	}
	ledger := `Ledger/"` + restored + `:INBOX"`
	run(t, quorateProgram, "export", "--project", demoProject, "--output", export, "--dir", data, ledger)
	for _, address := range []string{quiet, restored} {
		a := db.account(address)
		must(0, a.record(must(a.ledger(a.inbox())), 5000, nil))
	}
	a := db.account(restored)
	later := must(a.ledger(a.inbox()))
	must(0, db.client.DeleteMulti(t.Context(), append(later.stored, later.seals...)))
	run(t, quorateProgram, "import", "--project", demoProject, "--dir", data, export)
	stop()

	db, _ = serve("QUORATE_TEST_TIDY_AT_ONCE=1")
	for _, address := range []string{quiet, restored} {
		inbox := db.account(address).inbox()
		for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(100 * time.Millisecond) {
			err := db.read(func(tx *txn) error {
				l, err := readLedger(tx, inbox)
				if err == nil {
					_, err = tx.query(deletedSince(ledgerKey(inbox), l.Follows), nil)
				}
				return err
			})
			if status.Code(err) == codes.OutOfRange {
				break
			} else if time.Now().After(deadline) {
				t.Fatal("the group still remembers its deletions:", err)
			}
		}
		if after := validity(db, address); (after == before[address]) != (address == quiet) {
			t.Errorf("for %s, %s became %s", address, before[address], after)
		}
	}
}
