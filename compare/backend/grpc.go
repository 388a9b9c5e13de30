package backend

import (
	"context"
	"math/rand/v2"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
)

// pool is a region's connections to a gRPC server. Go reads and writes each on one
// goroutine, so a single one would be the limit.
type pool [4]*grpc.ClientConn

func (e Endpoint) grpc() (p pool, err error) {
	for i := range p {
		p[i], err = grpc.NewClient("passthrough:///"+e.Addr,
			grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(1<<30)),
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
				return e.Netns.DialContext(ctx, "tcp", addr)
			}))
		if err != nil {
			break
		}
	}
	return p, err
}

func (p pool) pick() *grpc.ClientConn { return p[rand.N(len(p))] }

func (p pool) Close() {
	for _, conn := range p {
		conn.Close()
	}
}
