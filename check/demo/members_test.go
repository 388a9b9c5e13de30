package demo

import (
	"errors"
	"testing"
)

func TestAnOrderMayGoUnheardOnlyByNodesThatAreBeingReplaced(t *testing.T) {
	silenced, live := &member{replaced: true}, &member{}
	silenced.Name, live.Name = "us-central-3", "eu-west-1"
	refusal := func(names string) error {
		return errors.New("us-east-1 is retired, but too many of its peers have not heard of that: " + names +
			". Give the order again when they are in reach.")
	}
	for err, allowed := range map[error]bool{
		refusal("us-central-3"):            true,
		refusal("us-central-3, eu-west-1"): false,
		refusal("eu-east-9"):               false,
		errors.New("us-central-3 is busy"): false,
	} {
		if isUnheardOnlyByTheSilenced(err, []*member{silenced, live}) != allowed {
			t.Errorf("%v: allowed should be %v", err, allowed)
		}
	}
}
