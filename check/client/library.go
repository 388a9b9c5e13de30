package client

import (
	"math/rand/v2"
	"slices"
	"time"

	"quorate/check/history"
)

const (
	libraryHeader = "x-goog-api-client"
	ndbAgent      = "google-cloud-ndb/2.7.1"
	// keepsIDsHeader lets a read begin a transaction.
	keepsIDsHeader = "X-Quorate-Keeps-Transaction-Ids"
)

// Library is how one of Google's client libraries names itself, and sends a commit that has no id.
type Library struct {
	Name, header string
	// copies is how often it sends one commit, as long as it gets these codes.
	copies   int
	resendOn []history.Code
}

var (
	ndb  = Library{"ndb", "", 4, []history.Code{history.Unavailable, history.Aborted, history.Unknown}}
	java = Library{history.Java, "gl-java/17.0.15 gccl/2.37.0", 6, []history.Code{history.Unavailable, history.Aborted, history.DeadlineExceeded}}
)

// Libraries begins with the bare API, which sends a commit once, as Python's and Node's libraries do.
var Libraries = []Library{{}, {"Go", "gl-go/1.25.0 gccl/1.29.0", 5, []history.Code{history.Unavailable}}, java, ndb}

// Put sends op's commit, which has no id, as often as the library would. It must apply at most once.
//
// It leaves out only the copies of known issue 135: those after a call that a node has not
// answered, and those to a gateway that has lost its list.
func (n *Node) Put(library Library, op *history.Op, c *Commit, timeout time.Duration) {
	list := n.Host.list()
	op.Library, op.Call = library.Name, history.Now()
	op.Answers = []history.Answer{n.commit(library, c, timeout)}
	sendCopy := func() bool {
		time.Sleep(rand.N(200 * time.Millisecond))
		if !n.Host.echoes.TryRLock() {
			return false
		}
		defer n.Host.echoes.RUnlock()
		hasList := n.Host.list() == list
		if hasList {
			op.Answers = append(op.Answers, n.commit(library, c, timeout))
		}
		return hasList
	}
	for len(op.Answers) < library.copies {
		last := op.Last()
		if !slices.Contains(library.resendOn, last.Code) {
			return
		}
		if last.NoReply && !n.Host.Gateway || !sendCopy() {
			history.UnsentCopy.Use()
			return
		}
	}
}
