// Asking what has changed, and being told when to ask (docs/watching.md).

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"net/http"
	"slices"
	"time"

	"cloud.google.com/go/datastore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// changes are all that happened in a folder up to a version of its group, and perhaps some later
// things, which the next call repeats.
type changes struct {
	version  int64
	folder   folder // As it was beside those messages. It has no key if it is gone, or the group is unchanged.
	written  []*message
	deleted  []*datastore.Key
	complete bool // Every message that is not in written has been deleted.
}

// repairsPerLook ends a look beside an import that goes on putting mail back.
const repairsPerLook = 3

func (a account) changesSince(folderKey *datastore.Key, since int64) (changes, error) {
	c, r, err := a.look(folderKey, since)
	for n := 0; n < repairsPerLook && err == nil && r.isDue(); n++ {
		if err = r.carryOut(a, folderKey); err == nil || err == errNoTarget {
			c, r, err = a.look(folderKey, 0)
		}
	}
	if len(r.renumbered) > 0 { // They stay hidden until the next look, which must see everything.
		hidden := map[int64]bool{}
		for _, key := range r.renumbered {
			hidden[key.ID] = true
		}
		c.version, c.written = 0, slices.DeleteFunc(c.written, func(m *message) bool { return hidden[m.Key.ID] })
	}
	return c, err
}

func (a account) look(folderKey *datastore.Key, since int64) (c changes, r repair, err error) {
	version, err := a.version()
	if err != nil || version == since {
		return changes{version: since}, r, err
	}
	if err := a.numberArrivals(folderKey); err != nil {
		return c, r, err
	}
	err = a.read(func(tx *txn) (err error) {
		c, r = changes{version: version, complete: since == 0}, repair{}
		if c.folder, r.savesFolder, err = trueFolder(tx, folderKey); err == datastore.ErrNoSuchEntity {
			c.complete = true
			return nil
		} else if err != nil {
			return err
		}
		written := datastore.NewQuery("Message").Ancestor(folderKey)
		if !c.complete {
			written = written.FilterField("__version__", ">", since)
			if c.deleted, err = tx.query(deletedSince(folderKey, since), nil); err != nil {
				return err
			}
		}
		if _, err = tx.query(written, &c.written); err == nil && c.complete {
			err = r.examine(tx, folderKey, c.written)
		}
		return err
	})
	if since != 0 && status.Code(err) == codes.OutOfRange { // The group has forgotten some deletions.
		return a.look(folderKey, 0)
	}
	return c, r, err
}

func deletedSince(folderKey *datastore.Key, version int64) *datastore.Query {
	return datastore.NewQuery("__deleted__").Ancestor(folderKey).FilterField("__version__", ">", version).KeysOnly()
}

type versioned struct {
	Version int64 `datastore:"__version__"`
}

// version rises with every commit in the user's group.
func (a account) version() (version int64, err error) {
	err = a.read(func(tx *txn) error {
		var groups []versioned
		_, err := tx.query(datastore.NewQuery("__entity_group__").Ancestor(a.root), &groups)
		if err == nil {
			version = groups[0].Version
		}
		return err
	})
	return version, err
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
