// Package history is the record of what clients sent and what they got back.
//
// A group is seen as named cells that each hold one number. That is enough to
// describe the check's own load and the mail benchmark's alike.
package history

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Kind says which promises an operation falls under.
type Kind string

const (
	// Read is a current read: STRONG, or the reads of one transaction together.
	Read Kind = "read"
	// Snapshot is a read that may lag.
	Snapshot Kind = "snapshot"
	// Write is one commit, however many times it was sent.
	Write Kind = "write"
	// Probe is a hostile client's call about entities that are not cells. The
	// client compares what it returned with a model of its own.
	Probe Kind = "probe"
)

// Values of a cell that say only whether it exists.
const (
	Absent  int64 = 0
	Present int64 = -1
)

// Torn is what provisional reads have seen of a cell if they differ. No state has it, so their transaction must not commit.
const Torn int64 = math.MinInt64

// Count is the cell that every write to a logged group increments. See Op.ID.
const Count = "count"

// Cells maps cells' names to their values.
type Cells map[string]int64

// Excuse is a reason to refuse a request for good. An ordinary request has none.
type Excuse string

const (
	// Expensive marks a valid request that may exceed a limit. A refusal must name the limit.
	Expensive Excuse = "expensive"
	// Irregular marks a request with a damaged part, or a call that is out of order.
	Irregular Excuse = "irregular"
	// Forged marks a call with a damaged transaction id, which may also claim to be very old.
	Forged Excuse = "forged"
)

// Op is one operation on one group. Times are nanoseconds on one monotonic clock.
type Op struct {
	Group string `json:"group"`
	Kind  Kind   `json:"kind"`
	// How names the calls that were used. It is for people, not for the judge.
	How  string `json:"how,omitempty"`
	Call int64  `json:"call"`
	// Excuse says why the store may refuse the request with an error that is not retryable.
	Excuse Excuse `json:"excuse,omitempty"`
	// Library names the client library that a commit without an id has imitated, if any.
	Library string `json:"library,omitempty"`
	// Global marks a query without an ancestor.
	Global bool `json:"global,omitempty"`
	// Loose marks a read of a bank that is in no transaction and has no read_time. Each branch may be of another
	// moment, but each of its Replies shows whole transactions.
	Loose   bool `json:"loose,omitempty"`
	Replies int  `json:"replies,omitempty"`
	// Begun is when the transaction of a write made its first call, if that was before Call.
	Begun int64 `json:"begun,omitempty"`
	// ReadTime is the read_time of its requests, and ReplyTime that of its only reply. Both are given as versions (see Offset).
	ReadTime  int64 `json:"read_time,omitempty"`
	ReplyTime int64 `json:"reply_time,omitempty"`
	// Result describes what a probe returned. It is for people, not for the judge.
	Result string `json:"result,omitempty"`
	// ID is set in a logged group, where every write also appends its ID to one
	// list. The store thereby states its own order, and the judge need not search.
	ID int64 `json:"id,omitempty"`
	// Reads and Scans are what a read returned, or what a write depends on.
	Reads Cells  `json:"reads,omitempty"`
	Scans []Scan `json:"scans,omitempty"`
	// Log is the group's list of IDs. It was read if Reads has Count.
	Log    []int64 `json:"log,omitempty"`
	Writes Cells   `json:"writes,omitempty"`
	Adds   Cells   `json:"adds,omitempty"`
	// Logs are those of a bank, by branch.
	Logs map[string][]int64 `json:"logs,omitempty"`
	// Answers are in the order of their requests. A commit comes after whatever raced it.
	Answers []Answer `json:"answers"`
}

// Answer is one reply, or the client's own time-out.
type Answer struct {
	Sent     int64  `json:"sent,omitempty"`
	At       int64  `json:"at"`
	Deadline int64  `json:"deadline,omitempty"`
	Node     string `json:"node,omitempty"`
	HTTP     bool   `json:"http,omitempty"`
	// Stranger marks a call of a gateway's transaction that went to a node, to another gateway, or to
	// that gateway after it had lost its commit list. None of these need know how the transaction has ended.
	Stranger bool `json:"stranger,omitempty"`
	// Rollback marks the reply to a Rollback of the write's transaction.
	Rollback bool `json:"rollback,omitempty"`
	// Provisional marks such a reply of the gateway at which the transaction reads provisionally. It is ABORTED if the reads do not hold.
	Provisional bool `json:"provisional,omitempty"`
	// NoReply marks an error that the client itself has made of a time-out or a broken connection, and that no node has sent.
	NoReply bool `json:"no_reply,omitempty"`
	// Read marks the reply to a read in the write's transaction.
	Read    bool   `json:"read,omitempty"`
	Code    Code   `json:"code"`
	Message string `json:"message,omitempty"`
	// Sums are the results of the write's increments.
	Sums Cells `json:"sums,omitempty"`
	// Results are those of the write's mutations.
	Results []Result `json:"results,omitempty"`
}

// Result is what a commit says of one mutation.
type Result struct {
	Version int64 `json:"version"`
	// NewID completes an incomplete key.
	NewID    int64 `json:"new_id,omitempty"`
	Conflict bool  `json:"conflict,omitempty"`
}

// Java is the Library whose commits get UNKNOWN when they are in doubt.
const Java = "Java"

// OfCommit reports whether an answer in a write's record is the reply to a commit.
func (a Answer) OfCommit() bool { return !a.Rollback && !a.Read }

// DoubtsItsReads reports whether it is the reply to a Rollback that has ended its transaction, whose provisional reads did not hold.
func (a Answer) DoubtsItsReads() bool {
	return a.Provisional && a.Code == Aborted && strings.Contains(a.Message, "provisional reads")
}

// SaysCommitted reports whether it is the reply to a Rollback of a transaction that has committed.
func (a Answer) SaysCommitted() bool {
	return a.Rollback && a.Code == Unknown && strings.Contains(a.Message, "has committed")
}

var limitWords = regexp.MustCompile(`(?i)limit|budget|at most|more than|over \d|exceed|too (many|much|large|long|big)`)

// NamesLimit reports whether a refusal says that some limit was met.
func (a Answer) NamesLimit() bool { return limitWords.MatchString(a.Message) }

// Code is a gRPC status, spelt as in gRPC's specification.
type Code string

// The codes that mean something to the judge.
const (
	OK                 Code = "OK"
	Aborted            Code = "ABORTED"
	AlreadyExists      Code = "ALREADY_EXISTS"
	NotFound           Code = "NOT_FOUND"
	InvalidArgument    Code = "INVALID_ARGUMENT"
	Unavailable        Code = "UNAVAILABLE"
	DeadlineExceeded   Code = "DEADLINE_EXCEEDED"
	ResourceExhausted  Code = "RESOURCE_EXHAUSTED"
	FailedPrecondition Code = "FAILED_PRECONDITION"
	Unimplemented      Code = "UNIMPLEMENTED"
	Unknown            Code = "UNKNOWN"
	// Malformed is the client's word for a successful reply that makes no sense.
	Malformed Code = "MALFORMED"
)

// Retryable reports whether the code is an error after which a client tries again.
func (c Code) Retryable() bool {
	return c == Aborted || c == Unavailable || c == DeadlineExceeded || c == ResourceExhausted
}

// Last returns the last answer.
func (op *Op) Last() Answer { return op.Answers[len(op.Answers)-1] }

// Success returns the first answer that acknowledged the operation, or nil.
func (op *Op) Success() *Answer {
	return op.earliest(func(a *Answer) bool { return a.OfCommit() && a.Code == OK })
}

// Version returns a logged group's version after a write, or 0 if its client was not told. The first mutation
// is an increment in that group, and later ones may be in others.
func (op *Op) Version() int64 {
	if success := op.Success(); success != nil && len(success.Results) > 0 {
		return success.Results[0].Version
	}
	return 0
}

// Denial returns the first answer that said the write will never commit, or nil.
func (op *Op) Denial() *Answer {
	return op.earliest(func(a *Answer) bool {
		if a.Rollback {
			return a.Code == OK || a.DoubtsItsReads()
		}
		if a.Read {
			return a.Code == Aborted
		}
		return slices.Contains([]Code{Aborted, AlreadyExists, NotFound, InvalidArgument, FailedPrecondition, Unimplemented}, a.Code)
	})
}

// InDoubt reports whether op is a write whose client never learnt its fate.
func (op *Op) InDoubt() bool {
	return op.Kind == Write && op.Success() == nil && op.Denial() == nil
}

// Disowned reports whether op is a write in doubt by its codes, whose every
// commit was told in words that it had no effect. A person would believe that.
// An expensive commit that is told that it met a limit has been told the same.
func (op *Op) Disowned() bool {
	mayApply := func(a Answer) bool {
		if op.Excuse == Expensive && (a.Code == ResourceExhausted || a.Code == Unavailable) && a.NamesLimit() && !strings.Contains(a.Message, "may still") {
			return false
		}
		return a.OfCommit() && !strings.Contains(a.Message, "This call did nothing") && !strings.Contains(a.Message, "Nothing was written")
	}
	return op.InDoubt() && len(op.Answers) > 0 && !slices.ContainsFunc(op.Answers, mayApply)
}

// SawLog reports whether op is a successful read of its group's log.
func (op *Op) SawLog() bool {
	_, saw := op.Reads[Count]
	return saw && op.Kind != Write && op.Success() != nil
}

func (op *Op) earliest(match func(*Answer) bool) *Answer {
	var first *Answer
	for i := range op.Answers {
		if a := &op.Answers[i]; match(a) && (first == nil || a.At < first.At) {
			first = a
		}
	}
	return first
}

var start = time.Now()

// Span is a stretch of the record's time.
type Span struct{ From, To int64 }

// Now reads a monotonic clock that was set to the wall clock once, so that a
// record can be laid beside the nodes' logs and still survives a clock jump.
func Now() int64 {
	return start.UnixNano() + int64(time.Since(start))
}
