package client

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"strings"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// channel carries the requests of one call, and notes what the record must know of the last one.
type channel struct {
	// The API has no streams, so Invoke is all that is used.
	grpc.ClientConnInterface
	node     *Node
	library  Library
	overHTTP bool

	noReply, stranger bool
}

type namesTransaction interface{ GetTransaction() []byte }

func transactionOf(message any) []byte {
	if read, ok := message.(interface{ GetReadOptions() *pb.ReadOptions }); ok {
		message = read.GetReadOptions()
	}
	if named, ok := message.(namesTransaction); ok {
		return named.GetTransaction()
	}
	return nil
}

func (c *channel) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) (err error) {
	host := c.node.Host
	list := host.list()
	if c.noReply = true; c.overHTTP {
		err = c.post(ctx, path.Base(method), request.(proto.Message), reply.(proto.Message))
	} else {
		err = c.invoke(ctx, method, request, reply)
	}
	if sent := transactionOf(request); len(sent) > 0 {
		c.stranger = host.isStrangerTo(sent)
	} else {
		list.issued(transactionOf(reply))
	}
	return err
}

func (c *channel) invoke(ctx context.Context, method string, request, reply any) error {
	connection := c.node.connections[rand.IntN(connectionsToANode)]
	if c.library.Name == ndb.Name {
		connection = c.node.connections[connectionsToANode]
	} else if c.library.header != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, libraryHeader, c.library.header)
	}
	ctx = metadata.AppendToOutgoingContext(ctx, keepsIDsHeader, "true")
	var trailer metadata.MD
	err := connection.Invoke(ctx, method, request, reply, grpc.Trailer(&trailer))
	// Every error that a node sends has a content type among its trailers.
	c.noReply = err != nil && len(trailer) == 0
	return err
}

// post makes the call over HTTP/1.1, where it has no deadline that the store could see.
func (c *channel) post(ctx context.Context, method string, request, reply proto.Message) error {
	body, err := proto.Marshal(request)
	if err != nil {
		return err
	}
	project := request.(interface{ GetProjectId() string }).GetProjectId()
	header := http.Header{"Content-Type": {"application/x-protobuf"}, keepsIDsHeader: {"true"}}
	if c.library.header != "" {
		header.Set(libraryHeader, c.library.header)
	}
	answer, err := c.node.post(ctx, project, strings.ToLower(method[:1])+method[1:], bytes.NewReader(body), header)
	if err == nil {
		defer answer.Body.Close()
		body, err = io.ReadAll(answer.Body)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	case err != nil:
		return status.Error(codes.Unavailable, err.Error())
	}
	c.noReply = false
	refusal := &statuspb.Status{}
	if answer.StatusCode != http.StatusOK {
		reply = refusal
	}
	if err := proto.Unmarshal(body, reply); err != nil || (answer.StatusCode == http.StatusOK) != (refusal.Code == 0) {
		return malformedf("The answer %s has the body %.200q.", answer.Status, body)
	}
	return status.ErrorProto(refusal)
}

func (n *Node) post(ctx context.Context, project, method string, body io.Reader, header http.Header) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, n.access.scheme+"://"+n.Endpoint+"/v1/projects/"+project+":"+method, body)
	if err != nil {
		return nil, err
	}
	if request.Header = header; n.access.authorization != "" {
		header.Set("Authorization", n.access.authorization)
	}
	if n.Host.Gateway && header.Get(libraryHeader) == java.header {
		return n.asJava.RoundTrip(request)
	}
	return n.access.web.RoundTrip(request)
}
