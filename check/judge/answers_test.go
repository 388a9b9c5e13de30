package judge

import (
	"testing"

	"quorate/check/history"
)

func TestACommitThatIsCalledInvalid(t *testing.T) {
	type answers = []history.Answer
	invalid := history.Answer{At: 1, Code: history.InvalidArgument, Message: "it has already been rolled back"}
	acknowledged := history.Answer{At: 2, Code: history.OK}
	rollback := func(code history.Code) history.Answer { return history.Answer{At: 2, Rollback: true, Code: code} }
	inDoubt := rollback(history.Unknown)
	for name, c := range map[string]struct {
		answers answers
		seen    int64
		breaks  Promise
	}{
		"after a Rollback":                {answers: answers{rollback(history.OK), invalid}},
		"after one whose answer was lost": {answers: answers{inDoubt, invalid}},
		"then, but for another reason":    {answers: answers{inDoubt, {At: 1, Code: history.InvalidArgument}}, breaks: RetryableErrors},
		"with none":                       {answers: answers{invalid}, breaks: RetryableErrors},
		"before one":                      {answers: answers{invalid, rollback(history.OK)}, breaks: RetryableErrors},
		"after one that was refused":      {answers: answers{rollback(history.InvalidArgument), invalid}, breaks: RetryableErrors},
		"after one that is to come again": {answers: answers{rollback(history.Unavailable), invalid}, breaks: RetryableErrors},
		"after a broken connection":       {answers: answers{{At: 2, Rollback: true, NoReply: true, Code: history.Unavailable}, invalid}},
		"and is then acknowledged":        {answers: answers{inDoubt, invalid, acknowledged}, seen: 1, breaks: AbortedIsFinal},
		"and takes effect without a word": {answers: answers{inDoubt, invalid}, seen: 1, breaks: Serializable},
	} {
		t.Run(name, func(t *testing.T) {
			commit := &history.Op{Kind: history.Write, Writes: cells{"x": 1}, Answers: c.answers}
			var broke Promise
			if violation := Group([]*history.Op{commit, read(3, 4, cells{"x": c.seen})}, false); violation != nil {
				broke = violation.Promise
			}
			if broke != c.breaks {
				t.Errorf("it breaks %q, and not %q", broke, c.breaks)
			}
		})
	}
}

func TestAnAnswerCountsAsPardonedOnlyIfItNeedsThat(t *testing.T) {
	refused := history.Answer{Code: history.FailedPrecondition}
	before := history.PastIsGone.Uses()
	CountPardons([]*history.Op{
		{ReadTime: 1, Answers: []history.Answer{refused, refused, {Code: history.OK}, {Code: history.Unavailable}}},
		{Answers: []history.Answer{refused}},
	})
	if uses := history.PastIsGone.Uses() - before; uses != 2 {
		t.Errorf("the pardon was used %d times", uses)
	}
}
