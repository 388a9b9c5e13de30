package history

import (
	"cmp"
	"slices"
	"strings"
)

// ItemPrefix starts the names of the cells that queries range over.
const ItemPrefix = "item"

// Colours is how many different colours items have.
const Colours = 3

// Colour is the indexed property that queries filter by: the value's last
// digit, from 1 to Colours.
func Colour(value int64) int64 { return value % 10 }

// Order is how a query sorts.
type Order string

// The orders of a Scan.
const (
	ByKey      Order = "key"
	Ascending  Order = "value"
	Descending Order = "-value"
)

// Scan is an ancestor query over a group's items, with what it returned.
type Scan struct {
	// Colour is the equality filter. Zero means none, as it does for Limit.
	Colour int64 `json:"colour,omitempty"`
	Order  Order `json:"order"`
	Limit  int   `json:"limit,omitempty"`
	Rows   []Row `json:"rows"`
}

// Row is one result of a Scan.
type Row struct {
	Cell  string `json:"cell"`
	Value int64  `json:"value"`
}

// Evaluate returns the rows that the query must give on a group in this state.
func (s Scan) Evaluate(state Cells) []Row {
	var rows []Row
	for cell, value := range state {
		wanted := s.Colour == 0 || Colour(value) == s.Colour
		if wanted && value != Absent && strings.HasPrefix(cell, ItemPrefix) {
			rows = append(rows, Row{cell, value})
		}
	}
	slices.SortFunc(rows, func(a, b Row) int {
		switch s.Order {
		case Ascending:
			return cmp.Compare(a.Value, b.Value)
		case Descending:
			return cmp.Compare(b.Value, a.Value)
		}
		return cmp.Compare(a.Cell, b.Cell)
	})
	if s.Limit > 0 && len(rows) > s.Limit {
		return rows[:s.Limit]
	}
	return rows
}
