package main

import (
	"context"
	"log"
	"strings"

	"github.com/jackc/pgx/v5"
)

// An index that someone has added may be unable to take a value, and any member could so hold up every table. PostgreSQL does not
// always say which index that is. So the next try goes without the table's added indexes, and at the mark builds those that still can be.

// isUnfitValue reports whether PostgreSQL has refused a value as too large, or as one on which an expression fails.
func isUnfitValue(err error) bool {
	code := refusalCode(err)
	return strings.HasPrefix(code, "54") || strings.HasPrefix(code, "22")
}

// An addedIndex is one that is not unique, and so enforces nothing.
type addedIndex struct{ Name, Definition string }

// liftIndexes drops a table's added indexes until the mark.
func (w *warehouse) liftIndexes(ctx context.Context, table string) error {
	rows, _ := w.conn.Query(ctx, `SELECT indexrelid::regclass::text, pg_get_indexdef(indexrelid) FROM pg_index
		WHERE indrelid = to_regclass($1) AND NOT indisunique AND NOT indisexclusion`, w.name(table)) // CollectRows gets the error.
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[addedIndex])
	if err == nil && len(indexes) > 0 { // A report that holds the mark may be about to read the table.
		err = w.lockMark(ctx)
	}
	for _, index := range indexes {
		if err == nil {
			err = w.exec(ctx, "DROP INDEX "+index.Name)
		}
	}
	w.lifted = append(w.lifted, indexes...)
	return err
}

// restoreIndexes builds the lifted indexes again, but for those that cannot take the rows.
func (w *warehouse) restoreIndexes(ctx context.Context) error {
	for _, index := range w.lifted {
		err := w.exec(ctx, "SAVEPOINT lifted; "+index.Definition+"; RELEASE lifted")
		if isUnfitValue(err) {
			log.Printf("dropping the index %s, which cannot take the table's values: %v; it was %s", index.Name, err, index.Definition)
			err = w.exec(ctx, "ROLLBACK TO lifted")
		}
		if err != nil {
			return err
		}
	}
	return nil
}
