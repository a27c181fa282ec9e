// Package oracle says what the flood tables should hold, without the engine.
//
// It sorts writes into the order that decides conflicts and plays them one
// after another on a map. The engine gets the same writes in any order and has
// to reach the same rows.
//
// Foreign keys are left out: package flood never deletes a row that another
// points at.
package oracle

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"tidewatch.example/tidewatch/lab/flood"
)

// A Stamp is a change's place in the order in which the later one wins.
type Stamp struct {
	Time  int64 // milliseconds, with the lift
	Depth uint32
	Op    [32]byte
}

// Compare orders stamps.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(cmp.Compare(s.Time, other.Time), cmp.Compare(s.Depth, other.Depth), bytes.Compare(s.Op[:], other.Op[:]))
}

// A Stamped is a change and its place.
type Stamped struct {
	Stamp
	Change flood.Change
}

// A Model is the tables. Its fields are exported only so that it can be saved.
type Model struct {
	Rows    map[flood.Row]Row
	Retired ByGroup // rows that will not change again, which need no memory
}

// A Row is immutable, so that models can share it.
type Row struct {
	Exists bool
	Values []any // the columns outside the key
}

// New returns empty tables.
func New() *Model { return &Model{Rows: map[flood.Row]Row{}, Retired: ByGroup{}} }

// Clone returns a model that changes apart from m.
func (m *Model) Clone() *Model { return &Model{maps.Clone(m.Rows), maps.Clone(m.Retired)} }

// Play sorts changes and applies them. They must all come after those of earlier calls.
func (m *Model) Play(changes []Stamped) {
	slices.SortStableFunc(changes, func(a, b Stamped) int { return a.Compare(b.Stamp) })
	for _, s := range changes {
		m.apply(s.Change)
	}
}

func (m *Model) apply(c flood.Change) {
	layout := c.Table.Layout()
	old := m.Rows[c.Row]
	row := Row{Exists: c.Verb == flood.Insert || c.Verb == flood.Update && old.Exists}
	row.Values = make([]any, len(layout.Columns)-layout.KeyLen)
	copy(row.Values, old.Values)
	for _, s := range c.Sets {
		cell := &row.Values[s.Column-layout.KeyLen]
		if total, counted := (*cell).(int64); s.Add && counted {
			*cell = total + s.Value.(int64)
		} else {
			*cell = s.Value
		}
	}
	m.Rows[c.Row] = row
}

// Retire keeps only the digest of a row that will not be written again.
func (m *Model) Retire(name flood.Row) {
	if line, shows := m.Line(name); shows {
		m.Retired.add(name, line)
	}
	delete(m.Rows, name)
}

// Line is the row as package-level Line spells it, if it shows and is not retired.
func (m *Model) Line(name flood.Row) (line string, shows bool) {
	row := m.Rows[name]
	if !row.Exists {
		return "", false
	}
	var values []any
	for _, k := range name.KeyColumns() {
		values = append(values, k)
	}
	return Line(append(values, row.Values...)), true
}

// ByGroup sums up every row that shows.
func (m *Model) ByGroup() ByGroup {
	d := ByGroup{}
	maps.Copy(d, m.Retired)
	for name := range m.Rows {
		if line, shows := m.Line(name); shows {
			d.add(name, line)
		}
	}
	return d
}

// Digests is what a replica that follows every group should show.
func (m *Model) Digests() Digests { return m.ByGroup().Following(flood.AllGroups) }

// Line spells a row's values in one way, whether they come from JSON or not.
func Line(values []any) string {
	var b []byte
	for _, v := range values {
		switch v := v.(type) {
		case string:
			b = strconv.AppendQuote(b, v)
		case int64:
			b = strconv.AppendInt(b, v, 10)
		case float64:
			b = strconv.AppendFloat(b, v, 'f', -1, 64)
		default:
			b = fmt.Append(b, v)
		}
		b = append(b, ' ')
	}
	return string(b)
}

// A Digest identifies a set of rows, in any order. It is a plain sum of
// hashes: good against bugs, though not against someone who picks the rows.
type Digest struct {
	Rows int
	Sum  uint64
}

// Digests has one Digest for each table.
type Digests [flood.Tables]Digest

// Add counts one row, spelled by Line.
func (d *Digest) Add(line string) {
	hash := sha256.Sum256([]byte(line))
	d.Rows++
	d.Sum += binary.BigEndian.Uint64(hash[:])
}

// ByGroup has the digests of each group's rows, by its name. Those that every replica of a
// partitioned database has are under the empty name.
type ByGroup map[string]Digests

func (g ByGroup) add(name flood.Row, line string) {
	group := name.Org()
	if name.Table == flood.RootShelters {
		group = ""
	}
	d := g[group]
	d[name.Table].Add(line)
	g[group] = d
}

// Following is what a replica that follows one group, or flood.AllGroups, should show.
func (g ByGroup) Following(group int) (sum Digests) {
	followed := []string{"", flood.GroupName(group)}
	if group == flood.AllGroups {
		followed = slices.Collect(maps.Keys(g))
	}
	for _, name := range followed {
		for table, d := range g[name] {
			sum[table].Rows += d.Rows
			sum[table].Sum += d.Sum
		}
	}
	return sum
}
