package client

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"time"
)

// blocking is an HTTP client like Java's, which reads its answer in the caller's own thread. So it never gives up a call
// whose answer it has taken from the socket. Go's does, and no gateway could tell (bug 2484).
type blocking struct{ idle chan idleConnection }

type idleConnection struct {
	net.Conn
	closing *time.Timer
}

func newBlocking() blocking { return blocking{make(chan idleConnection, idleConnections)} }

func (b blocking) connect(request *http.Request) (net.Conn, error) {
	select {
	case idle := <-b.idle:
		if idle.closing.Stop() {
			return idle.Conn, nil
		}
		return b.connect(request)
	default:
		return new(net.Dialer).DialContext(request.Context(), "tcp", request.URL.Host)
	}
}

func (b blocking) keep(connection net.Conn) {
	select {
	case b.idle <- idleConnection{connection, time.AfterFunc(idleFor, func() { connection.Close() })}:
	default:
	}
}

// RoundTrip implements http.RoundTripper.
func (b blocking) RoundTrip(request *http.Request) (*http.Response, error) {
	connection, err := b.connect(request)
	if err != nil {
		return nil, err
	}
	inTime := context.AfterFunc(request.Context(), func() { connection.SetDeadline(time.Now()) })
	answer, err := exchange(connection, request)
	if inTime() && err == nil && !answer.Close {
		b.keep(connection)
	} else {
		connection.Close()
	}
	return answer, err
}

func exchange(connection net.Conn, request *http.Request) (*http.Response, error) {
	if err := request.Write(connection); err != nil {
		return nil, err
	}
	answer, err := http.ReadResponse(bufio.NewReader(connection), request)
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(answer.Body)
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, err
}
