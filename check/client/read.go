package client

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/check/history"
)

// Mode is how a View reads.
type Mode string

// The modes. The last two are transactions.
const (
	Strong    Mode = "strong"
	Eventual  Mode = "eventual"
	ReadOnly  Mode = "read-only transaction"
	ReadWrite Mode = "transaction"
)

// View reads one group at one node, and adds all that it sees to Op.
type View struct {
	Node    *Node
	Mode    Mode
	Timeout time.Duration
	Op      *history.Op
	// Provisional says that what it sees means nothing until its transaction has committed.
	Provisional bool
	// Transaction is set by Begin, or else by a transaction's first read.
	Transaction []byte
}

func transactionOptions(mode Mode) *pb.TransactionOptions {
	if mode == ReadOnly {
		return &pb.TransactionOptions{Mode: &pb.TransactionOptions_ReadOnly_{ReadOnly: &pb.TransactionOptions_ReadOnly{}}}
	}
	return &pb.TransactionOptions{Mode: &pb.TransactionOptions_ReadWrite_{ReadWrite: &pb.TransactionOptions_ReadWrite{}}}
}

func (v *View) readTime() *timestamppb.Timestamp {
	return timestamppb.New(history.TimeOf(v.Op.ReadTime))
}

func (v *View) transactionOptions() *pb.TransactionOptions {
	options := transactionOptions(v.Mode)
	if v.Op.ReadTime != 0 {
		options.GetReadOnly().ReadTime = v.readTime()
	}
	return options
}

// noteTime records a reply's read_time, which speaks of that reply alone.
func (v *View) noteTime(at *timestamppb.Timestamp) {
	if v.Op.Replies++; v.Op.Replies == 1 && at != nil && !v.Provisional {
		v.Op.ReplyTime = history.VersionAt(at.AsTime())
	} else {
		v.Op.ReplyTime = 0
	}
}

func (v *View) options() *pb.ReadOptions {
	switch {
	case v.Mode == Strong && v.Op.ReadTime != 0:
		return &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_ReadTime{ReadTime: v.readTime()}}
	case v.Mode == Strong:
		return nil // The default.
	case v.Mode == Eventual:
		return &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_ReadConsistency_{ReadConsistency: pb.ReadOptions_EVENTUAL}}
	case v.Transaction != nil:
		return &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_Transaction{Transaction: v.Transaction}}
	}
	return &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_NewTransaction{NewTransaction: v.transactionOptions()}}
}

func (v *View) adopt(transaction []byte) error {
	if v.Transaction != nil || v.Mode == Strong || v.Mode == Eventual {
		return nil
	}
	if len(transaction) == 0 {
		return malformedf("A new transaction has no id.")
	}
	v.Transaction = transaction
	return nil
}

// Begin starts the transaction with a call of its own.
func (v *View) Begin() history.Answer {
	v.Op.How += ", begin"
	return v.Node.Call(v.Timeout, func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.BeginTransaction(ctx, &pb.BeginTransactionRequest{
			ProjectId: Project(v.Op.Group), TransactionOptions: v.transactionOptions()})
		if err != nil {
			return err
		}
		return v.adopt(reply.Transaction)
	})
}

// Lookup reads distinct cells by key, and follows deferred keys.
func (v *View) Lookup(cells []string) history.Answer {
	if v.Mode == ReadOnly || v.Mode == ReadWrite {
		v.Op.How += ", lookup " + strings.Join(cells, " ") // Which call saw what.
	}
	request := &pb.LookupRequest{ProjectId: Project(v.Op.Group), ReadOptions: v.options()}
	for _, cell := range cells {
		request.Keys = append(request.Keys, cellKey(v.Op.Group, cell))
	}
	return v.Node.Call(v.Timeout, func(ctx context.Context, api pb.DatastoreClient) error {
		whole := &pb.LookupResponse{}
		for len(request.Keys) > 0 {
			reply, err := api.Lookup(ctx, request)
			if err != nil {
				return err
			}
			if err := v.adopt(reply.Transaction); err != nil {
				return err
			}
			v.noteTime(reply.ReadTime)
			// The official clients ask for deferred keys with the same options, even if those begin a transaction.
			whole.Found, whole.Missing = append(whole.Found, reply.Found...), append(whole.Missing, reply.Missing...)
			request.Keys = reply.Deferred
		}
		return v.noteLookup(cells, whole)
	})
}

func (v *View) noteLookup(cells []string, reply *pb.LookupResponse) error {
	saw := history.Cells{}
	for _, result := range reply.Missing {
		cell, err := cellOf(v.Op.Group, result.GetEntity().GetKey())
		if err != nil {
			return err
		}
		saw[cell] = history.Absent
	}
	for _, result := range reply.Found {
		row, err := decode(v.Op.Group, result.GetEntity())
		if err != nil {
			return err
		}
		saw[row.Cell] = row.Value
		for _, id := range result.GetEntity().GetProperties()[logProperty].GetArrayValue().GetValues() {
			v.Op.Log = append(v.Op.Log, id.GetIntegerValue())
		}
		if name, branch := history.Split(row.Cell); name == history.Count && branch != "" {
			if v.Op.Logs == nil {
				v.Op.Logs = map[string][]int64{}
			}
			v.Op.Logs[branch], v.Op.Log = v.Op.Log, nil
		}
	}
	unanswered := func(cell string) bool { _, answered := saw[cell]; return !answered }
	if len(reply.Found)+len(reply.Missing) != len(cells) || slices.ContainsFunc(cells, unanswered) {
		return malformedf("A lookup of %v returned %s.", cells, saw)
	}
	for cell, earlier := range v.Op.Reads {
		if again, reread := saw[cell]; reread && again != earlier && v.Provisional {
			v.Op.Reads[cell] = history.Torn
		} else if reread && again != earlier {
			return malformedf("One transaction read %s as %d and then as %d.", cell, earlier, again)
		}
	}
	maps.Copy(saw, v.Op.Reads)
	v.Op.Reads = saw
	return nil
}

// Query runs scan through all its batches, and records it with its rows.
func (v *View) Query(scan history.Scan) history.Answer {
	v.Op.How += ", query"
	return v.run(itemKind, scan, keyFilter(pb.PropertyFilter_HAS_ANCESTOR, v.Op.Group))
}

// QueryGlobally does the same without an ancestor: over the range of the group's keys, or if wide, over the later
// groups too. Their items put this group's into different batches, and are checked but not recorded.
func (v *View) QueryGlobally(scan history.Scan, wide bool) history.Answer {
	v.Op.How += ", query without an ancestor"
	v.Op.Global = true
	from := keyFilter(pb.PropertyFilter_GREATER_THAN_OR_EQUAL, v.Op.Group)
	if wide {
		scan.Limit = 0
		return v.run(itemKind, scan, from)
	}
	return v.run(itemKind, scan, from, keyFilter(pb.PropertyFilter_LESS_THAN, v.Op.Group+" "))
}

func keyFilter(op pb.PropertyFilter_Operator, group string) *pb.Filter {
	return filter("__key__", op, &pb.Value{ValueType: &pb.Value_KeyValue{KeyValue: GroupKey(group)}})
}

func (v *View) run(kind string, scan history.Scan, keys ...*pb.Filter) history.Answer {
	isWide := v.Op.Global && len(keys) == 1
	request := &pb.RunQueryRequest{
		ProjectId:   Project(v.Op.Group),
		PartitionId: &pb.PartitionId{ProjectId: Project(v.Op.Group)},
		QueryType:   &pb.RunQueryRequest_Query{Query: query(kind, keys, scan)},
	}
	return v.Node.Call(v.Timeout, func(ctx context.Context, api pb.DatastoreClient) error {
		for rest := request.GetQuery(); rest != nil; {
			request.ReadOptions, request.QueryType = v.options(), &pb.RunQueryRequest_Query{Query: rest}
			reply, err := api.RunQuery(ctx, request)
			if err != nil {
				return err
			}
			if err := v.adopt(reply.Transaction); err != nil {
				return err
			}
			v.noteTime(reply.GetBatch().GetReadTime())
			for _, result := range reply.GetBatch().GetEntityResults() {
				group := v.Op.Group
				if path := result.GetEntity().GetKey().GetPath(); isWide && len(path) > 0 {
					group = max(group, path[0].GetName())
				}
				row, err := decode(group, result.GetEntity())
				if err != nil {
					return err
				}
				if group == v.Op.Group {
					scan.Rows = append(scan.Rows, row)
				}
			}
			rest = Rest(rest, reply.GetBatch())
		}
		v.Op.Scans = append(v.Op.Scans, scan)
		return nil
	})
}

// Rest returns the query that the official clients send after this batch, or nil if it was the last.
// It has no end cursor, because the Python client sends none.
func Rest(query *pb.Query, batch *pb.QueryResultBatch) *pb.Query {
	if batch.GetMoreResults() != pb.QueryResultBatch_NOT_FINISHED {
		return nil
	}
	rest := proto.CloneOf(query)
	rest.StartCursor, rest.EndCursor, rest.Offset = batch.EndCursor, nil, query.Offset-batch.SkippedResults
	if rest.Limit != nil {
		rest.Limit.Value -= int32(len(batch.EntityResults))
	}
	return rest
}

func query(kind string, filters []*pb.Filter, scan history.Scan) *pb.Query {
	if scan.Colour != 0 {
		filters = append(filters, filter(colourProperty, pb.PropertyFilter_EQUAL, integer(scan.Colour)))
	}
	q := &pb.Query{Kind: []*pb.KindExpression{{Name: kind}}}
	if len(filters) > 0 {
		q.Filter = &pb.Filter{FilterType: &pb.Filter_CompositeFilter{
			CompositeFilter: &pb.CompositeFilter{Op: pb.CompositeFilter_AND, Filters: filters}}}
	}
	if scan.Order != history.ByKey {
		direction := pb.PropertyOrder_ASCENDING
		if scan.Order == history.Descending {
			direction = pb.PropertyOrder_DESCENDING
		}
		q.Order = []*pb.PropertyOrder{{Property: &pb.PropertyReference{Name: valueProperty}, Direction: direction}}
	}
	if scan.Limit > 0 {
		q.Limit = wrapperspb.Int32(int32(scan.Limit))
	}
	return q
}

func filter(property string, op pb.PropertyFilter_Operator, value *pb.Value) *pb.Filter {
	return &pb.Filter{FilterType: &pb.Filter_PropertyFilter{PropertyFilter: &pb.PropertyFilter{
		Property: &pb.PropertyReference{Name: property}, Op: op, Value: value}}}
}
