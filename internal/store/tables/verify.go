package tables

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"regexp"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Recompute folds a log from nothing and returns the state hash. The log may still
// be growing: stages yields it again and again, each time with its latest view. It
// works in scratch, which must not be the replica's folder, and leaves no file
// there. Progress, which may be nil, is told now and then how far it has come.
func Recompute(ctx context.Context, scratch disk.FS, stages iter.Seq2[*oplog.Reader, ledger.View], progress func(Pos)) (hash [32]byte, err error) {
	if err := Remove(scratch); err != nil {
		return hash, err
	}
	var t *Tables
	for log, v := range stages {
		if t == nil {
			if t, err = Open(scratch, log, Options{}); err != nil {
				return hash, err
			}
			defer func() { err = errors.Join(err, t.Close(), Remove(scratch)) }()
		}
		if hash, err = t.recompute(ctx, log, v, progress); err != nil {
			return hash, err
		}
	}
	return hash, nil
}

func (t *Tables) recompute(ctx context.Context, log *oplog.Reader, v ledger.View, progress func(Pos)) (hash [32]byte, err error) {
	for part := v; ; {
		if t.Position() > 0 {
			if err := t.Checkpoint()(); err != nil {
				return hash, err
			}
		}
		part.Len = t.Position() + min(v.Len-t.Position(), limit.UnshownOps)
		s, err := t.advance(ctx, log, part, ledger.Batch{})
		if err != nil {
			return hash, err
		}
		hash = s.Hash()
		s.Release()
		if progress != nil {
			progress(part.Len)
		}
		if part.Len == v.Len {
			return hash, nil
		}
	}
}

// Audit reads every row of the app's tables, and checks that they are the rows
// that the state's hash stands for, that every B-tree is well formed, and that each index
// has the rows of its table. It is safe on any goroutine.
func (s *State) Audit(ctx context.Context) error {
	if err := s.Unready().Err(); err != nil || s.Catalog == nil {
		return err
	}
	s.Snapshot.Store().Uncache()
	conn, err := s.Snapshot.Store().NewLargerConn(s.Catalog.FullTextHeapBytes())
	if err != nil {
		return err
	}
	defer conn.Close()
	d := newDB(conn)
	d.ok(conn.Attach(s.Snapshot))
	conn.SetInterrupt(ctx)
	var hash rowHash
	d.guard(func() {
		for _, st := range s.Catalog.Stored() {
			hash.noteTable(d, &table{Table: st, hashOrder: columnsByID(st)})
		}
		checkTrees(d)
		checkFullTexts(d, s.Catalog)
	})
	if errors.Is(d.err, sqlite3.CORRUPT) {
		return fmt.Errorf("%w: %w", ErrDamaged, d.err)
	}
	if d.err != nil {
		return fmt.Errorf("audit the tables: %w", conn.Cause(d.err))
	}
	if *sumOf(hash.sums()...) != *s.rows() {
		return fmt.Errorf("%w: the rows do not match the state hash", ErrDamaged)
	}
	return nil
}

// aboutValues matches SQLite's findings on what a row holds. The state hash is the judge of that.
var aboutValues = regexp.MustCompile(`^(\S+ value|CHECK constraint failed) in `)

// checkTrees has SQLite check the B-trees, most of which package btree has written.
func checkTrees(d *db) {
	d.scan(fmt.Sprintf("PRAGMA main.integrity_check(%d)", math.MaxInt32), func(row *sqlite3.Stmt) {
		if finding := row.ColumnText(0); finding != "ok" && !aboutValues.MatchString(finding) {
			d.ok(fmt.Errorf("%w: %.200s", ErrDamaged, finding))
		}
	})
}

// checkFullTexts compares each full-text index's own copy of the text with its table.
func checkFullTexts(d *db, catalog *schema.Catalog) {
	var stored []*schema.FullText
	d.scan("SELECT name FROM sqlite_schema WHERE type = 'table'", func(row *sqlite3.Stmt) {
		if f := catalog.FullText(row.ColumnText(0)); f != nil {
			stored = append(stored, f)
		}
	})
	for _, f := range stored {
		d.scan(catalog.FullTextMismatch(f), func(*sqlite3.Stmt) {
			d.ok(fmt.Errorf("%w: the full-text index %s differs from its table", ErrDamaged, f.Name))
		})
	}
}

// noteTable notes every row that SQLite has of a table.
func (h *rowHash) noteTable(d *db, t *table) {
	var buf []byte
	t.eachRow(d, func(partition string, values []op.Value) { h.note(partition, t.element(values, &buf), true) })
}

// eachRow visits the values, by column, of every row that SQLite has of the table.
func (t *table) eachRow(d *db, visit func(partition string, values []op.Value)) {
	var key, values []op.Value
	d.scan("SELECT "+t.allColumns()+" FROM "+sandbox.Quote(t.Name), func(row *sqlite3.Stmt) {
		key, values = key[:0], readColumns(values[:0], row)
		for _, c := range t.Key {
			key = append(key, values[c])
		}
		visit(t.partitionOf(key), values)
	})
}
