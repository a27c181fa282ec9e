package tables

import (
	"cmp"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

type stampKey struct {
	table schema.TableID
	key   string
}

// Stamp prepares the changes of a local write, in place, so that they follow all
// that this replica has seen of their rows. It lifts each change's time from
// timeMs to the greatest ever written to its row, and makes an insert recount,
// not add to, the counters of a row that was ever held.
//
// It sees what has been advanced over, and earlier stamps: the operation must
// have no other writes in its past. Call undo if the write is refused.
func (t *Tables) Stamp(c *schema.Catalog, rows op.Rows, timeMs int64) (undo func(), err error) {
	keys, times, held := make([]stampKey, len(rows)), make([]int64, len(rows)), make([]bool, len(rows))
	for i := range rows {
		if n := rows[i].Table; n < 0 || n >= len(c.Tables) {
			return nil, fmt.Errorf("%w: there is no table number %d", schema.ErrConstraint, n)
		}
		keys[i], times[i], held[i] = t.latest(c.Tables[rows[i].Table].ID, rows[i].Key)
	}
	if err := cmp.Or(t.store.Err(), t.fold.db.err); err != nil {
		return nil, fmt.Errorf("read the tables: %w", err)
	}
	before := make(map[stampKey]int64)
	for i, k := range keys {
		stamp, stamped := t.stamped[k]
		if _, seen := before[k]; !seen {
			before[k] = -1
			if stamped {
				before[k] = stamp
			}
		}
		change := &rows[i]
		change.Lift = max(timeMs, times[i], stamp) - timeMs
		if change.Verb == op.Insert && (held[i] || stamped) {
			for j := range change.Sets {
				change.Sets[j].Add = false
			}
		}
		t.stamped[k] = timeMs + change.Lift
	}
	return func() { t.unstamp(before) }, nil
}

// unstamp restores stamps, where a negative time is none.
func (t *Tables) unstamp(before map[stampKey]int64) {
	for k, time := range before {
		if time < 0 {
			delete(t.stamped, k)
		} else {
			t.stamped[k] = time
		}
	}
}

// Forget drops what Stamp remembers, for when the stamped writes were not saved.
// Advance does so too, as it is given all that were.
func (t *Tables) Forget() { clear(t.stamped) }

// latest is the greatest time in a row's history, if it has any.
func (t *Tables) latest(id schema.TableID, key []op.Value) (k stampKey, time int64, held bool) {
	f := t.fold
	k = stampKey{id, string(new(layout).appendKey(nil, key))}
	if l := f.layoutOf(id); l != nil {
		row := f.own.decode(f.rows.peek(string(l.appendKey(nil, key))))
		time, held = row.Latest(), row.Written()
	}
	return k, time, held
}
