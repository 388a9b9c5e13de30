package hostile

import (
	"fmt"
	"slices"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/client"
)

// This file has short ways to spell the API's messages.

type properties = map[string]*pb.Value

const keyProperty = "__key__"

func keyIn(group, kind string, id int64) *pb.Key {
	key := client.GroupKey(group)
	key.Path = append(key.Path, &pb.Key_PathElement{Kind: kind, IdType: &pb.Key_PathElement_Id{Id: id}})
	return key
}

func (t *Trial) key(kind string, id int64) *pb.Key { return keyIn(t.Group.Name, kind, id) }

func idOf(key *pb.Key) int64 {
	if path := key.GetPath(); len(path) == 2 {
		return path[1].GetId()
	}
	return 0
}

func nameOf(key *pb.Key) string {
	if path := key.GetPath(); len(path) == 2 {
		return fmt.Sprintf("%s/%s/%d", path[0].GetName(), path[1].Kind, path[1].GetId())
	}
	return key.String()
}

func sortedNames(keys []*pb.Key) (names []string) {
	for _, key := range keys {
		names = append(names, nameOf(key))
	}
	slices.Sort(names)
	return names
}

func integer(n int64) *pb.Value {
	return &pb.Value{ValueType: &pb.Value_IntegerValue{IntegerValue: n}}
}

func array(values []*pb.Value) *pb.Value {
	return &pb.Value{ValueType: &pb.Value_ArrayValue{ArrayValue: &pb.ArrayValue{Values: values}}}
}

// integers returns count consecutive integers.
func integers(first int64, count int) (values []*pb.Value) {
	for i := range count {
		values = append(values, integer(first+int64(i)))
	}
	return values
}

func unindexed(values []*pb.Value) []*pb.Value {
	for _, value := range values {
		value.ExcludeFromIndexes = true
	}
	return values
}

// padding is an unindexed value that takes little room on a disk that compresses.
func padding(size int, fill byte) *pb.Value {
	return &pb.Value{ValueType: &pb.Value_BlobValue{BlobValue: slices.Repeat([]byte{fill}, size)}, ExcludeFromIndexes: true}
}

func upsert(entity *pb.Entity) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_Upsert{Upsert: entity}}
}

func remove(key *pb.Key) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_Delete{Delete: key}}
}

func each[A, B any](from []A, convert func(A) B) (to []B) {
	for _, a := range from {
		to = append(to, convert(a))
	}
	return to
}

func where(property string, op pb.PropertyFilter_Operator, value *pb.Value) *pb.Filter {
	return &pb.Filter{FilterType: &pb.Filter_PropertyFilter{PropertyFilter: &pb.PropertyFilter{
		Property: &pb.PropertyReference{Name: property}, Op: op, Value: value}}}
}

func combine(op pb.CompositeFilter_Operator, filters ...*pb.Filter) *pb.Filter {
	return &pb.Filter{FilterType: &pb.Filter_CompositeFilter{CompositeFilter: &pb.CompositeFilter{Op: op, Filters: filters}}}
}

func keyValue(key *pb.Key) *pb.Value { return &pb.Value{ValueType: &pb.Value_KeyValue{KeyValue: key}} }

func orderBy(property string, descending bool) *pb.PropertyOrder {
	order := &pb.PropertyOrder{Property: &pb.PropertyReference{Name: property}, Direction: pb.PropertyOrder_ASCENDING}
	if descending {
		order.Direction = pb.PropertyOrder_DESCENDING
	}
	return order
}

// query asks for the entities of one kind in the trial's group that pass all the filters.
func (t *Trial) query(kind string, filters ...*pb.Filter) *pb.Query {
	return queryIn(t.Group.Name, kind, filters...)
}

func queryIn(group, kind string, filters ...*pb.Filter) *pb.Query {
	root := keyValue(client.GroupKey(group))
	all := append([]*pb.Filter{where(keyProperty, pb.PropertyFilter_HAS_ANCESTOR, root)}, filters...)
	return &pb.Query{
		Kind:   []*pb.KindExpression{{Name: kind}},
		Filter: combine(pb.CompositeFilter_AND, all...),
	}
}
