// Package total gives a SQLite connection total forms of the functions that a schema's
// generated columns and indexes may call. A replica computes those for rows that liars
// wrote, so they must have a value for every argument, and take time in proportion to it.
//
// Nothing here foresees where one of SQLite's functions fails. The function is called
// in a database of its own, where a failure stops nothing.
package total

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// callable lists the functions and the operators that may be called through this package.
var callable = strings.Fields(`abs date datetime julianday strftime time unixepoch
	json_array_length json_extract json_type -> ->> instr ltrim rtrim trim`)

// pure marks a function that a schema may call.
const pure = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS

// Functions are those of one connection.
type Functions struct {
	aside      *sqlite3.Conn // nil until it is needed
	statements map[signature]*sqlite3.Stmt
	result     op.Value // of the last call
	subtype    uint     // of that result, by which SQLite knows it for JSON
}

type signature struct {
	name  string
	arity int
}

// A failure is an error that follows from a call's arguments alone.
type failure struct{ error }

// Register defines these functions, which package schema spells:
//
//   - tidewatch_try('f', x, ...) is f(x, ...), or NULL where that fails.
//   - tidewatch_must('f', x, ...) is the same, but fails there.
//   - tidewatch_plain('f', x, ...) also fails where SQLite's own function would be very slow.
//   - tidewatch_too_large('message') fails.
//
// The caller must Close the result when it closes the connection.
func Register(db *sqlite3.Conn) (*Functions, error) {
	f := new(Functions)
	tooLarge := func(ctx sqlite3.Context, args ...sqlite3.Value) { ctx.ResultError(errors.New(args[0].Text())) }
	return f, errors.Join(
		db.CreateFunction("tidewatch_try", -1, pure|sqlite3.RESULT_SUBTYPE, f.try),
		db.CreateFunction("tidewatch_must", -1, pure, f.must),
		db.CreateFunction("tidewatch_plain", -1, pure, f.plain),
		db.CreateFunction("tidewatch_too_large", 1, pure, tooLarge))
}

// Close frees the database in which the functions are called. A later call opens another.
func (f *Functions) Close() {
	if f == nil || f.aside == nil {
		return
	}
	aside, statements := f.aside, f.statements
	f.aside, f.statements = nil, nil
	for _, s := range statements {
		_ = recovering(s.Close) // It repeats how the statement last failed.
	}
	_ = recovering(aside.Close)
}

func (f *Functions) try(ctx sqlite3.Context, args ...sqlite3.Value) {
	f.subtype = 0
	v, err := f.call(args)
	if _, failed := err.(failure); failed {
		err, f.subtype = nil, 0
	}
	finish(ctx, v, err)
	ctx.ResultSubtype(f.subtype)
}

func (f *Functions) must(ctx sqlite3.Context, args ...sqlite3.Value) {
	v, err := f.call(args)
	finish(ctx, v, err)
}

// mostComparisons is how many bytes a plain SQLite is left to compare in one search.
const mostComparisons = 1 << 20

func (f *Functions) plain(ctx sqlite3.Context, args ...sqlite3.Value) {
	size := func(i int) int64 { return int64(len(sqlvalue.Of(args[i]).Text())) }
	isSearch := len(args) == 3 && searches[args[0].Text()] != nil
	if isSearch && min(size(1), size(2)) > limit.ShortSearchBytes && size(1)*size(2) > mostComparisons {
		ctx.ResultError(errors.New("SQLite's own function would be very slow on these values"))
		return
	}
	f.must(ctx, args...)
}

func (f *Functions) call(raw []sqlite3.Value) (op.Value, error) {
	if len(raw) < 2 || len(raw) > mostArguments || !slices.Contains(callable, raw[0].Text()) {
		return op.Value{}, errors.New("give the name of a function that can fail, and its arguments")
	}
	name, args := raw[0].Text(), make([]op.Value, len(raw)-1)
	for i := range args {
		args[i] = sqlvalue.Of(raw[i+1])
	}
	if search := searches[name]; search != nil && areLong(args) {
		return searchInLinearTime(name, search, args[0], args[1])
	}
	s, err := f.prepare(signature{name, len(args)})
	if err != nil {
		return op.Value{}, err
	}
	if err := recovering(func() error { return run(s, args) }); err != nil {
		if errors.Is(err, errExhausted) {
			f.Close()
		}
		return op.Value{}, failure{errors.New(strings.TrimPrefix(err.Error(), sqlite3.ERROR.Error()+": "))}
	}
	if len(f.result.Text()) > limit.ValueBytes {
		return op.Value{}, failure{fmt.Errorf("the result of %s has more than %d bytes", name, limit.ValueBytes)}
	}
	return f.result, nil
}

// mostArguments is more than a schema can pass.
const mostArguments = 20

var errExhausted = errors.New("the function needs more memory than it may have")

// recovering runs work, and turns the panic with which SQLite runs out of heap or of stack into an error.
func recovering(work func() error) (err error) {
	defer func() {
		if recover() != nil {
			err = errExhausted
		}
	}()
	return work()
}

// prepare gives a statement that calls a function, and leaves its value in f.result.
//
// The call stands in a CHECK, because there SQLite does not let it read the clock.
// The CHECK is always false, so no row is stored.
func (f *Functions) prepare(sig signature) (*sqlite3.Stmt, error) {
	if s := f.statements[sig]; s != nil {
		return s, nil
	}
	if err := f.open(); err != nil {
		return nil, err
	}
	columns := make([]string, sig.arity)
	for i := range columns {
		columns[i] = fmt.Sprint("x", i)
	}
	list := strings.Join(columns, ", ")
	call := sig.name + "(" + list + ")"
	if strings.HasPrefix(sig.name, "->") {
		call = strings.Join(columns, " "+sig.name+" ")
	}
	table := fmt.Sprint("t", len(f.statements))
	if err := f.aside.Exec(fmt.Sprintf("CREATE TABLE %s (%s, CHECK (keep(%s)))", table, list, call)); err != nil {
		return nil, err
	}
	s, _, err := f.aside.Prepare("INSERT OR IGNORE INTO " + table + " VALUES (?" + strings.Repeat(", ?", sig.arity-1) + ")")
	if err != nil {
		return nil, err
	}
	f.statements[sig] = s
	return s, nil
}

func (f *Functions) open() error {
	if f.aside != nil {
		return nil
	}
	db, err := sqlite3.OpenContext(sqlite3.WithMaxMemory(context.Background(), limit.ConnHeapBytes), ":memory:")
	if err != nil {
		return err
	}
	f.aside, f.statements = db, map[signature]*sqlite3.Stmt{}
	db.Limit(sqlite3.LIMIT_LENGTH, 2*limit.ValueBytes)
	err = db.CreateFunction("keep", 1, pure|sqlite3.SUBTYPE, func(ctx sqlite3.Context, args ...sqlite3.Value) {
		f.result, f.subtype = sqlvalue.Of(args[0]), args[0].Subtype()
		ctx.ResultBool(false)
	})
	if err != nil {
		f.Close()
	}
	return err
}

func run(s *sqlite3.Stmt, args []op.Value) (err error) {
	for i, v := range args {
		err = cmp.Or(err, sqlvalue.Bind(s, i+1, v))
	}
	if err == nil {
		err = s.Exec()
	}
	return cmp.Or(err, s.ClearBindings())
}

func finish(ctx sqlite3.Context, v op.Value, err error) {
	if err != nil {
		ctx.ResultError(errors.New(err.Error()))
	} else {
		sqlvalue.SetResult(ctx, v)
	}
}
