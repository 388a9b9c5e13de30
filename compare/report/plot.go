package report

import (
	"fmt"
	"slices"
	"strings"
)

const (
	columns    = 2
	panelWidth = 440
	legend     = 56
	margin     = 16
	barPitch   = 18
	longestBar = 340.0
)

// Plot is an SVG with a panel for each of the main figures. Every bar starts at zero.
func (r Results) Plot() string {
	systems := r.systems()
	panelHeight := 40 + len(systems)*barPitch
	panels := slices.DeleteFunc(slices.Clone(rows), func(row row) bool { return !row.plotted })
	width, height := margin+columns*panelWidth, legend+(len(panels)+columns-1)/columns*panelHeight
	var out strings.Builder
	fmt.Fprintf(&out, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
<title>Quorate and other stores on one emulated WAN</title>
<rect width="100%%" height="100%%" fill="white"/>
<text x="%d" y="44" fill="#555">Bars are medians of the rounds, and lines their ranges. Shorter is better, unless it says otherwise.</text>
`, width, height, margin)
	for i, system := range systems {
		x := margin + i*columns*panelWidth/len(systems)
		fmt.Fprintf(&out, `<rect x="%d" y="12" width="14" height="14" fill="%s"/><text x="%d" y="24" font-size="14">%s</text>`+"\n",
			x, system.colour, x+20, system.title)
	}
	for i, row := range panels {
		fmt.Fprintf(&out, `<g transform="translate(%d %d)">`+"\n", margin+i%columns*panelWidth, legend+i/columns*panelHeight)
		r.panel(&out, row)
		out.WriteString("</g>\n")
	}
	return out.String() + "</svg>\n"
}

func (r Results) panel(out *strings.Builder, row row) {
	unit := row.unit
	if unit == perSecond {
		unit += "; longer is better"
	}
	fmt.Fprintf(out, `<text y="18" font-weight="bold">%s <tspan font-weight="normal">(%s)</tspan></text>`+"\n", row.title, unit)
	scale, systems := longestBar, r.systems()
	for _, system := range systems {
		s, _ := r.spread(system.name, row.figure)
		scale = min(scale, longestBar/s.most)
	}
	for i, system := range systems {
		y := 26 + i*barPitch
		s, measured := r.spread(system.name, row.figure)
		label := "not run"
		if measured {
			label = row.format(s.median)
		}
		fmt.Fprintf(out, `<rect y="%d" width="%.1f" height="14" fill="%s"/><path d="M%.1f %dH%.1f" stroke="black"/><text x="%.1f" y="%d">%s</text>`+"\n",
			y, max(s.median*scale, 1), system.colour, s.least*scale, y+7, s.most*scale, s.most*scale+6, y+11, label)
	}
}
