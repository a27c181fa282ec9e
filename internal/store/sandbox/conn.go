package sandbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unsafe"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// SQLite's heap never shrinks, and cannot be measured from outside. But filling
// memory takes time, so a connection is not reused after a statement this slow.
const swellTime = 20 * time.Millisecond

// A conn is a sandboxed connection, for one goroutine at a time.
type conn struct {
	db        *pages.Conn
	box       *Box // nil in an outline
	writes    bool // it is one of those that serve scratches
	isOutline bool
	// isListingTables is set from when an outline runs PRAGMA table_list until it compiles the next statement.
	isListingTables bool
	feeds           *schema.Catalog // whose full-text indexes it has triggers for, if any
	moreHeap        int64           // the bytes of memory that it may use for those

	// These belong to its present user.
	catalog *schema.Catalog
	device  Device
	unready *Unready
	scratch *Scratch // that it serves, if any; without one it cannot write

	plans map[planKey]*plan
	clock uint64 // counts uses of plans

	trusted bool                       // our own SQL is running
	onRead  func(table, column string) // is told of each column that a statement being compiled reads
	onWrite func(table string)         // and of each table that it writes
	within  []string                   // the triggers and views that the last statement compiled goes into
	stop    stopper
	broken  bool // SQLite panicked, and must not be called again
	swollen bool

	// These belong to the client's statement that is running.
	tally        Tally
	totalAtStart int64            // SQLite's count of changes when it began
	inserted     bool             // it has inserted a row that has a rowid
	raised       error            // why one of our functions has failed it
	grants       *Result          // this device's, once has_role() has asked
	cursors      []*listingCursor // those that are open
}

// A stopper is a context that can also be ended from inside SQLite's callbacks.
// The driver only ever polls Err.
type stopper struct {
	context.Context
	reason error
}

func (s *stopper) Err() error {
	turn.Yield()
	if s.reason != nil {
		return s.reason
	}
	return s.Context.Err()
}

// fail interrupts the running statement, which then fails with err.
func (c *conn) fail(err error) {
	if c.stop.reason == nil {
		c.stop.reason = err
	}
}

func dial(store *pages.Store, writes bool, moreHeap int64) (*conn, error) {
	db, err := store.NewLargerConn(moreHeap)
	if err != nil {
		return nil, err
	}
	c := &conn{db: db, writes: writes, moreHeap: moreHeap, plans: map[planKey]*plan{}, trusted: true, stop: stopper{Context: context.Background()}}
	db.SetInterrupt(&c.stop)
	db.Limit(sqlite3.LIMIT_ATTACHED, 0)
	db.Limit(sqlite3.LIMIT_LENGTH, limit.SQLValueBytes)
	db.Limit(sqlite3.LIMIT_EXPR_DEPTH, limit.SQLDepth)
	db.PreUpdateHook(func(d sqlite3.PreUpdateData) {
		if c.scratch != nil {
			c.scratch.observe(&d)
		}
	})
	// Otherwise SQLite compiles a statement anew for each value of "LIMIT ?".
	_, err = db.Config(sqlite3.DBCONFIG_ENABLE_QPSG, true)
	_, distrust := db.Config(sqlite3.DBCONFIG_TRUSTED_SCHEMA, true) // the authorizer judges views and triggers too
	err = errors.Join(err, distrust, db.SetAuthorizer(c.authorize), c.defineFunctions(), hiddenListing.define(c), conflictsListing.define(c), c.defineContacts())
	if writes {
		err = errors.Join(err, db.Enforce(true), db.Exec("PRAGMA journal_mode=DELETE"), c.defineSavepointTable())
	}
	if err != nil {
		_ = db.Close()
		return nil, fmt.Errorf("set up the sandbox: %w", err)
	}
	return c, nil
}

// guarded runs work, which may run a client's SQL, and explains its error.
func (c *conn) guarded(ctx context.Context, work func() error) (err error) {
	start := time.Now()
	c.trusted, c.stop, c.raised = false, stopper{Context: ctx}, nil
	defer func() {
		c.closeCursors()
		c.trusted, c.stop = true, stopper{Context: context.Background()}
		c.swollen = c.swollen || time.Since(start) > swellTime
	}()
	if panicked := c.db.Guard(ctx, func() { err = work() }); panicked != nil {
		c.broken = true
		if ctx.Err() != nil {
			return interrupted(ctx)
		}
		return fmt.Errorf("%w: the statement needs more memory than it may have, so simplify it (%v)", op.ErrTooLarge, panicked)
	}
	if c.stop.reason != nil {
		return c.stop.reason
	}
	if err != nil && c.raised != nil {
		return c.raised
	}
	return c.explain(ctx, err)
}

// guardedOwn is guarded for work that runs only our own SQL, or a schema's.
func (c *conn) guardedOwn(ctx context.Context, work func() error) error {
	return c.guarded(ctx, func() error {
		c.trusted = true
		return work()
	})
}

// query runs a client's statement that does not write.
func (c *conn) query(ctx context.Context, st Statement, result *Result) error {
	return c.guarded(ctx, func() error {
		p, err := c.plan(st.SQL)
		if err != nil {
			return err
		}
		return c.runClients(p, st, result)
	})
}

// explain turns SQLite's errors into ours.
func (c *conn) explain(ctx context.Context, err error) error {
	var code sqlite3.ErrorCode
	if err == nil || !errors.As(err, &code) {
		return err
	}
	var kind error
	switch {
	case code == sqlite3.INTERRUPT && ctx.Err() != nil:
		return interrupted(ctx)
	case code == sqlite3.ERROR || code == sqlite3.RANGE:
		kind = ErrSyntax
	case code == sqlite3.CONSTRAINT || code == sqlite3.MISMATCH:
		kind = schema.ErrConstraint
	case code == sqlite3.CORRUPT && c.scratch != nil:
		// Damage would have failed a page's checksum. SQLite can lose its place when a foreign key's
		// action changes the very table in which REPLACE is deleting.
		c.scratch.spoiled = true
		return fmt.Errorf("%w: SQLite could not carry out this statement (%v); have it change one row at a time", ErrSyntax, err)
	case code == sqlite3.TOOBIG:
		kind = op.ErrTooLarge
	case errors.Is(c.db.Cause(err), pages.ErrOverlayFull):
		return fmt.Errorf("%w: %w", op.ErrTooLarge, pages.ErrOverlayFull)
	default:
		return c.db.Cause(err)
	}
	message := strings.TrimPrefix(err.Error(), code.Error()+": ")
	var extended sqlite3.ExtendedErrorCode
	errors.As(err, &extended)
	return fmt.Errorf("%w: %w", kind, &Refusal{extended, strings.TrimPrefix(message, "sqlite3: ")})
}

func interrupted(ctx context.Context) error {
	return fmt.Errorf("the statement was interrupted: %w", ctx.Err())
}

// runClients runs a client's plan.
func (c *conn) runClients(p *plan, st Statement, result *Result) error {
	if p.stmt == nil {
		*result = emptyResult(st)
		return nil
	}
	for _, f := range p.searches {
		if err := c.freshen(f); err != nil {
			return err
		}
		if err := c.refuseIfLeftOut(f); err != nil {
			return err
		}
	}
	c.resumeTally(st.Tally)
	err := c.run(p, st, result)
	if err != nil && c.inserted { // whether SQLite would remember that row depends on its plan
		c.tally.unnumbered = true
	}
	c.finishTally(p, result)
	return err
}

// run runs a plan to its end. Its rows go to result, if that is not nil.
func (c *conn) run(p *plan, st Statement, result *Result) error {
	err := p.bind(st)
	switch {
	case err != nil:
	case result == nil:
		err = p.stmt.Exec()
	default:
		err = collect(p.stmt, result)
	}
	// Not deferred: after a panic SQLite must not be called.
	if reset := p.stmt.Reset(); err == nil {
		err = reset
	}
	if p.cached {
		_ = p.stmt.ClearBindings()
	} else {
		_ = p.stmt.Close()
	}
	return err
}

// runOwn runs SQL of our own.
func (c *conn) runOwn(result *Result, sql string, params ...op.Value) error {
	defer func(was bool) { c.trusted = was }(c.trusted)
	c.trusted = true
	p, err := c.plan(sql)
	if err != nil {
		return err
	}
	return c.run(p, Statement{Params: params}, result)
}

func collect(stmt *sqlite3.Stmt, result *Result) error {
	more := stmt.Step() // which recompiles the statement if the schema has changed
	n := stmt.ColumnCount()
	describeColumns(stmt, result)
	result.Rows = [][]op.Value{}
	var spare []op.Value
	for ; more; more = stmt.Step() {
		if len(spare) < n {
			spare = make([]op.Value, n*min(1+len(result.Rows), 16))
		}
		row := spare[:n:n]
		spare = spare[n:]
		result.bytes += int(unsafe.Sizeof(row))
		for i := range row {
			row[i] = Column(stmt, i)
			result.bytes += valueOverhead + len(row[i].Text())
			if result.bytes > limit.ResultBytes {
				return ErrResultTooLarge
			}
		}
		result.Rows = append(result.Rows, row)
	}
	return stmt.Err()
}

func describeColumns(stmt *sqlite3.Stmt, result *Result) {
	n := stmt.ColumnCount()
	both := make([]string, 2*n)
	result.Columns, result.Types = both[:n:n], both[n:]
	for i := range n {
		result.Columns[i], result.Types[i] = stmt.ColumnName(i), stmt.ColumnDeclType(i)
	}
}
