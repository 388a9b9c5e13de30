package judge

import (
	"testing"
	"time"

	"quorate/check/history"
)

func TestOnlyFailuresWithinACalmSpellBreakIsolation(t *testing.T) {
	const patience = 7
	for _, c := range []struct {
		call, at int64
		code     history.Code
		broken   bool
	}{
		{10, 11, history.Unavailable, true},
		{10, 11, history.ResourceExhausted, true},
		{10, 17, history.DeadlineExceeded, true},
		{10, 12, history.DeadlineExceeded, false}, // The client was impatient.
		{10, 11, history.Aborted, false},
		{9, 11, history.Unavailable, false},
		{19, 21, history.Unavailable, false},
	} {
		op := &history.Op{Call: c.call, Answers: []history.Answer{{At: c.at, Code: c.code}}}
		if got := Served([]*history.Op{op}, history.Span{From: 10, To: 20}, time.Duration(patience)); (got != nil) != c.broken {
			t.Errorf("%+v: the judge says %v", c, got)
		}
	}
}

func TestARefusalInACalmSpellIsKnownByItsWords(t *testing.T) {
	for _, c := range []struct {
		answer history.Answer
		broken bool
	}{
		{history.Answer{Rollback: true, Code: history.Unknown, Message: "a refused this call"}, true},
		{history.Answer{Rollback: true, Code: history.Unknown, Message: "the transaction has committed"}, false},
		{history.Answer{Rollback: true, Code: history.Unknown, Message: "the request's deadline passed"}, false},
		{history.Answer{Code: history.DeadlineExceeded, Message: "a refused this call. The write may still commit"}, true},
		{history.Answer{Code: history.DeadlineExceeded, Message: "the request's deadline passed. The write may still commit"}, false},
	} {
		op := &history.Op{Answers: []history.Answer{c.answer}}
		if got := Served([]*history.Op{op}, history.Span{To: 20}, time.Second); (got != nil) != c.broken {
			t.Errorf("%+v: the judge says %v", c, got)
		}
	}
}
