package demo

import (
	"errors"
	"net"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// readdress stops one node, several or all, and starts them at new peer addresses. Every
// configuration file is corrected, but the nodes that run on do not read theirs again.
func (s *Storms) readdress() bool {
	nodes := s.someNodes()
	addresses := map[*member]string{}
	for _, m := range nodes {
		addresses[m] = s.freeAddress(m.Peer)
	}
	s.changeAddresses(addresses)
	for _, m := range nodes {
		s.episode(m, s.lasting(), pick(s.random, []harm{s.startAfter, s.reboot}))
	}
	return len(nodes) > 0
}

// restoreAddresses moves every node back to its first address, which is the one that the demo
// gives to new nodes as a seed. The cluster must be calm.
func (s *Storms) restoreAddresses() {
	addresses := map[*member]string{}
	for _, m := range s.members {
		if m.address != m.Peer {
			addresses[m] = m.Peer
		}
	}
	if len(addresses) > 0 {
		s.changeAddresses(addresses)
		for m := range addresses {
			s.episode(m, 0, s.startAfter)
		}
		s.fail(s.Calm())
	}
}

// changeAddresses leaves the nodes down.
func (s *Storms) changeAddresses(addresses map[*member]string) {
	var pairs []string
	var kills sync.WaitGroup
	for m, address := range addresses {
		s.note("move %s from %s to %s", m.Name, m.address, address)
		pairs = append(pairs, strconv.Quote(m.address), strconv.Quote(address))
		m.address = address
		kills.Go(func() { s.inject("kill", m.Name) })
	}
	kills.Wait()
	for _, m := range slices.Concat(s.members, s.retired) {
		s.fail(editConfig(m.Config, m.Config, strings.NewReplacer(pairs...).Replace))
	}
}

// freeAddress returns an unused port on the same host. The emulator tells a region by its host.
func (s *Storms) freeAddress(beside string) string {
	host, _, _ := net.SplitHostPort(beside)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if s.fail(err); err != nil {
		return beside
	}
	defer listener.Close()
	return listener.Addr().String()
}

// editingConfigs keeps two edits of one file from undoing each other.
var editingConfigs sync.Mutex

// editConfig writes an edited configuration file, such that a node which starts meanwhile reads a whole one.
func editConfig(from, to string, edit func(string) string) error {
	editingConfigs.Lock()
	defer editingConfigs.Unlock()
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(to+".new", []byte(edit(string(text))), 0o644), os.Rename(to+".new", to))
}

// withSetting returns a configuration in which a top-level key has this value, which is in TOML.
func withSetting(config, key, value string) string {
	return key + " = " + value + "\n" + regexp.MustCompile(`(?m)^`+key+` = .*\n`).ReplaceAllString(config, "")
}

// visit has clients and token probes use a node that is no member, for a time or until the storm is calmed.
func (s *Storms) visit(node Node, lasts time.Duration) {
	s.changeAudience(func() { s.visitors = append(s.visitors, node) })
	sleep(lasts, s.calmed)
	s.changeAudience(func() { s.visitors = slices.DeleteFunc(s.visitors, func(other Node) bool { return other == node }) })
}
