package tables

import (
	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// _tw_moves lists the keys that rows have been moved to, by lineage: see merge/source.go. Only the writer reads it.
// A twin that came before a row's last move was noticed by that move, so the latest few entries are enough.
const (
	addMove  literal = `INSERT OR IGNORE INTO _tw_moves VALUES (?, ?, ?)`
	getMoves literal = `SELECT key FROM _tw_moves WHERE lineage = ? ORDER BY position DESC LIMIT 32`
)

// noteMove records that the operation at p has inserted a row with a source.
func (f *fold) noteMove(source uint64, p Pos, row []byte) {
	if p < firstProvisional {
		f.db.exec(addMove, op.Int(int64(merge.Lineage(source))), op.Int(int64(p)), op.Blob(row))
	}
}

// sourceOf is the source for a change of a row's key. It is 0 if no other device can have that row yet.
func (s *stamper) sourceOf(k stampKey) uint64 {
	staged := s.tables.stamped[k]
	lineage := merge.Lineage(staged.source)
	if !staged.isNew {
		lineage = s.tables.fold.lineageOf(s.stored(k))
	}
	if lineage == 0 {
		return 0
	}
	return merge.SourceOfMove(lineage, k.key, !staged.isNew && s.hasTwin(k, lineage))
}

func (f *fold) lineageOf(row *merge.Row) uint64 {
	lineage, err := row.Lineage(&f.own.archive, f.own)
	f.db.ok(asDamage(err))
	return lineage
}

// hasTwin reports whether another row of the same table shows that has a row's lineage.
func (s *stamper) hasTwin(k stampKey, lineage uint64) bool {
	f := s.tables.fold
	table := string(f.layoutOf(k.table).appendKey(nil, nil))
	others := map[string]bool{}
	f.db.each(getMoves, func(move *sqlite3.Stmt) { others[string(move.ColumnRawBlob(0))] = true }, op.Int(int64(lineage)))
	delete(others, table+k.key)
	for key := range others {
		row := f.own.decode(f.rows.peek(key))
		if key[:keyPrefix] == table && row.Shown && f.lineageOf(row) == lineage {
			return true
		}
	}
	return false
}
