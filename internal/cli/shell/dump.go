package shell

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/transfer"
)

// loadDump saves the transactions that a dump of sqlite3's comes to. If a later one fails, it drops the tables that the first has made.
func (s *Shell) loadDump(ctx context.Context, transactions [][]string) error {
	tables := transfer.TablesMadeBy(transactions[0])
	if len(transactions) > 1 {
		if err := s.checkAbsent(ctx, tables); err != nil {
			return err
		}
	}
	if err := s.execute(ctx, transactions[0]...); err != nil {
		return fmt.Errorf("loading the dump, with its tables and indexes first: %w", err)
	}
	for i := 1; i < len(transactions); i++ {
		err := s.execute(ctx, transactions[i]...)
		if err == nil {
			continue
		}
		if _, isAnswer := errors.AsType[*tidewatch.Error](err); !isAnswer && i == len(transactions)-1 {
			return fmt.Errorf("loading the last part of the dump: %w", err) // All of the dump may be saved.
		}
		if failure := s.dropTables(context.WithoutCancel(ctx), tables); failure != nil {
			return fmt.Errorf("%w; the dump is partly saved, so drop its tables before you load it again (%w)", err, failure)
		}
		return fmt.Errorf("the dump failed in part %d of %d, so its tables have been dropped again: %w", i+1, len(transactions), err)
	}
	return nil
}

// checkAbsent refuses a dump that would add rows to a table which is there already, since those could not be taken back.
func (s *Shell) checkAbsent(ctx context.Context, tables []string) error {
	if err := s.attach(ctx); err != nil {
		return err
	}
	catalog, err := s.replica.Catalog(ctx)
	for _, t := range catalog.Tables {
		if inCapitals := sandbox.Words(sandbox.Quote(t.Name))[0]; slices.Contains(tables, sandbox.Unquote(inCapitals)) {
			return fmt.Errorf("the database has the dump's table %s already, so nothing was saved", t.Name)
		}
	}
	return err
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
