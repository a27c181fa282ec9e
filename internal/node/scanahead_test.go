package node

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// makeLarge fills a table that has a column b, so that changes of the schema are scanned for ahead.
func (h *host) makeLarge(table string) {
	for range 5 {
		must(h.answer(h.ctx(), fmt.Sprintf(`INSERT INTO %s (b) VALUES (zeroblob(500000))`, table)))
	}
	if !h.shown.Last().IsLarge() {
		h.t.Fatal("the database is too small for a scan ahead")
	}
}

// changeAround makes a change of the schema, with something else between its scan and its turn at the write lock.
func (h *host) changeAround(change string, meanwhile func()) error {
	ctx := must(scanAheadOf(h.ctx(), &h.shown, statementsOf(change)))
	meanwhile()
	_, err := h.writeSlowly(&write{ctx: ctx, statements: statementsOf(change)})
	return err
}

func TestARowThatIsWrittenAfterTheScanForAChangeIsCheckedToo(t *testing.T) {
	t.Parallel()
	for change, meanwhile := range map[string]string{
		`ALTER TABLE site ALTER CHECK (name <> 'x') TO (name <> 'y')`: `UPDATE site SET name = 'y' WHERE id = 2`,
		`CREATE UNIQUE INDEX one ON other (a)`:                        `INSERT INTO other (id, a) VALUES (1, 1)`,
		`CREATE INDEX size ON item (abs(n))`:                          `INSERT INTO item (name, n) VALUES ('pit', -9223372036854775808)`,
	} {
		h := withRows(t, 1)
		h.makeLarge("other")
		if h.changeAround(change, func() { must(h.answer(h.ctx(), meanwhile)) }) == nil {
			t.Errorf("%s was taken after %s", change, meanwhile)
		}
	}
}

const scannedSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE bulk (id INTEGER PRIMARY KEY, b BLOB);
CREATE TABLE site (id TEXT PRIMARY KEY);
CREATE TABLE item (id TEXT PRIMARY KEY, tag TEXT UNIQUE, home TEXT REFERENCES site ON DELETE CASCADE, lent TEXT REFERENCES site ON DELETE SET NULL);
CREATE POLICY anything ON site USING (has_role('clerk'));
CREATE POLICY anything ON item USING (has_role('clerk'));`

// The change fails only while the item 'pit' shows, and is not lent.
const changeThatFailsOnThePit = `CREATE INDEX size ON item (abs(-9223372036854775807 - (id = 'pit' AND lent IS NULL)))`

func TestARowThatChangesUnwrittenAfterTheScanForAChangeIsCheckedToo(t *testing.T) {
	run := func(h *host, script string) { must(h.Execute(h.ctx(), statementsOf(script), nil, "")) }
	carry := func(from, to *host) { must(0, carryAll(from, to)) }
	revoke := func(h, clerk *host) *op.ID {
		return must(h.Do(h.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: clerk.key, KeepNone: true}})).Op
	}
	// Each story begins with the site 'hall' on both devices, and returns what happens after the scan.
	for name, story := range map[string]func(h, clerk *host) func(){
		"a revocation cancels its delete": func(h, clerk *host) func() {
			run(h, `INSERT INTO item (id) VALUES ('pit')`)
			carry(h, clerk)
			run(clerk, `DELETE FROM item`)
			carry(clerk, h)
			return func() { revoke(h, clerk) }
		},
		"a revocation cancels the delete of its parent": func(h, clerk *host) func() {
			run(h, `INSERT INTO item (id, home) VALUES ('pit', 'hall')`)
			run(clerk, `DELETE FROM site`)
			carry(clerk, h)
			return func() { revoke(h, clerk) }
		},
		"its writer is reinstated": func(h, clerk *host) func() {
			run(clerk, `INSERT INTO item (id) VALUES ('pit')`)
			carry(clerk, h)
			revocation := revoke(h, clerk)
			return func() { must(h.Do(h.ctx(), replica.Action{Withdraw: revocation})) }
		},
		"a local delete sets its foreign key to NULL": func(h, _ *host) func() {
			run(h, `INSERT INTO item (id, lent) VALUES ('pit', 'hall')`)
			return func() { run(h, `DELETE FROM site`) }
		},
		"a concurrent delete sets its foreign key to NULL": func(h, clerk *host) func() {
			run(h, `INSERT INTO item (id, lent) VALUES ('pit', 'hall')`)
			run(clerk, `DELETE FROM site`)
			return func() { carry(clerk, h) }
		},
		"a concurrent move saves it from a cascade": func(h, clerk *host) func() {
			run(h, `INSERT INTO item (id, home) VALUES ('pit', 'hall')`)
			carry(h, clerk)
			run(h, `DELETE FROM site`)
			run(clerk, `INSERT INTO site VALUES ('barn'); UPDATE item SET home = 'barn'`)
			return func() { carry(clerk, h) }
		},
		"a revocation cancels the claim that has hidden it": func(h, clerk *host) func() {
			run(h, `INSERT INTO item (id, tag) VALUES ('pit', 'a')`)
			run(clerk, `INSERT INTO site VALUES ('barn')`)
			for i := range 10 { // The deeper claim wins.
				run(clerk, fmt.Sprintf(`INSERT INTO site VALUES (%d)`, i))
			}
			run(clerk, `INSERT INTO item (id, tag) VALUES ('rival', 'a')`)
			carry(clerk, h)
			return func() { revoke(h, clerk) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := foundWith(t, scannedSchema)
			run(h, `INSERT INTO site VALUES ('hall')`)
			clerk := h.enrolByFile("clerk", "*")
			h.makeLarge("bulk")
			carry(h, clerk)
			err := h.changeAround(changeThatFailsOnThePit, story(h, clerk))
			if err == nil || !strings.Contains(err.Error(), "overflow") {
				t.Errorf("the change gave %v with the items %s", err, must(h.answer(h.ctx(), `SELECT * FROM item`)))
			}
		})
	}
}

func TestATransactionThatHasOnlyChangedTheSchemaLetsOthersWriteDuringAScan(t *testing.T) {
	t.Parallel()
	const scanned = `CREATE INDEX size ON item (abs(n))`
	for _, c := range []struct {
		before, meanwhile string
		stepsAside        bool
		wantError         string
	}{
		{"", `INSERT INTO other (a) VALUES (1)`, true, ""},
		{`CREATE TABLE late (id INTEGER PRIMARY KEY)`, `INSERT INTO other (a) VALUES (1)`, true, ""},
		{"", `INSERT INTO item (name, n) VALUES ('pit', -9223372036854775808)`, true, "overflow"},
		{`CREATE TABLE late (id INTEGER PRIMARY KEY)`, `CREATE TABLE late (id TEXT PRIMARY KEY)`, true, "rolled back"},
		{`SELECT count(*) FROM other`, `INSERT INTO other (a) VALUES (1)`, false, ""},
		{`DELETE FROM item WHERE n = 10`, `INSERT INTO other (a) VALUES (1)`, false, ""},
	} {
		h := withRows(t, 1<<30)
		h.makeLarge("other")
		tx := must(h.BeginMode(h.ctx(), h.ctx(), Immediate))
		if c.before != "" {
			_, _, err := tx.Run(h.ctx(), sandbox.Statement{SQL: c.before})
			must(0, err)
		}
		written := make(chan error, 1)
		go func() { // A transaction asks for the lock once. A quick write that proved slow would queue again.
			other, err := h.BeginMode(t.Context(), t.Context(), Immediate)
			if err == nil {
				_, _, err = other.Run(t.Context(), sandbox.Statement{SQL: c.meanwhile})
				_, uncommitted := other.Commit()
				err = errors.Join(err, uncommitted)
			}
			written <- err
		}()
		// The semaphore refuses even no shares once someone is in its queue.
		h.eventually("the other write is queued for the lock", func() bool { return !h.writeLock.shares.TryAcquire(0) })
		position := h.shown.Last().Position()
		_, _, err := tx.Run(h.ctx(), sandbox.Statement{SQL: scanned})
		if wasWritten := h.shown.Last().Position() > position; wasWritten != c.stepsAside {
			t.Errorf("%+v: whether the other write went ahead is %v", c, wasWritten)
		}
		if (err == nil) != (c.wantError == "") || !strings.Contains(fmt.Sprint(err), c.wantError) {
			t.Errorf("%+v: the change gave %v", c, err)
		}
		if err == nil {
			must(tx.Commit())
			want := "[[1]]"
			if strings.HasPrefix(c.before, "CREATE") {
				want = "[[2]]"
			}
			if got := must(h.answer(h.ctx(), `SELECT count(*) FROM sqlite_schema WHERE name IN ('size', 'late')`)); !strings.HasSuffix(got, want) {
				t.Errorf("%+v: the new things number %s", c, got)
			}
		}
		tx.Rollback()
		must(0, <-written)
	}
}

func TestARevocationAfterTheScanForAChangeLeavesOnlyItsOwnRowsToRead(t *testing.T) {
	t.Parallel()
	h := foundWith(t, scannedSchema)
	clerk := h.enrolByFile("clerk", "*")
	must(clerk.answer(h.ctx(), `INSERT INTO site VALUES ('hall')`))
	must(0, carryAll(clerk, h))
	h.makeLarge("bulk")
	must(scanAheadOf(h.ctx(), &h.shown, statementsOf(changeThatFailsOnThePit)))
	scanned := h.shown.Last()
	must(h.Do(h.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: clerk.key, KeepNone: true}}))
	if rows, isKnown := h.shown.Last().ChangedSince(scanned); !isKnown || len(rows) != 1 {
		t.Errorf("the changed rows are %v, and whether that is all is %v", rows, isKnown)
	}
}
