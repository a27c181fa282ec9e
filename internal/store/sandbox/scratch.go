package sandbox

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/pages"
)

var (
	errNoTransaction = errors.New("no transaction is open")
	errClosed        = errors.New("the scratch is closed")
)

// A Scratch is a private fork of a snapshot, on which transactions run one
// after another, each seeing those that were kept. It is for one goroutine at
// a time.
//
// A statement that fails before it has changed a row leaves its transaction as
// it was. Any other failure aborts the transaction, which can then only be
// undone. No failure affects the transactions that were kept.
type Scratch struct {
	pool    *pool
	conn    *conn // nil once closed
	catalog *schema.Catalog

	open    bool
	aborted error
	changes changeSet
	running *plan // the client's write, while it runs
	wrote   bool  // it has changed a row

	deleted       []rowRef // rows whose children have yet to be hidden
	deletedBefore []rowRef // as of Begin
}

// Scratch forks a snapshot, whose tables are those of catalog. The caller must
// Close it.
func (b *Box) Scratch(snap *pages.Snapshot, catalog *schema.Catalog) (*Scratch, error) {
	select {
	case b.scratches.turns <- struct{}{}:
	default:
		return nil, ErrBusy
	}
	c, err := b.scratches.get(snap)
	if err != nil {
		<-b.scratches.turns
		return nil, err
	}
	c.scratch = &Scratch{pool: &b.scratches, conn: c, catalog: catalog}
	return c.scratch, nil
}

// Close drops the fork. It may be called more than once.
func (s *Scratch) Close() {
	if s.conn != nil {
		s.conn.scratch = nil
		s.pool.put(s.conn)
		<-s.pool.turns
		s.conn, s.open = nil, false
	}
}

// Begin starts a transaction, undoing any that is open. If it fails, so does
// all that follows, with the same error.
func (s *Scratch) Begin() error {
	s.Undo()
	s.open, s.changes, s.deletedBefore = true, changeSet{}, slices.Clone(s.deleted)
	if s.aborted = s.mend(); s.aborted == nil {
		s.aborted = s.control("BEGIN")
	}
	return s.aborted
}

// mend replaces a broken connection. What was kept is in its overlay, outside SQLite.
func (s *Scratch) mend() error {
	if s.conn == nil {
		return errClosed
	}
	if !s.conn.broken {
		return nil
	}
	kept := s.conn.db.Freeze()
	defer kept.Release()
	c, err := s.pool.get(kept)
	if err != nil {
		return err
	}
	s.pool.put(s.conn)
	s.conn, c.scratch = c, s
	return nil
}

func (s *Scratch) control(sql string) error {
	return s.conn.guarded(context.Background(), func() error { return s.conn.runOwn(nil, sql) })
}

func (s *Scratch) usable() error {
	if !s.open {
		return errNoTransaction
	}
	return s.aborted
}

// Keep ends the transaction, and lets later ones see it. If it fails, the
// transaction is undone.
func (s *Scratch) Keep() error {
	err := s.usable()
	if err == nil {
		err = s.control("COMMIT")
	}
	if err != nil {
		s.Undo()
	}
	s.open = false
	return err
}

// Undo ends the transaction, if one is open, and takes back what it did.
func (s *Scratch) Undo() {
	if !s.open {
		return
	}
	s.open, s.deleted = false, s.deletedBefore
	if c := s.conn; c != nil && !c.broken && !c.db.GetAutocommit() && s.control("ROLLBACK") != nil {
		c.broken = true
	}
}

// Exec runs a statement, and says how many rows it inserted, updated or deleted.
func (s *Scratch) Exec(ctx context.Context, st Statement) (rowsAffected int64, err error) {
	return s.run(ctx, st, nil)
}

// Query runs a statement that returns rows: a SELECT, or a write with RETURNING.
func (s *Scratch) Query(ctx context.Context, st Statement) (Result, error) {
	var result Result
	if _, err := s.run(ctx, st, &result); err != nil {
		return Result{}, err
	}
	return result, nil
}

func (s *Scratch) run(ctx context.Context, st Statement, result *Result) (affected int64, err error) {
	if err := s.usable(); err != nil {
		return 0, err
	}
	c := s.conn
	s.wrote = false
	err = c.guarded(ctx, func() error {
		if err := s.hideOrphans(); err != nil {
			s.wrote = true
			return err
		}
		p, err := c.plan(st.SQL)
		if err != nil {
			return err
		}
		s.running = p
		err = c.run(p, st, result)
		s.running = nil
		if err != nil || !s.wrote {
			return err
		}
		affected = c.db.Changes()
		return s.checkParents()
	})
	s.running = nil
	if err == nil {
		return affected, nil
	}
	if s.wrote || c.broken || c.db.GetAutocommit() {
		s.aborted = fmt.Errorf("the transaction was aborted: %w", err)
	}
	return 0, err
}

// Changes is the net effect of the open transaction, checked by the catalog's
// Validate: one change a row, in the order that rows were first written.
//
// An update sets whole cells, those that SET named, whether or not their values
// changed. A counter is added to if SET read it, and otherwise recounted. An
// insert's counters are additions. A change of key is a delete and an insert.
// Rows that a deleted parent hides are not changes. Lift is 0.
func (s *Scratch) Changes() (op.Rows, error) {
	if err := s.usable(); err != nil {
		return nil, err
	}
	var rows op.Rows
	for _, r := range s.changes.rows {
		if change, ok := r.change(); ok {
			rows = append(rows, change)
			if err := s.catalog.Validate(&rows[len(rows)-1]); err != nil {
				return nil, err
			}
		}
	}
	return rows, nil
}
