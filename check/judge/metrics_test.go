package judge

import "testing"

func TestEveryDivergenceMetricMustBePresentAndZero(t *testing.T) {
	const counters = "# HELP quorate_groups_stopped 1\nquorate_groups_diverged_total 0\nquorate_groups_repaired_total 0\nquorate_groups 7\n"
	for page, want := range map[string]Promise{
		counters + "quorate_groups_stopped 0\n":              "",
		counters + "quorate_groups_stopped 1\n":              NoDivergence,
		counters + "quorate_groups_stopped{shard=\"3\"} 2\n": NoDivergence,
		counters: Undecided,
	} {
		var got Promise
		if violation := Metrics("a", page); violation != nil {
			got = violation.Promise
		}
		if got != want {
			t.Errorf("%q breaks %q, and should break %q", page, got, want)
		}
	}
}
