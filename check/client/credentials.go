package client

import (
	"context"
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

var security = []grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}

// Secure makes every later connection use TLS and show the token. Call it before the first Dial.
func Secure(trust *tls.Config, token string) {
	security = []grpc.DialOption{grpc.WithTransportCredentials(credentials.NewTLS(trust)), grpc.WithPerRPCCredentials(bearer(token))}
}

// Credentials returns the options with which to dial a node.
func Credentials() []grpc.DialOption { return security[:len(security):len(security)] }

// bearer is a token, sent as the official clients send theirs.
type bearer string

func (b bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(b)}, nil
}

func (bearer) RequireTransportSecurity() bool { return true }
