package client

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"quorate/check/history"
)

// Watch watches one group from a version on. It gives heard the version of each message,
// or 0 for one that has none, until that returns false or the run ends.
func (n *Node) Watch(run context.Context, group string, from int64, timeout time.Duration, heard func(version int64) bool) history.Answer {
	open, overHTTP := n.watchOverGRPC, n.HTTP && rand.IntN(3) == 0
	if overHTTP {
		open = n.watchOverHTTP
	}
	answer := n.Call(timeout, func(ctx context.Context, _ pb.DatastoreClient) error {
		ctx, cancel := context.WithCancel(ctx)
		defer context.AfterFunc(run, cancel)()
		next, err := open(ctx, group, from)
		for version := int64(0); err == nil; {
			if version, err = next(); err == nil && !heard(version) {
				return nil
			}
		}
		if run.Err() != nil {
			return nil
		}
		return err
	})
	answer.HTTP = overHTTP
	return answer
}

func appendField(message []byte, field protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(message, field, protowire.BytesType), value)
}

// watchOverGRPC needs no generated code: with one group, the first field of each message passes for a BytesValue's.
func (n *Node) watchOverGRPC(ctx context.Context, group string, from int64) (func() (int64, error), error) {
	const keyField, versionField, projectField = 1, 2, 8
	key, err := proto.Marshal(GroupKey(group))
	if err != nil {
		return nil, err
	}
	watched := protowire.AppendTag(appendField(nil, keyField, key), versionField, protowire.VarintType)
	request := wrapperspb.Bytes(protowire.AppendVarint(watched, uint64(from)))
	request.ProtoReflect().SetUnknown(appendField(nil, projectField, []byte(Project(group))))
	stream, err := n.connections[rand.IntN(connectionsToANode)].NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/quorate.v1.Quorate/Watch")
	if err != nil {
		return nil, err
	}
	return func() (int64, error) {
		var change wrapperspb.BytesValue
		if err := stream.RecvMsg(&change); err != nil || len(change.Value) == 0 {
			return 0, err
		}
		version, length := protowire.ConsumeVarint(change.Value[1:])
		if field, _, _ := protowire.ConsumeTag(change.Value); field != versionField || 1+length != len(change.Value) {
			return 0, malformedf("A watch of one group reports the change %x.", change.Value)
		}
		return int64(version), nil
	}, stream.SendMsg(request)
}

func (n *Node) watchOverHTTP(ctx context.Context, group string, from int64) (func() (int64, error), error) {
	body := fmt.Sprintf(`{"groups": [{"key": %s, "version": "%d"}]}`, protojson.Format(GroupKey(group)), from)
	answer, err := n.post(ctx, Project(group), "watch", strings.NewReader(body), http.Header{"Content-Type": {"application/json"}})
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	context.AfterFunc(ctx, func() { answer.Body.Close() })
	lines := json.NewDecoder(answer.Body)
	return func() (int64, error) {
		var line struct {
			Changes []struct {
				Version int64 `json:",string"`
			}
			Error struct {
				Status  codes.Code
				Message string
			}
		}
		if err := lines.Decode(&line); err != nil {
			return 0, status.Error(codes.Unavailable, err.Error())
		}
		if len(line.Changes) == 0 {
			return 0, status.Error(line.Error.Status, line.Error.Message)
		}
		return line.Changes[0].Version, nil
	}, nil
}
