package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// The rows of a group that the device has stopped following would never change again, not even
// for a revocation. So they are kept out of the app's tables and of the hash. Their writes
// are merged as before, and they are judged afresh if the group is followed again.

// hides reports whether the row with that key is in a group that is not followed.
func (f *fold) hides(t *table, key []op.Value) bool {
	return f.following.Limited && !f.following.Has(t.partitionOf(key))
}

// showGroups adds and removes the rows of the groups in which next differs. It must be called between steps.
func (f *fold) showGroups(next ledger.Following) {
	before := f.following
	if before.Equal(next) {
		return
	}
	f.following = next
	// Which of an operation's grants are listed depends on the groups, so showAuthority stores them afresh.
	forgetActsAfter(f.db, 0)
	f.hasForgottenActs = true
	partitioned := map[*layout]bool{}
	for _, t := range f.tables {
		mayBeInGroups := inGroups(t.Table) || t.Table == f.catalog.Names
		if mayBeInGroups && t.layout.Written {
			partitioned[t.layout] = true
		}
	}

	isLost := func(partition string) bool { return before.Has(partition) && !next.Has(partition) }
	if slices.ContainsFunc(f.hash.partitions, isLost) {
		f.eachRowIn(partitioned, isLost, f.removeRows)
	}
	if !before.Limited {
		return
	}
	// A cascade finds its children in the app's tables, so it has missed the hidden ones.
	isGained := func(partition string) bool { return next.Has(partition) && !before.Has(partition) }
	f.eachRowIn(partitioned, isGained, f.unshow)
	f.eachRowIn(partitioned, isGained, f.rejudge)
}

// eachRowIn is eachStoredRow for the rows of some partitions.
func (f *fold) eachRowIn(tables map[*layout]bool, wanted func(partition string) bool, visit func(keys []string)) {
	f.eachStoredRow(tables, func(keys []string) {
		visit(slices.DeleteFunc(keys, func(key string) bool {
			t, primary := f.splitKey(key)
			return !wanted(t.partitionOf(primary))
		}))
	})
}

func (f *fold) splitKey(key string) (t *table, primary []op.Value) {
	encoded := []byte(key)
	return f.numbered[tableNumber(encoded)], decodeKey(nil, encoded)
}

// removeRows takes those of some rows that show out of their tables and the hash.
func (f *fold) removeRows(keys []string) {
	for _, key := range keys {
		_, state := f.rows.get(key)
		if row := f.own.decode(state); row.Shown {
			t, primary := f.splitKey(key)
			values := t.values(nil, primary, row)
			t.null(values, row)
			f.db.exec(deleteRow{t}, primary...)
			f.hash.note(t.partitionOf(primary), t.element(values, &f.buf), false)
			f.changed.note(t, key)
			f.unsaved++
		}
		f.rows.trim(f.options.CacheBytes)
	}
}
