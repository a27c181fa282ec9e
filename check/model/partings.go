package model

import (
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// This file follows "Ties and partings" in docs/protocol/tables.md.

// losses has a bit for each table that has lost its constraint by one of app.Drops.
type losses uint64

func (l losses) has(table uint64) bool { return l&(1<<table) != 0 }

// lossesOf is what an operation itself drops.
func lossesOf(op *Op) (lost losses) {
	for table, text := range app.Drops {
		if op.Kind == wire.Schema && strings.Contains(op.Text, text) {
			lost |= 1 << table
		}
	}
	return lost
}

// ground is that of a table's one constraint.
func (m *Model) ground(table uint64) [8]byte {
	t, schema := &app.Tables[table], m.world.Schema
	at := strings.Index(schema, "CREATE TABLE "+t.Name)
	if t.Unique != 0 {
		return [8]byte(m.nameID(at + strings.Index(schema[at:], "UNIQUE")))
	}
	const beforeParent = "REFERENCES "
	return [8]byte(m.nameID(at + strings.Index(schema[at:], beforeParent) + len(beforeParent)))
}

// isParted reports whether a parting of a life is due, and its former view does not show the life.
func (m *Model) isParted(r *row, l *life) bool {
	if m.lost == 0 || m.isFormer {
		return false
	}
	for table := range app.Drops {
		ground := m.ground(table)
		parting := [16]byte(slices.Concat(l.name[:], ground[:]))
		for _, other := range r.fold.lives {
			for _, insert := range other.present {
				if m.lost.has(table) && slices.Contains(insert.Partings, parting) && !m.former(insert.entry, table).shows(insert.Change, l.name) {
					return true
				}
			}
		}
	}
	return false
}

// shows reports whether a life of a change's key shows.
func (m *Model) shows(c *wire.Change, name wire.Life) bool {
	return slices.ContainsFunc(m.showingLives(m.row(c)), func(l showing) bool { return l.name == name })
}

// former makes the rows of the view that judges an insert's parting on the ground of one table.
func (m *Model) former(insert *entry, table uint64) *Model {
	view := New(m.world)
	view.ops, view.vain, view.isFormer = m.ops, m.vain, true
	versions := slices.SortedFunc(slices.Values(m.versions), byDepthAndID)
	first := slices.IndexFunc(versions, func(v *entry) bool { return v.lost.has(table) })
	for _, v := range versions[:first] {
		view.lost |= v.lost
	}
	if slices.ContainsFunc(versions[first:], func(v *entry) bool { return m.hasSeen(insert, v) }) {
		view.lost = insert.lost
	}
	for _, e := range m.ops {
		if e.live && !e.lost.has(table) {
			view.addChanges(&entry{Op: e.Op, rulesNumber: e.rulesNumber, lost: e.lost, live: true})
		}
	}
	return view
}
