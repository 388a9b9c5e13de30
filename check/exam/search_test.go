package exam_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// This file is how the stand-in runs the hostile project's queries.

// position is an entity's cursor, and sorts as the query does. It is empty if the entity lacks the order's property.
func position(entity *pb.Entity, query *pb.Query) string {
	rank := int64(0)
	if len(query.Order) > 0 {
		values := valuesOf(entity, query.Order[0].Property.Name)
		if len(values) == 0 {
			return ""
		}
		if rank = slices.Min(values); query.Order[0].Direction == pb.PropertyOrder_DESCENDING {
			rank = 999_999 - slices.Max(values)
		}
	}
	return fmt.Sprintf("%06d %06d", rank, entity.Key.Path[1].GetId())
}

func valuesOf(entity *pb.Entity, property string) []int64 {
	if property == "__key__" {
		return []int64{entity.Key.Path[1].GetId()}
	}
	return numbers(entity.Properties[property])
}

// numbers returns an integer, a key's id, or those of an array.
func numbers(value *pb.Value) (all []int64) {
	switch value := value.GetValueType().(type) {
	case *pb.Value_IntegerValue:
		return []int64{value.IntegerValue}
	case *pb.Value_KeyValue:
		return []int64{value.KeyValue.Path[1].GetId()}
	}
	for _, element := range value.GetArrayValue().GetValues() {
		all = append(all, element.GetIntegerValue())
	}
	return all
}

func (r replica) search(view version, query *pb.Query) (rows []*pb.Entity, err error) {
	start, end := string(query.StartCursor), string(query.EndCursor)
	if strings.Trim(start+end, "0123456789 ") != "" {
		return nil, status.Error(codes.InvalidArgument, "the cursor is damaged")
	}
	if r.bug == cursorsByReplica && r.first && start != "" && len(start) < len("000000 000000") {
		start += "9"
	}
	positions := map[*pb.Entity]string{}
	for _, entity := range view {
		at := position(entity, query)
		fails := func(filter *pb.Filter) bool { return !passes(entity, filter) }
		if (query.Kind == nil || entity.Key.Path[1].Kind == query.Kind[0].Name) && at != "" && (at > start || at == start && r.bug == cursorsRepeat) &&
			(end == "" || at <= end) && !slices.ContainsFunc(query.Filter.GetCompositeFilter().Filters[1:], fails) {
			rows, positions[entity] = append(rows, entity), at
		}
	}
	slices.SortFunc(rows, func(a, b *pb.Entity) int { return cmp.Compare(positions[a], positions[b]) })
	if rows = rows[min(len(rows), int(query.Offset)):]; query.Limit != nil {
		rows = rows[:min(len(rows), int(query.Limit.Value))]
	}
	return rows, nil
}

func passes(entity *pb.Entity, filter *pb.Filter) bool {
	if parts := filter.GetCompositeFilter(); parts != nil {
		either := parts.Op == pb.CompositeFilter_OR
		return slices.ContainsFunc(parts.Filters, func(part *pb.Filter) bool { return passes(entity, part) == either }) == either
	}
	condition := filter.GetPropertyFilter()
	bounds := numbers(condition.Value)
	return slices.ContainsFunc(valuesOf(entity, condition.Property.Name), func(n int64) bool {
		switch condition.Op {
		case pb.PropertyFilter_LESS_THAN_OR_EQUAL:
			return n <= bounds[0]
		case pb.PropertyFilter_GREATER_THAN:
			return n > bounds[0]
		case pb.PropertyFilter_GREATER_THAN_OR_EQUAL:
			return n >= bounds[0]
		}
		return slices.Contains(bounds, n) != (condition.Op == pb.PropertyFilter_NOT_IN)
	})
}
