package wan

import (
	"context"
	"io"
	"slices"
	"sync"
	"time"
)

// EchoPort must be among the relay's ports for Excess to work.
const EchoPort = 7

// ServeEcho starts the servers that Excess talks to.
func (r *Relay) ServeEcho() error {
	for i, ns := range r.Netns {
		l, err := ns.Listen(Addr(i, EchoPort))
		if err != nil {
			return err
		}
		go func() {
			for {
				c, err := l.Accept()
				if err != nil {
					return
				}
				go func() {
					defer c.Close()
					io.Copy(c, c)
				}()
			}
		}()
	}
	return nil
}

// Excess bounces 2 KB over every link for d, and returns by how many ms the
// worst link's median round trip is longer than it is meant to be.
func (r *Relay) Excess(d time.Duration) float64 {
	var excess [N * N]float64
	var wg sync.WaitGroup
	for a := range N {
		for b := range a {
			wg.Go(func() {
				// A link that gives no reply counts as having taken all of d.
				ms := append(r.ping(a, b, d), 1e3*d.Seconds())
				slices.Sort(ms)
				excess[a*N+b] = ms[(len(ms)-1)/2] - 1e3*RTT(a, b).Seconds()
			})
		}
	}
	wg.Wait()
	return slices.Max(excess[:])
}

func (r *Relay) ping(from, to int, d time.Duration) (ms []float64) {
	c, err := r.Netns[from].DialContext(context.Background(), "tcp4", Addr(to, EchoPort))
	if err != nil {
		return nil
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(d))
	buf := make([]byte, 2048)
	for first := true; ; first = false {
		start := time.Now()
		if _, err := c.Write(buf); err != nil {
			return ms
		}
		if _, err := io.ReadFull(c, buf); err != nil {
			return ms
		}
		if !first { // the first also pays for the handshake
			ms = append(ms, float64(time.Since(start).Microseconds())/1e3)
		}
	}
}
