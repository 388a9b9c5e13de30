package demo

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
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

	"quorate/check/history"
)

// probeEvery is how often each node is shown a revoked token.
const probeEvery = 25 * time.Millisecond

// token is an admin token that the check has made, or the root token.
type token struct {
	secret string
	// confirmed is when a revocation was confirmed, and nil until then.
	confirmed atomic.Pointer[int64]
}

// tokens holds the store to one promise: once a revocation has been confirmed, no node honours the token again.
type tokens struct {
	web *http.Client
	// shown counts the answers to revoked tokens.
	shown atomic.Int64

	mutex sync.Mutex
	// valid tokens have not been revoked. The revocation of a doubtful one was tried, but not confirmed.
	valid, doubtful, revoked []*token
}

// tokenChange is what `quorate token --json` prints.
type tokenChange struct {
	Token       string
	Unconfirmed []string
}

// Secure makes the admin token that the clients and the commands use from now on, so that the root
// token can be revoked like any other. It returns the authority that clients must trust, and that token.
func (s *Storms) Secure(ctx context.Context) (*tls.Config, string, error) {
	authority, err := os.ReadFile(filepath.Join(s.demo.dir, "certs", "ca.pem"))
	if err != nil {
		return nil, "", err
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
	trust.RootCAs.AppendCertsFromPEM(authority)
	root, err := os.ReadFile(filepath.Join(s.demo.dir, "root.token"))
	if err != nil {
		return nil, "", err
	}
	own, err := s.changeToken(s.running(), "create", "--access", "admin", "--all-projects")
	if err != nil {
		return nil, "", err
	}
	s.demo.token = own.Token
	s.tokens = &tokens{
		web:   &http.Client{Timeout: 15 * time.Second, Transport: &http.Transport{TLSClientConfig: trust.Clone(), MaxIdleConnsPerHost: 8}},
		valid: []*token{{secret: strings.TrimSpace(string(root))}},
	}
	admin.web, admin.scheme, admin.token = s.tokens.web, "https", own.Token
	s.changeAudience(func() {})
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

// revoke also holds a request open at every node, and sends its last byte after the confirmation.
func (s *Storms) revoke(via *member, victim *token) error {
	answered := make(chan struct{})
	defer close(answered)
	for _, node := range *s.audience.Load() {
		go func() {
			var sent *int64
			last := readFunc(func([]byte) (int, error) {
				<-answered
				sent = victim.confirmed.Load()
				return 0, io.EOF
			})
			body := io.MultiReader(bytes.NewReader(lookup[:len(lookup)-1]), last, bytes.NewReader(lookup[len(lookup)-1:]))
			if status, _ := s.tokens.show(node, victim, body); status == http.StatusOK && sent != nil {
				s.honoured(node, victim, "a request that was completed")
			}
		}()
	}
	time.Sleep(100 * time.Millisecond)
	change, err := s.changeToken(via, "revoke", victim.secret)
	if err == nil && len(change.Unconfirmed) > 0 {
		err = fmt.Errorf("%v did not confirm a revocation", change.Unconfirmed)
	}
	if err != nil {
		s.note("the revocation of %s through %s is in doubt", victim, via.Name)
		s.tokens.add(&s.tokens.doubtful, victim)
		return err
	}
	now := history.Now()
	victim.confirmed.Store(&now)
	s.note("revoke %s through %s", victim, via.Name)
	s.tokens.add(&s.tokens.revoked, victim)
	return nil
}

// reconcileTokens runs in a calm cluster. Every node must honour every valid token, which also shows
// that a probe can succeed. Revocations in doubt are repeated, and must now be confirmed.
func (s *Storms) reconcileTokens() error {
	if s.tokens == nil {
		return nil
	}
	deadline := time.Now().Add(recoveryLimit)
	for _, valid := range s.tokens.valid {
		for _, m := range s.members {
			for {
				status, err := s.tokens.show(m.Node, valid, bytes.NewReader(lookup))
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
		for _, node := range *s.audience.Load() {
			if _, busy := waiting.LoadOrStore(node, true); !busy {
				go func() {
					defer waiting.Delete(node)
					status, err := s.tokens.show(node, victim, bytes.NewReader(lookup))
					if err == nil {
						s.tokens.shown.Add(1)
					}
					if status == http.StatusOK {
						s.honoured(node, victim, "a request that began")
					}
				}()
			}
		}
	}
}

func (s *Storms) honoured(node Node, victim *token, request string) {
	s.fail(fmt.Errorf("BROKEN: a revoked token is never honoured again\nAt %s, %s served %s after the revocation of %s was confirmed at %s",
		history.Clock(history.Now()), node.Name, request, victim, history.Clock(*victim.confirmed.Load())))
}

// RevokedTokensShown returns how many requests with a revoked token have been answered.
func (s *Storms) RevokedTokensShown() int64 { return s.tokens.shown.Load() }

// lookup is a snapshot read, which a node can serve without its peers.
var lookup, _ = proto.Marshal(&pb.LookupRequest{
	ReadOptions: &pb.ReadOptions{ConsistencyType: &pb.ReadOptions_ReadConsistency_{ReadConsistency: pb.ReadOptions_EVENTUAL}},
	Keys:        []*pb.Key{{Path: []*pb.Key_PathElement{{Kind: "Probe", IdType: &pb.Key_PathElement_Name{Name: "token"}}}}},
})

// show sends a lookup with the token, and returns the HTTP status.
func (t *tokens) show(node Node, shown *token, body io.Reader) (int, error) {
	request, err := http.NewRequest(http.MethodPost, "https://"+node.Endpoint+"/v1/projects/check:lookup", body)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Content-Type", "application/x-protobuf")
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
