package judge

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// divergenceMetrics are how a node says that replicas have differed.
var divergenceMetrics = []string{"quorate_groups_diverged_total", "quorate_groups_repaired_total", "quorate_groups_stopped"}

// Metrics judges one node's page of Prometheus metrics. A repair would hide a
// difference from clients and from `quorate verify`, so any sign of one is a violation.
func Metrics(node, page string) *Violation {
	missing := slices.Clone(divergenceMetrics)
	for line := range strings.Lines(page) {
		name, _, _ := strings.Cut(strings.ReplaceAll(line, "{", " "), " ")
		if !slices.Contains(divergenceMetrics, name) {
			continue
		}
		missing = slices.DeleteFunc(missing, func(other string) bool { return other == name })
		fields := strings.Fields(line)
		if value, err := strconv.ParseFloat(fields[len(fields)-1], 64); err != nil || value != 0 {
			return broken(NoDivergence, fmt.Sprintf("%s reports %s.", node, strings.TrimSpace(line)))
		}
	}
	if len(missing) > 0 {
		return broken(Undecided, fmt.Sprintf("%s does not report %s.", node, strings.Join(missing, ", ")))
	}
	return nil
}
