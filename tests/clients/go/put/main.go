// Puts entities with incomplete keys until its input ends. See python/test_kills.py and python/test_copies.py.
package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"cloud.google.com/go/datastore"
)

func main() {
	if os.Getenv("DATASTORE_EMULATOR_HOST") == "" {
		log.Fatal("the client would dial Google; use tests/clients/run")
	}
	client, err := datastore.NewClient(context.Background(), "demo")
	if err != nil {
		log.Fatal(err)
	}
	var ended atomic.Bool
	var callers sync.WaitGroup
	for _, box := range os.Args[1:] {
		callers.Add(1)
		go func() {
			defer callers.Done()
			for number := 0; !ended.Load(); number++ {
				incomplete := datastore.IncompleteKey("Message", datastore.NameKey("Box", box, nil))
				if os.Getenv("NUMBERED") != "" {
					_, err := client.Put(context.Background(), incomplete, &datastore.PropertyList{{Name: "number", Value: int64(number)}})
					fmt.Println(box, number, cmp.Or[any](err, "OK"))
					continue
				}
				if os.Getenv("CANCELS") != "" {
					doomed, cancel := context.WithCancel(context.Background())
					time.AfterFunc(time.Duration(number%20)*50*time.Microsecond, cancel)
					_, _ = client.Put(doomed, incomplete, &struct{}{})
				}
				key, err := client.Put(context.Background(), incomplete, &struct{}{})
				if err != nil {
					log.Fatal(err)
				}
				fmt.Println(box, key.ID)
			}
		}()
	}
	io.Copy(io.Discard, os.Stdin)
	ended.Store(true)
	callers.Wait()
}
