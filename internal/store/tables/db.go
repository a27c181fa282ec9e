package tables

import (
	"fmt"
	"runtime"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/btree"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A db is a connection that keeps its prepared statements and its first error.
// Under guard, an error ends the work at once. Elsewhere every later call does nothing, and
// every query is empty. Nothing is committed or published without checking err.
type db struct {
	conn       *pages.Conn
	statements map[query]*sqlite3.Stmt
	err        error
	change     btree.Change
	ownTrees   map[*ownTable][]btree.Tree
	block      []byte // see rowCache.load

	// Between begin and commit, SQLite is given a transaction only once it has work. Most steps leave it none.
	isBegun, isBegunInSQLite bool

	isGuarded bool // a call of guard is under way
}

// A query is a statement that can be looked up without being spelled.
type query interface{ sql() string }

// A literal is a query that is already spelled.
type literal string

func (l literal) sql() string { return string(l) }

func newDB(conn *pages.Conn) *db {
	return &db{conn: conn, statements: map[query]*sqlite3.Stmt{}, ownTrees: map[*ownTable][]btree.Tree{}}
}

// ok records err if it is the first, and reports whether there has been none. Under guard it returns only if so.
func (d *db) ok(err error) bool {
	if d.err == nil {
		d.err = err
	}
	if d.err != nil && d.isGuarded {
		panic(halt{})
	}
	return d.err == nil
}

// begin starts work that commit ends. Nothing rolls that back: after an error, none of it is published.
func (d *db) begin() { d.isBegun = true }

func (d *db) commit() {
	d.yield()
	d.isBegun = false
}

// yield has SQLite commit what it has done so far, which leaves the pages free for package btree.
func (d *db) yield() {
	if d.isBegunInSQLite {
		d.exec(literal(`COMMIT`))
	}
	d.isBegunInSQLite = false
}

// enter precedes each use of SQLite, and reports whether there has been no error.
func (d *db) enter() bool {
	if d.isBegun && !d.isBegunInSQLite {
		d.isBegunInSQLite = true
		d.exec(literal(`BEGIN`))
	}
	return d.ok(nil)
}

// isInterrupted is for work that passes SQLite by, and so must look for the connection's interrupt itself.
func (d *db) isInterrupted() bool { return !d.ok(d.conn.GetInterrupt().Err()) }

// script runs SQL that is not worth keeping.
func (d *db) script(sql string) {
	if d.enter() {
		if err := d.conn.Exec(sql); err != nil {
			d.ok(fmt.Errorf("%.200s: %w", sql, err))
		}
	}
}

// do runs work on the connection.
func (d *db) do(work func(*sqlite3.Conn) error) {
	if d.enter() {
		d.ok(work(d.conn.Conn))
	}
}

// prepare returns a statement that is good until the next call, or nil after an error.
func (d *db) prepare(q query) *sqlite3.Stmt {
	if !d.enter() {
		return nil
	}
	if s := d.statements[q]; s != nil {
		return s
	}
	if len(d.statements) >= limit.TableStatements {
		d.forget()
	}
	s, _, err := d.conn.PrepareFlags(q.sql(), sqlite3.PREPARE_PERSISTENT)
	if !d.ok(err) {
		return nil
	}
	d.statements[q] = s
	return s
}

// forget closes the prepared statements.
func (d *db) forget() {
	for _, s := range d.statements {
		_ = s.Close() // repeats an error that is already recorded
	}
	clear(d.statements)
}

func (d *db) bind(s *sqlite3.Stmt, args []op.Value) bool {
	for i, v := range args {
		d.ok(sandbox.Bind(s, i+1, v))
	}
	return d.err == nil
}

func (d *db) exec(q query, args ...op.Value) {
	if s := d.prepare(q); s != nil && d.bind(s, args) {
		d.ok(s.Exec())
		d.unbind(s, args)
	}
}

// edit changes a row through package btree, and reports false if only SQLite can. See btree.Change.Set.
func (d *db) edit(trees []btree.Tree, before, after []op.Value) bool {
	if trees == nil || !d.change.Set(trees, before, after) {
		return false
	}
	if d.yield(); d.isInterrupted() {
		return false
	}
	isMade, err := d.conn.Make(&d.change)
	return d.ok(err) && isMade
}

// each calls visit for every row of the result. Visit must not use d.
func (d *db) each(q query, visit func(*sqlite3.Stmt), args ...op.Value) {
	if s := d.prepare(q); s != nil {
		d.run(s, visit, args)
	}
}

// scan is each for a long query, whose visit may use d.
func (d *db) scan(sql string, visit func(*sqlite3.Stmt), args ...op.Value) {
	if !d.enter() {
		return
	}
	if s, _, err := d.conn.Prepare(sql); d.ok(err) {
		d.run(s, visit, args)
		d.ok(s.Close())
	}
}

func (d *db) run(s *sqlite3.Stmt, visit func(*sqlite3.Stmt), args []op.Value) {
	d.bind(s, args)
	for d.err == nil && s.Step() {
		visit(s)
	}
	d.ok(s.Err())
	d.ok(s.Reset())
	d.unbind(s, args)
}

// unbind frees large arguments, of which a cached statement would keep a copy.
func (d *db) unbind(s *sqlite3.Stmt, args []op.Value) {
	const small = 2 << 10 // what each cached statement may keep
	size := 0
	for i := range args {
		size += len(args[i].Text())
	}
	if size > small {
		d.ok(s.ClearBindings())
	}
}

// blob appends the one BLOB that q returns, if it returns any, to b.
func (d *db) blob(b []byte, q query, key op.Value) []byte {
	d.each(q, func(s *sqlite3.Stmt) { b = s.ColumnBlob(0, b) }, key)
	return b
}

// blobOf makes a BLOB of a string's bytes.
func blobOf(s string) op.Value { return op.Blob([]byte(s)) }

func readColumns(values []op.Value, s *sqlite3.Stmt) []op.Value {
	for i := range s.ColumnCount() {
		values = append(values, sandbox.Column(s, i))
	}
	return values
}

// A halt is the panic with which ok ends guarded work.
type halt struct{}

// guard runs work until the first error, so that no code goes on with the empty result of a read
// that failed or was interrupted. It also records as an error the panic with which SQLite runs out of memory.
func (d *db) guard(work func()) {
	wasGuarded := d.isGuarded
	d.isGuarded = true
	defer func() {
		d.isGuarded = wasGuarded
		switch r := recover().(type) {
		case nil:
		case halt:
			d.ok(nil) // which ends the work of an outer guard too
		case runtime.Error:
			panic(r)
		default:
			d.ok(fmt.Errorf("SQLite failed: %v", r))
		}
	}()
	work()
}
