package demo

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"quorate/check/history"
)

const (
	// A node that wakes stays cut off for this long.
	longestLease = time.Second
	// What known issue 1400 allows a node whose clock has stood still, once it runs again.
	staleTokensFor = 5 * time.Second
)

// standstill pauses a node together with its clocks, as a hypervisor can. It wakes with leases that
// seem fresh, and with no link to a region that could tell it otherwise. Clients and gateways go on using it.
func (s *Storms) standstill() bool {
	// The longer pause outlasts a client's patience, and the margin for late writes after that.
	lasts := pick(s.random, []time.Duration{time.Second + s.lasting(), time.Second + s.lasting(), 14 * time.Second})
	darkened := make(chan struct{})
	struck := s.onNodes(1, func(m *member, _ time.Duration) {
		pid, err := s.demo.pid(m.Name)
		if s.fail(err); err != nil {
			close(darkened)
			return
		}
		s.trustedFrom.Store(m.Name, int64(math.MaxInt64))
		s.note("stop %s with its clocks", m.Name)
		s.fail(freeze(pid))
		frozen := time.Now()
		s.inject("dark", m.Region)
		close(darkened)
		sleep(time.Until(frozen.Add(lasts)), s.calmed)
		time.Sleep(time.Until(frozen.Add(time.Second))) // A much shorter pause need not be noticed.
		lost, err := s.demo.machines.get(m.Node, lostNanoseconds)
		s.fail(err)
		s.control(m, lostNanoseconds, lost+int64(time.Since(frozen)))
		s.fail(syscall.Kill(pid, syscall.SIGCONT))
		s.note("wake %s", m.Name)
		s.trustedFrom.Store(m.Name, history.Now()+int64(staleTokensFor))
		time.Sleep(longestLease)
	})
	if struck {
		<-darkened // Otherwise the storm's last heal could come first, and the region would stay dark.
	}
	return struck
}

// mayHonourRevokedTokens reports whether the node's clock has just stood still.
func (s *Storms) mayHonourRevokedTokens(node Node) bool {
	from, found := s.trustedFrom.Load(node.Name)
	return found && history.Now() < from.(int64)
}

// freeze stops a process, and waits for its last thread, so that none sees its clock go back.
func freeze(pid int) error {
	if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
		return err
	}
	runs := func(thread string) bool {
		status, err := os.ReadFile(thread)
		return err == nil && !bytes.Contains(status, []byte("State:\tT"))
	}
	for deadline := time.Now().Add(commandLimit); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid)); !slices.ContainsFunc(threads, runs) {
			return err
		}
	}
	return fmt.Errorf("process %d does not stop", pid)
}
