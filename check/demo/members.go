package demo

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"quorate/check/client"
)

// mostNodes bounds a region's growth.
const mostNodes = 3

// silence is long enough for a paused node to be taken for dead.
const silence = 4 * time.Second

// member is a node, and what has been done to it.
type member struct {
	Node
	// busy means that an episode has it: two at once could not both be undone.
	busy atomic.Bool
	// lost means that it lost its disk, and has not been seen ready since.
	lost bool
	// damaged means that one of its files was harmed in this storm.
	damaged bool
	// damageReports is how often it had called its store damaged when the last storm ended.
	damageReports int
	// cloned means that a clone has run in this storm, and may have stood in for it.
	cloned bool
	// cloneEndpoint is where its clones take clients.
	cloneEndpoint string
	// workers is the number that its configuration names, which its next start will use.
	workers int
	// moves is how often its partitions had changed workers at the last calm.
	moves int64
	// address is where its peers reach it now.
	address string
	// copied means that an older copy of its folder is at hand.
	copied bool
	// drained means that it holds no shards, and only passes requests on.
	drained bool
	// replaced means that it has been written off. It runs on as a zombie,
	// and is sent requests, until the storm is calmed.
	replaced bool
}

// discover takes in the nodes of cluster.json that are new.
func (s *Storms) discover() error {
	nodes, err := s.demo.Nodes()
	for _, node := range nodes {
		if !s.known[node.Name] {
			s.known[node.Name] = true
			if node.IsGateway() {
				s.gateways = append(s.gateways, &member{Node: node})
			} else {
				s.members = append(s.members, &member{Node: node, address: node.Peer})
			}
		}
		if !slices.Contains(s.regions, node.Region) {
			s.regions = append(s.regions, node.Region)
		}
	}
	return err
}

// Nodes returns the nodes and gateways that clients should use.
func (s *Storms) Nodes() []Node {
	var nodes []Node
	for _, m := range slices.Concat(s.members, s.gateways) {
		nodes = append(nodes, m.Node)
	}
	return nodes
}

// changeAudience makes a change to the members or the visitors known to the clients and the token probes.
func (s *Storms) changeAudience(change func()) {
	s.audienceMutex.Lock()
	defer s.audienceMutex.Unlock()
	change()
	nodes := append(s.Nodes(), s.visitors...)
	probed := slices.DeleteFunc(slices.Clone(nodes), Node.IsGateway) // A gateway shows its own token.
	s.audience.Store(&probed)
	if s.NodesChanged != nil {
		s.fail(s.NodesChanged(nodes))
	}
}

// reshape gives an order that moves shards in a target region. It comes as a
// storm begins, when it must be accepted, and is carried out under the faults.
func (s *Storms) reshape() {
	region := pick(s.random, s.targets)
	nodes := s.idle(in(region))
	holders := slices.DeleteFunc(slices.Clone(nodes), func(m *member) bool { return m.drained })
	switch m := nodes[0]; {
	case m.drained:
		s.addAgain(m)
	case len(holders) == 1 || len(nodes) < mostNodes && s.random.IntN(3) == 0:
		s.grow(region)
	case s.random.IntN(2) == 0:
		s.drain(m)
	default:
		s.writeOff(m)
		s.order("replace", m.Name)
		s.episode(m, s.lasting(), s.haunt)
	}
}

// roles returns a region's nodes that hold shards, and those that hold none.
func (s *Storms) roles(region string) (holders, spares []*member) {
	for _, m := range s.idle(in(region)) {
		if m.drained {
			spares = append(spares, m)
		} else {
			holders = append(holders, m)
		}
	}
	return holders, spares
}

func (s *Storms) addAgain(m *member) {
	m.drained = false
	s.order("add", m.Name)
}

func (s *Storms) drain(m *member) {
	m.drained = true
	s.order("drain", m.Name)
}

func (s *Storms) grow(region string) *member {
	s.restoreAddresses()
	s.order("add", "--new", "1", "--region", region)
	return s.welcome()
}

// startSpare starts a node that joins, and is given nothing.
func (s *Storms) startSpare(region string) *member {
	s.note("start a spare in %s", region)
	_, err := output(s.demo.tokenVariable(), s.demo.binary, "demo", "add-node", "--dir", s.demo.dir, region)
	s.fail(err)
	spare := s.welcome()
	s.fail(s.awaitReady())
	return spare
}

// welcome has clients use the node that was just started, and returns it.
func (s *Storms) welcome() *member {
	s.changeAudience(func() { s.fail(s.discover()) })
	return s.members[len(s.members)-1]
}

// writeOff silences a node, so that it may be replaced.
func (s *Storms) writeOff(m *member) {
	m.replaced, m.lost = true, true
	s.inject("pause", m.Name)
	time.Sleep(silence)
}

func (s *Storms) haunt(m *member, after time.Duration) {
	sleep(after, s.calmed)
	s.inject("resume", m.Name)
	<-s.calmed
	s.inject("kill", m.Name)
}

func (s *Storms) order(verb string, arguments ...string) {
	s.Faults[verb]++
	s.note("cluster %s %v", verb, arguments)
	err := s.cluster(append([]string{verb, "--no-wait", "--at-once", pick(s.random, []string{"32", "256"})}, arguments...)...)
	if isUnheardOnlyByTheSilenced(err, s.members) {
		s.note("the order was taken, but: %v", err)
	} else {
		s.fail(err)
	}
	s.moving = true
}

var unheard = regexp.MustCompile(`is retired, but too many of its peers have not heard of that: ([^.]+)\. Give the order again`)

// isUnheardOnlyByTheSilenced recognises a replacement that was carried out, and that could not be announced to nodes which
// have themselves been silenced in order to be replaced. A secure cluster must report that.
func isUnheardOnlyByTheSilenced(err error, members []*member) bool {
	if err == nil {
		return false
	}
	found := unheard.FindStringSubmatch(err.Error())
	return found != nil && !slices.ContainsFunc(strings.Split(found[1], ", "), func(name string) bool {
		return !slices.ContainsFunc(members, func(m *member) bool { return m.Name == name && m.replaced })
	})
}

func (s *Storms) cluster(arguments ...string) error {
	return s.demo.Command("cluster", append([]string{"--via", s.running().Name}, arguments...)...)
}

func (s *Storms) running() *member {
	return s.members[slices.IndexFunc(s.members, func(m *member) bool { return !m.replaced && !m.busy.Load() })]
}

// settle waits for the moves that were ordered, and retires replaced nodes.
func (s *Storms) settle() error {
	for s.noticeRebuilds(); s.moving && s.err() == nil; s.noticeRebuilds() {
		s.moving = false
		for _, m := range s.members {
			if m.replaced {
				s.retired = append(s.retired, m)
			}
		}
		s.changeAudience(func() { s.members = slices.DeleteFunc(s.members, func(m *member) bool { return m.replaced }) })
		s.note("cluster rebalance")
		if err := s.cluster("rebalance"); err != nil {
			return err
		}
	}
	return s.err()
}

// awaitAnswers waits until `quorate status` at one node has an answer from every member. A node that was
// dark for only a moment still says that it is ready, although its peers have yet to hear from it again.
func (s *Storms) awaitAnswers(via *member) error {
	for deadline := time.Now().Add(recoveryLimit); ; time.Sleep(100 * time.Millisecond) {
		var status struct {
			Regions []struct {
				Nodes []struct{ Name, Error string }
			}
		}
		text, err := s.demo.Output("status", "--via", via.Name, "--json")
		if err == nil {
			err = json.Unmarshal(text, &status)
		}
		for _, region := range status.Regions {
			for _, node := range region.Nodes {
				if node.Error != "" && slices.ContainsFunc(s.members, func(m *member) bool { return m.Name == node.Name }) {
					err = errors.New(node.Error)
				}
			}
		}
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("BROKEN: nodes recover by themselves\n%s does not hear every node, %s after a heal: %w", via.Name, recoveryLimit, err)
		}
	}
}

// Groups has any node list the ordinary project's groups. It may be called during a storm.
func (s *Storms) Groups() ([]string, error) {
	nodes := *s.audience.Load()
	node := nodes[rand.IntN(len(nodes))]
	text, err := s.demo.Output("groups", "--project", client.Project(""), "--via", strings.TrimSuffix(node.Name, ".clone"))
	groups := strings.Fields(strings.ReplaceAll(string(text), "Group/", ""))
	s.note("%s has listed %d groups, and failed: %t", node.Name, len(groups), err != nil)
	return groups, err
}

// Verify has the store compare its replicas. The cluster must be calm.
func (s *Storms) Verify() error {
	if err := s.awaitAnswers(s.running()); err != nil {
		return err
	}
	s.note("verify")
	return errors.Join(s.demo.Command("verify", "--via", s.running().Name), s.err())
}
