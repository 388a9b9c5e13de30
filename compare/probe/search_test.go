package probe

import "testing"

func TestTheSearchSkipsNoStepAndEndsNearTheLimitInSpiteOfHiccups(t *testing.T) {
	for _, limit := range []float64{1999, 2000, 53_000, 179_000, 600_000} {
		best, tries := 0.0, 0
		err := search(2000, func(rate float64) (bool, error) {
			if rate > max(2000, best*coarseStep) {
				t.Errorf("it went from %.0f to %.0f", best, rate)
			}
			tries++
			ok := rate <= limit && tries%3 != 0
			if ok {
				best = rate
			}
			return ok, nil
		})
		if err != nil || (limit >= 2000 && best*fineStep <= limit) || (limit < 2000 && tries != 2) {
			t.Errorf("with a limit of %.0f it ended at %.0f after %d tries: %v", limit, best, tries, err)
		}
	}
}
