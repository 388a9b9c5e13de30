package hostile

import (
	"context"
	"fmt"
	"slices"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"quorate/check/history"
	"quorate/check/judge"
)

// versions writes and deletes one entity, small or large, on conditions that are true or stale.
// Versions must rise, and commits and lookups must agree on them wherever they are sent.
func versions(t *Trial) {
	key := t.key(documentKind, 1)
	var stored *pb.Entity
	// past has the entity's versions, oldest first.
	var past []int64
	for edition := range int64(10) {
		next := &pb.Entity{Key: key, Properties: properties{"edition": integer(edition), "padding": padding(pick(t, 1, 4000), 0)}}
		mutation, how, isStale := upsert(next), "writes", false
		if stored != nil && t.chance(0.3) {
			next, mutation, how = nil, remove(key), "deletes"
		}
		if len(past) > 0 && t.chance(0.7) {
			base := pick(t, past[len(past)-1], pick(t, past...))
			isStale, how = stored == nil || base != past[len(past)-1], fmt.Sprint(how, " if the version is ", base)
			if mutation.ConflictDetectionStrategy = (&pb.Mutation_BaseVersion{BaseVersion: base}); t.chance(0.3) {
				mutation.ConflictDetectionStrategy = &pb.Mutation_UpdateTime{UpdateTime: timestamppb.New(history.TimeOf(base))}
			}
		}
		write := t.write("", how, mutation)
		switch result := write.Success().Results[1]; {
		case result.Conflict != isStale:
			t.object(judge.Versions, fmt.Sprintf("The versions were %v, and the result is %+v.", past, result), write)
			return
		case isStale:
		case next == nil:
			stored = nil
		case len(past) > 0 && result.Version <= slices.Max(past):
			t.object(judge.Versions, fmt.Sprintf("The version %d follows %v.", result.Version, past), write)
			return
		default:
			stored, past = next, append(past, result.Version)
		}
		read, reply := t.lookup(caller{node: t.anyNode()}, nil, key)
		isWrong := func(found *pb.EntityResult) bool {
			return !sameProperties(found.Entity, stored) || found.Version != slices.Max(past) || history.VersionAt(found.UpdateTime.AsTime()) != found.Version
		}
		if reply != nil && (stored != nil && len(reply.Missing) > 0 || slices.ContainsFunc(reply.Found, isWrong)) {
			t.object(judge.Versions, fmt.Sprintf("The lookup does not show what the commits left, whose versions were %v.", past), write, read)
		}
	}
}

// places gives one path a different entity in each of several databases and namespaces. None may show in another.
func places(t *Trial) {
	var entities []*pb.Entity
	var writes []*history.Op
	for i, place := range [][2]string{{"", ""}, {"", "mail"}, {"mail", ""}, {"mail", "box"}, {"mailbox", ""}} {
		entity := &pb.Entity{Key: t.key(documentKind, 1), Properties: properties{"place": integer(int64(i))}}
		entity.Key.PartitionId.DatabaseId, entity.Key.PartitionId.NamespaceId = place[0], place[1]
		write := t.probe(caller{node: t.anyNode()}, fmt.Sprintf("writes in %q", place), func(ctx context.Context, api pb.DatastoreClient) error {
			_, err := api.Commit(ctx, &pb.CommitRequest{ProjectId: t.project(), DatabaseId: place[0],
				Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: []*pb.Mutation{upsert(entity)}})
			return err
		})
		entities, writes = append(entities, entity), append(writes, write)
	}
	for i, entity := range entities {
		var reply *pb.LookupResponse
		place := entity.Key.PartitionId
		read := t.probe(caller{node: t.anyNode()}, fmt.Sprint("lookup in ", place), func(ctx context.Context, api pb.DatastoreClient) (err error) {
			reply, err = api.Lookup(ctx, &pb.LookupRequest{ProjectId: t.project(), DatabaseId: place.DatabaseId, Keys: []*pb.Key{entity.Key}})
			return err
		})
		if succeeded(writes[i]) && succeeded(read) && (len(reply.Found) != 1 || !sameProperties(reply.Found[0].Entity, entity)) {
			t.object(judge.IntactData, fmt.Sprint("The lookup does not show what was written in its own place: ", reply.Found), writes[i], read)
		}
	}
}
