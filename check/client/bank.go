package client

import (
	"context"
	"maps"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/history"
)

// bankKind is the kind of a bank's cells of one name. No other bank has it, so a query of it needs no filter.
func bankKind(bank, name string) string { return name + "-" + bank }

// QueryBank runs scan over the items of all a bank's branches, without an ancestor.
func (v *View) QueryBank(scan history.Scan) history.Answer {
	v.Op.How += ", query without an ancestor"
	v.Op.Global = true
	return v.run(bankKind(v.Op.Group, history.ItemPrefix), scan)
}

// SumBank has the store add up a bank's balances.
func (v *View) SumBank() history.Answer {
	v.Op.How += ", sum without an ancestor"
	v.Op.Global = true
	sum := &pb.AggregationQuery_Aggregation_Sum{Property: &pb.PropertyReference{Name: valueProperty}}
	balances := query(bankKind(v.Op.Group, history.Balance), nil, history.Scan{Order: history.ByKey})
	request := &pb.RunAggregationQueryRequest{ProjectId: Project(v.Op.Group), ReadOptions: v.options(),
		QueryType: &pb.RunAggregationQueryRequest_AggregationQuery{AggregationQuery: &pb.AggregationQuery{
			QueryType:    &pb.AggregationQuery_NestedQuery{NestedQuery: balances},
			Aggregations: []*pb.AggregationQuery_Aggregation{{Alias: history.Total, Operator: &pb.AggregationQuery_Aggregation_Sum_{Sum: sum}}},
		}}}
	return v.Node.Call(v.Timeout, func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.RunAggregationQuery(ctx, request)
		if err != nil {
			return err
		}
		results := reply.GetBatch().GetAggregationResults()
		if len(results) != 1 || results[0].AggregateProperties[history.Total] == nil {
			return malformedf("A sum has the results %v.", results)
		}
		v.noteTime(nil)
		// A second sum must not hide a first one that was wrong.
		if v.Op.Reads[history.Total] == 0 {
			saw := history.Cells{}
			maps.Copy(saw, v.Op.Reads)
			v.Op.Reads, saw[history.Total] = saw, results[0].AggregateProperties[history.Total].GetIntegerValue()
		}
		return v.adopt(reply.Transaction)
	})
}
