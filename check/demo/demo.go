// Package demo runs `quorate demo` and does harm to it, through the command
// line alone.
package demo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"quorate/check/client"
)

// commandLimit bounds a command, and the demo's start and stop.
const commandLimit = 2 * time.Minute

// Node is an entry of cluster.json.
type Node struct {
	Name, Region, Endpoint, Data string
	// Peer is the address that the demo gave the node for its peers, and Config its configuration file.
	Peer, Config string
	Pid          int
	// Host is shared with the clients. It is nil for a clone.
	Host *client.Host `json:"-"`
}

// IsGateway reports whether the entry is a gateway's.
func (n Node) IsGateway() bool { return n.Host != nil && n.Host.Gateway }

// Demo is a running cluster.
type Demo struct {
	binary, dir string
	process     *exec.Cmd
	exited      chan struct{}
	// machines is nil if the nodes run without the preloaded library, and noMachines then says why.
	machines   *machines
	noMachines error
	// token is what commands show, if not the demo's root token.
	token     string
	backupURL string
}

// Start runs a demo in dir with extra flags, and waits until it is ready.
func Start(binary, dir string, flags []string) (*Demo, error) {
	log, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	d := &Demo{binary: binary, dir: dir, exited: make(chan struct{})}
	if err := os.MkdirAll(d.counters(), 0o755); err != nil {
		return nil, err
	}
	d.process = exec.Command(binary, append([]string{"demo", "--dir", dir, "--set", "counter_dir=" + strconv.Quote(d.counters())}, flags...)...)
	if d.machines, d.noMachines = newMachines(dir + "-machine.so"); d.noMachines == nil {
		d.process.Env = append(os.Environ(), d.machines.environment()...)
	} else {
		d.machines = nil
	}
	d.process.Stdout, d.process.Stderr = log, log
	// A group of its own, so that Ctrl-C ends the faults and leaves the cluster up for the audit.
	d.process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	if err := d.process.Start(); err != nil {
		return nil, err
	}
	go func() {
		_ = d.process.Wait() // Its log says why.
		close(d.exited)
	}()
	for deadline := time.Now().Add(commandLimit); time.Now().Before(deadline); {
		select {
		case <-d.exited:
			d.Stop()
			return nil, fmt.Errorf("the demo exited: see %s", log.Name())
		case <-time.After(100 * time.Millisecond):
		}
		if _, err := d.Nodes(); err == nil {
			return d, nil
		}
	}
	d.Stop()
	return nil, fmt.Errorf("the demo was not ready after %s: see %s", commandLimit, log.Name())
}

// counters is the nodes' stand-in for the memory that a reboot clears.
func (d *Demo) counters() string { return d.dir + "-memory" }

// forget clears what a node keeps in its machine's memory.
func (d *Demo) forget(node Node) error {
	files, err := filepath.Glob(filepath.Join(d.counters(), "*-"+node.Name+".*"))
	for _, file := range files {
		err = errors.Join(err, os.Remove(file))
	}
	return err
}

// Stop ends the demo and its nodes. Their folders and logs stay.
func (d *Demo) Stop() {
	_ = d.process.Process.Signal(syscall.SIGTERM) // Fails only if it has gone already.
	select {
	case <-d.exited:
	case <-time.After(commandLimit):
		_ = d.process.Process.Kill()
	}
	if d.machines != nil {
		_ = os.RemoveAll(d.machines.dir) // It is in memory, and of no use to anyone now.
	}
}

// Nodes reads the nodes and gateways of cluster.json.
func (d *Demo) Nodes() ([]Node, error) {
	text, err := os.ReadFile(filepath.Join(d.dir, "cluster.json"))
	if err != nil {
		return nil, err
	}
	var cluster struct{ Nodes, Gateways []Node }
	err = json.Unmarshal(text, &cluster)
	for i := range cluster.Nodes {
		cluster.Nodes[i].Host = &client.Host{}
	}
	for _, gateway := range cluster.Gateways {
		gateway.Name, gateway.Host = gateway.Region+"-gateway", &client.Host{Gateway: true}
		cluster.Nodes = append(cluster.Nodes, gateway)
	}
	return cluster.Nodes, err
}

func (d *Demo) pid(name string) (int, error) {
	nodes, err := d.Nodes()
	i := slices.IndexFunc(nodes, func(n Node) bool { return n.Name == name && n.Pid > 0 })
	if i < 0 {
		return 0, errors.Join(err, fmt.Errorf("%s is not running", name))
	}
	return nodes[i].Pid, nil
}

// terminate asks a running node to stop, after any signals that say why, and waits until it has.
func (d *Demo) terminate(name string, why ...syscall.Signal) error {
	pid, err := d.pid(name)
	if err != nil {
		return err
	}
	for i, signal := range append(why, syscall.SIGTERM) {
		// A node that has only just started ends at the first.
		if err := syscall.Kill(pid, signal); err != nil && i == 0 {
			return fmt.Errorf("%s has died by itself: %w", name, err)
		}
	}
	for deadline := time.Now().Add(commandLimit); syscall.Kill(pid, 0) == nil; {
		if time.Now().After(deadline) {
			return fmt.Errorf("%s still runs, %s after SIGTERM", name, commandLimit)
		}
		time.Sleep(20 * time.Millisecond)
	}
	return nil
}

// Command runs a quorate command on this cluster.
func (d *Demo) Command(command string, arguments ...string) error {
	_, err := d.Output(command, arguments...)
	return err
}

// Output runs a quorate command on this cluster, and returns its standard output.
func (d *Demo) Output(command string, arguments ...string) ([]byte, error) {
	return output(d.tokenVariable(), d.binary, append([]string{command, "--dir", d.dir}, arguments...)...)
}

// tokenVariable is what a command needs in its environment to show the right token.
func (d *Demo) tokenVariable() []string {
	if d.token == "" {
		return nil
	}
	return []string{"QUORATE_TOKEN=" + d.token}
}

func run(program string, arguments ...string) error {
	_, err := output(nil, program, arguments...)
	return err
}

func output(environment []string, program string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), commandLimit)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	var remarks bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), environment...), &remarks
	text, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w\n%s%s", filepath.Base(program), strings.Join(arguments, " "), err, text, &remarks)
	}
	return text, nil
}

// log returns all that the node has logged, or nothing if that cannot be read.
func (n Node) log() []byte {
	text, _ := os.ReadFile(filepath.Join(filepath.Dir(n.Data), "node.log"))
	return text
}

// awaitLog waits until the node logs that text, but no longer than limit. It only aims a fault.
func (n Node) awaitLog(text string, limit time.Duration) {
	count := func() int { return bytes.Count(n.log(), []byte(text)) }
	for before, deadline := count(), time.Now().Add(limit); count() == before && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
}

var web = http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

// admin is how Get reaches a node. AskSecurely changes it.
var admin = struct {
	web           *http.Client
	scheme, token string
}{web: &web, scheme: "http"}

// Get returns the body of a node's answer to an HTTP GET, sent with TLS and a token if the demo is a secure one.
func (n Node) Get(path string) (string, error) { return n.send(http.MethodGet, path, nil) }

func (n Node) send(method, path string, protobuf []byte) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), web.Timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, admin.scheme+"://"+n.Endpoint+path, bytes.NewReader(protobuf))
	if err != nil {
		return "", err
	}
	if protobuf != nil {
		request.Header.Set("Content-Type", "application/x-protobuf")
	}
	if admin.token != "" {
		request.Header.Set("Authorization", "Bearer "+admin.token)
	}
	reply, err := admin.web.Do(request)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err == nil && reply.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s answers %s with %s", n.Name, path, reply.Status)
	}
	return string(body), err
}

// awaitReady reports a broken promise if the node is not ready by the deadline.
func (n Node) awaitReady(deadline time.Time) error {
	for err := n.ready(); err != nil; err = n.ready() {
		if time.Now().After(deadline) {
			return fmt.Errorf("BROKEN: nodes recover by themselves\n%s is not ready, %s after a heal: %w", n.Name, recoveryLimit, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return nil
}

// ready returns nil if the node says that it has recovered.
func (n Node) ready() error {
	reply, err := web.Get("http://" + n.Endpoint + "/readyz")
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusOK {
		return nil
	}
	why, _ := io.ReadAll(io.LimitReader(reply.Body, 2000))
	return errors.New(reply.Status + ": " + string(why))
}
