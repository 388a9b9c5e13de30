// Transactions that apply exactly once, whatever fails meanwhile.

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"cloud.google.com/go/datastore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// patience is how long a transaction is tried. Mail programs wait longer than that for an answer.
const patience = 90 * time.Second

type store struct {
	client           *datastore.Client
	gateway, project string
	offset           measuredOffset
}

func connect(gateway, project string) *store {
	// With this setting Google's client looks for no credentials. The gateway has them.
	os.Setenv("DATASTORE_EMULATOR_HOST", gateway)
	client, err := datastore.NewClient(context.Background(), project)
	if err != nil {
		log.Fatal(err)
	}
	return &store{client: client, gateway: gateway, project: project}
}

// A txn is one attempt at a transaction. It collects its writes for the commit.
type txn struct {
	*datastore.Transaction
	ctx    context.Context
	client *datastore.Client
	writes []*datastore.Mutation
}

// errInDoubt is the error of a commit that may have applied.
var errInDoubt = errors.New("the outcome of a commit is unknown")

// attempt runs work in new transactions until one is ended by finish, so work must begin afresh each time.
func (db *store) attempt(work func(*txn) error, finish func(*txn, error) error, options ...datastore.TransactionOption) error {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	// A gateway that has lost its list answers the reads of earlier transactions with UNKNOWN.
	curable := func(err error) bool {
		return aborted(err) || unavailable(err) || isOfStore(err) && status.Code(err) == codes.Unknown
	}
	return retry(ctx, curable, func() error {
		begun, err := db.client.NewTransaction(ctx, options...)
		if err != nil {
			return err
		}
		tx := &txn{Transaction: begun, ctx: ctx, client: db.client}
		if err = work(tx); isOfStore(err) {
			tx.Rollback()
			return err
		}
		return finish(tx, err)
	})
}

// transact commits what work writes, unless work objects. An objection is committed too, without any writes,
// because provisional reads mean nothing until then.
func (a account) transact(work func(*txn) error) error {
	return a.attempt(work, func(tx *txn, objection error) error {
		if objection == nil {
			_, objection = tx.Mutate(tx.writes...)
		}
		// A commit that got no answer may have applied, so work must not run again. The same commit
		// may be sent again, though: Quorate answers with its outcome, and applies it at most once.
		err := retry(tx.ctx, unavailable, func() error {
			_, err := tx.Commit()
			return err
		})
		if err == nil || aborted(err) || status.Code(err) == codes.InvalidArgument {
			return cmp.Or(err, objection)
		}
		return a.partway(true, fmt.Errorf("%w: %v", errInDoubt, err))
	})
}

// partway notes that a command has failed with err, if that is not nil, when a part of it may have applied.
func (a account) partway(hasApplied bool, err error) error {
	if hasApplied && err != nil && a.onDoubt != nil {
		a.onDoubt()
	}
	return err
}

// read shows work one state of the data, with every write that any region has acknowledged.
func (db *store) read(work func(*txn) error) error {
	return db.attempt(work, func(tx *txn, err error) error {
		tx.Commit() // What was read is true, even if this fails.
		return err
	}, datastore.ReadOnly)
}

// peek is a snapshot read, for what never changes. Unlike read, it waits for no write under way in the
// group and asks no other region. But it may lag, so if it returns nil, only read can tell the truth.
func peek[T any](db *store, key *datastore.Key) *T {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	var entity T
	query := datastore.NewQuery(key.Kind).Ancestor(key).Limit(1).EventualConsistency() // Get has no such option.
	if _, err := db.client.Run(ctx, query).Next(&entity); err != nil {
		return nil
	}
	return &entity
}

func retry(ctx context.Context, curable func(error) bool, attempt func() error) error {
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		if err := attempt(); !curable(err) || ctx.Err() != nil {
			return err
		}
		time.Sleep(rand.N(pause))
	}
}

func aborted(err error) bool {
	return errors.Is(err, datastore.ErrConcurrentTransaction) || status.Code(err) == codes.Aborted
}

func unavailable(err error) bool { return status.Code(err) == codes.Unavailable }

func isOfStore(err error) bool {
	_, is := status.FromError(err)
	return is && err != nil
}

func (tx *txn) put(key *datastore.Key, entity any) {
	tx.writes = append(tx.writes, datastore.NewUpsert(key, entity))
}

// putDated also sets the entity's Written to the time of the commit.
func (tx *txn) putDated(key *datastore.Key, entity any) {
	tx.writes = append(tx.writes, datastore.NewUpsert(key, entity).WithTransforms(datastore.SetToServerTime("Written")))
}

func (tx *txn) delete(keys ...*datastore.Key) {
	for _, key := range keys {
		tx.writes = append(tx.writes, datastore.NewDelete(key))
	}
}

func (tx *txn) query(query *datastore.Query, results any) ([]*datastore.Key, error) {
	return tx.client.GetAll(tx.ctx, query.Transaction(tx.Transaction), results)
}

// lookup returns an entity for each key, or nil where there is none.
func lookup[T any](tx *txn, keys []*datastore.Key) (all []*T, err error) {
	failed := func(err error) bool { return err != nil && err != datastore.ErrNoSuchEntity }
	for keys := range slices.Chunk(keys, 1000) {
		found := make([]*T, len(keys))
		err := tx.GetMulti(keys, found)
		if each, ok := err.(datastore.MultiError); err != nil && (!ok || slices.ContainsFunc(each, failed)) {
			return nil, err
		}
		all = append(all, found...)
	}
	return all, nil
}
