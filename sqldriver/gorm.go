package sqldriver

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// GORM drops a column by making a copy of the table without it, in four statements of one transaction. To drop the original would discard
// what other devices are writing to it. So a connection holds those statements back, and if the copy only lacks a column, drops that column in place.

// gormCopy matches the first of the four.
var gormCopy = regexp.MustCompile("^CREATE TABLE +`([^`]+)__temp` +\\(")

// runOrHold is runWhenReady, but for GORM's copies.
func (c *conn) runOrHold(ctx context.Context, text string, args []any) (none tidewatch.StatementResult, _ error) {
	held := c.held
	c.held = nil
	switch {
	case !c.session.InTransaction() || len(held) > 0 && sandbox.KindOf(text) == sandbox.Rollback:
		return c.runWhenReady(ctx, text, args)
	case len(args) > 0 || !continuesCopy(held, text):
	case len(held) < 3:
		c.held = append(held, text)
		return none, nil
	default:
		if isDone, err := c.dropInPlace(ctx, held[0], held[1]); isDone || err != nil {
			return none, err
		}
	}
	for _, earlier := range held {
		if _, err := c.session.Run(ctx, earlier); err != nil {
			return none, err
		}
	}
	return c.session.Run(ctx, text, args...)
}

// continuesCopy reports whether a statement is the next of GORM's four.
func continuesCopy(held []string, text string) bool {
	if len(held) == 0 {
		return strings.HasPrefix(text, "CREATE") && gormCopy.MatchString(text)
	}
	table := gormCopy.FindStringSubmatch(held[0])[1]
	original, copied := "`"+table+"`", "`"+table+"__temp`"
	switch len(held) {
	case 1:
		return strings.HasPrefix(text, "INSERT INTO "+copied+"(") && strings.HasSuffix(text, " FROM "+original)
	case 2:
		return text == "DROP TABLE "+original
	}
	return text == "ALTER TABLE "+copied+" RENAME TO "+original
}

// dropInPlace reports false, and does nothing, unless a copy differs from its original only in lacking a column, and is filled with the other columns as they are.
func (c *conn) dropInPlace(ctx context.Context, create, fill string) (isDone bool, _ error) {
	table := gormCopy.FindStringSubmatch(create)[1]
	found, err := c.session.Run(ctx, `SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?`, table)
	if err != nil || len(found.Rows) != 1 {
		return false, err
	}
	had, kept := definitionsIn(found.Rows[0][0].Text()), definitionsIn(create)
	lost := 0
	for lost < min(len(had), len(kept)) && had[lost] == kept[lost] {
		lost++
	}
	targets, sources, _ := strings.Cut(fill[strings.Index(fill, "(")+1:], ") SELECT ")
	if len(had) != len(kept)+1 || !slices.Equal(had[lost+1:], kept[lost:]) || sources != targets+" FROM `"+table+"`" {
		return false, nil
	}
	columns, err := c.session.Run(ctx, `SELECT name FROM pragma_table_xinfo(?) WHERE cid = ?`, table, lost)
	if err != nil || len(columns.Rows) == 0 { // What the copy lacks is a constraint.
		return false, err
	}
	column := columns.Rows[0][0].Text()
	indexes, err := c.session.Run(ctx, `SELECT DISTINCT i.name FROM pragma_index_list(?) i, pragma_index_info(i.name) c WHERE i.origin = 'c' AND c.name = ?`, table, column)
	for i := 0; i < len(indexes.Rows) && err == nil; i++ {
		_, err = c.session.Run(ctx, "DROP INDEX "+sandbox.Quote(indexes.Rows[i][0].Text()))
	}
	if err == nil {
		_, err = c.session.Run(ctx, "ALTER TABLE "+sandbox.Quote(table)+" DROP COLUMN "+sandbox.Quote(column))
	}
	return true, err
}

// definitionsIn spells the columns and constraints of a CREATE TABLE, without regard to case and spacing.
func definitionsIn(create string) (definitions []string) {
	depth := 0
	for _, word := range sandbox.Words(create) {
		switch {
		case depth == 0 && word == "(", depth == 1 && word == ",":
			definitions = append(definitions, "")
		case depth == 1 && word == ")":
			return definitions
		case depth > 0:
			definitions[len(definitions)-1] += word + " "
		}
		if word == "(" {
			depth++
		} else if word == ")" {
			depth--
		}
	}
	return definitions
}

// A keyError is the refusal of a taken key or of a broken foreign key. GORM's TranslateError looks for SQLite's number for that in the error's JSON.
type keyError struct {
	error
	extendedCode int
}

func (e keyError) Unwrap() error { return e.error }

func (e keyError) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"ExtendedCode": e.extendedCode, "message": e.Error()})
}

var extendedCodes = map[string]int{"SQLITE_CONSTRAINT_FOREIGNKEY": 787, "SQLITE_CONSTRAINT_PRIMARYKEY": 1555, "SQLITE_CONSTRAINT_UNIQUE": 2067}

func withExtendedCode(err error) error {
	if code := extendedCodes[tidewatch.SQLiteCode(err)]; code != 0 {
		return keyError{err, code}
	}
	return err
}
