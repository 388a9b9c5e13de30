package backend

import (
	"context"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const datastoreProject = "compare"

// datastore speaks Cloud Datastore v1 over plaintext gRPC. A group is an entity
// group: a root entity of kind Group that holds the counter, and children of
// kind Item.
type datastore struct {
	conn *grpc.ClientConn
	api  pb.DatastoreClient
}

// OpenDatastore is an Open.
func OpenDatastore(_ context.Context, endpoints []Endpoint) ([]Client, error) {
	var clients []Client
	for _, e := range endpoints {
		conn, err := e.grpc()
		if err != nil {
			return nil, err
		}
		clients = append(clients, &datastore{conn, pb.NewDatastoreClient(conn)})
	}
	return clients, nil
}

func (c *datastore) Read(ctx context.Context, group string) (int64, error) {
	t, err := c.lookup(ctx, group, &pb.ReadOptions{
		ConsistencyType: &pb.ReadOptions_ReadConsistency_{ReadConsistency: pb.ReadOptions_STRONG}})
	return t.Counter, err
}

func (c *datastore) Begin(ctx context.Context, group string) (Txn, error) {
	// Google's clients begin a transaction with a call of its own.
	begun, err := c.api.BeginTransaction(ctx, &pb.BeginTransactionRequest{ProjectId: datastoreProject})
	if err != nil {
		return Txn{}, err
	}
	t, err := c.lookup(ctx, group, &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_Transaction{Transaction: begun.Transaction}})
	t.handle = begun.Transaction
	return t, err
}

func (c *datastore) lookup(ctx context.Context, group string, opts *pb.ReadOptions) (Txn, error) {
	r, err := c.api.Lookup(ctx, &pb.LookupRequest{
		ProjectId: datastoreProject, ReadOptions: opts, Keys: []*pb.Key{rootKey(group)}})
	if err != nil {
		return Txn{}, err
	}
	if len(r.Deferred) > 0 {
		return Txn{}, status.Error(codes.Unavailable, "lookup deferred")
	}
	t := Txn{Group: group, handle: r.Transaction}
	if len(r.Found) > 0 {
		t.Counter = r.Found[0].GetEntity().GetProperties()["n"].GetIntegerValue()
	}
	return t, nil
}

func (c *datastore) Commit(ctx context.Context, t Txn, item Item) error {
	root := &pb.Entity{Key: rootKey(t.Group), Properties: map[string]*pb.Value{
		"n": {ValueType: &pb.Value_IntegerValue{IntegerValue: t.Counter + 1}, ExcludeFromIndexes: true}}}
	return c.commit(ctx, &pb.CommitRequest{
		TransactionSelector: &pb.CommitRequest_Transaction{Transaction: t.handle},
		Mutations: []*pb.Mutation{
			{Operation: &pb.Mutation_Upsert{Upsert: root}},
			{Operation: &pb.Mutation_Upsert{Upsert: itemEntity(t.Group, item)}},
		}})
}

func (c *datastore) Insert(ctx context.Context, group string, item Item) error {
	return c.commit(ctx, &pb.CommitRequest{
		TransactionSelector: &pb.CommitRequest_SingleUseTransaction{SingleUseTransaction: readWrite()},
		Mutations:           []*pb.Mutation{{Operation: &pb.Mutation_Insert{Insert: itemEntity(group, item)}}}})
}

func (c *datastore) commit(ctx context.Context, req *pb.CommitRequest) error {
	req.ProjectId, req.Mode = datastoreProject, pb.CommitRequest_TRANSACTIONAL
	_, err := c.api.Commit(ctx, req)
	switch status.Code(err) {
	case codes.Aborted:
		return ErrConflict
	case codes.AlreadyExists:
		return ErrExists
	}
	return err
}

// rollback is a courtesy: an abandoned transaction expires anyway.
func (c *datastore) rollback(handle []byte) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	c.api.Rollback(ctx, &pb.RollbackRequest{ProjectId: datastoreProject, Transaction: handle})
}

func (c *datastore) Dump(ctx context.Context, group string) (int64, []Item, error) {
	ctx = metadata.AppendToOutgoingContext(ctx, "x-quorate-keeps-transaction-ids", "true")
	t, err := c.lookup(ctx, group, &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_NewTransaction{
		NewTransaction: &pb.TransactionOptions{Mode: &pb.TransactionOptions_ReadOnly_{ReadOnly: &pb.TransactionOptions_ReadOnly{}}}}})
	if err != nil {
		return 0, nil, err
	}
	defer c.rollback(t.handle)
	query := &pb.Query{
		Kind: []*pb.KindExpression{{Name: "Item"}},
		Filter: &pb.Filter{FilterType: &pb.Filter_PropertyFilter{PropertyFilter: &pb.PropertyFilter{
			Property: &pb.PropertyReference{Name: "__key__"},
			Op:       pb.PropertyFilter_HAS_ANCESTOR,
			Value:    &pb.Value{ValueType: &pb.Value_KeyValue{KeyValue: rootKey(group)}},
		}}},
	}
	var items []Item
	for { // until the last page, or ctx's deadline
		r, err := c.api.RunQuery(ctx, &pb.RunQueryRequest{
			ProjectId:   datastoreProject,
			PartitionId: &pb.PartitionId{ProjectId: datastoreProject},
			ReadOptions: &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_Transaction{Transaction: t.handle}},
			QueryType:   &pb.RunQueryRequest_Query{Query: query},
		})
		if err != nil {
			return 0, nil, err
		}
		for _, found := range r.GetBatch().GetEntityResults() {
			path := found.GetEntity().GetKey().GetPath()
			items = append(items, Item{path[len(path)-1].GetName(), found.Entity.Properties["body"].GetBlobValue()})
		}
		if r.GetBatch().GetMoreResults() != pb.QueryResultBatch_NOT_FINISHED {
			return t.Counter, items, nil
		}
		query.StartCursor = r.Batch.EndCursor
	}
}

func (c *datastore) Close() { c.conn.Close() }

func readWrite() *pb.TransactionOptions {
	return &pb.TransactionOptions{Mode: &pb.TransactionOptions_ReadWrite_{ReadWrite: &pb.TransactionOptions_ReadWrite{}}}
}

func rootKey(group string) *pb.Key {
	return &pb.Key{
		PartitionId: &pb.PartitionId{ProjectId: datastoreProject},
		Path:        []*pb.Key_PathElement{{Kind: "Group", IdType: &pb.Key_PathElement_Name{Name: group}}},
	}
}

func itemEntity(group string, item Item) *pb.Entity {
	key := rootKey(group)
	key.Path = append(key.Path, &pb.Key_PathElement{Kind: "Item", IdType: &pb.Key_PathElement_Name{Name: item.ID}})
	return &pb.Entity{Key: key, Properties: map[string]*pb.Value{
		"body": {ValueType: &pb.Value_BlobValue{BlobValue: item.Body}, ExcludeFromIndexes: true}}}
}
