package history

import (
	"fmt"
	"strings"
	"sync/atomic"
)

// A Pardon is an exception that the check makes to a promise. This file lists them all, and a run prints how often each was used.
type Pardon struct {
	text string
	uses atomic.Int64
}

var pardons []*Pardon

func newPardon(text string) *Pardon {
	pardons = append(pardons, &Pardon{text: text})
	return pardons[len(pardons)-1]
}

// These let an answer pass that is neither OK, nor retryable, nor a verdict on what the commit requires.
var (
	StrangersUnknown = newPardon("UNKNOWN from a node or gateway that lacks the transaction's commit list")
	JavasUnknown     = newPardon("UNKNOWN for a commit in doubt of Java, which would repeat it after any other code")
	RollbackUnknown  = newPardon("UNKNOWN for a Rollback whose transaction may have committed")
	RollbackDoubts   = newPardon("ABORTED for a Rollback whose provisional reads did not hold")
	RolledBackBefore = newPardon("INVALID_ARGUMENT for a commit that followed a Rollback")
	PastIsGone       = newPardon("FAILED_PRECONDITION for a read_time whose state no region has")
	TooExpensive     = newPardon("a hostile client's expensive request was refused for a limit")
	AgainstTheRules  = newPardon("a hostile client's irregular request was refused")
	ForgedID         = newPardon("a hostile client's forged transaction id was refused")
)

// These let a call fail in a calm spell.
var (
	CalmStranger    = newPardon("in a calm spell, a call got UNKNOWN from a node or gateway that lacks its commit list")
	ImpatientClient = newPardon("in a calm spell, a call failed at a deadline of under seven seconds")
	ClientGaveUp    = newPardon("in a calm spell, an ABORTED needed no rival, since its client had given up")
)

// These leave something untried or unjudged.
var (
	UnsentCopy  = newPardon("a library's copy of a commit was not sent, since it could apply twice (issue 135)")
	StaleTokens = newPardon("a node honoured a revoked token just after its clock had stood still (issue 1400)")
	BackupGap   = newPardon("the backup has a gap where a fault had emptied the logs")
)

// Use counts one use.
func (p *Pardon) Use() { p.uses.Add(1) }

// Uses returns the count so far.
func (p *Pardon) Uses() int64 { return p.uses.Load() }

// Pardons returns a line for each pardon, with its count.
func Pardons() string {
	var text strings.Builder
	text.WriteString("excuses, and how often each was used:")
	for _, pardon := range pardons {
		fmt.Fprintf(&text, "\n%9d  %s", pardon.Uses(), pardon.text)
	}
	return text.String()
}
