package demo

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/proto"
)

// clockErrors stay within the lifetime of a certificate.
var clockErrors = []time.Duration{3 * time.Second, 11 * time.Minute, 6 * time.Hour, 365 * 24 * time.Hour}

// wrongClock sets a region's wall clocks far ahead or behind, until the storm is calmed. Its nodes
// may be restarted, so that they have never known the right time, and may hear only one other region.
func (s *Storms) wrongClock() bool {
	region := pick(s.random, s.targets)
	if len(s.clockErrors) == s.spare() { // Most clocks stay right, so that update times can be judged.
		region = pick(s.random, slices.Sorted(maps.Keys(s.clockErrors)))
	}
	offset := pick(s.random, clockErrors) * pick(s.random, []time.Duration{1, 1, -1})
	if len(s.targets) > 1 && s.random.IntN(2) == 0 {
		others := slices.DeleteFunc(slices.Clone(s.targets), func(other string) bool { return other == region })
		for _, far := range s.regionsBut(region, pick(s.random, others)) {
			s.inject("cut", region, far)
		}
	}
	s.setClocks(region, offset)
	if s.random.IntN(2) == 0 {
		for _, m := range s.idle(in(region)) {
			s.episode(m, 0, s.crash)
		}
	}
	if s.random.IntN(2) == 0 {
		// A further jump makes the node believe that time has passed in which old commits may be forgotten.
		time.Sleep(s.within(3 * time.Second))
		s.setClocks(region, offset+11*time.Minute)
	}
	return true
}

// skews are how far apart the clocks of all regions may be. Nodes count clocks within two minutes as agreeing.
var skews = []time.Duration{100 * time.Millisecond, 900 * time.Millisecond, 900 * time.Millisecond, 6 * time.Second, 2 * time.Minute}

// skew makes every target region's clocks a little wrong, and restarts some nodes, which then go by them.
func (s *Storms) skew() bool {
	if len(s.clockErrors) > 0 {
		return false
	}
	span := pick(s.random, skews)
	for _, region := range s.targets {
		s.moveClocks(region, span/2*time.Duration(s.random.IntN(3)-1))
	}
	s.areSkewed = true
	return s.onNodes(1+s.random.IntN(s.spare()), s.crash)
}

func (s *Storms) setClocks(region string, offset time.Duration) {
	s.clockErrors[region] = offset
	s.moveClocks(region, offset)
}

func (s *Storms) moveClocks(region string, offset time.Duration) {
	s.note("set the clocks of %s off by %s", region, offset)
	s.stampsInDoubt = true
	for _, m := range s.members {
		if m.Region == region {
			s.control(m, clockOffsetSeconds, int64(offset.Seconds()))
			s.control(m, clockOffsetNanoseconds, int64(offset%time.Second))
		}
	}
}

func (s *Storms) correctClocks() {
	for _, region := range s.regions {
		if _, isWrong := s.clockErrors[region]; isWrong || s.areSkewed {
			s.moveClocks(region, 0)
		}
	}
	s.areSkewed = false
	clear(s.clockErrors)
}

// stampTolerance is how far ahead of every right clock the guarantees allow a write's timestamp to be.
const stampTolerance = 2 * time.Minute

// checkStamps writes through every node of a calm cluster in which clocks have been wrong. A timestamp
// must never lie in the future, and must return to the present now that every clock is right.
func (s *Storms) checkStamps() error {
	if !s.stampsInDoubt {
		return nil
	}
	s.stampsInDoubt = false
	deadline := time.Now().Add(recoveryLimit)
	for _, m := range s.members {
		for {
			stamp, err := m.stamp()
			ahead := time.Until(stamp)
			if err == nil && ahead.Abs() <= stampTolerance {
				break
			}
			if err == nil && ahead > 0 || time.Now().After(deadline) {
				return fmt.Errorf("BROKEN: wrong clocks in a minority do not set the time\nAt %s, %s stamped a write with %s (error: %v)", time.Now().UTC(), m.Name, stamp, err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}
	return nil
}

// stamp writes to a new group, and returns the time that the store gave the write.
func (n Node) stamp() (time.Time, error) {
	key := &pb.Key{Path: []*pb.Key_PathElement{{Kind: "Probe", IdType: &pb.Key_PathElement_Id{Id: time.Now().UnixMicro()}}}}
	request, _ := proto.Marshal(&pb.CommitRequest{ // It is a valid message.
		Mode:      pb.CommitRequest_NON_TRANSACTIONAL,
		Mutations: []*pb.Mutation{{Operation: &pb.Mutation_Upsert{Upsert: &pb.Entity{Key: key}}}},
	})
	body, err := n.send(http.MethodPost, "/v1/projects/check:commit", request)
	if err != nil {
		return time.Time{}, err
	}
	var reply pb.CommitResponse
	if err := proto.Unmarshal([]byte(body), &reply); err != nil || len(reply.MutationResults) != 1 {
		return time.Time{}, fmt.Errorf("the commit has no result: %v", err)
	}
	return reply.MutationResults[0].GetUpdateTime().AsTime(), nil
}
