package sandbox

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

var (
	errVerb     = fmt.Errorf("%w: only SELECT, INSERT, UPDATE, DELETE and savepoints are allowed; the schema is changed by a migration, and a request is already a transaction", schema.ErrForbidden)
	errInternal = fmt.Errorf("%w: internal tables cannot be used", schema.ErrForbidden)
	errReadOnly = fmt.Errorf("%w: a query cannot write; execute the statement instead", schema.ErrForbidden)
)

// screen refuses other kinds of statement by their first word. The authorizer
// does not hear of them all: not of VACUUM, for one.
func (c *conn) screen(sql string, kind Kind) error {
	if len(sql) > limit.SQLBytes {
		return fmt.Errorf("%w: a statement may have %d MB; pass large values as parameters", op.ErrTooLarge, limit.SQLBytes>>20)
	}
	if strings.IndexByte(sql, 0) >= 0 {
		return fmt.Errorf("%w: the statement holds a NUL byte", ErrSyntax)
	}
	switch first := firstToken(sql); kind {
	case Write, Savepoint, Release, RollbackTo:
		if c.scratch == nil {
			return errReadOnly
		}
	case Read:
		if first.text != "" && !first.is("SELECT", "VALUES", "WITH", "EXPLAIN") {
			return fmt.Errorf("%w: a statement cannot start with %.40q", ErrSyntax, first.text)
		}
	default:
		return errVerb
	}
	return nil
}

// authorize is asked about each thing that a statement does, as SQLite compiles it.
func (c *conn) authorize(action sqlite3.AuthorizerActionCode, table, column, _, _ string) sqlite3.AuthorizerReturnCode {
	if c.trusted {
		return sqlite3.AUTH_OK
	}
	var err error
	switch action {
	case sqlite3.AUTH_SELECT, sqlite3.AUTH_RECURSIVE, sqlite3.AUTH_FUNCTION, sqlite3.AUTH_SAVEPOINT:
	case sqlite3.AUTH_READ:
		if isInternal(table) {
			err = errInternal
		} else if c.onRead != nil {
			c.onRead(table, column)
		}
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		err = c.authorizeWrite(table)
	default:
		err = errVerb
	}
	if err != nil {
		c.fail(err)
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

func (c *conn) authorizeWrite(table string) error {
	if c.scratch == nil {
		return errReadOnly
	}
	if c.scratch.catalog.Table(table) == nil {
		return fmt.Errorf("%w: %s cannot be written", schema.ErrForbidden, table)
	}
	return nil
}

func isInternal(table string) bool {
	table = strings.ToLower(table)
	return strings.HasPrefix(table, "_tw_") || strings.HasPrefix(table, "sqlite_")
}

var internalName = regexp.MustCompile(`(?i)\b(_tw_|sqlite_(master|schema|temp_|stat|sequence))`)

// checkNames refuses a statement that uses an internal table without the
// authorizer hearing of it, as in a join with USING or in INSERT ... SELECT *.
// It spoils all that looks like such a name. If the statement still compiles,
// those were only strings, aliases or comments.
func (c *conn) checkNames(sql string) error {
	if lower := strings.ToLower(sql); !strings.Contains(lower, "_tw_") && !strings.Contains(lower, "sqlite_") {
		return nil
	}
	if !c.compiles(internalName.ReplaceAllString(sql, "${1}_spoiled_")) {
		return errInternal
	}
	return nil
}
