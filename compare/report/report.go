// Package report turns runs into a table and a plot.
package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"

	"compare/probe"
)

// Run is one round on one store: a line of the results file.
type Run struct {
	System  string             `json:"system"`
	Figures map[string]float64 `json:"figures"`
}

// Results is all the runs.
type Results []Run

type system struct{ name, title, colour string }

var systems = []system{
	{"quorate", "Quorate", "#0072b2"},
	{"b299f29f", "b299f29f", "#56b4e9"},
	{"5637b1b", "5637b1b", "#999999"},
	{"mongodb", "MongoDB", "#009e73"},
	{"mongodb-one-set", "One MongoDB", "#7fceb9"},
	{"etcd", "etcd", "#e69f00"},
	{"cassandra", "Cassandra", "#cc79a7"},
}

type row struct {
	figure, title, unit string
	plotted             bool
}

const perSecond = "a second"

var rows = []row{
	{"write.p50", "Read-modify-write at home, p50", "ms", false},
	{"write.p99", "Read-modify-write at home, p99", "ms", true},
	{"write_away.p50", "Read-modify-write away from home, p50", "ms", false},
	{"write_away.p99", "Read-modify-write away from home, p99", "ms", true},
	{"read.p50", "Current read at home, p50", "ms", false},
	{"read.p99", "Current read at home, p99", "ms", true},
	{"read_away.p50", "Current read away from home, p50", "ms", false},
	{"read_away.p99", "Current read away from home, p99", "ms", true},
	{"dark.stall", "A region goes dark: longest stall elsewhere", "ms", false},
	{"dark.p99", "A region goes dark: p99 of writes elsewhere", "ms", true},
	{"slow.stall", "A region is slow: longest stall elsewhere", "ms", false},
	{"slow.p99", "A region is slow: p99 of writes elsewhere", "ms", true},
	{"events.goodput", "One group, 80 inserts offered: done", perSecond, true},
	{"events.p99", "One group, 80 inserts offered: p99", "ms", false},
	{"counter.goodput", "One counter, 80 updates offered: done", perSecond, true},
	{"write.cpu", "CPU of a read-modify-write, at 300 a second", "µs", true},
	{"write_most.rate", "The most read-modify-writes", perSecond, true},
	{"write_most.cpu", "CPU of each, at that rate", "µs", false},
	{"read.cpu", "CPU of a read, at 1,000 a second", "µs", true},
	{"read_most.rate", "The most current reads", perSecond, true},
	{"read_most.cpu", "CPU of each, at that rate", "µs", false},
	{"read_most.generator_late_beyond", "One step beyond it, the generator's own p99 of lateness", "ms", false},
	{"read_absent_most.rate", "The most current reads of users that do not exist", perSecond, false},
	{"relay.excess", "The emulator's own error, on its worst link", "ms", false},
}

// Print reads a results file, and prints what render makes of it.
func Print(path string, render func(Results) string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var results Results
	for line := range bytes.Lines(text) {
		var run Run
		if err := json.Unmarshal(line, &run); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		results = append(results, run)
	}
	_, err = fmt.Print(render(results))
	return err
}

// systems are those that were run.
func (r Results) systems() []system {
	return slices.DeleteFunc(slices.Clone(systems), func(s system) bool {
		return !slices.ContainsFunc(r, func(run Run) bool { return run.System == s.name })
	})
}

// spread is a figure over the rounds.
type spread struct{ least, median, most float64 }

func (r Results) spread(system, figure string) (_ spread, measured bool) {
	var values []float64
	for _, run := range r {
		if value, ok := run.Figures[figure]; ok && run.System == system {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return spread{}, false
	}
	slices.Sort(values)
	last := len(values) - 1
	return spread{values[0], (values[last/2] + values[(last+1)/2]) / 2, values[last]}, true
}

func (r row) format(value float64) string {
	switch {
	case r.unit == "ms" && value >= float64(probe.Deadline.Milliseconds()):
		return "failed"
	case value < 20:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.0f", value)
}

// Table is Markdown: each figure's median over the rounds, and its range.
func (r Results) Table() string {
	var out strings.Builder
	systems := r.systems()
	out.WriteString("| median (least to most) |")
	for _, system := range systems {
		fmt.Fprintf(&out, " %s |", system.title)
	}
	out.WriteString("\n|" + strings.Repeat("---|", len(systems)+1) + "\n")
	for _, row := range rows {
		fmt.Fprintf(&out, "| %s, %s |", row.title, row.unit)
		for _, system := range systems {
			if s, ok := r.spread(system.name, row.figure); ok {
				fmt.Fprintf(&out, " **%s** (%s to %s) |", row.format(s.median), row.format(s.least), row.format(s.most))
			} else {
				out.WriteString(" not run |")
			}
		}
		out.WriteString("\n")
	}
	return out.String()
}
