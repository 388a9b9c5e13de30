package demo

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// clone starts copies of running nodes on other machines, and sends clients to them too.
//
// If the original may be harmed meanwhile, the copy is an old disk that could stand in for it, and
// counts as a lost one. Otherwise any number of nodes may be cloned at once.
func (s *Storms) clone() bool {
	lasts := 2*time.Second + s.lasting()
	if nodes := s.idle(func(m *member) bool { return !m.cloned && s.mayLoseDisk(m) }); len(nodes) > 0 && s.random.IntN(2) == 0 {
		original := nodes[0]
		original.lost, original.cloned = true, true
		copied := s.copyMachine(original)
		s.episodes.Go(func() { s.runClone(copied, lasts) })
		s.waylay(nodes[:1], 0, s.pause, s.crash, s.reboot)
		return true
	}
	nodes := slices.DeleteFunc(s.someNodes(), func(m *member) bool { return m.cloned })
	for _, original := range nodes {
		copied := s.copyMachine(original)
		s.episode(original, lasts, func(_ *member, lasts time.Duration) { s.runClone(copied, lasts) })
	}
	return len(nodes) > 0
}

// copyMachine copies a node's folder and configuration, and changes only the addresses and paths.
func (s *Storms) copyMachine(original *member) Node {
	home := filepath.Join(s.demo.dir, original.Name+".clone")
	if original.cloneEndpoint == "" {
		original.cloneEndpoint = s.freeAddress(original.Peer) // Clients keep a connection for each endpoint.
	}
	clone := Node{Name: filepath.Base(home), Region: original.Region, Endpoint: original.cloneEndpoint, Peer: s.freeAddress(original.Peer),
		Data: filepath.Join(home, "data"), Config: filepath.Join(home, "node.toml")}
	memory := filepath.Join(home, "memory")
	s.fail(os.RemoveAll(memory))
	s.fail(os.MkdirAll(memory, 0o755))
	s.copyFolderTo(original, clone.Data)
	settings := map[string]string{"data": clone.Data, "counter_dir": memory, "client_listen": clone.Endpoint, "peer_listen": clone.Peer}
	if s.random.IntN(2) == 0 {
		settings["advertise"] = clone.Peer
	}
	s.fail(editConfig(original.Config, clone.Config, func(text string) string {
		for key, value := range settings {
			text = withSetting(text, key, strconv.Quote(value))
		}
		return text
	}))
	return clone
}

// runClone does not mind if the clone is refused and exits. Its log is kept.
func (s *Storms) runClone(clone Node, lasts time.Duration) {
	log, err := os.OpenFile(filepath.Join(filepath.Dir(clone.Data), "node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if s.fail(err); err != nil {
		return
	}
	defer log.Close()
	process := exec.Command(s.demo.binary, "node", "--config", clone.Config)
	process.Stdout, process.Stderr = log, log
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	s.note("start %s at %s", clone.Name, clone.Peer)
	if err := process.Start(); err != nil {
		s.fail(err)
		return
	}
	s.visit(clone, lasts)
	_ = process.Process.Kill() // Fails only if it has gone already.
	s.note("stop %s: %v", clone.Name, process.Wait())
	s.fail(os.RemoveAll(clone.Data))
}

// revenant starts a node that was replaced in an earlier storm, on its old disk or an empty one,
// and sends clients to it. It may refuse to start, but whatever it answers is judged.
func (s *Storms) revenant() bool {
	nodes := slices.DeleteFunc(shuffled(s.random, s.retired), func(m *member) bool {
		return m.busy.Load() || !slices.Contains(s.targets, m.Region)
	})
	if len(nodes) == 0 {
		return false
	}
	wiped := s.random.IntN(3) == 0
	if s.random.IntN(2) == 0 {
		s.inject("dark", nodes[0].Region) // Then only its own region can tell it that it is retired.
	}
	s.episode(nodes[0], 2*time.Second+s.lasting(), func(m *member, lasts time.Duration) {
		if wiped {
			s.inject("wipe", m.Name)
		}
		s.note("start the retired %s", m.Name)
		started := make(chan error)
		go func() { started <- s.demo.Command("fault", "start", m.Name) }()
		s.visit(m.Node, lasts)
		// The first kill ends a start that waits, and the second a start that came late.
		s.inject("kill", m.Name)
		<-started
		s.inject("kill", m.Name)
	})
	return true
}
