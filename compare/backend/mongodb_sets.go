package backend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"compare/launch"
	"compare/wan"
)

// Each call in progress needs a connection of its own, and one that has timed out keeps
// its socket outside the pool. This many carry 30,000 calls a second in all, at 100 ms.
// With 2,000, an overloaded server used up the 20,000 files that this process may open.
const maxPoolSize = 600

// OpenMongoDB is an Open for five replica sets, each with its primary in another region.
func OpenMongoDB(ctx context.Context, endpoints []Endpoint) ([]Client, error) {
	return openMongo(ctx, endpoints, []int{0, 1, 2, 3, 4})
}

// OpenOneMongoDB is an Open for one replica set, with every client beside its primary. That is its cheapest setup.
func OpenOneMongoDB(ctx context.Context, endpoints []Endpoint) ([]Client, error) {
	return openMongo(ctx, slices.Repeat(endpoints[wan.Central:wan.Central+1], wan.N), []int{wan.Central})
}

func openMongo(ctx context.Context, endpoints []Endpoint, primaries []int) (clients []Client, _ error) {
	failures := make([]error, len(primaries))
	var preparing sync.WaitGroup
	for set, primary := range primaries {
		preparing.Go(func() { failures[set] = prepareSet(ctx, endpoints[primary], set, primary) })
	}
	preparing.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, fmt.Errorf("preparing MongoDB's sets: %w", err)
	}
	journaled := true
	for _, e := range endpoints {
		var sets mongodb
		for set, primary := range primaries {
			client, err := mongo.Connect(dialing(e, set, primary).SetReplicaSet(fmt.Sprint("set", set)).
				SetWriteConcern(&writeconcern.WriteConcern{W: "majority", Journal: &journaled}).
				SetRetryReads(false).SetRetryWrites(false).SetMinPoolSize(20).SetMaxPoolSize(maxPoolSize).SetMaxConnecting(100))
			if err != nil {
				return nil, err
			}
			sets = append(sets, client)
		}
		clients = append(clients, sets)
	}
	time.Sleep(3 * time.Second) // for the pools to fill
	return clients, nil
}

func dialing(from Endpoint, set, region int) *options.ClientOptions {
	return options.Client().SetDialer(from.Netns).SetHosts([]string{wan.Addr(region, launch.MongoPort+set)})
}

// prepareSet starts the set if it is new, and waits until it is steady and has the collections.
func prepareSet(ctx context.Context, e Endpoint, set, home int) (err error) {
	client, err := mongo.Connect(dialing(e, set, home).SetDirect(true))
	if err != nil {
		return err
	}
	defer client.Disconnect(ctx)
	nearest := []int{0, 1, 2, 3, 4}
	slices.SortFunc(nearest, func(a, b int) int { return cmp.Compare(wan.RTT(home, a), wan.RTT(home, b)) })
	var members bson.A
	for rank, region := range nearest {
		members = append(members, bson.M{"_id": rank, "host": wan.Addr(region, launch.MongoPort+set), "priority": max(3-rank, 0)})
	}
	// Elections keep their default of 10 s. With less, busy servers depose primaries that are well.
	settings := bson.M{"chainingAllowed": false}
	initiate := bson.M{"replSetInitiate": bson.M{"_id": fmt.Sprint("set", set), "members": members, "settings": settings}}
	clustered := options.CreateCollection().SetClusteredIndex(bson.M{"key": bson.M{"_id": 1}, "unique": true})
	for range 240 {
		client.Database("admin").RunCommand(ctx, initiate) // refused after the first time
		// Only a primary takes these, and repeating them changes nothing.
		err = cmp.Or(client.Database(mongoDatabase).CreateCollection(ctx, "counters", clustered),
			client.Database(mongoDatabase).CreateCollection(ctx, "items", clustered), checkSteady(ctx, client))
		if err == nil {
			break
		}
		time.Sleep(500 * time.Millisecond)
	}
	return err
}

// checkSteady fails unless the client's server is the primary, and all other members have finished their first sync and vote. Until
// then, a majority may be a distant one, and each member that joins has the set reconfigured.
func checkSteady(ctx context.Context, client *mongo.Client) error {
	var status struct {
		MyState            int `bson:"myState"`
		VotingMembersCount int `bson:"votingMembersCount"`
		Members            []struct{ State int }
	}
	if err := client.Database("admin").RunCommand(ctx, bson.M{"replSetGetStatus": 1}).Decode(&status); err != nil {
		return err
	}
	const primary, secondary = 1, 2
	isUnwell := func(member struct{ State int }) bool { return member.State != primary && member.State != secondary }
	if status.MyState != primary || status.VotingMembersCount != wan.N || slices.ContainsFunc(status.Members, isUnwell) {
		return fmt.Errorf("the set is not steady: %+v", status)
	}
	return nil
}
