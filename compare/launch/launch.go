// Package launch runs each region's servers on the emulated WAN.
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
	PeerPorts  []int
	ClientPort int
	// Commands prepares dir, an empty folder, and returns the region's processes.
	Commands func(region int, dir string) ([]*exec.Cmd, error)
}

// Cluster is the running servers.
type Cluster struct {
	Relay     *wan.Relay
	Addresses []string // for clients, each inside its region's namespace
	PIDs      []int
}

// Run starts the relay and the servers under dir, and calls use once every
// client port is open. Its context ends if a server exits. When Run returns,
// all the servers are stopped.
func Run(ctx context.Context, sys System, dir string, use func(context.Context, Cluster) error) error {
	relay, err := wan.NewRelay(append(sys.PeerPorts, wan.EchoPort)...)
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
		dir := filepath.Join(dir, name)
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
		commands, err := sys.Commands(i, dir)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		for _, cmd := range commands {
			if cmd, err = start(cmd, relay.Netns[i], dir); err != nil {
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
			cluster.PIDs = append(cluster.PIDs, cmd.Process.Pid)
		}
		cluster.Addresses = append(cluster.Addresses, wan.Addr(i, sys.ClientPort))
	}
	for i, addr := range cluster.Addresses {
		if err := awaitPort(running, relay.Netns[i], addr); err != nil {
			return fmt.Errorf("waiting for %s: %w", wan.Regions[i], err)
		}
	}
	return errors.Join(use(running, cluster), context.Cause(running))
}

// start holds the process to the cores in SERVER_CORES, if that is set.
func start(cmd *exec.Cmd, ns *wan.Netns, dir string) (*exec.Cmd, error) {
	if cores := os.Getenv("SERVER_CORES"); cores != "" {
		cmd = exec.Command("taskset", append([]string{"-c", cores}, cmd.Args...)...)
	}
	log, err := os.OpenFile(filepath.Join(dir, "server.log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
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
