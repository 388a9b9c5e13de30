// Package launch runs one server per region on the emulated WAN.
package launch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"compare/wan"
)

// System says how to run a store.
type System struct {
	PeerPort, ClientPort int
	// Command prepares dir, an empty folder, and returns the region's server.
	Command func(region int, dir string) (*exec.Cmd, error)
}

// Cluster is the running servers, one for each region.
type Cluster struct {
	Relay     *wan.Relay
	Addresses []string // for clients, each inside its region's namespace
	PIDs      []int
}

// Run starts the relay and the servers under dir, and calls use once every
// client port is open. Its context ends if a server exits. When Run returns,
// all the servers are stopped.
func Run(ctx context.Context, sys System, dir string, use func(context.Context, Cluster) error) error {
	relay, err := wan.NewRelay(sys.PeerPort, wan.EchoPort)
	if err != nil {
		return err
	}
	if err := relay.ServeEcho(); err != nil {
		return err
	}
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	cluster := Cluster{Relay: relay}
	for i, name := range wan.Regions {
		cmd, err := start(sys, i, relay.Netns[i], filepath.Join(dir, name))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		exited := make(chan struct{})
		go func() {
			fail(fmt.Errorf("%s exited (%v); see its server.log", name, cmd.Wait()))
			close(exited)
		}()
		defer func() {
			cmd.Process.Kill()
			<-exited
		}()
		cluster.Addresses = append(cluster.Addresses, wan.Addr(i, sys.ClientPort))
		cluster.PIDs = append(cluster.PIDs, cmd.Process.Pid)
	}
	for i, addr := range cluster.Addresses {
		if err := awaitPort(running, relay.Netns[i], addr); err != nil {
			return fmt.Errorf("waiting for %s: %w", wan.Regions[i], err)
		}
	}
	return errors.Join(use(running, cluster), context.Cause(running))
}

func start(sys System, region int, ns *wan.Netns, dir string) (*exec.Cmd, error) {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	cmd, err := sys.Command(region, dir)
	if err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(dir, "server.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd, ns.Do(cmd.Start)
}

func awaitPort(ctx context.Context, ns *wan.Netns, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for ctx.Err() == nil {
		if c, err := ns.DialContext(ctx, "tcp4", addr); err == nil {
			return c.Close()
		}
		time.Sleep(200 * time.Millisecond)
	}
	return context.Cause(ctx)
}
