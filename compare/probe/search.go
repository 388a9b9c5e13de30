package probe

import "time"

const (
	coarseStep = 1.25
	// Three of these make a little less than a coarse one.
	fineStep = 1.075
	// recovery lets a store finish what an overload has left behind.
	recovery = 2 * time.Second
)

// search tries rising rates from the first on, so that no store meets a load for which it has not been warmed. It takes coarse
// steps until one has failed twice, and then fine ones from the last that passed, until one of those has failed twice.
func search(first float64, carries func(rate float64) (bool, error)) error {
	twice := func(rate float64) (bool, error) {
		if ok, err := carries(rate); ok || err != nil {
			return ok, err
		}
		return carries(rate)
	}
	best, rate := 0.0, first
	for _, step := range []float64{coarseStep, fineStep} {
		if best > 0 {
			rate = best * step
		}
		for {
			ok, err := twice(rate)
			if err != nil || (!ok && best == 0) {
				return err
			}
			if !ok {
				break
			}
			best, rate = rate, rate*step
		}
	}
	return nil
}
