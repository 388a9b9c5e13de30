// Finding the end of a message, which go-smtp gets wrong in two ways. It takes the end of the connection for that of a
// BDAT chunk, and within DATA it misses the CR LF in CR CR LF.

package main

import (
	"bufio"
	"bytes"
	"io"
	"net"

	"github.com/emersion/go-smtp"
)

const endOfData = ".\r\n"

type smtpListener struct{ net.Listener }

func (l smtpListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &smtpConn{Conn: conn, input: bufio.NewReader(conn)}, nil
}

// An smtpConn gives go-smtp one line at a time, so that none of a message is in its buffer when DATA begins.
type smtpConn struct {
	net.Conn
	input *bufio.Reader
	due   []byte
}

func (c *smtpConn) Read(buffer []byte) (n int, err error) {
	if len(c.due) == 0 {
		if c.due, err = c.piece(); err != nil {
			return 0, err
		}
	}
	n = copy(buffer, c.due)
	c.due = c.due[n:]
	return n, nil
}

// piece takes what has arrived of the present line. It is valid until the next call.
func (c *smtpConn) piece() ([]byte, error) {
	if _, err := c.input.Peek(1); err == io.EOF {
		return nil, net.ErrClosed
	} else if err != nil {
		return nil, err
	}
	piece, _ := c.input.Peek(c.input.Buffered())
	if end := bytes.IndexByte(piece, '\n'); end >= 0 {
		piece = piece[:end+1]
	}
	c.input.Discard(len(piece))
	return piece, nil
}

// readData reads what follows DATA (RFC 5321, 4.5.2), and leaves an empty message in its place for go-smtp.
func (c *smtpConn) readData() (text []byte, err error) {
	last := []byte("\r\n") // The last few bytes that were sent.
	for {
		piece, err := c.piece()
		if err != nil {
			c.Close() // Or the rest would pass for commands.
			return nil, err
		}
		beginsLine := bytes.HasSuffix(last, []byte("\r\n"))
		last = append(last[max(0, len(last)-4):], piece[max(0, len(piece)-5):]...)
		if beginsLine {
			piece = bytes.TrimPrefix(piece, []byte("."))
		}
		if len(text) <= maxMessageSize+2 {
			text = append(text, piece...)
		}
		if bytes.HasSuffix(last, []byte("\r\n"+endOfData)) {
			break
		}
	}
	c.due, text = []byte(endOfData), text[:len(text)-2]
	if len(text) > maxMessageSize {
		return nil, smtp.ErrDataTooLarge
	}
	return text, nil
}
