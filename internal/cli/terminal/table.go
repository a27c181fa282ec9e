package terminal

import (
	"io"
	"strings"

	"github.com/mattn/go-runewidth"
)

// widestColumn stops one long value from padding every row. It is still printed whole.
const widestColumn = 64

// A Table is rows to print in aligned columns.
type Table struct {
	rows   [][]string
	widths []int
	headed bool
}

// NewTable starts a table. It has no heading if none is given.
func NewTable(heading ...string) *Table {
	t := &Table{headed: len(heading) > 0}
	if t.headed {
		t.Add(heading...)
	}
	return t
}

// Add appends a row, escaping each cell with Line.
func (t *Table) Add(cells ...string) {
	row := make([]string, len(cells))
	for i, cell := range cells {
		if i == len(t.widths) {
			t.widths = append(t.widths, 0)
		}
		row[i] = Line(cell)
		t.widths[i] = min(max(t.widths[i], runewidth.StringWidth(row[i])), widestColumn)
	}
	t.rows = append(t.rows, row)
}

// Print writes the table with indent before each line.
func (t *Table) Print(w io.Writer, indent string) {
	var b strings.Builder
	line := func(cells []string) {
		text := indent
		for i, cell := range cells {
			text += runewidth.FillRight(cell, t.widths[i]) + "  "
		}
		b.WriteString(strings.TrimRight(text, " ") + "\n")
	}
	for i, row := range t.rows {
		line(row)
		if i == 0 && t.headed {
			line(t.rules())
		}
	}
	io.WriteString(w, b.String())
}

func (t *Table) rules() (rules []string) {
	for _, width := range t.widths {
		rules = append(rules, strings.Repeat("-", width))
	}
	return rules
}
