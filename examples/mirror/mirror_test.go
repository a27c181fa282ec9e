//go:build unix

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/program"
)

// launch runs a mirror until stop is called or the test ends.
func launch(t testing.TB, m *mirror) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		if err := m.run(ctx); err != nil {
			t.Error("the mirror has ended:", err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// contents has each table's rows as sorted JSON objects. It does not suit blobs, reals or large integers.
type contents map[string][]string

func (c contents) add(table, object string) {
	var row map[string]any
	must(0, json.Unmarshal([]byte(object), &row))
	c[table] = append(c[table], fmt.Sprint(row))
	slices.Sort(c[table])
}

func (d *device) contents() (c contents, position int64) {
	c = contents{}
	tables := d.query(`SELECT t.name, (SELECT group_concat(quote(iif(name = 'xmin', 'xmin_', name)) || ', "' || name || '"') FROM pragma_table_info(t.name))
		FROM sqlite_schema t WHERE type = 'table' AND name NOT LIKE 'tidewatch%'`)
	text := func(value json.RawMessage) (s string) {
		must(0, json.Unmarshal(value, &s))
		return s
	}
	for _, table := range tables.Rows {
		c[text(table[0])] = nil
		for _, row := range d.query(fmt.Sprintf(`SELECT json_object(%s) FROM "%s"`, text(table[1]), text(table[0]))).Rows {
			c.add(text(table[0]), text(row[0]))
		}
	}
	return c, tables.Position
}

// beginReport is how docs/warehouse.md has a report begin.
const beginReport = `LOCK tidewatch.tidewatch_mark IN ACCESS SHARE MODE`

// contents reads the copy and its mark in one snapshot.
func (p *postgres) contents() (c contents, position int64, err error) {
	ctx, c := p.t.Context(), contents{}
	texts := func(tx pgx.Tx, sql string) ([]string, error) {
		rows, _ := tx.Query(ctx, sql)
		return pgx.CollectRows(rows, pgx.RowTo[string])
	}
	read := func(tx pgx.Tx) error {
		if _, err := tx.Exec(ctx, beginReport); err != nil {
			return err
		}
		tables, err := texts(tx, `SELECT tablename FROM pg_tables WHERE schemaname = 'tidewatch' AND tablename NOT LIKE 'tidewatch%'`)
		for _, table := range tables {
			c[table] = nil
			for _, object := range must(texts(tx, `SELECT to_json(r)::text FROM tidewatch.`+quote(table)+` r`)) {
				c.add(table, object)
			}
		}
		if err != nil {
			return err
		}
		return tx.QueryRow(ctx, `SELECT position FROM tidewatch.tidewatch_mark`).Scan(&position)
	}
	err = p.with(func(conn *pgx.Conn) error {
		return pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, read)
	})
	return c, position, err
}

// awaitCopy waits until PostgreSQL has the device's present position, and then wants the same rows.
func awaitCopy(t *testing.T, d *device, p *postgres) {
	t.Helper()
	want, position := d.contents()
	eventually(t, func() error {
		got, marked, err := p.contents()
		if err != nil || marked != position {
			return fmt.Errorf("the copy is at %d, and not at %d: %v", marked, position, err)
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("at %d, PostgreSQL has\n%v\nand the replica\n%v", position, got, want)
		}
		return nil
	})
}

const shelter = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE evacuees (id INTEGER PRIMARY KEY, name TEXT);
CREATE TABLE medical (evacuee INTEGER REFERENCES evacuees ON DELETE CASCADE, n INTEGER, note TEXT, PRIMARY KEY (evacuee, n));
CREATE TABLE beds (id INTEGER PRIMARY KEY, evacuee INTEGER UNIQUE REFERENCES evacuees ON DELETE SET NULL, moves COUNTER);
CREATE POLICY e ON evacuees USING (has_role('clerk'));
CREATE POLICY m ON medical USING (has_role('clerk'));
CREATE POLICY b ON beds USING (has_role('clerk'));`

// In these, # stands for a small number. Many fail, as a user's would.
var (
	writes = []string{
		`INSERT INTO evacuees (id, name) VALUES (#, 'name #')`, `INSERT INTO evacuees (id, name) VALUES (#, 'name #')`,
		`UPDATE evacuees SET name = 'name #' WHERE id >= #`, `DELETE FROM evacuees WHERE id = #`,
		`INSERT OR IGNORE INTO medical (evacuee, n) SELECT id, # FROM evacuees`, `INSERT INTO later VALUES (#, #)`,
		`INSERT INTO excluded VALUES (#, #)`, `UPDATE excluded SET target = #`,
		`INSERT INTO beds (id, evacuee) VALUES (#, (SELECT max(id) FROM evacuees))`, `UPDATE beds SET moves = moves + 1`, `DELETE FROM beds WHERE id = #`,
	}
	migrations = []string{
		`ALTER TABLE evacuees ADD COLUMN added# TEXT DEFAULT 'new'`, `ALTER TABLE evacuees DROP COLUMN added#`, `ALTER TABLE medical RENAME COLUMN n TO number`,
		`CREATE TABLE later (id INTEGER PRIMARY KEY, item TEXT)`, `CREATE TABLE later (id TEXT, item INTEGER PRIMARY KEY)`, `DROP TABLE later`,
		`ALTER TABLE evacuees ADD COLUMN xmin INTEGER DEFAULT 7`, `ALTER TABLE excluded RENAME COLUMN xmin TO west`, `ALTER TABLE later RENAME TO renamed#`,
	}
)

func TestPostgreSQLEqualsTheTablesAtEveryMark(t *testing.T) {
	for seed := range long.Count[uint64](4, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			tellStory(t, rand.New(rand.NewPCG(seed, 72)))
		})
	}
}

func tellStory(t *testing.T, random *rand.Rand) {
	p, hub := startPostgres(t), found(t, shelter+`CREATE TABLE excluded (xmin INTEGER PRIMARY KEY, target INTEGER);`)
	m := hub.mirrorTo(p)
	stopMirror := launch(t, m)
	shown := map[int64]contents{}
	record := func() {
		c, position := hub.contents()
		shown[position] = c
	}
	pick := func(choices []string) string {
		return regexp.MustCompile("#").ReplaceAllStringFunc(choices[random.IntN(len(choices))], func(string) string { return fmt.Sprint(random.IntN(5)) })
	}
	carry := func(from, to *device) {
		file := filepath.Join(t.TempDir(), "ops")
		must(from.run("export", file))
		must(to.run("import", file))
	}
	var clerk *device
	enrol := func() {
		clerk = newDevice(t, hub.program)
		must(hub.run("grant", must(clerk.run("id")), "clerk", "*"))
		carry(hub, clerk)
	}
	record()
	enrol()
	compared := map[int64]bool{}
	for range 120 {
		record()
		if got, position, err := p.contents(); err == nil && shown[position] != nil {
			if compared[position] = true; !reflect.DeepEqual(got, shown[position]) {
				t.Fatalf("at %d, PostgreSQL has\n%v\nand the replica had\n%v", position, got, shown[position])
			}
		}
		switch n := random.IntN(100); {
		case n < 40:
			_ = hub.write(pick(writes))
		case n < 65:
			_, _ = clerk.run("sql", pick(writes))
		case n < 74:
			carry(clerk, hub)
			awaitCopy(t, hub, p)
		case n < 79:
			carry(hub, clerk)
		case n < 82:
			must(hub.run("revoke", must(clerk.run("id")), "--keep-none", "--yes"))
			record()
			enrol()
		case n < 90:
			_ = hub.write(pick(migrations))
		case n < 94:
			hub.stop(syscall.SIGKILL)
			hub.start()
		case n < 97:
			p.stop(syscall.SIGQUIT) // This is PostgreSQL's crash.
			p.start()
		default:
			stopMirror()
			stopMirror = launch(t, m)
		}
	}
	awaitCopy(t, hub, p)
	if len(compared) < 3 {
		t.Errorf("only %d marks were compared", len(compared))
	}
}

func TestEveryValueArrivesExactly(t *testing.T) {
	t.Parallel()
	p := startPostgres(t)
	hub := found(t, `CREATE TABLE "Odd ""things""" (k TEXT, "select" BLOB, i INTEGER, r REAL, v DATETIME, PRIMARY KEY (k, "select"))`)
	const insert = `INSERT INTO "Odd ""things""" VALUES (?, x'00ff', ?, ?, ?)`
	must(0, hub.write(insert, "a", int64(-1<<63), 5e-324, "2027-01-10"))
	must(0, hub.write(insert, "", int64(1<<63-1), 0.1, 2.5))
	must(0, hub.write(insert, "\\N\t\r\n\\.\n", 0, nil, "\t"))
	must(0, hub.write(insert, `é \ ' " {NULL}`, nil, 1.7976931348623157e308, map[string]string{"blob": "AQ=="}))
	launch(t, hub.mirrorTo(p))
	want := func(rows string) {
		eventually(t, func() error {
			return p.with(func(conn *pgx.Conn) error {
				var got string
				err := conn.QueryRow(t.Context(), `SELECT string_agg(concat_ws('|', k, "select", i, r, v), E'\n' ORDER BY i) FROM tidewatch."Odd ""things"""`).Scan(&got)
				if got != rows {
					return fmt.Errorf("got %q, want %q: %v", got, rows, err)
				}
				return nil
			})
		})
	}
	rest := "\\N\t\r\n\\.\n|\\x00ff|0|\"\\t\"\n" + "|\\x00ff|9223372036854775807|0.1|2.5\n" + `é \ ' " {NULL}|\x00ff|1.7976931348623157e+308|{"blob": "AQ=="}`
	want("a|\\x00ff|-9223372036854775808|5e-324|\"2027-01-10\"\n" + rest)
	must(0, hub.write(`DELETE FROM "Odd ""things""" WHERE i < 0`))
	want(rest)
}

func TestARefusedBookmarkBringsAFreshCopyAndViewsStay(t *testing.T) {
	t.Parallel()
	p, old, hub := startPostgres(t), found(t, shelter+`CREATE TABLE gone (a)`), found(t, shelter)
	must(0, old.write(`INSERT INTO evacuees VALUES (1, 'Ana')`))
	stop := launch(t, old.mirrorTo(p))
	eventually(t, func() error { _, _, err := p.contents(); return err })
	p.exec(`CREATE VIEW headcount AS SELECT count(name) FROM tidewatch.evacuees`)
	stop()

	must(0, hub.write(`INSERT INTO evacuees VALUES (2, 'Ben')`))
	must(0, hub.write(`ALTER TABLE evacuees ADD COLUMN age INTEGER`))
	launch(t, hub.mirrorTo(p))
	awaitCopy(t, hub, p)
	p.exec(`SELECT * FROM headcount`)
}

func TestAMistakeEndsTheMirrorAndChangesNothing(t *testing.T) {
	t.Parallel()
	p, hub := startPostgres(t), found(t, shelter)
	p.exec(`CREATE SCHEMA tidewatch; CREATE TABLE tidewatch.beds AS SELECT 1 AS mine`)
	wrongToken := hub.mirrorTo(p)
	wrongToken.replica.token = "wrong"
	for want, m := range map[string]*mirror{"already exists": hub.mirrorTo(p), `no table "bed"`: hub.mirrorTo(p, "bed"), "api-token": wrongToken} {
		if err := m.run(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	p.exec(`SELECT 1 / count(mine) FROM tidewatch.beds`)
}

// TestTheGuidesRecipe pastes the commands of docs/warehouse.md into a shell, and wants the guide's answers.
func TestTheGuidesRecipe(t *testing.T) {
	t.Parallel()
	p, dir, bin := startPostgres(t), t.TempDir(), t.TempDir()
	must(program.Install(bin))
	must(exec.Command("go", "build", "-o", bin, ".").Output())
	guide := string(must(os.ReadFile("../../docs/warehouse.md")))
	var script, want strings.Builder
	for _, block := range regexp.MustCompile("(?s)```(sql|console)\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		if block[1] == "sql" {
			must(0, os.WriteFile(filepath.Join(dir, "shelter.sql"), []byte(block[2]), 0o600))
			continue
		}
		for line := range strings.Lines(block[2]) {
			if command, isTyped := strings.CutPrefix(line, "$ "); isTyped {
				script.WriteString(command)
			} else {
				want.WriteString(line)
			}
		}
	}
	// A person waits for the copy before looking at it.
	const preamble = `trap 'kill $(jobs -p); wait' EXIT
		psql() {
			local at
			at=$(tidewatch sql --dir hq --json 'SELECT 1' | sed -E 's/.*"position":([0-9]+).*/\1/')
			for _ in $(seq 1200); do
				[[ $(command psql -Atc 'SELECT position FROM tidewatch.tidewatch_mark' 2>/dev/null) == "$at" ]] && break
				sleep 0.1
			done
			command psql "$@"
		}
		`
	spare := must(net.Listen("tcp", "127.0.0.1:0"))
	must(0, spare.Close())
	bash := exec.CommandContext(t.Context(), "bash", "-c", preamble+strings.ReplaceAll(script.String(), "127.0.0.1:7401", spare.Addr().String()))
	bash.Dir = dir
	bash.Env = append(os.Environ(), "PATH="+bin+":"+p.bin+":"+os.Getenv("PATH"), "TIDEWATCH_LISTEN=127.0.0.1:0", "PGHOST="+p.dir, "PGPORT=5432", "PGUSER=hq", "PGDATABASE=postgres")
	got, err := bash.CombinedOutput()
	ids := regexp.MustCompile(`[0-9a-f]{12,64}`)
	if err != nil || want.Len() == 0 || ids.ReplaceAllString(string(got), "") != ids.ReplaceAllString(want.String(), "") {
		t.Fatalf("pasting gives (%v)\n%s\nbut the guide has\n%s", err, got, &want)
	}
}
