package tables

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// _tw_suspects lists the keys that may have conflicts, so that a list of those need not read the others. A key is
// added once it has been hidden, deleted or inserted twice, or a change has saved its counter back. None is taken out.
const (
	addSuspect  literal = `INSERT OR IGNORE INTO _tw_suspects VALUES (?)`
	getSuspects literal = `SELECT key FROM _tw_suspects WHERE key > ? AND key < ?`
)

var suspectsTable = &ownTable{"_tw_suspects", addSuspect}

func (f *fold) suspect(key string) {
	f.emit(suspectsTable, nil, []op.Value{blobOf(key)})
	f.cleared.touch(key, f.view.Len)
}

// hasPlainPast is merge.Row.HasPlainPast for an outcome's row, if that had one before. It reads no history, and may wrongly say no.
func (f *fold) hasPlainPast(o *outcome, row *merge.Row) bool {
	inserts := min(len(o.stored), 1)
	for n := o.first; n != 0; n = f.edits[n-1].next {
		if f.edits[n-1].verb == op.Insert {
			inserts++
		}
	}
	return inserts == 1 && row.IsFirstUse()
}

// suspectsIn lists a table's suspects.
func (f *fold) suspectsIn(t *table) (keys []string) {
	prefix := string(t.layout.appendKey(nil, nil))
	const beyondAnyValue = "\xff\xff\xff\xff\xff"
	f.db.each(getSuspects, func(row *sqlite3.Stmt) { keys = append(keys, string(row.ColumnRawBlob(0))) }, blobOf(prefix), blobOf(prefix+beyondAnyValue))
	return keys
}

// barredKeysIn has the keys of a table that barred operations write, unless no query shows their groups.
func (f *fold) barredKeysIn(t *table) map[string]bool {
	keys := map[string]bool{}
	f.readEach(slices.Collect(f.view.Barred().All()), func(o *rowsOp) bool {
		for i := range o.rows {
			if c := &o.rows[i]; o.catalog.TableByNumber(c.Table).ID == t.ID && !f.hides(t, op.ReadValues(nil, c.Key)) {
				keys[f.keyOfChange(o, c)] = true
			}
		}
		return true
	})
	return keys
}

// conflictingKeys lists, in order, the keys of a table that have conflicts, and those that have barred writes.
func (s *conflictSource) conflictingKeys(ctx context.Context, t *table, cleared *clearedKeys) (keys []string) {
	const batch = 1 << 17 // so that some keys are cleared, however many there are to sort
	f := s.fold
	barred := f.barredKeysIn(t)
	suspects := slices.DeleteFunc(f.suspectsIn(t), func(key string) bool { return barred[key] || cleared.has(key, f.position) })
	keys = slices.Collect(maps.Keys(barred))
	for some := range slices.Chunk(suspects, batch) {
		for _, key := range s.byFirstInsert(t, some) {
			if !f.db.ok(ctx.Err()) {
				return nil
			}
			row := s.rowWith(t, key)
			var restsOn []string
			for table, primary := range s.scan.GroundsOfRemoval(row, mostKeysCleared-1) {
				restsOn = append(restsOn, string(f.layoutFor(table).appendKey(nil, primary)))
			}
			if len(restsOn) > 0 && f.db.ok(f.log.Err()) {
				partition, _ := t.PartitionOf(row.Key)
				cleared.add(append(restsOn, partition), f.position)
			} else if len(s.scan.In(row, anyWrite)) > 0 {
				keys = append(keys, key)
			}
			s.trim()
		}
	}
	slices.Sort(keys)
	return keys
}

// byFirstInsert sorts those of some keys that may have conflicts, so that a large operation is decoded once for all its rows.
func (s *conflictSource) byFirstInsert(t *table, keys []string) []string {
	f, first := s.fold, map[string]Pos{}
	for _, key := range keys {
		if row := s.rowAt(key); !f.hides(t, decodeKey(nil, []byte(key))) && s.isSuspect(key, row) {
			inserts, err := row.Inserts(&f.own.archive, f.own)
			f.db.ok(asDamage(err))
			first[key] = f.position
			for _, insert := range inserts {
				first[key] = min(first[key], insert.Pos)
			}
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return first[key] == 0 })
	slices.SortFunc(keys, func(a, b string) int { return cmp.Compare(first[a], first[b]) })
	return keys
}
