package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Clock prints a time of the record.
func Clock(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format("15:04:05.0000")
}

// String describes the operation in a line, and each answer in one more.
func (op *Op) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %s", Clock(op.Call), op.Kind)
	if op.ID != 0 {
		fmt.Fprintf(&text, " #%d", op.ID)
	}
	if op.How != "" {
		fmt.Fprintf(&text, " (%s)", op.How)
	}
	if op.Library != "" {
		fmt.Fprintf(&text, " as %s", op.Library)
	}
	times := Cells{"read_time": op.ReadTime, "reply": op.ReplyTime, "version": op.Version()}
	maps.DeleteFunc(times, func(_ string, time int64) bool { return time == 0 })
	text.WriteString(times.labelled("with"))
	text.WriteString(op.Reads.labelled("saw"))
	for _, scan := range op.Scans {
		fmt.Fprintf(&text, " query(colour %d, by %s, limit %d)=%v", scan.Colour, scan.Order, scan.Limit, scan.Rows)
	}
	if len(op.Log) > 0 {
		fmt.Fprintf(&text, " log of %d ending %v", len(op.Log), op.Log[max(0, len(op.Log)-5):])
	}
	if op.Result != "" {
		fmt.Fprintf(&text, " gave %s", op.Result)
	}
	text.WriteString(op.Writes.labelled("sets") + op.Adds.labelled("adds"))
	for _, answer := range op.Answers {
		fmt.Fprintf(&text, "\n    %s", answer)
	}
	return text.String()
}

func (a Answer) String() string {
	verb := ""
	if a.Rollback {
		verb = " Rollback"
	} else if a.Read {
		verb = " read"
	}
	if a.HTTP {
		a.Node += " over HTTP"
	}
	if a.Stranger {
		a.Node += ", a stranger"
	}
	text := fmt.Sprintf("%s %s:%s %s%s %s", Clock(a.At), a.Node, verb, a.Code, a.Sums.labelled("sums"), a.Message)
	return strings.TrimSpace(text)
}

func (c Cells) String() string {
	var pairs []string
	for _, cell := range slices.Sorted(maps.Keys(c)) {
		pairs = append(pairs, fmt.Sprintf("%s=%d", cell, c[cell]))
	}
	return "{" + strings.Join(pairs, " ") + "}"
}

func (c Cells) labelled(label string) string {
	if len(c) == 0 {
		return ""
	}
	return " " + label + " " + c.String()
}
