// Asking what has changed, and being told when to ask (docs/watching.md).

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"time"

	"cloud.google.com/go/datastore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// changes are all that happened in a folder up to a version of its group, and perhaps some later
// things, which the next call repeats.
type changes struct {
	version  int64
	validity int64 // It is 0 if the folder is gone, or the group is unchanged.
	nextUID  int64 // No message below it is still to be shown.
	written  []*message
	deleted  []*datastore.Key
	complete bool // Every message that is not in written has been deleted.
}

// repairsPerLook ends a look beside an import that goes on putting mail back.
const repairsPerLook = 3

func (a account) changesSince(folderKey *datastore.Key, since int64) (c changes, err error) {
	for range repairsPerLook {
		var r repair
		err = a.withLedger(folderKey, func() (err error) {
			c, r, err = a.look(folderKey, since)
			return err
		})
		if err != nil || !r.isDue() {
			return c, err
		} else if err = r.carryOut(a, folderKey); err != nil && err != errNoTarget {
			return c, err
		}
		since, c.version = 0, 0
	}
	return c, nil
}

// look reads the folder and its ledger in turn. One transaction over both would be aborted by every delivery.
func (a account) look(folderKey *datastore.Key, since int64) (c changes, r repair, err error) {
	version, err := a.version()
	if err != nil || version == since {
		return changes{version: since}, r, err
	}
	if err := a.numberArrivals(folderKey); err != nil {
		return c, r, err
	}
	var count counter
	err = a.read(func(tx *txn) (err error) {
		c = changes{version: version, complete: since == 0}
		if count, err = readCounter(tx, folderKey); err != nil {
			return err
		}
		return c.read(tx, folderKey, since)
	})
	isDeleted := err == datastore.ErrNoSuchEntity
	if since != 0 && status.Code(err) == codes.OutOfRange { // The group has forgotten some deletions.
		return a.look(folderKey, 0)
	} else if err != nil && !isDeleted {
		return c, r, err
	}
	l, err := a.ledger(folderKey)
	if isDeleted && err == nil {
		if c.complete = true; l.isTrue {
			err = a.record(l, 0, c.gone(l, l.Bound))
		}
		return c, r, err
	} else if err != nil || !l.isTrue {
		return c, r, cmp.Or(err, errNoLedger)
	}
	r = repair{count.fit(l), c.hideStrays(l)}
	if c.validity, c.nextUID = count.Validity, count.NextUID; r.savesCounter {
		c.nextUID = 1 // Until it is saved, a transaction may still give a UID that is to be skipped.
	}
	for _, m := range c.written {
		c.nextUID = max(c.nextUID, m.Key.ID+1)
	}
	return c, r, a.record(l, 0, c.gone(l, c.nextUID))
}

func (c *changes) read(tx *txn, folderKey *datastore.Key, since int64) (err error) {
	written := datastore.NewQuery("Message").Ancestor(folderKey)
	if !c.complete {
		written = written.FilterField("__version__", ">", since)
		c.deleted, err = tx.query(deletedSince(folderKey, since), nil)
	}
	if err == nil {
		_, err = tx.query(written, &c.written)
	}
	if count := len(c.written); err == nil && c.complete {
		if c.written, err = withBytes(tx, folderKey.Parent, c.written); len(c.written) < count {
			c.version = 0 // The next look must see whether their bytes have come.
		}
	}
	return err
}

func deletedSince(folderKey *datastore.Key, version int64) *datastore.Query {
	return datastore.NewQuery("__deleted__").Ancestor(folderKey).FilterField("__version__", ">", version).KeysOnly()
}

type versioned struct {
	Version int64 `datastore:"__version__"`
}

// version rises with every commit in the user's group.
func (a account) version() (version int64, err error) {
	err = a.read(func(tx *txn) (err error) {
		version, err = groupVersion(tx, a.root)
		return err
	})
	return version, err
}

func groupVersion(tx *txn, root *datastore.Key) (int64, error) {
	var groups []versioned
	if _, err := tx.query(datastore.NewQuery("__entity_group__").Ancestor(root), &groups); err != nil || len(groups) == 0 {
		return 0, err
	}
	return groups[0].Version, nil
}

// watch signals at once, and then whenever the user's group has changed, until ctx ends.
func (a account) watch(ctx context.Context) <-chan struct{} {
	changed := make(chan struct{}, 1)
	go retry(ctx, func(error) bool { return true }, func() error {
		err := a.followWatch(ctx, changed)
		if ctx.Err() == nil {
			log.Printf("watching %s again after: %v", a.root.Name, err)
		}
		return err
	})
	return changed
}

// followWatch uses plain HTTP, because Google's client has no such call.
func (a account) followWatch(ctx context.Context, changed chan<- struct{}) error {
	const longestSilence = 20 * time.Second
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(longestSilence, cancel)
	defer silence.Stop()

	name, _ := json.Marshal(a.root.Name)
	groups := fmt.Appendf(nil, `{"groups": [{"key": {"path": [{"kind": "User", "name": %s}]}}]}`, name)
	url := fmt.Sprintf("http://%s/v1/projects/%s:watch", a.gateway, a.project)
	request, err := http.NewRequestWithContext(ctx, "POST", url, bytes.NewReader(groups))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := json.NewDecoder(response.Body); ; silence.Reset(longestSilence) {
		var line struct {
			Changes []json.RawMessage
			Error   json.RawMessage
		}
		if err := lines.Decode(&line); err != nil {
			return err
		} else if line.Error != nil {
			return fmt.Errorf("%s", line.Error)
		} else if len(line.Changes) > 0 && len(changed) == 0 {
			changed <- struct{}{}
		}
	}
}
