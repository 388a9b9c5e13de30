package hostile

import (
	"testing"

	"quorate/check/history"
)

func TestOnlyTheDocumentedRollbackIsExcused(t *testing.T) {
	type story struct {
		firstSent int64
		second    sentCommit
		last      history.Answer
		restarted bool
		calm      bool
	}
	for _, c := range []struct {
		name    string
		change  func(*story)
		excused bool
	}{
		{"at the node that aborted the second commit", func(*story) {}, true},
		{"a read that is aborted there", func(s *story) { s.last.Rollback, s.last.Read, s.last.Code = false, true, history.Aborted }, true},
		{"the client did not wait for ABORTED", func(s *story) { s.second.answer.Code = history.DeadlineExceeded }, true},
		{"anywhere after the home has restarted", func(s *story) { s.last.Node, s.restarted = "third", true }, true},
		{"while no fault is active", func(s *story) { s.calm = true }, false},
		{"at a third node", func(s *story) { s.last.Node = "third" }, false},
		{"at a home that has not restarted", func(s *story) { s.last.Node, s.second.answer.Node = "home", "home" }, false},
		{"the first commit is aborted there", func(s *story) { s.last.Rollback, s.last.Code = false, history.Aborted }, false},
		{"the second commit was refused as a mistake", func(s *story) { s.second.answer.Code = history.InvalidArgument }, false},
		{"before the second commit was sent", func(s *story) { s.last.At = 15 }, false},
		{"the commit that applied was sent after ABORTED", func(s *story) { s.firstSent = 35 }, false},
		{"it was sent after the Rollback", func(s *story) { s.firstSent, s.second.answer.At = 45, 50 }, false},
		{"it was never sent", func(s *story) { s.firstSent = 0 }, false},
	} {
		s := story{
			firstSent: 10,
			second:    sentCommit{20, history.Answer{At: 30, Node: "away", Code: history.Aborted}},
			last:      history.Answer{At: 40, Node: "away", Rollback: true, Code: history.OK},
		}
		c.change(&s)
		home := homeNode{name: "home", calm: s.calm, mayHaveRestarted: func() bool { return s.restarted }}
		if got := home.repeatsAbort(s.last, s.firstSent, []sentCommit{s.second}); got != c.excused {
			t.Errorf("%s: excused is %t", c.name, got)
		}
		if home.repeatsAbort(s.last, s.firstSent, nil) {
			t.Errorf("%s: excused without a second commit", c.name)
		}
	}
}

func TestAbortedInOneGroupBindsACommitToAnother(t *testing.T) {
	for _, c := range []struct {
		name            string
		node            string
		read, restarted bool
		firstSent       int64
		isFalse         bool
	}{
		{"a second commit, away from the home", "away", false, false, 10, false},
		{"a second commit, at the restarted home", "home", false, true, 10, false},
		{"a second commit, at a home that has not restarted", "home", false, false, 10, true},
		{"a commit, before the one that applied was sent", "away", false, true, 40, true},
		{"a read, after the home has restarted", "away", true, true, 10, false},
		{"a read, while the home has not restarted", "away", true, false, 10, true},
		{"a read, before the commit that applied was sent", "away", true, true, 40, true},
	} {
		home := homeNode{name: "home", mayHaveRestarted: func() bool { return c.restarted }}
		aborted := history.Answer{At: 30, Node: c.node, Read: c.read, Code: history.Aborted}
		if got := home.falselyDenies(aborted, c.firstSent, nil); got != c.isFalse {
			t.Errorf("%s: the judgement that ABORTED is false is %t", c.name, got)
		}
	}
}
