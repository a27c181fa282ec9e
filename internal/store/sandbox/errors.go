package sandbox

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

var (
	// ErrSyntax means that SQLite could not compile or evaluate a statement, or
	// that the parameters do not fit it.
	ErrSyntax = errors.New("bad SQL")
	// ErrBusy means that too many scratches are open.
	ErrBusy = errors.New("too many open transactions")
	// ErrAborted means that a transaction failed earlier, in a way that left it unusable.
	ErrAborted = errors.New("the transaction was aborted, so roll it back")
	// ErrResultTooLarge means that the rows would not fit in memory.
	ErrResultTooLarge = fmt.Errorf("%w: the result has more than %d MB; read it in parts, with WHERE and LIMIT", op.ErrTooLarge, limit.ResultBytes>>20)

	errForeignKey = &Refusal{sqlite3.CONSTRAINT_FOREIGNKEY, "FOREIGN KEY constraint failed"}
)

// A Refusal is an error in SQLite's own words, which its clients know how to read.
type Refusal struct {
	code    sqlite3.ExtendedErrorCode
	message string
}

func (r *Refusal) Error() string { return r.message }

var codeNames = map[sqlite3.ExtendedErrorCode]string{
	sqlite3.CONSTRAINT_CHECK:          "SQLITE_CONSTRAINT_CHECK",
	sqlite3.CONSTRAINT_FOREIGNKEY:     "SQLITE_CONSTRAINT_FOREIGNKEY",
	sqlite3.CONSTRAINT_NOTNULL:        "SQLITE_CONSTRAINT_NOTNULL",
	sqlite3.CONSTRAINT_PRIMARYKEY:     "SQLITE_CONSTRAINT_PRIMARYKEY",
	sqlite3.CONSTRAINT_TRIGGER:        "SQLITE_CONSTRAINT_TRIGGER",
	sqlite3.CONSTRAINT_UNIQUE:         "SQLITE_CONSTRAINT_UNIQUE",
	sqlite3.CONSTRAINT.ExtendedCode(): "SQLITE_CONSTRAINT",
	sqlite3.MISMATCH.ExtendedCode():   "SQLITE_MISMATCH",
	sqlite3.RANGE.ExtendedCode():      "SQLITE_RANGE",
	sqlite3.TOOBIG.ExtendedCode():     "SQLITE_TOOBIG",
}

// Code is the name of SQLite's result code, such as SQLITE_CONSTRAINT_UNIQUE.
func (r *Refusal) Code() string {
	return cmp.Or(codeNames[r.code], codeNames[r.code.Code().ExtendedCode()], "SQLITE_ERROR")
}

func isForeignKeyRefusal(err error) bool {
	refusal, ok := errors.AsType[*Refusal](err)
	return ok && refusal.code == sqlite3.CONSTRAINT_FOREIGNKEY
}
