package wan

import (
	"bytes"
	"context"
	"log"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxChunksInFlight bounds one direction of a connection. Past it the relay
// stops reading and the sender feels TCP back-pressure.
const maxChunksInFlight = 1 << 15

// Fault is the condition of one region. The zero value is healthy.
type Fault struct {
	// Dark stops all bytes to and from the region without closing connections.
	// Bytes held back arrive after the heal, as TCP retransmissions would.
	Dark bool
	// Extra is added to each of the region's round trips, half in each direction.
	Extra time.Duration
}

// Relay owns the regions' namespaces and carries the traffic between them.
type Relay struct {
	Netns [N]*Netns

	mu     sync.Mutex
	healed *sync.Cond
	faults [N]Fault
}

// NewRelay makes the namespaces and connects them on the given TCP ports. It
// lives as long as the process.
func NewRelay(ports ...int) (*Relay, error) {
	r := new(Relay)
	r.healed = sync.NewCond(&r.mu)
	for i := range N {
		var err error
		if r.Netns[i], err = NewNetns(); err != nil {
			return nil, err
		}
	}
	for _, port := range ports {
		for from := range N {
			for to := range N {
				if from == to {
					continue
				}
				l, err := r.Netns[from].Listen(Addr(to, port))
				if err != nil {
					return nil, err
				}
				go r.accept(l, from, to)
			}
		}
	}
	return r, nil
}

// SetFault replaces a region's condition, on open connections too.
func (r *Relay) SetFault(region int, f Fault) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.faults[region] = f
	r.healed.Broadcast()
}

func (r *Relay) oneWay(a, b int) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return (RTT(a, b) + r.faults[a].Extra + r.faults[b].Extra) / 2
}

func (r *Relay) awaitLink(a, b int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for r.faults[a].Dark || r.faults[b].Dark {
		r.healed.Wait()
	}
}

func (r *Relay) accept(l net.Listener, from, to int) {
	for {
		c, err := l.Accept()
		if err != nil {
			log.Fatalf("relay: %v", err)
		}
		go r.serve(c.(*net.TCPConn), from, to)
	}
}

func (r *Relay) serve(src *net.TCPConn, from, to int) {
	defer src.Close()
	r.awaitLink(from, to)
	time.Sleep(2 * r.oneWay(from, to)) // the TCP handshake
	c, err := r.Netns[to].DialContext(context.Background(), "tcp4", src.LocalAddr().String())
	if err != nil {
		return
	}
	defer c.Close()
	dst := c.(*net.TCPConn)
	var wg sync.WaitGroup
	wg.Go(func() { r.pipe(dst, src, from, to) })
	wg.Go(func() { r.pipe(src, dst, to, from) })
	wg.Wait()
}

// pipe copies src to dst in order, each chunk one one-way delay after it was read.
func (r *Relay) pipe(dst, src *net.TCPConn, from, to int) {
	type chunk struct {
		data []byte // empty: end of stream
		due  time.Time
	}
	queue := make(chan chunk, maxChunksInFlight)
	go func() {
		defer close(queue)
		buf := make([]byte, 64<<10)
		for {
			n, _ := src.Read(buf)
			queue <- chunk{bytes.Clone(buf[:n]), time.Now().Add(r.oneWay(from, to))}
			if n == 0 {
				return
			}
		}
	}()

	for c := range queue {
		sleepUntil(c.due)
		r.awaitLink(from, to)
		if len(c.data) == 0 {
			dst.CloseWrite()
		} else if _, err := dst.Write(c.data); err != nil {
			src.Close() // ends the reader; the loop drains what it queued
		}
	}
}

// timer sleeps on a timerfd, because time.Sleep overshoots by up to 1 ms.
type timer struct {
	fd   int
	file *os.File
}

// Most connections are idle, and a timer for each would nearly double the open files.
var timers = sync.Pool{New: newTimer}

func newTimer() any {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		log.Fatalf("relay: timerfd: %v", err)
	}
	return &timer{fd, os.NewFile(uintptr(fd), "timerfd")}
}

func sleepUntil(due time.Time) {
	d := time.Until(due)
	if d <= 0 {
		return
	}
	t := timers.Get().(*timer)
	defer timers.Put(t)
	err := unix.TimerfdSettime(t.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
	if err == nil {
		var expirations [8]byte
		_, err = t.file.Read(expirations[:])
	}
	if err != nil {
		log.Fatalf("relay: timerfd: %v", err)
	}
}
