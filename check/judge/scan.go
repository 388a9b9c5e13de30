package judge

import "fmt"

// Scan judges a list of groups, which must have once each group that was written before it was asked for.
func Scan(written, listed []string) *Violation {
	times := map[string]int{}
	for _, group := range listed {
		times[group]++
	}
	for _, group := range written {
		if times[group] != 1 {
			return broken(WholeScans, fmt.Sprintf("A list of %d groups has %s %d times.", len(listed), group, times[group]))
		}
	}
	return nil
}
