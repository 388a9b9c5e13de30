package demo

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "cloud.google.com/go/datastore/apiv1/datastorepb"
	"google.golang.org/protobuf/proto"

	"quorate/check/client"
	"quorate/check/history"
)

// probeEvery is how often each node is shown a revoked token.
const probeEvery = 25 * time.Millisecond

// token is an admin token that the check has made, or the root token.
type token struct {
	secret string
	// refused says since when every node must refuse it, also one that is cut off or retired. It is nil until then.
	refused atomic.Pointer[int64]
}

// use is a kind of request with which a token is tried.
type use int

const (
	currentRead use = iota
	snapshotRead
	commit
	newToken
	// uses is the number of these kinds.
	uses
)

func (u use) String() string {
	return []string{"a current read", "a snapshot read", "a commit", "a request for a new token"}[u]
}

// request returns the request's path, its content type and its encoded body.
func (u use) request() (path, kind string, body []byte) {
	key := &pb.Key{Path: []*pb.Key_PathElement{{Kind: "Probe", IdType: &pb.Key_PathElement_Name{Name: "token"}}}}
	var message proto.Message
	switch u {
	case newToken:
		return "/admin/tokens", "application/json", []byte(`{"name":"probe","grant":{"access":"read","projects":[]}}`)
	case commit:
		upsert := &pb.Mutation{Operation: &pb.Mutation_Upsert{Upsert: &pb.Entity{Key: key}}}
		path, message = "commit", &pb.CommitRequest{Mode: pb.CommitRequest_NON_TRANSACTIONAL, Mutations: []*pb.Mutation{upsert}}
	default:
		consistency := []pb.ReadOptions_ReadConsistency{pb.ReadOptions_STRONG, pb.ReadOptions_EVENTUAL}[u]
		options := &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_ReadConsistency_{ReadConsistency: consistency}}
		path, message = "lookup", &pb.LookupRequest{ReadOptions: options, Keys: []*pb.Key{key}}
	}
	body, _ = proto.Marshal(message) // It is a valid message.
	return "/v1/projects/check:" + path, "application/x-protobuf", body
}

// tokens holds the store to one promise: once a revocation has been confirmed, no node honours the token again.
type tokens struct {
	web *http.Client
	// shown counts the answers to revoked tokens.
	shown atomic.Int64

	mutex sync.Mutex
	// valid tokens have not been revoked. The revocation of a doubtful one was not confirmed by every
	// node. A token is among the revoked ones once a majority has confirmed it.
	valid, doubtful, revoked []*token
}

// tokenChange is what `quorate token --json` prints.
type tokenChange struct {
	Token       string
	Unconfirmed []string
	// Provisional means that no majority has stored the change.
	Provisional *bool
}

// Trust returns a configuration that trusts the authority in a PEM file.
func Trust(path string) (*tls.Config, error) {
	authority, err := os.ReadFile(path)
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	if err == nil && !trust.RootCAs.AppendCertsFromPEM(authority) {
		err = fmt.Errorf("%s has no certificate", path)
	}
	return trust, err
}

// AskSecurely makes Node.Get use TLS and show the token.
func AskSecurely(trust *tls.Config, token string) {
	admin.web = &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{TLSClientConfig: trust.Clone(), MaxIdleConnsPerHost: 8}}
	admin.scheme, admin.token = "https", token
}

// Secure makes the admin token that the clients and the commands use from now on, so that the root
// token can be revoked like any other. It returns the authority that clients must trust, and that token.
func (s *Storms) Secure(ctx context.Context) (*tls.Config, string, error) {
	trust, err := Trust(filepath.Join(s.demo.dir, "certs", "ca.pem"))
	if err != nil {
		return nil, "", err
	}
	trust.ServerName = "localhost"
	tokenFile := filepath.Join(s.demo.dir, "root.token")
	root, err := os.ReadFile(tokenFile)
	if err != nil {
		return nil, "", err
	}
	own, err := s.changeToken(s.running(), "create", "--access", "admin", "--all-projects")
	if err != nil {
		return nil, "", err
	}
	s.demo.token = own.Token
	// The demo's gateways read that file, and must take up a token with only a client's rights.
	theirs, err := s.changeToken(s.running(), "create", "--access", "write", "--project", client.Project(""), "--project", client.Project(client.Hostile))
	if err == nil {
		err = editConfig(tokenFile, tokenFile, func(string) string { return theirs.Token })
	}
	if err != nil {
		return nil, "", err
	}
	AskSecurely(trust, own.Token)
	s.tokens = &tokens{web: admin.web, valid: []*token{{secret: strings.TrimSpace(string(root))}}}
	go s.probe(ctx)
	return trust, own.Token, s.reconcileTokens()
}

func (s *Storms) changeToken(via *member, arguments ...string) (change tokenChange, err error) {
	text, err := s.demo.Output("token", append([]string{"--via", via.Name, "--json"}, arguments...)...)
	if err == nil {
		err = json.Unmarshal(text, &change)
	}
	return change, err
}

// turnOverTokens revokes the oldest token and makes a new one, through a node that may fail meanwhile.
func (s *Storms) turnOverTokens() bool {
	nodes := s.idle(func(*member) bool { return true })
	if s.tokens == nil || len(nodes) == 0 {
		return false
	}
	s.episodes.Go(func() { _ = s.turnOver(nodes[0]) }) // The storm may well keep it from succeeding.
	return true
}

// oldTokens gives a node a disk from before a revocation that every node confirmed, or an empty one,
// and starts it where it can reach no other region.
func (s *Storms) oldTokens(region string) {
	if s.tokens == nil {
		return
	}
	m := s.idle(in(region))[0]
	s.fail(s.takeNewCopy(m))
	s.fail(s.turnOver(s.running()))
	s.inject("dark", region)
	s.episode(m, 0, s.loseDisk(m, s.random.IntN(3) > 0))
	time.Sleep(3 * time.Second)
}

func (s *Storms) turnOver(via *member) error {
	t := s.tokens
	var oldest *token
	t.mutex.Lock()
	if len(t.valid) > 0 {
		oldest, t.valid = t.valid[0], t.valid[1:]
	}
	t.mutex.Unlock()
	if oldest != nil {
		_ = s.revoke(via, oldest) // It is repeated once the storm has been calmed.
	}
	made, err := s.changeToken(via, "create", "--access", "admin", "--all-projects")
	if err == nil && len(made.Unconfirmed) == 0 {
		t.add(&t.valid, &token{secret: made.Token})
	}
	return err
}

func (t *tokens) add(list *[]*token, added *token) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	*list = append(*list, added)
}

// revoke also holds requests open at every node, and sends their last bytes after the confirmation.
func (s *Storms) revoke(via *member, victim *token) error {
	answered := make(chan struct{})
	defer close(answered)
	for _, node := range *s.audience.Load() {
		for kind := range uses {
			go s.hold(node, victim, kind, answered)
		}
	}
	time.Sleep(100 * time.Millisecond)
	change, err := s.changeToken(via, "revoke", victim.secret)
	now, everywhere := history.Now(), err == nil && len(change.Unconfirmed) == 0
	byMajority := everywhere || err == nil && change.Provisional != nil && !*change.Provisional
	if byMajority && victim.refused.CompareAndSwap(nil, &now) {
		s.tokens.add(&s.tokens.revoked, victim)
	}
	s.note("revoke %s through %s: confirmed by a majority %t, by all %t", victim, via.Name, byMajority, everywhere)
	if !everywhere {
		s.tokens.add(&s.tokens.doubtful, victim)
		return errors.Join(err, fmt.Errorf("not every node confirmed the revocation: %v", change.Unconfirmed))
	}
	return nil
}

// hold sends all of a request but its last byte, and that byte once release is closed.
func (s *Storms) hold(node Node, victim *token, kind use, release <-chan struct{}) {
	var isRevoked, isPardoned atomic.Bool
	wait := readFunc(func([]byte) (int, error) {
		<-release
		isRevoked.Store(victim.refused.Load() != nil)
		isPardoned.Store(s.mayHonourRevokedTokens(node))
		return 0, io.EOF
	})
	if status, _ := s.tokens.show(node, victim, kind, wait); status == http.StatusOK && isRevoked.Load() {
		s.honoured(node, victim, kind, "was completed", isPardoned.Load())
	}
}

// reconcileTokens runs in a calm cluster. Every node must honour every valid token, which also shows
// that a probe can succeed. Revocations in doubt are repeated, and must now be confirmed.
func (s *Storms) reconcileTokens() error {
	if s.tokens == nil {
		return nil
	}
	deadline := time.Now().Add(recoveryLimit)
	for _, valid := range s.tokens.valid {
		for i, m := range s.members {
			for {
				status, err := s.tokens.show(m.Node, valid, use(i%2), http.NoBody)
				if status == http.StatusOK {
					break
				}
				if time.Now().After(deadline) {
					return fmt.Errorf("BROKEN: every node honours a valid token\n%s answers %s with %d (%v), %s after a heal", m.Name, valid, status, err, recoveryLimit)
				}
				time.Sleep(100 * time.Millisecond)
			}
		}
	}
	for len(s.tokens.doubtful) > 0 {
		victim := s.tokens.doubtful[0]
		s.tokens.doubtful = s.tokens.doubtful[1:]
		if err := s.revoke(s.running(), victim); err != nil && time.Now().After(deadline) {
			return fmt.Errorf("BROKEN: a calm cluster confirms a revocation\n%w", err)
		}
	}
	return nil
}

// probe shows revoked tokens to every node that clients know, also to clones and retired nodes, until ctx ends.
func (s *Storms) probe(ctx context.Context) {
	var waiting sync.Map
	for turn := 0; sleep(probeEvery, ctx.Done()); turn++ {
		s.tokens.mutex.Lock()
		revoked := slices.Clone(s.tokens.revoked)
		s.tokens.mutex.Unlock()
		if len(revoked) == 0 {
			continue
		}
		// The first is the root token, which every configuration file still names.
		victim := []*token{revoked[0], revoked[len(revoked)-1], revoked[turn/3%len(revoked)]}[turn%3]
		kind := use(turn) % uses
		for _, node := range *s.audience.Load() {
			key := [2]any{node, kind}
			if _, busy := waiting.LoadOrStore(key, true); !busy {
				go func() {
					defer waiting.Delete(key)
					isPardoned := s.mayHonourRevokedTokens(node)
					status, err := s.tokens.show(node, victim, kind, http.NoBody)
					if err == nil {
						s.tokens.shown.Add(1)
					}
					if status == http.StatusOK {
						s.honoured(node, victim, kind, "began", isPardoned)
					}
				}()
			}
		}
	}
}

func (s *Storms) honoured(node Node, victim *token, kind use, how string, isPardoned bool) {
	if isPardoned {
		history.StaleTokens.Use()
		return
	}
	s.fail(fmt.Errorf("BROKEN: a revoked token is never honoured again\nAt %s, %s served %s that %s after the revocation of %s was confirmed at %s",
		history.Clock(history.Now()), node.Name, kind, how, victim, history.Clock(*victim.refused.Load())))
}

// RevokedTokensShown returns how many requests with a revoked token have been answered.
func (s *Storms) RevokedTokensShown() int64 { return s.tokens.shown.Load() }

// show sends a request with the token, and returns the HTTP status. The last byte follows once pause has ended.
func (t *tokens) show(node Node, shown *token, kind use, pause io.Reader) (int, error) {
	path, contentType, whole := kind.request()
	body := io.MultiReader(bytes.NewReader(whole[:len(whole)-1]), pause, bytes.NewReader(whole[len(whole)-1:]))
	request, err := http.NewRequest(http.MethodPost, "https://"+node.Endpoint+path, body)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Authorization", "Bearer "+shown.secret)
	reply, err := t.web.Do(request)
	if err != nil {
		return 0, err
	}
	defer reply.Body.Close()
	_, err = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode, err
}

func (t *token) String() string { return "the token ..." + t.secret[len(t.secret)-6:] }

type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }
