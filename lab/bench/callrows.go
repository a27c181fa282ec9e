//go:build linux

package bench

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/sqldriver"
)

const (
	itemColumns = "(id TEXT PRIMARY KEY, name TEXT NOT NULL, quantity INTEGER NOT NULL, weight REAL, note TEXT)"
	batchRows   = 1000 // in each transaction
)

// A script is one statement, to be run with each list of parameters. With no lists, it is a query.
type script struct {
	SQL    string  `json:"sql"`
	Params [][]any `json:"params"`
}

// A way runs scripts through one kind of client, and gives a query's rows.
type way func(context.Context, script) ([][]any, error)

// rows times each feature at each size in each way, on a new table, and reads that table back after each.
func (r *callsRun) rows(ctx context.Context) error {
	dir := filepath.Join(r.Dir, "embedded")
	if _, err := r.found(ctx, dir); err != nil {
		return err
	}
	embedded, err := sql.Open(sqldriver.Name, dir+"?offline=on")
	if err != nil {
		return err
	}
	defer embedded.Close()
	ways := map[string]way{
		"sqlite3": r.viaShell("sqlite3", "-bail", "-csv", "-header", filepath.Join(r.Dir, "plain.db")),
		"cli":     r.viaShell(r.Binary, "sql", "--dir", r.fresh.Dir, "--format", "csv"),
		"http":    r.viaHTTP, "hrana": r.viaHrana, "typescript": r.viaTypeScript, "sql": r.viaDriver(embedded),
	}
	defer r.fixture.profile(ctx, r.fresh, 10*time.Second)()
	for _, size := range r.Sizes {
		for _, name := range r.Ways {
			if ways[name] == nil {
				return fmt.Errorf("there is no way called %q", name)
			}
			if err := r.features(ctx, name, ways[name], size); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *callsRun) features(ctx context.Context, name string, via way, size int) error {
	var items, updates, updated, keys [][]any
	rng := r.rng(streamPlan)
	for n := range size {
		item := []any{fmt.Sprintf("item-%07d", n), fmt.Sprintf("blanket %x", rng.Uint32()), rng.IntN(1000), float64(rng.IntN(99)) + 0.5, strings.Repeat("dry, ", rng.IntN(8)) + "boxed"}
		items, updates, keys = append(items, item), append(updates, []any{n % 7, item[0]}), append(keys, item[:1])
		updated = append(updated, []any{item[0], item[1], n % 7, item[3], item[4]})
	}
	table, file := fmt.Sprint(name, "_", size), filepath.Join(r.Dir, "items.csv")
	var text bytes.Buffer
	if _, err := via(ctx, script{"CREATE TABLE " + table + itemColumns, [][]any{{}}}); err != nil {
		return err
	}
	err := csv.NewWriter(&text).WriteAll(spelt(append([][]any{{"id", "name", "quantity", "weight", "note"}}, items...)))
	if err := cmp.Or(err, os.WriteFile(file, text.Bytes(), 0o600)); err != nil {
		return err
	}
	importers := map[string][]string{
		"sqlite3": {"sqlite3", filepath.Join(r.Dir, "plain.db"), ".import --csv --skip 1 " + file + " " + table},
		"cli":     {r.Binary, "import", "--dir", r.fresh.Dir, "--csv", file, "--table", table},
	}
	readAll := script{SQL: "SELECT * FROM " + table + " ORDER BY id"}
	for _, feature := range []struct {
		name    string
		script  script
		command []string
		want    [][]any
	}{
		{name: "insert", script: script{"INSERT INTO " + table + " VALUES (?, ?, ?, ?, ?)", items}, want: items},
		{name: "read", script: readAll, want: items},
		{name: "update", script: script{"UPDATE " + table + " SET quantity = ? WHERE id = ?", updates}, want: updated},
		{name: "delete", script: script{"DELETE FROM " + table + " WHERE id = ?", keys}},
		{name: "import", command: importers[name], want: items},
	} {
		if feature.script.SQL == "" && feature.command == nil {
			continue
		}
		if feature.command != nil { // It gets a table whose keys have never been used.
			_, dropping := via(ctx, script{"DROP TABLE " + table, [][]any{{}}})
			if _, err := via(ctx, script{"CREATE TABLE " + table + itemColumns, [][]any{{}}}); err != nil {
				return cmp.Or(dropping, err)
			}
		}
		err := r.timed(feature.name+"_"+table, func() (err error) {
			if feature.command != nil {
				_, err = r.output(ctx, "", feature.command...)
			} else {
				_, err = via(ctx, feature.script)
			}
			return err
		})
		rows, unread := via(ctx, readAll)
		if err := cmp.Or(err, unread, sameRows(rows, feature.want)); err != nil {
			return fmt.Errorf("%s in %s: %w", feature.name, table, err)
		}
	}
	return nil
}

// found makes a new database in a folder.
func (r *callsRun) found(ctx context.Context, dir string) (op.ID, error) {
	var made struct{ DB op.ID }
	text, err := r.output(ctx, "CREATE TABLE ticks (n INT PRIMARY KEY)", r.Binary, "init", "--dir", dir, "--schema", "/dev/stdin", "--json")
	if err == nil {
		err = json.Unmarshal(text, &made)
	}
	return made.DB, err
}

func (r *callsRun) output(ctx context.Context, input string, command ...string) ([]byte, error) {
	defer r.waiting()()
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdin = strings.NewReader(input)
	text, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", command[0], err, exit.Stderr)
	}
	return text, err
}

func converted[From, To any](rows [][]From, convert func(From) To) [][]To {
	all := make([][]To, len(rows))
	for i, row := range rows {
		all[i] = make([]To, len(row))
		for j, v := range row {
			all[i][j] = convert(v)
		}
	}
	return all
}

func spelt(rows [][]any) [][]string {
	return converted(rows, func(v any) string { return fmt.Sprint(v) })
}

func sameRows(got, want [][]any) error {
	if !slices.EqualFunc(spelt(got), spelt(want), slices.Equal) {
		return fmt.Errorf("the answer has %d rows, %.200s, and should have %d, %.200s", len(got), fmt.Sprint(got), len(want), fmt.Sprint(want))
	}
	return nil
}

// viaShell is for a program that reads SQL, and prints CSV with a header.
func (r *callsRun) viaShell(command ...string) way {
	literal := func(v any) any {
		if text, isText := v.(string); isText {
			return "'" + text + "'"
		}
		return v
	}
	return func(ctx context.Context, s script) ([][]any, error) {
		var input strings.Builder
		format := strings.ReplaceAll(s.SQL, "?", "%v") + ";\n"
		for batch := range slices.Chunk(converted(s.Params, literal), batchRows) {
			input.WriteString("BEGIN;\n")
			for _, params := range batch {
				fmt.Fprintf(&input, format, params...)
			}
			input.WriteString("COMMIT;\n")
		}
		text, err := r.output(ctx, cmp.Or(input.String(), format), command...)
		records, malformed := csv.NewReader(bytes.NewReader(text)).ReadAll()
		return converted(records[min(1, len(records)):], func(field string) any { return field }), cmp.Or(err, malformed)
	}
}

func (r *callsRun) viaHTTP(ctx context.Context, s script) ([][]any, error) {
	if s.Params == nil {
		var answer cluster.Rows
		err := r.post(ctx, r.fresh, "/v1/query", cluster.Statement{SQL: s.SQL}, &answer)
		return answer.Rows, err
	}
	for batch := range slices.Chunk(s.Params, batchRows) {
		var statements []cluster.Statement
		for _, params := range batch {
			statements = append(statements, cluster.Statement{SQL: s.SQL, Params: params})
		}
		if err := r.post(ctx, r.fresh, "/v1/execute", object{"statements": statements}, &struct{}{}); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

type hranaValue struct {
	Type  string `json:"type"`
	Value any    `json:"value"`
}

func hranaValueOf(v any) hranaValue {
	switch v.(type) {
	case int:
		return hranaValue{"integer", fmt.Sprint(v)}
	case float64:
		return hranaValue{"float", v}
	}
	return hranaValue{"text", v}
}

func (r *callsRun) viaHrana(ctx context.Context, s script) (rows [][]any, err error) {
	execute := func(sql string, args ...hranaValue) object {
		return object{"type": "execute", "stmt": object{"sql": sql, "args": args}}
	}
	send := func(requests ...object) error {
		var out struct {
			Results []struct {
				Error    *cluster.Refusal
				Response struct{ Result struct{ Rows [][]hranaValue } }
			}
		}
		err := r.post(ctx, r.fresh, "/v2/pipeline", object{"requests": append(requests, object{"type": "close"})}, &out)
		for _, result := range out.Results {
			if result.Error != nil {
				return result.Error
			}
			rows = append(rows, converted(result.Response.Result.Rows, func(v hranaValue) any { return v.Value })...)
		}
		return err
	}
	if s.Params == nil {
		err = send(execute(s.SQL))
	}
	for batch := range slices.Chunk(converted(s.Params, hranaValueOf), batchRows) {
		requests := []object{execute("BEGIN")}
		for _, args := range batch {
			requests = append(requests, execute(s.SQL, args...))
		}
		err = cmp.Or(err, send(append(requests, execute("COMMIT"))...))
	}
	return rows, err
}

// viaTypeScript needs Node, and "npm ci" to have been run in clients/typescript. The script times itself, which leaves out Node's start.
func (r *callsRun) viaTypeScript(ctx context.Context, s script) ([][]any, error) {
	text, err := json.Marshal(s)
	if err != nil {
		return nil, err
	}
	var answer struct {
		Rows [][]any
		Ms   float64
	}
	text, err = r.output(ctx, string(text), "node", "clients/typescript/dist/test/script.js", r.fresh.Dir, fmt.Sprint(batchRows))
	err = cmp.Or(err, json.Unmarshal(text, &answer))
	r.waited.Store(int64(answer.Ms * float64(time.Millisecond)))
	return answer.Rows, err
}

// viaDriver is for a replica in the lab's own process, which --binary does not change.
func (r *callsRun) viaDriver(db *sql.DB) way {
	return func(ctx context.Context, s script) (all [][]any, _ error) {
		defer r.waiting()()
		for batch := range slices.Chunk(s.Params, batchRows) {
			tx, err := db.BeginTx(ctx, nil)
			if err != nil {
				return nil, err
			}
			for _, params := range batch {
				if _, err := tx.ExecContext(ctx, s.SQL, params...); err != nil {
					return nil, errors.Join(err, tx.Rollback())
				}
			}
			if err := tx.Commit(); err != nil {
				return nil, err
			}
		}
		if s.Params != nil {
			return nil, nil
		}
		rows, err := db.QueryContext(ctx, s.SQL)
		if err != nil {
			return nil, err
		}
		defer rows.Close()
		for err == nil && rows.Next() {
			row := make([]any, 5)
			all, err = append(all, row), rows.Scan(&row[0], &row[1], &row[2], &row[3], &row[4])
		}
		return all, cmp.Or(err, rows.Err())
	}
}
