package client

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"

	"quorate/check/history"
)

// Each cell is an entity under its group's root. Items and counters are of
// different kinds, so that a query for items does not touch the log.
const (
	groupKind   = "Group"
	itemKind    = "Item"
	counterKind = "Counter"

	valueProperty  = "value"
	colourProperty = "colour"
	bodyProperty   = "body"
	logProperty    = "log"
)

// Indexes is an index.yaml for some of the queries. The others go without.
const Indexes = `indexes:
  - kind: Item
    ancestor: yes
    properties:
      - name: colour
      - name: value
        direction: desc
  - {kind: Item, properties: [{name: colour}]}
  - {kind: Item, properties: [{name: value}]}
  - {kind: Item, properties: [{name: colour, direction: desc}, {name: value, direction: desc}]}
`

// Hostile, in a group's name, puts the group in the hostile clients' project.
const Hostile = "hostile"

// Project returns the project that a group belongs to.
func Project(group string) string {
	if strings.Contains(group, Hostile) {
		return "check-hostile"
	}
	return "check"
}

// GroupKey returns the key of a group's root.
func GroupKey(group string) *pb.Key {
	return &pb.Key{
		PartitionId: &pb.PartitionId{ProjectId: Project(group)},
		Path:        []*pb.Key_PathElement{{Kind: groupKind, IdType: &pb.Key_PathElement_Name{Name: group}}},
	}
}

// rootOf returns the name of the root that a cell lies under.
func rootOf(group, cell string) string {
	if _, branch := history.Split(cell); branch != "" {
		return history.At(group, branch)
	}
	return group
}

func cellKey(group, cell string) *pb.Key {
	kind := counterKind
	if strings.HasPrefix(cell, history.ItemPrefix) {
		kind = itemKind
	}
	if name, branch := history.Split(cell); branch != "" {
		kind = bankKind(group, name)
	}
	key := GroupKey(rootOf(group, cell))
	key.Path = append(key.Path, &pb.Key_PathElement{Kind: kind, IdType: &pb.Key_PathElement_Name{Name: cell}})
	return key
}

func integer(n int64) *pb.Value {
	return &pb.Value{ValueType: &pb.Value_IntegerValue{IntegerValue: n}}
}

// Bulky, in a group's name, makes all its items large.
const Bulky = "bulky"

// body follows from the group and the value, so every byte read can be checked.
// Sizes straddle those at which a store might keep or send a value differently.
func body(group string, value int64) []byte {
	seed := uint64(value)
	for _, letter := range []byte(group) {
		seed = seed*131 + uint64(letter)
	}
	random := rand.New(rand.NewPCG(seed, 0))
	size := random.IntN(200)
	if draw := random.IntN(2000); draw == 0 || strings.Contains(group, Bulky) {
		size = 200_000
	} else if draw < 200 {
		size = 2000
	}
	data := make([]byte, 0, size+8)
	for len(data) < size {
		data = binary.LittleEndian.AppendUint64(data, random.Uint64())
	}
	return data
}

func item(group, cell string, value int64) *pb.Entity {
	return &pb.Entity{Key: cellKey(group, cell), Properties: map[string]*pb.Value{
		valueProperty:  integer(value),
		colourProperty: integer(history.Colour(value)),
		bodyProperty:   {ValueType: &pb.Value_BlobValue{BlobValue: body(group, value)}, ExcludeFromIndexes: true},
	}}
}

// malformed is a successful reply that no correct store could give.
type malformed struct{ error }

func malformedf(format string, args ...any) error {
	return malformed{fmt.Errorf(format, args...)}
}

func cellOf(group string, key *pb.Key) (string, error) {
	path := key.GetPath()
	if len(path) != 2 || path[0].GetName() != rootOf(group, path[1].GetName()) {
		return "", malformedf("The key %v is not in the group.", key)
	}
	return path[1].GetName(), nil
}

func decode(group string, entity *pb.Entity) (history.Row, error) {
	cell, err := cellOf(group, entity.GetKey())
	if err != nil {
		return history.Row{}, err
	}
	properties := entity.GetProperties()
	value := properties[valueProperty].GetIntegerValue()
	intact := value > 0 || strings.HasPrefix(cell, history.Balance) && value%2 == 0
	if intact && strings.HasPrefix(cell, history.ItemPrefix) {
		intact = properties[colourProperty].GetIntegerValue() == history.Colour(value) &&
			bytes.Equal(properties[bodyProperty].GetBlobValue(), body(group, value))
	}
	if !intact {
		return history.Row{}, malformedf("%s, with value %d, is not an entity that anybody wrote.", cell, value)
	}
	return history.Row{Cell: cell, Value: value}, nil
}
