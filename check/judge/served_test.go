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
		{history.Answer{Rollback: true, Code: history.Aborted, Message: "its provisional reads"}, true},
		{history.Answer{Rollback: true, Provisional: true, Code: history.Aborted, Message: "its provisional reads"}, false},
		{history.Answer{Rollback: true, Provisional: true, Code: history.Aborted, Message: "contention"}, true},
		{history.Answer{Rollback: true, Code: history.Unknown, Message: "the request's deadline passed"}, false},
		{history.Answer{Code: history.DeadlineExceeded, Message: "a refused this call. The write may still commit"}, true},
		{history.Answer{Code: history.DeadlineExceeded, Message: "the request's deadline passed. The write may still commit"}, false},
		{history.Answer{Code: history.Unavailable, Message: "the request's deadline passed. The write may still commit"}, false},
		{history.Answer{Code: history.DeadlineExceeded, Message: "the request's deadline passed", Deadline: int64(time.Second)}, true},
	} {
		op := &history.Op{Answers: []history.Answer{c.answer}}
		if got := Served([]*history.Op{op}, history.Span{To: 20}, time.Second); (got != nil) != c.broken {
			t.Errorf("%+v: the judge says %v", c, got)
		}
	}
}

func TestOnlyStrangersAndJavaMayBeToldUnknown(t *testing.T) {
	unknown := history.Answer{Sent: 5, At: 6, Code: history.Unknown}
	stranger, inDoubt := unknown, unknown
	inDoubt.Message = "The write may still commit, and if you send it again it may apply twice."
	stranger.Stranger = true
	for name, c := range map[string]struct {
		library         string
		answers         []history.Answer
		inStorm, inCalm bool
	}{
		"at its own gateway":               {"", []history.Answer{unknown}, false, false},
		"ndb":                              {"ndb", []history.Answer{unknown}, false, false},
		"Java":                             {history.Java, []history.Answer{unknown}, false, false},
		"Java, in doubt":                   {history.Java, []history.Answer{inDoubt}, true, false},
		"at a stranger, racing":            {"", []history.Answer{stranger, {At: 6, Code: history.OK}}, true, true},
		"at a stranger, once acknowledged": {"", []history.Answer{{At: 4, Code: history.OK}, stranger}, true, false},
	} {
		op := &history.Op{Kind: history.Write, Library: c.library, Answers: c.answers}
		storm, calm := checkRetryable(op), Served([]*history.Op{op}, history.Span{To: 20}, time.Second)
		if (storm == nil) != c.inStorm || (calm == nil) != c.inCalm {
			t.Errorf("%s: the judge says %v in a storm, and %v in a calm", name, storm, calm)
		}
	}
}
