package wan

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

const threadNetns = "/proc/thread-self/ns/net"

// Netns is a network namespace.
type Netns struct{ file *os.File }

// NewNetns makes an anonymous namespace, which goes away with its last user.
func NewNetns() (*Netns, error) {
	ns := new(Netns)
	err := restoringNetns(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return fmt.Errorf("new network namespace (needs root): %w", err)
		}
		if ns.file, err = os.Open(threadNetns); err != nil {
			return err
		}
		return exec.Command("ip", "link", "set", "lo", "up").Run()
	})
	return ns, err
}

// Do calls f inside the namespace; sockets and processes it creates stay there.
func (ns *Netns) Do(f func() error) error {
	return restoringNetns(func() error {
		if err := unix.Setns(int(ns.file.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return f()
	})
}

// DialContext connects from inside the namespace.
func (ns *Netns) DialContext(ctx context.Context, network, addr string) (c net.Conn, err error) {
	err = ns.Do(func() (err error) {
		// Without the fallback race the socket is made on this thread.
		c, err = (&net.Dialer{FallbackDelay: -1}).DialContext(ctx, network, addr)
		return err
	})
	return c, err
}

// Listen listens on a TCP address inside the namespace.
func (ns *Netns) Listen(addr string) (l net.Listener, err error) {
	err = ns.Do(func() (err error) {
		l, err = net.Listen("tcp4", addr)
		return err
	})
	return l, err
}

// restoringNetns runs f on a locked thread and then puts the thread back in
// the namespace it came from.
func restoringNetns(f func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	home, err := os.Open(threadNetns)
	if err != nil {
		return err
	}
	defer home.Close()
	defer func() {
		if err := unix.Setns(int(home.Fd()), unix.CLONE_NEWNET); err != nil {
			panic(fmt.Sprintf("thread stranded in a foreign namespace: %v", err))
		}
	}()
	return f()
}
