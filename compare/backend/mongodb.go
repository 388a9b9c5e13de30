package backend

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/readconcern"
)

const (
	mongoDatabase = "compare"
)

// mongodb has a client for each replica set. A group lives in the set of its home, where its counter is a document of
// `counters`, and its items are those of `items` whose ids begin with GROUP/.
type mongodb []*mongo.Client

func (c mongodb) set(group string) *mongo.Client { return c[Home(group)%len(c)] }

func (c mongodb) collection(group, name string, opts ...options.Lister[options.CollectionOptions]) *mongo.Collection {
	return c.set(group).Database(mongoDatabase).Collection(name, opts...)
}

func counterOf(ctx context.Context, counters *mongo.Collection, group string) (int64, error) {
	var counter struct{ N int64 }
	err := counters.FindOne(ctx, bson.M{"_id": group}).Decode(&counter)
	if errors.Is(err, mongo.ErrNoDocuments) {
		return 0, nil
	}
	return counter.N, err
}

func (c mongodb) Read(ctx context.Context, group string) (int64, error) {
	return counterOf(ctx, c.collection(group, "counters", options.Collection().SetReadConcern(readconcern.Linearizable())), group)
}

func (c mongodb) Begin(ctx context.Context, group string) (Txn, error) {
	session, err := c.set(group).StartSession()
	if err != nil {
		return Txn{}, err
	}
	t := Txn{Group: group, Provisional: true, session: session}
	if err = session.StartTransaction(options.Transaction().SetReadConcern(readconcern.Snapshot())); err == nil {
		t.Counter, err = counterOf(mongo.NewSessionContext(ctx, session), c.collection(group, "counters"), group)
	}
	if err != nil {
		session.EndSession(ctx)
	}
	return t, err
}

func (c mongodb) Commit(ctx context.Context, t Txn, item Item) error {
	defer t.session.EndSession(ctx)
	raise := mongo.NewClientUpdateOneModel().SetFilter(bson.M{"_id": t.Group}).
		SetUpdate(bson.M{"$set": bson.M{"n": t.Counter + 1}}).SetUpsert(true)
	_, err := c.set(t.Group).BulkWrite(mongo.NewSessionContext(ctx, t.session), []mongo.ClientBulkWrite{
		{Database: mongoDatabase, Collection: "counters", Model: raise},
		{Database: mongoDatabase, Collection: "items", Model: mongo.NewClientInsertOneModel().SetDocument(document(t.Group, item))},
	})
	if err != nil {
		// The transaction is never committed, whatever the error was.
		return fmt.Errorf("%w: %.60v", ErrConflict, err)
	}
	return t.session.CommitTransaction(ctx)
}

func (c mongodb) Insert(ctx context.Context, group string, item Item) error {
	_, err := c.collection(group, "items").InsertOne(ctx, document(group, item))
	if mongo.IsDuplicateKeyError(err) {
		return ErrExists
	}
	return err
}

type mongoItem struct {
	ID   string `bson:"_id"`
	Body []byte
}

func document(group string, item Item) mongoItem { return mongoItem{group + "/" + item.ID, item.Body} }

func (c mongodb) Dump(ctx context.Context, group string) (_ int64, items []Item, _ error) {
	t, err := c.Begin(ctx, group)
	if err != nil {
		return 0, nil, err
	}
	defer t.session.EndSession(ctx)
	ctx = mongo.NewSessionContext(ctx, t.session)
	cursor, err := c.collection(group, "items").Find(ctx, bson.M{"_id": bson.M{"$gt": group + "/", "$lt": group + "0"}})
	if err != nil {
		return 0, nil, err
	}
	var found []mongoItem
	if err := cursor.All(ctx, &found); err != nil {
		return 0, nil, err
	}
	for _, it := range found {
		items = append(items, Item{strings.TrimPrefix(it.ID, group+"/"), it.Body})
	}
	// Only a commit shows that a majority has the snapshot.
	return t.Counter, items, t.session.CommitTransaction(ctx)
}

func (c mongodb) Close() {
	for _, client := range c {
		client.Disconnect(context.Background())
	}
}
