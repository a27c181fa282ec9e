package shell

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/transfer"
)

// A dump of several transactions is loaded beside a table of its own, which is named for the dump's contents. Each transaction adds its number
// to that table, and the table is dropped at the end. So a load that was cut short shows as such, and the next load of that dump goes on from there.
const progressPrefix = "unfinished_dump_"

// loadDump saves the transactions that a dump of sqlite3's comes to. If a later one fails, it drops the tables that it has made.
func (s *Shell) loadDump(ctx context.Context, transactions [][]string) error {
	const firstPart = "loading the dump, with its tables and indexes first: %w"
	if len(transactions) == 1 {
		if err := s.execute(ctx, transactions[0]...); err != nil {
			return fmt.Errorf(firstPart, err)
		}
		return nil
	}
	tables, progress := transfer.TablesMadeBy(transactions[0]), progressTableOf(transactions)
	saved, err := s.countSavedParts(ctx, tables, progress)
	if err != nil {
		return err
	}
	for i := saved; i < len(transactions); i++ {
		note := []string{fmt.Sprintf("INSERT INTO %s VALUES (%d)", progress, i+1)}
		if i == 0 {
			note = slices.Insert(note, 0, "CREATE TABLE "+progress+" (part INTEGER PRIMARY KEY)")
		}
		err := s.executeAfter(ctx, note, transactions[i]...)
		_, isAnswer := errors.AsType[*tidewatch.Error](err)
		switch {
		case err == nil:
			continue
		case i == 0:
			return fmt.Errorf(firstPart, err)
		case saved > 0 || !isAnswer && i == len(transactions)-1: // Others may have written to the tables since, or all of the dump may be saved.
		case s.dropTables(context.WithoutCancel(ctx), append(tables, progress)) == nil:
			return fmt.Errorf("the dump failed in part %d of %d, so its tables have been dropped again: %w", i+1, len(transactions), err)
		}
		return fmt.Errorf("%w; the dump is partly saved, so load it again to go on, or drop its tables and %s", err, progress)
	}
	if err := s.dropTables(ctx, []string{progress}); err != nil {
		return fmt.Errorf("all of the dump is saved, but the table %s is left, so drop that: %w", progress, err)
	}
	return nil
}

func progressTableOf(transactions [][]string) string {
	sum := sha256.New()
	fmt.Fprintf(sum, "%q", transactions)
	return fmt.Sprintf("%s%x", progressPrefix, sum.Sum(nil)[:8])
}

// countSavedParts is how many of a dump's transactions an earlier load has saved. It refuses a dump that would add rows
// to any other table which is there already, since those could not be taken back.
func (s *Shell) countSavedParts(ctx context.Context, tables []string, progress string) (int, error) {
	if err := s.attach(ctx); err != nil {
		return 0, err
	}
	catalog, err := s.replica.Catalog(ctx)
	if err != nil {
		return 0, err
	}
	var present []string
	wasBegun, hint := false, ""
	for _, t := range catalog.Tables {
		if inCapitals := sandbox.Words(sandbox.Quote(t.Name))[0]; slices.Contains(tables, sandbox.Unquote(inCapitals)) {
			present = append(present, t.Name)
		} else if strings.HasPrefix(t.Name, progressPrefix) {
			wasBegun, hint = wasBegun || t.Name == progress, "; the table "+t.Name+" shows that a load was cut short, so its tables may be partial"
		}
	}
	switch {
	case wasBegun && len(present) == len(tables):
		last, err := s.replica.Query(ctx, client.Query{Statement: client.Statement{SQL: "SELECT max(part) FROM " + progress}})
		if err != nil {
			return 0, err
		}
		return int(last.Rows[0][0].Int()), nil
	case len(present) > 0:
		return 0, fmt.Errorf("the database has the dump's table %s already, so nothing was saved%s", present[0], hint)
	case wasBegun:
		return 0, s.dropTables(ctx, []string{progress})
	}
	return 0, nil
}

// dropTables drops some tables in one change of the schema. Their foreign keys go first, since those may form a cycle.
func (s *Shell) dropTables(ctx context.Context, tables []string) error {
	var keys, drops strings.Builder
	for _, table := range tables {
		listed, err := s.replica.Query(ctx, client.Query{Statement: client.Statement{SQL: selectForeignKeys, Params: []any{table}}})
		if err != nil {
			return err
		}
		for _, row := range listed.Rows {
			fmt.Fprintf(&keys, "ALTER TABLE %s DROP FOREIGN KEY (%s);\n", sandbox.Quote(table), row[0].Text())
		}
		fmt.Fprintf(&drops, "DROP TABLE %s;\n", sandbox.Quote(table))
	}
	_, err := client.Post[tidewatch.Result](ctx, s.replica, "/v1/schema", client.Object{"schema": keys.String() + drops.String()})
	return err
}

// selectForeignKeys gives the quoted columns of each foreign key of a table.
const selectForeignKeys = `SELECT group_concat(format('"%w"', "from"), ', ' ORDER BY seq) FROM pragma_foreign_key_list(?) GROUP BY id`
