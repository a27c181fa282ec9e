package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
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
// A statement that SQLite refuses leaves its transaction as SQLite does. A write that is
// interrupted, or that stores what no operation can carry, aborts the transaction, which
// can then only be undone. No failure affects the transactions that were kept.
type Scratch struct {
	pool    *pool
	conn    *conn // nil once closed
	catalog *schema.Catalog

	open       bool
	aborted    error
	changes    changeSet
	savepoints []mark // those that are open, outermost first

	running *plan // the client's statement, while it runs
	spoiled bool  // it has made a change that could not be captured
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
	s.open, s.spoiled = true, false
	s.changes, s.savepoints = changeSet{catalog: s.catalog}, s.savepoints[:0]
	s.aborted = s.mend()
	if s.aborted == nil {
		s.aborted = s.control("BEGIN", enlistSavepoints)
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

// control runs statements of our own.
func (s *Scratch) control(statements ...string) error {
	return s.conn.guarded(context.Background(), func() error {
		for _, sql := range statements {
			if err := s.conn.runOwn(nil, sql); err != nil {
				return err
			}
		}
		return nil
	})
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
	s.open = false
	if c := s.conn; c != nil && !c.broken && !c.db.GetAutocommit() && s.control("ROLLBACK") != nil {
		c.broken = true
	}
}

// Run runs a statement.
func (s *Scratch) Run(ctx context.Context, st Statement) (Result, error) {
	if err := s.usable(); err != nil {
		return Result{}, err
	}
	c := s.conn
	var result Result
	err := c.guarded(ctx, func() (err error) {
		if s.running, err = c.plan(st.SQL); err != nil {
			return err
		}
		return c.runClients(s.running, st, &result)
	})
	isWrite := s.running != nil && s.running.kind == Write
	s.running = nil
	if err == nil {
		return result, nil
	}
	// A write whose rows could not all be read has been carried out all the same.
	isHalfDone := s.spoiled || isWrite && (errors.Is(err, ErrResultTooLarge) || ctx.Err() != nil)
	if isHalfDone || c.broken || c.db.GetAutocommit() {
		s.aborted = fmt.Errorf("%w: %w", ErrAborted, err)
	}
	return Result{}, err
}

// A Description is what a statement takes and gives.
type Description struct {
	Params         []string // each parameter's name with its sign, or "" for a plain ?
	Columns, Types []string
	ReadOnly       bool
	Explain        bool
}

// Describe compiles a statement without running it.
func (s *Scratch) Describe(ctx context.Context, sql string) (Description, error) {
	d := Description{ReadOnly: !IsWrite(sql), Explain: firstToken(sql).is("EXPLAIN")}
	if kind := KindOf(sql); kind != Read && kind != Write {
		return d, nil
	}
	if err := s.usable(); err != nil {
		return d, err
	}
	err := s.conn.guarded(ctx, func() error {
		p, err := s.conn.compile(sql)
		if err != nil {
			return err
		}
		var result Result
		describeColumns(p.stmt, &result)
		d.Columns, d.Types = result.Columns, result.Types
		for i := range p.stmt.BindCount() {
			d.Params = append(d.Params, p.stmt.BindName(i+1))
		}
		return p.stmt.Close()
	})
	return d, err
}

// Savepoints is how many savepoints are open.
func (s *Scratch) Savepoints() int { return len(s.savepoints) }

// CheckDeferred fails if a deferred foreign key is broken. The transaction stays open.
func (s *Scratch) CheckDeferred() error {
	if err := s.usable(); err != nil {
		return err
	}
	broken, _, err := s.conn.db.Status(sqlite3.DBSTATUS_DEFERRED_FKS, false)
	if broken > 0 {
		return fmt.Errorf("%w: %w", schema.ErrConstraint, errForeignKey)
	}
	return err
}

// Changes is the net effect of the open transaction, checked by the catalog's
// Validate: one edit a row, in the order that rows were first written.
//
// An update sets whole cells: those that SET named, whether or not their values
// changed, and those that a trigger or a foreign key changed. A recount to the value
// that the counter held is left out. A change of key is a delete and an insert.
func (s *Scratch) Changes() ([]merge.Edit, error) {
	if err := s.CheckDeferred(); err != nil {
		return nil, err
	}
	edits := s.changes.edits()
	if len(edits) > limit.Changes {
		return nil, errTooManyChanges
	}
	for i := range edits {
		if err := cmp.Or(s.catalog.Validate(&edits[i].Change), s.checkParents(&edits[i])); err != nil {
			return nil, err
		}
	}
	return edits, nil
}
