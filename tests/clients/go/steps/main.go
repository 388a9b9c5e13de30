// Makes the calls of python/test_dropped_answers.py with Go's client, or with net/http alone.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"

	"cloud.google.com/go/datastore"
)

func post(method, body string) {
	url := fmt.Sprintf("http://%s/v1/projects/demo:%s", os.Getenv("DATASTORE_EMULATOR_HOST"), method)
	if reply, err := http.Post(url, "application/json", strings.NewReader(body)); err == nil {
		_, _ = io.Copy(io.Discard, reply.Body)
		reply.Body.Close()
	}
}

func main() {
	if os.Getenv("DATASTORE_EMULATOR_HOST") == "" {
		log.Fatal("the client would dial Google; use tests/clients/run")
	}
	if os.Args[1] == "net/http" {
		for _, commit := range os.Args[3:] {
			post("lookup", "{}")
			post("lookup", "{}")
			post("commit", commit)
		}
		return
	}
	ctx, box := context.Background(), datastore.NameKey("Box", os.Args[2], nil)
	client, err := datastore.NewClient(ctx, "demo")
	if err != nil {
		log.Fatal(err)
	}
	key := datastore.IncompleteKey("Message", box)
	numbered := func(number int64) any { return &datastore.PropertyList{{Name: "number", Value: number}} }
	for number := range int64(3) {
		_, _ = client.AllocateIDs(ctx, []*datastore.Key{key})
		_, _ = client.GetAll(ctx, datastore.NewQuery("Message").Ancestor(box).KeysOnly(), nil)
		_ = client.Get(ctx, box, &struct{}{})
		_, _ = client.Put(ctx, key, numbered(number))
		_, _ = client.RunInTransaction(ctx, func(tx *datastore.Transaction) error {
			_, err := tx.Put(key, numbered(100+number))
			return err
		})
		_, _ = client.RunInTransaction(ctx, func(*datastore.Transaction) error { return errors.New("roll back") })
	}
}
