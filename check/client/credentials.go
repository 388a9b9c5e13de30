package client

import (
	"context"
	"crypto/tls"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// access is what it takes to be let in, over gRPC and over HTTP/1.1.
type access struct {
	options               []grpc.DialOption
	web                   *http.Transport
	scheme, authorization string
}

// A gateway is always called in plain text, and holds the credentials itself.
var (
	toGateways = access{[]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, web(nil), "http", ""}
	toNodes    = toGateways
)

const idleConnections, idleFor = 16, 2 * time.Second

// web drops idle connections before the store does, so that no call meets one as it is closed.
func web(trust *tls.Config) *http.Transport {
	return &http.Transport{TLSClientConfig: trust, MaxIdleConnsPerHost: idleConnections, IdleConnTimeout: idleFor}
}

// Secure makes every later connection to a node use TLS and show the token. Call it before the first Dial.
func Secure(trust *tls.Config, token string) {
	options := []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(trust)), grpc.WithPerRPCCredentials(bearer(token))}
	toNodes = access{options, web(trust.Clone()), "https", "Bearer " + token}
}

// bearer is a token, sent as the official clients send theirs.
type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
