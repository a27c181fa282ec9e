package rows_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// A race is a transaction, and what every device shows once it has met an earlier write.
type race struct{ sql, want string }

// refused stands for a race whose statement must be refused, and change nothing.
const refused = "refused"

func runRaces(t *testing.T, schema, transcript, earlier, query string, races []race) {
	for _, r := range races {
		t.Run(r.sql, func(t *testing.T) {
			t.Parallel()
			mine, theirs := TwoFounded(t, schema, transcript)
			Play(t, theirs, earlier)
			time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
			_, err := mine.Write(t.Context(), TransactionOf(r.sql))
			isRefused := errors.Is(err, tidewatch.ErrSyntax) || errors.Is(err, tidewatch.ErrConstraint)
			want := r.want
			if want == refused && isRefused {
				want = fmt.Sprint(must(theirs.Query(t.Context(), query)).Rows)
			} else if err != nil {
				t.Fatal(err)
			}
			Carry(t, theirs, mine)
			Carry(t, mine, theirs)
			WantRows(t, want, must(mine.Query(t.Context(), query)))
			WantRows(t, want, must(theirs.Query(t.Context(), query)))
		})
	}
}

func TestAnAdditionIsNeverTakenForARecount(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, guests COUNTER, copy AS (guests + 0), again AS (copy));
		CREATE VIEW plain AS SELECT id, name, guests FROM t;
		CREATE TRIGGER through INSTEAD OF UPDATE ON plain BEGIN UPDATE t SET name = new.name, guests = new.guests WHERE id = old.id; END;
		CREATE TRIGGER replacing INSTEAD OF DELETE ON plain BEGIN REPLACE INTO t (id, guests) VALUES (old.id, old.guests + 1); END;
		CREATE VIEW doors AS SELECT id, guests AS inside, 0 AS arrived FROM plain;
		CREATE TRIGGER arrival INSTEAD OF UPDATE ON doors BEGIN UPDATE t SET guests = old.inside + new.arrived WHERE id = old.id; END;
		CREATE TRIGGER departure INSTEAD OF DELETE ON doors BEGIN UPDATE t SET guests = "old".inside - 1 WHERE id = old.id; END;
		CREATE VIEW adding AS SELECT id, guests FROM t;
		CREATE TRIGGER difference INSTEAD OF UPDATE ON adding BEGIN UPDATE t SET guests = guests + new.guests - old.guests WHERE id = old.id; END;
		CREATE VIEW both AS SELECT name AS n FROM t WHERE 0 UNION ALL SELECT guests FROM t UNION ALL SELECT name FROM t WHERE 0;
		CREATE TRIGGER bump INSTEAD OF DELETE ON both BEGIN UPDATE t SET guests = old.n + 1; END;
		CREATE VIEW named AS SELECT id, name, guests FROM t;
		CREATE TRIGGER measure INSTEAD OF DELETE ON named BEGIN UPDATE t SET guests = length(old.name); END;
		CREATE TRIGGER copying AFTER UPDATE OF id ON t BEGIN UPDATE t SET guests = new.copy + 1; END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('gym', 'Gym', 100)`, `UPDATE t SET guests = guests + 10`, `SELECT guests FROM t`, []race{
		{`UPDATE t SET guests = guests + 1`, `[[111]]`},
		{`UPDATE adding SET guests = guests + 1`, `[[111]]`},
		{`UPDATE plain SET name = 'Hall'`, `[[110]]`},
		{`UPDATE plain SET guests = 40`, refused},
		{`DELETE FROM named`, refused},
		{`UPDATE plain SET guests = guests + 1`, refused},
		{`UPDATE plain SET guests = (SELECT guests + 1 FROM t)`, refused},
		{`UPDATE doors SET arrived = 1`, refused},
		{`DELETE FROM doors`, refused},
		{`DELETE FROM both`, refused},
		{`UPDATE t SET id = id`, refused},
		{`UPDATE t SET guests = other.copy + 1 FROM t AS other WHERE other.id = t.id`, refused},
		{`REPLACE INTO t (id, guests) SELECT id, guests FROM t`, `[[110]]`},
		{`REPLACE INTO t (id, guests) SELECT id, 40 FROM t`, refused},
		{`INSERT INTO t (id, guests) SELECT id, guests / 100 FROM t WHERE 1 ON CONFLICT DO UPDATE SET guests = guests + excluded.guests`, `[[111]]`},
		{`REPLACE INTO t (id, guests) VALUES ('gym', coalesce((SELECT guests FROM t WHERE id = 'gym'), 0) + 1)`, refused},
		{`WITH v AS (SELECT id, guests FROM plain) REPLACE INTO t (id, guests) SELECT id, guests + 1 FROM v`, refused},
		{`INSERT INTO t (id, guests) SELECT id, guests + 1 FROM t WHERE 1 ON CONFLICT DO UPDATE SET guests = excluded.guests`, refused},
		{`DELETE FROM plain`, refused},
		{`UPDATE t SET guests = (SELECT again + 1 FROM t)`, refused},
	})
}

func TestARecountCountsEvenIfItConfirmsTheValue(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, quantity COUNTER, name TEXT, unit TEXT, note TEXT)`
	runRaces(t, schema, `INSERT INTO t VALUES ('cots', 40, '', '', '')`, `UPDATE t SET quantity = quantity + 4`, `SELECT quantity FROM t`, []race{
		{`UPDATE t SET quantity = recount(41)`, `[[41]]`},
		{`UPDATE t SET quantity = recount(40)`, `[[40]]`},
		{`UPDATE t SET quantity = recount(quantity * 2), note = 'doubled'`, `[[80]]`},
		{`UPDATE t SET quantity = recount(40); UPDATE t SET note = 'counted'`, `[[40]]`},
		{`INSERT INTO t (id, quantity) VALUES ('cots', 40) ON CONFLICT DO UPDATE SET quantity = recount(excluded.quantity)`, `[[40]]`},
		{`UPDATE t SET quantity = recount(40) + 1`, refused},
		{`UPDATE t SET quantity = recount(40) + recount(1)`, refused},
		{`UPDATE t SET name = recount(40)`, refused},
		{`REPLACE INTO t (id, quantity) VALUES ('cots', recount(40))`, refused},

		// These save a row back.
		{`UPDATE t SET quantity = 40`, `[[44]]`},
		{`UPDATE t SET quantity = 41`, refused},
		{`INSERT INTO t (id, quantity) VALUES ('cots', 40) ON CONFLICT DO UPDATE SET quantity = excluded.quantity`, `[[44]]`},
		{`UPDATE t SET quantity = 40, name = 'Cots', unit = '', note = ''`, `[[44]]`},
		{`UPDATE t SET quantity = 40, name = 'Cots', unit = ''`, `[[44]]`},
		{`UPDATE t SET quantity = 40, note = 'counted'`, `[[44]]`},
		{`UPDATE t SET quantity = 41, name = 'Cots', unit = '', note = ''`, refused},
		{`UPDATE t SET quantity = 41, note = 'counted'`, refused},
		{`REPLACE INTO t VALUES ('cots', 40, 'Cots', '', '')`, `[[44]]`},
	})
}

func TestAddingNullDoesNotSubtractTheTotal(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER, m COUNTER NOT NULL ON CONFLICT REPLACE);
		CREATE TABLE gifts (amount INTEGER);
		CREATE TRIGGER total AFTER INSERT ON gifts BEGIN UPDATE t SET n = n + new.amount; END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('cots', 40, 40)`, `UPDATE t SET n = recount(0), m = recount(0)`, `SELECT n, m FROM t`, []race{
		{`UPDATE OR REPLACE t SET n = recount(NULL)`, `[[0 0]]`},
		{`UPDATE OR REPLACE t SET n = n + 1`, `[[1 0]]`},
		{`UPDATE OR IGNORE t SET n = n + NULL`, `[[0 0]]`},
		{`INSERT OR IGNORE INTO gifts VALUES (NULL)`, `[[0 0]]`},
		{`REPLACE INTO gifts VALUES (2)`, `[[2 0]]`},
		{`UPDATE OR REPLACE t SET n = n + NULL`, refused},
		{`UPDATE OR REPLACE t SET (id, n) = (id, n - NULL)`, refused},
		{`UPDATE t SET m = m + NULL`, refused},
		{`REPLACE INTO gifts VALUES (NULL)`, refused},
	})
}

func TestAnUpsertWritesOnlyTheClauseThatRan(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, email TEXT UNIQUE, seen TEXT, note TEXT);
		CREATE TABLE visits (id TEXT, email TEXT);
		CREATE TRIGGER visit AFTER INSERT ON visits BEGIN
			INSERT INTO t (id, email) VALUES (new.id, new.email) ON CONFLICT (id) DO UPDATE SET seen = 'a' ON CONFLICT DO UPDATE SET note = 'b';
		END;`
	const clauses = ` ON CONFLICT (id) DO UPDATE SET seen = 'a' WHERE 0 OR 1 ON CONFLICT (email) DO UPDATE SET note = 'b' RETURNING id`
	runRaces(t, schema, `INSERT INTO t VALUES ('ann', 'ann@', 'a', 'b'), ('bo', 'bo@', 'a', 'b')`, `UPDATE t SET seen = 'x', note = 'y'`,
		`SELECT seen, note FROM t ORDER BY id`, []race{
			{`INSERT INTO t (id, email) VALUES ('ann', 'new@')` + clauses, `[["a" "y"] ["x" "y"]]`},
			{`INSERT INTO t (id, email) VALUES ('new', 'ann@')` + clauses, `[["x" "b"] ["x" "y"]]`},
			{`INSERT INTO t (id, email) VALUES ('new', 'ann@'), ('bo', 'new@')` + clauses, `[["x" "b"] ["a" "y"]]`},
			{`INSERT INTO visits VALUES ('new', 'ann@'), ('bo', 'new@')`, `[["x" "b"] ["a" "y"]]`},
		})
}

func TestATriggerWritesWhatItSets(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, state TEXT, note TEXT, next TEXT REFERENCES t ON UPDATE CASCADE);
		CREATE TABLE reports (kind TEXT);
		CREATE TRIGGER latest AFTER INSERT ON reports BEGIN
			UPDATE t SET state = 'flooded' WHERE new.kind = 'state';
			UPDATE t SET note = 'none' WHERE new.kind IN ('note', 'skip');
			UPDATE t SET id = 'c', state = 'flooded' WHERE new.kind = 'move' AND id = 'b';
		END;
		CREATE TRIGGER skip BEFORE UPDATE OF note ON t WHEN (SELECT kind FROM reports) = 'skip' AND old.id = 'b' BEGIN
			UPDATE t SET state = 'closed' WHERE 0;
			SELECT RAISE(IGNORE);
		END;
		CREATE TRIGGER first BEFORE UPDATE OF note ON t WHEN (SELECT kind FROM reports) = 'skip' AND old.id = 'a' BEGIN
			UPDATE t SET state = 'closed' WHERE 0;
		END;`
	const rows = `INSERT INTO t VALUES ('b', 'flooded', 'none', NULL), ('a', 'flooded', 'none', 'b'), ('z', 'flooded', 'none', NULL)`
	runRaces(t, schema, rows, `UPDATE t SET state = 'open', note = 'dry'`, `SELECT state, note FROM t WHERE id IN ('a', 'z') ORDER BY id`, []race{
		{`INSERT INTO reports VALUES ('state')`, `[["flooded" "dry"] ["flooded" "dry"]]`},
		{`INSERT INTO reports VALUES ('note')`, `[["open" "none"] ["open" "none"]]`},
		{`INSERT INTO reports VALUES ('skip')`, `[["open" "none"] ["open" "none"]]`},
		{`INSERT INTO reports VALUES ('move')`, `[["open" "dry"] ["open" "dry"]]`},
	})
}

func TestATriggerSetsWhatAPolicyDemands(t *testing.T) {
	t.Parallel()
	_, member := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY);
		CREATE TABLE roads (id TEXT PRIMARY KEY, state TEXT, edited_by TEXT);
		CREATE POLICY signed ON roads USING (has_role('member')) WITH CHECK (edited_by = author());
		CREATE TRIGGER sign AFTER UPDATE OF state ON roads BEGIN UPDATE roads SET edited_by = author() WHERE id = new.id; END;`,
		`INSERT INTO roads VALUES ('A1', 'open', NULL)`)
	Play(t, member, `
		UPDATE roads SET state = 'flooded'
		UPDATE roads SET state = 'open'`)
}

// A transaction's operation descends from what arrives while it is open. It must merge
// with that as a concurrent write would, and beat nothing in silence, or else be refused.
func TestATransactionIsRefusedIfWhatArrivesClashesWithIt(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, tag TEXT UNIQUE, n COUNTER);
		CREATE TABLE doses (id TEXT PRIMARY KEY, bed TEXT REFERENCES t ON DELETE CASCADE);`
	const reuse = "DELETE FROM t\nINSERT INTO t (id, note) VALUES ('7', 'Bob')"
	var manyWrites string
	for range 150 { // so that the first is no longer among the row's newest
		manyWrites += "\nUPDATE t SET n = n + 0"
	}
	const query = `SELECT note, n, (SELECT count(*) FROM doses) FROM t WHERE id = '7'`
	for name, test := range map[string]struct{ mine, theirs, want string }{
		"another cell":            {`UPDATE t SET note = 'mine'`, `UPDATE t SET n = recount(1)`, `[["mine" 1 0]]`},
		"another row":             {`DELETE FROM t`, `INSERT INTO t (id) VALUES ('8')`, `[]`},
		"two additions":           {`UPDATE t SET n = n + 1`, `UPDATE t SET n = n + 4`, `[["Ann" 45 0]]`},
		"a parent's update":       {`INSERT INTO doses VALUES ('insulin', '7')`, `UPDATE t SET n = recount(1)`, `[["Ann" 1 1]]`},
		"the same cell":           {`UPDATE t SET note = 'mine' WHERE note = 'Ann'`, `UPDATE t SET note = 'theirs'`, refused},
		"the same cell, long ago": {`UPDATE t SET note = 'mine'`, `UPDATE t SET note = 'theirs'` + manyWrites, refused},
		"a recount":               {`UPDATE t SET n = recount(41)`, `UPDATE t SET n = n + 4`, refused},
		"a row saved back":        {`UPDATE t SET n = 40, note = 'counted'`, `UPDATE t SET n = n + 4`, refused},
		"a delete":                {`DELETE FROM t`, `UPDATE t SET n = n + 4`, refused},
		"a deleted row":           {`UPDATE t SET n = n + 1`, `DELETE FROM t`, refused},
		"two inserts":             {`INSERT INTO t (id, note) VALUES ('8', 'mine')`, `INSERT INTO t (id, note) VALUES ('8', 'theirs')`, refused},
		"two replacements":        {`REPLACE INTO t (id, n) VALUES ('7', 40)`, `REPLACE INTO t (id, n) VALUES ('7', 40)`, refused},
		"a UNIQUE value":          {`UPDATE t SET tag = 'x'`, `INSERT INTO t (id, tag) VALUES ('8', 'x')`, refused},
		"a new parent":            {`INSERT INTO doses SELECT 'insulin', id FROM t WHERE note = 'Ann'`, reuse, refused},
		"a replaced parent":       {`INSERT INTO doses VALUES ('insulin', '7')`, `REPLACE INTO t (id, n) VALUES ('7', 40)`, refused},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mine, theirs := TwoFounded(t, schema, `INSERT INTO t VALUES ('7', 'Ann', NULL, 40)`)
			Play(t, theirs, test.theirs)
			tx := must(mine.Begin(t.Context()))
			must(tx.Exec(t.Context(), test.mine))
			Carry(t, theirs, mine)
			_, err := tx.Commit()
			if test.want != refused {
				must(0, err)
				WantRows(t, test.want, must(mine.Query(t.Context(), query)))
				return
			}
			WantCode(t, tidewatch.ErrOverloaded, err)
			if must(mine.Status()).StateHash != must(theirs.Status()).StateHash {
				t.Error("the refused transaction has changed something")
			}
		})
	}
}

func TestATransactionIsRefusedIfACascadeThatArrivesRemovesItsRow(t *testing.T) {
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY);
		CREATE TABLE cards (id INTEGER PRIMARY KEY, board INTEGER REFERENCES t ON DELETE CASCADE, title TEXT);
		CREATE TABLE notes (id INTEGER PRIMARY KEY, card INTEGER REFERENCES cards ON DELETE CASCADE);`
	const newCard = `INSERT INTO cards VALUES (3, 2, ''); `
	for sql, isRefused := range map[string]bool{
		`UPDATE cards SET title = 'new' WHERE id = 1`: true,
		`INSERT INTO notes VALUES (1, 1)`:             true,
		`UPDATE cards SET title = 'new' WHERE id = 2`: false,
		newCard + `INSERT INTO notes VALUES (1, 3)`:   false,
		newCard + `CREATE TABLE other (v TEXT); UPDATE cards SET title = 'new' WHERE id = 3; INSERT INTO notes VALUES (1, 3)`: false,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			mine, theirs := TwoFounded(t, schema, "INSERT INTO t VALUES (1), (2)\nINSERT INTO cards VALUES (1, 1, ''), (2, 2, '')")
			Play(t, theirs, `DELETE FROM t WHERE id = 1`)
			tx := must(mine.Begin(t.Context()))
			for _, statement := range TransactionOf(sql).Statements {
				must(tx.Exec(t.Context(), statement.SQL))
			}
			Carry(t, theirs, mine)
			_, err := tx.Commit()
			if isRefused {
				WantCode(t, tidewatch.ErrOverloaded, err)
			} else {
				must(0, err)
			}
		})
	}
}

func TestATransactionIsNotRefusedForAParentThatItNoLongerPointsAt(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY);
		CREATE TABLE cards (id INTEGER PRIMARY KEY, board INTEGER REFERENCES t DEFERRABLE INITIALLY DEFERRED, n COUNTER);`
	mine, theirs := TwoFounded(t, schema, `INSERT INTO t VALUES (1)`)
	Play(t, theirs, `INSERT INTO t VALUES (2)`)
	tx := must(mine.Begin(t.Context()))
	must(tx.Exec(t.Context(), `INSERT INTO cards VALUES (1, 1, 3), (2, 9, 4)`))
	must(tx.Exec(t.Context(), `DELETE FROM cards WHERE board NOT IN (SELECT id FROM t)`))
	Carry(t, theirs, mine)
	if _, err := tx.Commit(); err != nil {
		t.Fatal(err)
	}
}

func TestATransactionIsRefusedIfAWriteThatItBeatsIsRevived(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	mine, theirs := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT)`, `INSERT INTO t VALUES ('7', '')`)
	Play(t, theirs, `UPDATE t SET note = 'theirs'`)
	Carry(t, theirs, mine)
	revocation := must(mine.Revoke(ctx, tidewatch.Revocation{Key: theirs.Key(), KeepNone: true}))
	tx := must(mine.Begin(ctx))
	must(tx.Exec(ctx, `UPDATE t SET note = 'mine'`))
	must(mine.Do(ctx, tidewatch.Action{Withdraw: revocation.Op}))
	WantCode(t, tidewatch.ErrOverloaded, second(tx.Commit()))
	Play(t, mine, `UPDATE t SET note = note || ', and mine' RETURNING note => [["theirs, and mine"]]`)
}

func TestATransactionIsRefusedIfItWritesOverARowOfAGroupThatIsRegained(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	hub, device := TwoFounded(t, `CREATE TABLE t (org TEXT, id TEXT, note TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);`, `SELECT 1`)
	must(hub.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "member", Scope: "south"}))
	Play(t, hub, `INSERT INTO t VALUES ('south', 'old', 'precious')`)
	Carry(t, hub, device)
	grant := func(scope string) {
		must(hub.Grant(ctx, tidewatch.Grant{Key: device.Key(), Role: "member", Scope: scope}))
		Carry(t, hub, device)
	}
	insertWhileRegaining := func(id string) error {
		Carry(t, device, hub)
		must(hub.Revoke(ctx, tidewatch.Revocation{Key: device.Key(), KeepAll: true}))
		grant("north")
		tx := must(device.Begin(ctx))
		defer tx.Rollback()
		WantRows(t, `[]`, must(tx.Query(ctx, `SELECT * FROM t`)))
		grant("south")
		must(tx.Exec(ctx, `INSERT INTO t VALUES ('south', ?, 'default') ON CONFLICT DO NOTHING`, id))
		must(tx.Exec(ctx, `UPDATE t SET note = 'replaced' WHERE id <> ?`, id))
		return second(tx.Commit())
	}
	WantCode(t, tidewatch.ErrOverloaded, insertWhileRegaining("old"))
	WantCode(t, tidewatch.ErrOverloaded, insertWhileRegaining("new")) // Its update has missed the old row.
	Play(t, device, `SELECT id, note FROM t ORDER BY id => [["old" "precious"]]`)
}

func TestASlowWriteRunsAgainOnWhatArrivedMeanwhile(t *testing.T) {
	t.Parallel()
	mine, theirs := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT)`, `INSERT INTO t VALUES ('7', '')`)
	theirOp := *must(theirs.Exec(t.Context(), `UPDATE t SET note = 'theirs'`)).Op
	slow := `UPDATE t SET note = note || ` + Slowly(t, mine)
	saved := make(chan tidewatch.Result)
	go func() { saved <- must(mine.Exec(t.Context(), slow)) }()
	time.Sleep(80 * time.Millisecond) // Whenever theirs arrives, the outcome must be right.
	Carry(t, theirs, mine)
	if slices.Contains(must(mine.Op(t.Context(), *(<-saved).Op)).Parents, theirOp) {
		Play(t, mine, `SELECT note FROM t => [["theirs1"]]`)
	}
}

func TestAMemberWhoKeepsWritingCannotStarveASlowWrite(t *testing.T) {
	t.Parallel()
	mine, theirs := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER); CREATE TABLE log (n INTEGER)`, `INSERT INTO t VALUES ('7', 0)`)
	slow := Request("", `INSERT INTO log SELECT n FROM t`, `DELETE FROM t WHERE `+Slowly(t, mine))
	outcome := make(chan error, 1)
	go func() { outcome <- second(mine.Write(t.Context(), slow)) }()
	for len(outcome) == 0 {
		Play(t, theirs, `UPDATE t SET n = n + 1`)
		Carry(t, theirs, mine)
	}
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
	Play(t, mine, `SELECT count(*), (SELECT count(*) FROM log) FROM t => [[0 1]]`)
}

// The part after the schema change is stamped while the part before it is only staged.
func TestAnInsertAfterASchemaChangeAddsToARowThatArrivedMeanwhile(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	mine, theirs := TwoFounded(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY);
		CREATE TABLE t (item TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE, n COUNTER);
		CREATE POLICY members ON totals USING (has_role('member'));
		CREATE TABLE totals (item TEXT PRIMARY KEY, n COUNTER)`, `
		INSERT INTO shelters VALUES ('gym')
		INSERT INTO t VALUES ('cots', 'gym', 40)`)
	Play(t, theirs, `INSERT INTO totals VALUES ('cots', 4)`)
	tx := must(mine.Begin(ctx))
	must(tx.Exec(ctx, `DELETE FROM shelters`))
	must(tx.Exec(ctx, `CREATE TABLE other (v TEXT)`))
	must(tx.Exec(ctx, `INSERT INTO totals VALUES ('cots', 3)`))
	must(tx.Exec(ctx, `INSERT INTO t VALUES ('cots', NULL, 3)`))
	Carry(t, theirs, mine)
	must(tx.Commit())
	Play(t, mine, `
		SELECT n FROM totals => [[7]]
		SELECT n FROM t => [[3]]`)
}

func TestARowThatAStatementTookBackEndsNoCount(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	const schema = `CREATE TABLE t (item TEXT PRIMARY KEY, n COUNTER);
		CREATE TRIGGER back AFTER INSERT ON t WHEN new.n = 0 BEGIN DELETE FROM t; END;`
	mine, theirs := TwoFounded(t, schema, `INSERT INTO t VALUES ('beds', 1)`)
	Play(t, theirs, `INSERT INTO t VALUES ('cots', 4)`)
	tx := must(mine.Begin(ctx))
	must(tx.Exec(ctx, `INSERT INTO t VALUES ('cots', 0)`))
	must(tx.Exec(ctx, `CREATE TABLE other (v TEXT)`))
	must(tx.Exec(ctx, `INSERT INTO t VALUES ('cots', 3)`))
	Carry(t, theirs, mine)
	must(tx.Commit())
	Play(t, mine, `SELECT n FROM t => [[7]]`)
}

func TestAViewPassesOnWhatItsClientMeansOfACounter(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, n COUNTER);
		CREATE VIEW v AS SELECT * FROM t;
		CREATE TRIGGER saving INSTEAD OF UPDATE ON v BEGIN UPDATE t SET name = new.name, n = new.n WHERE id = old.id; END;
		CREATE TRIGGER upserting INSTEAD OF INSERT ON v BEGIN
			INSERT INTO t (id, n) VALUES (new.id, new.n) ON CONFLICT DO UPDATE SET n = excluded.n;
		END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('gym', 'Gym', 100)`, `UPDATE t SET n = n + 10`, `SELECT n FROM t`, []race{
		{`UPDATE v SET n = 100`, `[[110]]`},
		{`UPDATE v SET n = recount(100)`, refused},
		{`UPDATE v SET n = 100, name = 'Hall'`, `[[110]]`},
		{`INSERT INTO v (id, n) SELECT id, 40 FROM t`, refused},
		{`INSERT INTO v (id, n) SELECT id, n + 1 FROM t`, refused},
		{`INSERT INTO v (id, n) VALUES ('gym', (SELECT n FROM v) + 1)`, refused},
	})
}

func TestNoViewRecounts(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, n COUNTER);
		CREATE VIEW v AS SELECT * FROM t;
		CREATE TRIGGER trimming INSTEAD OF UPDATE ON v BEGIN UPDATE t SET name = trim(new.name), n = new.n WHERE id = old.id; END;
		CREATE VIEW w AS SELECT * FROM v;
		CREATE TRIGGER passing INSTEAD OF UPDATE ON w BEGIN UPDATE v SET name = new.name, n = new.n WHERE id = old.id; END;
		CREATE VIEW doors AS SELECT id, 0 AS arrived, n AS inside FROM t;
		CREATE TRIGGER adding INSTEAD OF UPDATE OF arrived ON doors BEGIN UPDATE w SET n = n + new.arrived; END;
		CREATE VIEW gates AS SELECT * FROM doors;
		CREATE TRIGGER summing INSTEAD OF UPDATE ON gates BEGIN UPDATE w SET n = old.inside + new.arrived; END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('gym', 'Gym', 100)`, `UPDATE t SET n = n + 10`, `SELECT n FROM t`, []race{
		{`UPDATE v SET n = 100`, `[[110]]`},
		{`UPDATE v SET n = recount(100)`, refused},
		{`UPDATE w SET n = 100`, `[[110]]`},
		{`UPDATE w SET n = 40`, refused},
		{`UPDATE w SET name = 'Hall'`, `[[110]]`},
		{`UPDATE w SET n = 100, name = 'Hall'`, `[[110]]`},
		{`UPDATE w SET n = n + 1`, refused},
		{`UPDATE w SET n = (SELECT n + 1 FROM t)`, refused},
		{`UPDATE doors SET arrived = 1`, refused},
		{`UPDATE gates SET arrived = 1`, refused},
	})
}

func TestAnAdditionIsNotTakenForARecountThroughSeveralTriggers(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER);
		CREATE VIEW v AS SELECT * FROM t;
		CREATE TRIGGER upserting INSTEAD OF INSERT ON v BEGIN
			INSERT INTO t VALUES (new.id, new.n) ON CONFLICT DO UPDATE SET n = excluded.n;
		END;
		CREATE VIEW w AS SELECT * FROM v;
		CREATE TRIGGER passing INSTEAD OF INSERT ON w BEGIN INSERT INTO v VALUES (new.id, new.n); END;
		CREATE TRIGGER bump INSTEAD OF DELETE ON w BEGIN INSERT INTO v VALUES (old.id, old.n + 1); END;
		CREATE TABLE arrivals (id TEXT);
		CREATE TRIGGER arrival AFTER INSERT ON arrivals BEGIN INSERT INTO w SELECT id, n + 1 FROM t WHERE id = new.id; END;
		CREATE VIEW again AS SELECT * FROM t;
		CREATE TRIGGER looping INSTEAD OF INSERT ON again BEGIN
			INSERT INTO again SELECT new.id, new.n WHERE 0;
			INSERT INTO v VALUES (new.id, new.n);
		END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('gym', 100)`, `UPDATE t SET n = n + 10`, `SELECT n FROM t`, []race{
		{`INSERT INTO w SELECT id, 40 FROM t`, refused},
		{`INSERT INTO w SELECT id, n + 1 FROM t`, refused},
		{`DELETE FROM w`, refused},
		{`INSERT INTO arrivals VALUES ('gym')`, refused},
		{`INSERT INTO again VALUES ('gym', 40)`, refused},
		{`INSERT INTO again VALUES ('gym', 100)`, `[[110]]`},
	})
}

func TestATriggerCannotBeLeftUnnoticed(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, n COUNTER);
		CREATE VIEW stop AS SELECT RAISE(IGNORE) AS never;
		CREATE VIEW halt AS SELECT * FROM stop;
		CREATE TRIGGER skip BEFORE UPDATE OF id ON t WHEN old.id = 'a' BEGIN UPDATE t SET n = 0 WHERE (SELECT never FROM halt); END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('a', 100), ('b', 100)`, `UPDATE t SET n = n + 10`, `SELECT n FROM t`, []race{
		{`UPDATE t SET id = id, n = n + 1`, refused},
	})
}

// A view that only takes commands does not show the counter, and yet what is written to it may have been read from there.
func TestAnAdditionIsNotTakenForARecountThroughAViewThatHidesTheCounter(t *testing.T) {
	const schema = `CREATE TABLE t (id TEXT PRIMARY KEY, name TEXT, n COUNTER);
		CREATE VIEW setting AS SELECT 0 AS n;
		CREATE TRIGGER saving INSTEAD OF UPDATE ON setting BEGIN UPDATE t SET n = new.n; END;
		CREATE VIEW inserting AS SELECT 0 AS n;
		CREATE TRIGGER passing INSTEAD OF INSERT ON inserting BEGIN UPDATE setting SET n = new.n; END;
		CREATE TRIGGER renaming AFTER UPDATE OF name ON t BEGIN UPDATE setting SET n = new.n + 1; END;
		CREATE TABLE arrivals (id TEXT);
		CREATE TRIGGER arrival AFTER INSERT ON arrivals BEGIN UPDATE setting SET n = (SELECT n + 1 FROM t); END;
		CREATE TABLE guests (id TEXT);
		CREATE TRIGGER counting AFTER INSERT ON guests BEGIN UPDATE setting SET n = (SELECT count(*) FROM guests); END;`
	runRaces(t, schema, `INSERT INTO t VALUES ('gym', 'Gym', 100)`, `UPDATE t SET n = n + 10`, `SELECT n FROM t`, []race{
		{`INSERT INTO inserting VALUES (40)`, refused},
		{`INSERT INTO inserting VALUES (100)`, `[[110]]`},
		{`INSERT INTO guests VALUES ('ann')`, refused},
		{`INSERT INTO inserting SELECT n + 1 FROM t`, refused},
		{`INSERT INTO arrivals VALUES ('gym')`, refused},
		{`UPDATE t SET name = 'Hall'`, refused},
	})
}

func TestAnAnswerSaysThatACounterWasNotRecounted(t *testing.T) {
	for sql, warns := range map[string]bool{
		`UPDATE t SET quantity = 40, note = 'counted'`:            true,
		`REPLACE INTO t VALUES ('cots', 40, 'counted')`:           true,
		`UPDATE t SET quantity = recount(41)`:                     false,
		`REPLACE INTO t VALUES ('mats', 41, 'counted')`:           false,
		`UPDATE t SET quantity = 40`:                              true,
		`UPDATE t SET quantity = recount(40)`:                     false,
		`UPDATE t SET quantity = quantity + 0, note = 'the same'`: false,
		`UPDATE t SET note = 'counted'`:                           false,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, quantity COUNTER, note TEXT)`)
			Play(t, db, `INSERT INTO t VALUES ('cots', 40, '')`)
			for _, attempt := range []string{"the answer", "its retry"} {
				result := must(db.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: sql}}, RequestID: "count"}))
				if result.RowsAffected != 1 || strings.Contains(result.Warning, "no recount") != warns {
					t.Errorf("%s has %d rows and the warning %q", attempt, result.RowsAffected, result.Warning)
				}
			}
		})
	}
}

func TestARecountCountsAfterItsTransactionHasReplacedTheRow(t *testing.T) {
	for _, replacement := range []string{`REPLACE INTO t VALUES ('cots', 40, 'counted')`, "DELETE FROM t\nINSERT INTO t VALUES ('cots', 0, 'counted')"} {
		mine, theirs := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, quantity COUNTER, note TEXT)`, `INSERT INTO t VALUES ('cots', 40, '')`)
		Play(t, theirs, `UPDATE t SET quantity = quantity + 4`)
		time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
		Play(t, mine, "BEGIN\n"+replacement+"\nUPDATE t SET quantity = recount(40)\nCOMMIT")
		Carry(t, theirs, mine)
		WantRows(t, `[[40]]`, must(mine.Query(t.Context(), `SELECT quantity FROM t`)))
	}
}
