package merge

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A row whose primary key includes its parent's can never move. So each of its inserts belongs to the
// parent that it names, and is stale once that parent has gone, whether or not anybody has seen the two
// together. A stale insert counts as ended. docs/protocol.md specifies this.
//
// Only the fold can read a row's parents, so it tells the row which inserts are stale.

// IdentifyingKeys has the ids of a catalog's identifying foreign keys. Those are the ones inside a
// primary key, but for any on a cycle of such keys, where an insert's staleness would depend on itself.
func IdentifyingKeys(c *schema.Catalog) map[[16]byte]bool {
	component := map[schema.TableID]int{}
	for number, s := range components(c, IsInKey) {
		for _, t := range s.Tables {
			component[t.ID] = number
		}
	}
	keys := map[[16]byte]bool{}
	for _, t := range c.Tables {
		for i := range t.ForeignKeys {
			if fk := &t.ForeignKeys[i]; IsInKey(t, fk) && component[fk.Parent] != component[t.ID] {
				keys[fk.ID] = true
			}
		}
	}
	return keys
}

// IsInKey reports whether all the columns of one of a table's foreign keys are in its primary key.
func IsInKey(t *schema.Table, fk *schema.ForeignKey) bool {
	return !slices.ContainsFunc(fk.Columns, func(c int) bool { return t.Columns[c].Cell >= 0 })
}

// PresentInserts lists the live inserts that follow the last delete, in no order.
func (r *Row) PresentInserts(a Archive, log Log) (present []Stamp, err error) {
	deleted := r.Winner(deletes)
	err = r.walkInserts(a, log, &deleted, func(insert Insert) {
		if log.Live(insert.Pos) && insert.After(deleted, log) {
			present = append(present, insert.Stamp)
		}
	})
	return present, err
}

// PresentNames gives what each present insert names for the foreign key in a slot, which is inside
// the primary key. It leaves out an insert whose own catalog lacks that foreign key.
func (r *Row) PresentNames(slot int, a Archive, log Log) (map[Stamp]op.Seen, error) {
	deleted, names := r.Winner(deletes), map[Stamp]op.Seen{}
	err := r.walk(a, log, laneOf(slot, Note), &deleted, func(write Stamp, it Item) {
		if log.Live(write.Pos) && write.After(deleted, log) {
			names[write] = op.Seen(it.Note)
		}
	})
	return names, err
}

// SetStale says which present inserts are stale, and reports whether that is a change. If so, call
// Resolve before reading or encoding the row.
func (r *Row) SetStale(inserts []Stamp) (changed bool) {
	stale := slices.SortedFunc(slices.Values(inserts), compareArrivals)
	for i := range stale {
		stale[i].Time = 0 // Verdicts can change a write's time.
	}
	if slices.Equal(stale, r.stale) {
		return false
	}
	r.stale, r.reused = stale, true
	r.Reconsider()
	return true
}

func compareArrivals(a, b Stamp) int {
	return cmp.Or(cmp.Compare(a.Pos, b.Pos), cmp.Compare(a.Place, b.Place))
}

func (r *Row) isStale(write Stamp) bool {
	_, found := slices.BinarySearchFunc(r.stale, write, compareArrivals)
	return found
}

// staleReach is the greatest depth of a stale insert, or 0 if there is none.
func (r *Row) staleReach() (reach uint32) {
	for _, write := range r.stale {
		reach = max(reach, write.Depth)
	}
	return reach
}

// isEnded reports whether a write is stale, or is among those that the row's inserts end.
func (r *Row) isEnded(write Stamp, ended op.Seen, log Log) bool {
	return r.isStale(write) || Covers(ended, write, log)
}
