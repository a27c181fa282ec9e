package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// leaders lists, for each tie by which a life yields in a constraint on some columns, the lives that it yields to.
func (l *life) leaders(columns []int) (lists [][]*life) {
	for _, w := range l.row.writes {
		isRead := func(tied int) bool { return slices.Contains(columns, l.row.columnOf(w, op.Set{Column: tied})) }
		if w.Tie == nil || !w.Tie.Yielding.Has(l.name) || !slices.ContainsFunc(w.Tie.Columns, isRead) {
			continue
		}
		leaders := slices.DeleteFunc(slices.Clone(l.row.lives), func(other *life) bool {
			return !other.exists || !slices.Contains(w.lives(), other.name) || compareWrites(other.lastToSet(columns), l.lastToSet(columns)) <= 0
		})
		if len(leaders) > 0 {
			lists = append(lists, leaders)
		}
	}
	return lists
}

func (l *life) yields(columns []int) bool { return len(l.leaders(columns)) > 0 }

func (l *life) lastToSet(columns []int) write {
	return l.winners[slices.MaxFunc(columns, func(a, b int) int { return compareWrites(l.winners[a], l.winners[b]) })]
}

// hasLostLeaders holds if a tie has a life yield to lives of which none shows.
func (l *life) hasLostLeaders() bool {
	for _, columns := range l.row.table.HidingColumns() {
		for _, leaders := range l.leaders(columns) {
			if !slices.ContainsFunc(leaders, func(leader *life) bool { return leader.shows }) {
				return true
			}
		}
	}
	return false
}

// isParted holds if a present insert has parted from a life on a ground that the catalog lacks, and no deeper tie overrules that.
func (db *database) isParted(l *life) bool {
	for _, w := range slices.Backward(l.row.writes) {
		if w.Verb == op.Delete {
			break
		}
		overrules := func(tie write) bool {
			return tie.Tie != nil && len(tie.Tie.Columns) == 0 && tie.by.depth > w.by.depth && slices.Contains(tie.lives(), l.name)
		}
		for parting := range w.Partings.All() {
			hasGround := func(t *schema.Table) bool { return slices.Contains(t.Grounds(), parting.Ground) }
			if parting.Life == l.name && !slices.ContainsFunc(db.catalog.Tables, hasGround) && !slices.ContainsFunc(l.row.writes, overrules) {
				return true
			}
		}
	}
	return false
}

// lastResorts has a dot for anyone in place of each last resort among some references, and no other dot.
func lastResorts(named []op.Seen) op.Seen {
	var dots []op.Dot
	for _, seen := range named {
		for _, dot := range seen.AppendDots(nil) {
			if dot.Tag == op.LastResort && dot.Depth > 0 {
				dots = append(dots, op.Dot{Tag: op.Anyone, Depth: dot.Depth})
			}
		}
	}
	return op.MakeSeen(dots...)
}
