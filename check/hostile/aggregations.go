package hostile

import (
	"context"
	"fmt"
	"math"
	"strings"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/history"
	"quorate/check/judge"
)

// measure is one aggregation: a count, or the sum or average of a property.
type measure struct{ operator, property string }

func (m measure) alias() string { return strings.TrimSuffix(m.operator+"_"+m.property, "_") }

// aggregations counts and sums notes at every node, one of which has an index for the search.
func aggregations(t *Trial) {
	t.loadNotes()
	ordered, unordered := t.newSearch(), search{condition: t.newCondition()}
	t.indexAtOneNode(ordered, unordered)
	several := []measure{{"count", ""}, {"sum", "credit"}, {"sum", "debit"}, {"avg", "credit"}, {"sum", "amount"}}
	for _, measures := range [][]measure{several, {{"sum", "amount"}}, {{"avg", "amount"}}} {
		// Without an order, only a limit that is never reached has a known effect.
		for _, limit := range []int{0, 1000} {
			unordered.limit = limit
			t.compareAggregates(unordered, measures)
		}
		ordered.limit, ordered.offset = pick(t, 0, 5, 1000), pick(t, 0, 3)
		t.compareAggregates(ordered, measures)
	}
}

func (t *Trial) compareAggregates(s search, measures []measure) {
	nodes, notes := t.nodes(), s.window(s.matches(t.notes))
	ops, answers := make([]*history.Op, len(nodes)), make([]properties, len(nodes))
	together(len(nodes), func(i int) { ops[i], answers[i] = t.aggregate(caller{node: nodes[i]}, s, measures) })
	var first *history.Op
	for i, op := range ops {
		if !succeeded(op) {
			continue
		}
		for _, m := range measures {
			want, tolerance := m.over(notes)
			if got := number(answers[i][m.alias()]); !(math.Abs(got-want) <= tolerance || math.IsNaN(got) && math.IsNaN(want)) {
				t.object(judge.ExactQueries, fmt.Sprintf("The query has %d results, and their %s is %v.", len(notes), m.alias(), want), op)
			}
		}
		if first == nil {
			first = op
		} else if op.Result != first.Result { // A result is printed with all its digits.
			t.object(judge.SameAnswers, "Two nodes gave different aggregates of notes that did not change.", first, op)
		}
	}
	t.need(true)
}

// over returns the measure's value, and how far rounding may move it. The average of nothing is NaN.
func (m measure) over(notes []note) (value, tolerance float64) {
	if m.operator == "count" {
		return float64(len(notes)), 0
	}
	count := 0.0
	for _, n := range notes {
		if term := map[string]float64{"credit": float64(n.credit), "debit": float64(n.debit), "revision": float64(n.revision), "amount": n.amount}[m.property]; term != 0 {
			value, tolerance, count = value+term, tolerance+math.Abs(term)*1e-12, count+1
		}
	}
	if m.operator == "avg" {
		return value / count, tolerance / count
	}
	return value, tolerance
}

// number returns an integer or a double, and NaN for anything else.
func number(value *pb.Value) float64 {
	switch value := value.GetValueType().(type) {
	case *pb.Value_IntegerValue:
		return float64(value.IntegerValue)
	case *pb.Value_DoubleValue:
		return value.DoubleValue
	}
	return math.NaN()
}

// aggregate returns the measures of a search's results by alias, or nil.
func (t *Trial) aggregate(c caller, s search, measures []measure) (op *history.Op, values properties) {
	query := &pb.AggregationQuery{QueryType: &pb.AggregationQuery_NestedQuery{NestedQuery: t.queryOf(s)}}
	for _, m := range measures {
		aggregation, property := &pb.AggregationQuery_Aggregation{Alias: m.alias()}, &pb.PropertyReference{Name: m.property}
		switch m.operator {
		case "count":
			aggregation.Operator = &pb.AggregationQuery_Aggregation_Count_{Count: &pb.AggregationQuery_Aggregation_Count{}}
		case "sum":
			aggregation.Operator = &pb.AggregationQuery_Aggregation_Sum_{Sum: &pb.AggregationQuery_Aggregation_Sum{Property: property}}
		default:
			aggregation.Operator = &pb.AggregationQuery_Aggregation_Avg_{Avg: &pb.AggregationQuery_Aggregation_Avg{Property: property}}
		}
		query.Aggregations = append(query.Aggregations, aggregation)
	}
	op = t.probe(c, "aggregation of "+s.String(), func(ctx context.Context, api pb.DatastoreClient) error {
		reply, err := api.RunAggregationQuery(ctx, &pb.RunAggregationQueryRequest{ProjectId: t.project(), ReadOptions: c.readOptions(),
			QueryType: &pb.RunAggregationQueryRequest_AggregationQuery{AggregationQuery: query}})
		if results := reply.GetBatch().GetAggregationResults(); len(results) == 1 {
			values = results[0].AggregateProperties
		}
		return err
	})
	if succeeded(op) {
		op.Result = strings.Join(each(measures, func(m measure) string { return fmt.Sprint(m.alias(), "=", number(values[m.alias()])) }), " ")
	}
	return op, values
}
