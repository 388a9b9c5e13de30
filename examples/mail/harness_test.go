// The tests share one `mail demo` of five regions, and each has users of its own.

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/smtp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const (
	quorateProgram = "../../target/release/quorate"
	mailProgram    = "../../target/release/quorate-mail"
)

const usEast, usCentral, usWest, euWest, euEast = 0, 1, 2, 3, 4

var (
	demoData string
	running  settings
	cluster  struct{ Gateways []gateway }
	db       *store
	users    atomic.Int32
)

func TestMain(m *testing.M) {
	demoData = must(os.MkdirTemp("", "mail"))
	defer os.RemoveAll(demoData)
	ctx, stop := context.WithCancel(context.Background())
	process := child(ctx, mailProgram, "demo", "-quorate", quorateProgram, "-smtp=0", "-imap=0", "--", "--port=0", "--dir", demoData)
	ended := make(chan struct{})
	go func() {
		if err := process.Run(); ctx.Err() == nil {
			log.Fatal("the demo has ended: ", err)
		}
		close(ended)
	}()
	for readJSON(filepath.Join(demoData, "mail.json"), &running) != nil {
		time.Sleep(50 * time.Millisecond)
	}
	must(0, readJSON(filepath.Join(demoData, "cluster.json"), &cluster))
	db = connect(cluster.Gateways[usEast].Endpoint, demoProject)
	m.Run()
	stop()
	<-ended
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func run(t *testing.T, program string, arguments ...string) {
	t.Helper()
	command := exec.Command(program, arguments...)
	command.Stdin = strings.NewReader(running.Password + "\n")
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s %v: %v\n%s", program, arguments, err, output)
	}
}

func newUser(t *testing.T) string {
	address := fmt.Sprintf("user%d@example.com", users.Add(1))
	run(t, mailProgram, "user", "-gateway", db.gateway, address)
	return address
}

func send(region int, text string, to ...string) error {
	return smtp.SendMail(running.Servers[region].SMTP, nil, "sender@example.org", to, []byte(text))
}

// A client speaks IMAP as text, so that a test sees the very responses and their order.
type client struct {
	t     *testing.T
	conn  net.Conn
	input *bufio.Reader
}

func dial(t *testing.T, region int) *client { return dialAt(t, running.Servers[region].IMAP) }

func dialAt(t *testing.T, server string) *client {
	conn := must(net.Dial("tcp", server))
	t.Cleanup(func() { conn.Close() })
	c := &client{t, conn, bufio.NewReader(conn)}
	c.line()
	return c
}

func login(t *testing.T, region int, address string) *client {
	c := dial(t, region)
	c.has("LOGIN "+address+" "+running.Password, "t OK")
	return c
}

var literalSize = regexp.MustCompile(`\{(\d+)\}$`)

// line reads one response, with its literals.
func (c *client) line() string {
	line := strings.TrimSuffix(must(c.input.ReadString('\n')), "\r\n")
	if size := literalSize.FindStringSubmatch(line); size != nil {
		literal := make([]byte, must(strconv.Atoi(size[1])))
		must(io.ReadFull(c.input, literal))
		return line + string(literal) + c.line()
	}
	return line
}

// do sends a command, and what follows its first line once the server asks for it.
func (c *client) do(command string) (responses []string) {
	first, literal, _ := strings.Cut(command, "\r\n")
	must(fmt.Fprintf(c.conn, "t %s\r\n", first))
	for {
		line := c.line()
		if line[0] == '+' {
			must(fmt.Fprintf(c.conn, "%s\r\n", literal))
		} else if responses = append(responses, line); line[0] == 't' {
			return responses
		}
	}
}

// is checks that a command succeeds with exactly these untagged responses.
func (c *client) is(command string, want ...string) {
	c.t.Helper()
	if got := strings.Join(c.do(command), "\n"); !strings.HasPrefix(got, strings.Join(append(want, "t OK"), "\n")) {
		c.t.Fatalf("%.100s:\n%.2000s\nwant:\n%s", command, got, strings.Join(want, "\n"))
	}
}

func (c *client) has(command string, fragments ...string) {
	c.t.Helper()
	got := strings.Join(c.do(command), "\n")
	for _, fragment := range fragments {
		if !strings.Contains(got, fragment) {
			c.t.Fatalf("%.100s:\n%.2000s\nlacks %.200q", command, got, fragment)
		}
	}
}

func appending(where, text string) string {
	return fmt.Sprintf("APPEND %s {%d}\r\n%s", where, len(text), text)
}

func (c *client) idle() {
	must(io.WriteString(c.conn, "t IDLE\r\n"))
	c.await("+ idling")
}

func (c *client) await(response string) {
	for c.line() != response {
	}
}
