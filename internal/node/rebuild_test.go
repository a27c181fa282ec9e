package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

const migratedSchema = `
CREATE TABLE site (id INTEGER PRIMARY KEY, spare TEXT NOT NULL, name TEXT, twice AS (id * 2), beds COUNTER, CHECK (name <> 'x'));
CREATE TABLE item (name TEXT PRIMARY KEY, spare REAL, site INTEGER REFERENCES site ON DELETE CASCADE, n INTEGER);
CREATE TABLE other (id INTEGER PRIMARY KEY, a, b, c);
CREATE VIEW whole AS SELECT * FROM site;`

const migratedRows = `
INSERT INTO site VALUES (1, 'p', 'hall', 5), (2, 'q', 'school', 7), (3, 'r', 'barn', 0);
INSERT INTO item VALUES ('cot', 1.5, 1, 10), ('tent', 2.5, 2, 20), ('rope', NULL, 3, 30);`

func statementsOf(script string) (all []sandbox.Statement) {
	texts, _ := sandbox.Split(script + ";")
	for _, sql := range texts {
		all = append(all, sandbox.Statement{SQL: sql})
	}
	return all
}

// withRows is a founder that uses a stand-in from a database of so many bytes on.
func withRows(t *testing.T, standInBytes int) *host {
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: migratedSchema}, time.Now()))
	h := startHost(t, fs, Config{Signer: signer, standInBytes: standInBytes})
	must(h.Execute(h.ctx(), statementsOf(migratedRows), nil, ""))
	return h
}

// migrateAndHold changes the schema, and keeps the rebuild from being adopted until finish is called.
func (h *host) migrateAndHold(script string) (finish func()) {
	h.speculator.turn <- struct{}{}
	answered := make(chan error, 1)
	go func() {
		_, err := h.Execute(h.ctx(), statementsOf(script), nil, "")
		answered <- err
	}()
	h.eventually("a stand-in shows the change", func() bool { return h.shown.Last().IsRebuilding() || len(answered) > 0 })
	if len(answered) > 0 {
		h.t.Fatalf("the change was answered before its rebuild, with the error %v", <-answered)
	}
	return func() {
		<-h.speculator.turn
		must(0, <-answered)
	}
}

// answer runs a statement as a query or a write, and spells all that it gives.
func (h *host) answer(ctx context.Context, sql string) (string, error) {
	if !sandbox.IsWrite(sql) {
		rows, err := h.Query(ctx, Query{Statement: sandbox.Statement{SQL: sql}})
		return fmt.Sprint(rows.Columns, rows.Types, rows.Rows), err
	}
	result, err := h.Execute(ctx, statementsOf(sql), nil, "")
	if err != nil {
		return "", err
	}
	return fmt.Sprint(result.RowsAffected, result.Results[0].Rows), nil
}

// needsRebuild reports whether a statement fails for the rebuild, without waiting for that.
func (h *host) needsRebuild(sql string) bool {
	draft := must(h.shown.newDraft(sandbox.Client))
	defer draft.Close()
	_, err := draft.Run(h.ctx(), sandbox.Statement{SQL: sql})
	return errors.Is(err, sandbox.ErrRebuilding)
}

func TestStatementsRunDuringARebuildAsTheyWouldAfterIt(t *testing.T) {
	for name, c := range map[string]struct {
		change     string
		goOn, wait []string
	}{
		"dropped columns": {
			change: `ALTER TABLE site DROP COLUMN spare; ALTER TABLE item DROP COLUMN spare; ALTER TABLE item ADD COLUMN late TEXT DEFAULT 'd'`,
			goOn: []string{
				`INSERT INTO other VALUES (1, 2, 3, 4)`, `SELECT * FROM site`, `SELECT s.*, i.* FROM site s JOIN item i ON i.site = s.id ORDER BY 2`,
				`WITH RECURSIVE one AS (SELECT * FROM item) SELECT * FROM one UNION SELECT 'a', 1, 2, 'b'`, `SELECT rowid, name FROM site`,
				`INSERT INTO site VALUES (4, 'church', 9)`, `INSERT INTO site (name) VALUES ('x')`,
				`INSERT INTO item VALUES ('mat', 4, 1, 'e') RETURNING n`, `INSERT INTO item VALUES ('lost', 9, 1, 'e')`,
				`UPDATE site SET beds = beds + 2, name = 'gym' WHERE id = 2`, `UPDATE item SET n = 11, late = 'f' WHERE name = 'cot'`,
				`INSERT INTO item VALUES ('cot', 2, 0, '') ON CONFLICT DO UPDATE SET site = excluded.site`, `DELETE FROM site WHERE id = 3`,
				`SELECT spare FROM site`, `SELECT * FROM item`, `SELECT count(*) FROM tidewatch_conflicts`,
			},
			wait: []string{
				`INSERT INTO site VALUES (5, 'old', 'shape', 9)`, `SELECT * FROM whole`, `SELECT rowid, * FROM site`, `SELECT count(*) FROM item NATURAL JOIN item AS same`,
				`SELECT id FROM other WHERE EXISTS (SELECT * FROM site WHERE rowid = other.id + 1)`,
				`INSERT INTO other SELECT * FROM site WHERE id > 1`, `UPDATE site SET name = 'y' WHERE id = 1 RETURNING *`, `DROP VIEW whole`,
			},
		},
		"new indexes": {
			change: `CREATE INDEX by_site ON item (site, n); CREATE VIRTUAL TABLE found USING fts5(name, content = site, content_rowid = id)`,
			goOn:   []string{`INSERT INTO site VALUES (4, 's', 'hall two', 9)`, `DELETE FROM site WHERE id = 2`, `SELECT * FROM item ORDER BY name`},
			wait:   []string{`SELECT n FROM item INDEXED BY by_site WHERE site = 1`, `SELECT rowid FROM found('hall') ORDER BY 1`},
		},
		"a new foreign key": {
			change: `ALTER TABLE item ADD COLUMN other INTEGER REFERENCES other ON DELETE SET NULL`,
			goOn: []string{
				`INSERT INTO other (id) VALUES (1), (2)`, `UPDATE item SET other = 1 WHERE n > 10`, `UPDATE item SET other = 3`,
				`SELECT * FROM item`, `DELETE FROM other WHERE id = 1`, `SELECT * FROM item`,
			},
		},
		"a new check": {
			change: `ALTER TABLE site ALTER CHECK (name <> 'x') TO (name <> 'y')`,
			goOn:   []string{`INSERT INTO other VALUES (1, 2, 3, 4)`, `SELECT * FROM other`},
			wait:   []string{`SELECT count(*) FROM site`, `SELECT count(*) FROM other JOIN whole USING (id)`, `DELETE FROM item WHERE n = 10`},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h, plain := withRows(t, 1), withRows(t, 1<<30)
			must(plain.Execute(plain.ctx(), statementsOf(c.change), nil, ""))
			finish := h.migrateAndHold(c.change)
			compare := func(sql string) {
				got, err := h.answer(h.ctx(), sql)
				if want, wantErr := plain.answer(plain.ctx(), sql); got != want || (err == nil) != (wantErr == nil) {
					t.Errorf("%s:\n got %s, %v\nwant %s, %v", sql, got, err, want, wantErr)
				}
			}
			for _, sql := range c.goOn {
				if h.needsRebuild(sql) {
					t.Fatalf("this would wait: %s", sql)
				}
				compare(sql)
			}
			for _, sql := range c.wait {
				if !h.needsRebuild(sql) {
					t.Errorf("this would not wait: %s", sql)
				}
			}
			finish()
			for _, sql := range append(c.wait, `SELECT * FROM site`, `SELECT * FROM item ORDER BY name`) {
				compare(sql)
			}
			if report := must(h.Verify(h.ctx(), nil)); !report.OK {
				t.Errorf("verifying gave %+v", report)
			}
		})
	}
}

func TestCallsThatNeedARebuildWaitForItAndHoldUpNoOther(t *testing.T) {
	t.Parallel()
	h := withRows(t, 1)
	finish := h.migrateAndHold(`ALTER TABLE site ALTER CHECK (name <> 'x') TO (name <> 'y')`)
	count := Query{Statement: sandbox.Statement{SQL: `SELECT count(*) FROM site`}}
	calls := []func() error{
		func() error { _, err := h.Query(h.ctx(), count); return err },
		func() error { _, err := h.answer(h.ctx(), `UPDATE site SET name = 'x' WHERE id = 1`); return err },
		func() error { _, err := h.History(h.ctx(), "site", []op.Value{op.Int(1)}); return err },
		func() error {
			tx := must(h.BeginMode(h.ctx(), h.ctx(), Immediate))
			_, _, err := tx.Run(h.ctx(), sandbox.Statement{SQL: `DELETE FROM item`})
			_, uncommitted := tx.Commit()
			return errors.Join(err, uncommitted)
		},
	}
	ended := make(chan error, len(calls))
	for _, call := range calls {
		go func() { ended <- call() }()
	}
	for i := range 20 {
		must(h.answer(h.ctx(), fmt.Sprintf(`INSERT INTO other (id) VALUES (%d)`, i)))
	}
	if len(ended) > 0 {
		t.Fatalf("a call ended before the rebuild, with the error %v", <-ended)
	}
	finish()
	for range calls {
		must(0, <-ended)
	}
}

func TestAStatusHasTheTrueHashOrNone(t *testing.T) {
	t.Parallel()
	h := withRows(t, 1)
	finish := h.migrateAndHold(`ALTER TABLE site DROP COLUMN spare`)
	during := must(h.Status())
	if text := string(must(json.Marshal(during))); !during.Rebuilding || strings.Contains(text, "state_hash") {
		t.Errorf("during the rebuild the status is %s", text)
	}
	finish()
	if after := must(h.Status()); after.StateHash == (op.ID{}) || !slices.Equal(after.Heads, during.Heads) {
		t.Errorf("after the rebuild the hash is %v, and the heads have gone from %v to %v", after.StateHash, during.Heads, after.Heads)
	}
}

func TestACrashDuringARebuildLosesNothing(t *testing.T) {
	t.Parallel()
	h := withRows(t, 1)
	h.migrateAndHold(`ALTER TABLE site DROP COLUMN spare`)
	must(h.answer(h.ctx(), `INSERT INTO site VALUES (4, 'church', 9)`))
	must(settled(h.Node, func() (int, error) { return 0, h.replica.Checkpoint()() }))
	want := must(h.answer(h.ctx(), `SELECT * FROM site`))
	crashed := h.fs.Crash(rand.New(rand.NewPCG(1, 1)))

	r, snapshot, err := replica.Open(crashed, h.config.Signer, replica.Options{Tables: tables.Options{StandInBytes: 1}})
	must(0, err)
	if !snapshot.IsRebuilding() {
		t.Error("the restart has done the work of the rebuild before it could answer")
	}
	snapshot.Release()
	must(0, r.Close())

	again := startHost(t, crashed, Config{Signer: h.config.Signer, Offline: true, standInBytes: 1})
	if got := must(again.answer(again.ctx(), `SELECT * FROM site`)); got != want {
		t.Errorf("after the crash the rows are %s, want %s", got, want)
	}
	if report := must(again.Verify(again.ctx(), nil)); !report.OK {
		t.Errorf("verifying gave %+v", report)
	}
}
