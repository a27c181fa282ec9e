package sandbox

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

var (
	errVerb     = fmt.Errorf("%w: this kind of statement is not allowed here: a request is already a transaction, and the replica looks after its own files", schema.ErrForbidden)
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
	if err := RefuseHiddenLines(sql); err != nil {
		return err
	}
	switch first := firstToken(sql); kind {
	case Pragma:
		if !c.isOutline {
			return errVerb
		}
	case Write, Define, Savepoint, Release, RollbackTo:
		if c.scratch == nil {
			return errReadOnly
		}
	case Read:
		if first.text != "" && !first.is("SELECT", "VALUES", "WITH", "EXPLAIN") {
			if err := RefusePasted(nil, first.text); err != nil {
				return fmt.Errorf("%w: in %.40q, %w", ErrSyntax, first.text, err)
			}
			return fmt.Errorf("%w: a statement cannot start with %.40q", ErrSyntax, first.text)
		}
		// SQLite carries many pragmas out while it compiles them, and so also when it explains them.
		if first.is("EXPLAIN") && explainsPragma(sql) {
			return errVerb
		}
	default:
		return errVerb
	}
	return nil
}

func explainsPragma(sql string) bool {
	for t := range tokens(sql) {
		if !t.is(";", "EXPLAIN", "QUERY", "PLAN") {
			return t.is("PRAGMA")
		}
	}
	return false
}

// authorize is asked about each thing that a statement does, as SQLite compiles it.
func (c *conn) authorize(action sqlite3.AuthorizerActionCode, table, column, _, within string) sqlite3.AuthorizerReturnCode {
	if c.trusted {
		if action == sqlite3.AUTH_READ && c.isOutline && c.onRead != nil {
			c.onRead(table, column)
		}
		return sqlite3.AUTH_OK
	}
	if within != "" && !slices.Contains(c.within, within) {
		c.within = append(c.within, within)
	}
	var err error
	if c.isOutline {
		// That pragma compiles a query of each view, only to count its columns. The client's own statement has been judged by then.
		c.isListingTables = c.isListingTables || action == sqlite3.AUTH_PRAGMA && strings.EqualFold(table, "table_list")
		if !c.isListingTables || action != sqlite3.AUTH_READ {
			err = authorizeOutline(action, table)
		}
	} else {
		err = c.authorizeAction(action, table, column)
	}
	if err != nil {
		c.fail(err)
		return sqlite3.AUTH_DENY
	}
	return sqlite3.AUTH_OK
}

func (c *conn) authorizeAction(action sqlite3.AuthorizerActionCode, table, column string) error {
	switch action {
	case sqlite3.AUTH_SELECT, sqlite3.AUTH_RECURSIVE, sqlite3.AUTH_FUNCTION, sqlite3.AUTH_SAVEPOINT:
		return nil
	case sqlite3.AUTH_READ:
		if isInternal(table) {
			return errInternal
		}
		if c.onRead != nil {
			c.onRead(table, column)
		}
		return nil
	case sqlite3.AUTH_INSERT, sqlite3.AUTH_UPDATE, sqlite3.AUTH_DELETE:
		if action != sqlite3.AUTH_INSERT && c.scratch != nil && c.scratch.onChange != nil {
			c.scratch.onChange(table)
		}
		if c.onWrite != nil {
			c.onWrite(table)
		}
		return c.authorizeWrite(table)
	case sqlite3.AUTH_PRAGMA:
		if table == "data_version" { // a full-text index asks for it
			return nil
		}
	}
	return errVerb
}

func (c *conn) authorizeWrite(table string) error {
	if c.scratch == nil {
		return errReadOnly
	}
	if catalog := c.scratch.catalog; catalog.Table(table) == nil && catalog.View(table) == nil && !catalog.InFullText(table) {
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
	if !containsFold(sql, "_tw_") && !containsFold(sql, "sqlite_") {
		return nil
	}
	if !c.compiles(internalName.ReplaceAllString(sql, "${1}_spoiled_")) {
		return errInternal
	}
	return nil
}
