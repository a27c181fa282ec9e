package schemas_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/model"
)

var schemaTransactions = flag.Uint64("schema-transactions", long.Count[uint64](30, 4), "how many random transactions that change the schema to try")

func fileOf(db op.ID, ops ...*op.Op) []byte {
	var file bytes.Buffer
	w := opfile.NewWriter(&file, db)
	for _, o := range ops {
		must(0, w.Write(o))
	}
	must(0, w.Close())
	return file.Bytes()
}

// The carrier leaves out the transaction's last operation, as a link does that breaks.
func TestATransactionThatChangesTheSchemaArrivesWhole(t *testing.T) {
	founder, other := twoFounders(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER)`)
	Play(t, founder, `INSERT INTO t VALUES ('from', 10), ('to', 0)`)
	exchange(t, founder, other)
	last := *must(founder.Write(t.Context(), Request("move",
		`UPDATE t SET n = 0 WHERE id = 'from'`, `ALTER TABLE t ADD note TEXT`, `UPDATE t SET n = 10, note = 'moved' WHERE id = 'to'`))).Op

	ops := OpsOf(t, founder)
	foldFile(t, other, fileOf(ops[0].ID, ops[:len(ops)-1]...))
	Play(t, other, `SELECT * FROM t ORDER BY id => [["from" 10] ["to" 0]]`)
	exchange(t, founder, other)
	playEverywhere(t, other, `SELECT * FROM t ORDER BY id => [["from" 0 NULL] ["to" 10 "moved"]]`)

	if e := must(other.Explain(t.Context(), last)); !strings.Contains(e.Schema, "ADD note") || len(e.Changes) != 2 {
		t.Errorf("the operation is explained as %+v", e)
	}
	if writes := must(other.History(t.Context(), "t", "to")); len(writes) != 2 {
		t.Errorf("the row's history is %+v", writes)
	}
	must(other.Verify(t.Context(), nil))
}

func TestASchemaTransactionsStatementsMeanWhatTheyDoInTurn(t *testing.T) {
	db := Found(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE old (k TEXT PRIMARY KEY, a TEXT, b TEXT, n COUNTER)`)
	Play(t, db, `INSERT INTO old VALUES ('x', 'a', NULL, 5)
		BEGIN
		CREATE TABLE keyless (v)
		INSERT INTO keyless VALUES (1)
		ALTER TABLE keyless ADD w DEFAULT 2
		CREATE TABLE child (k TEXT PRIMARY KEY REFERENCES parent)
		CREATE TABLE parent (k TEXT PRIMARY KEY)
		CREATE POLICY p ON parent USING (has_role('clerk'))
		CREATE OR REPLACE POLICY p ON parent USING (has_role('clerk', k))
		CREATE POLICY q ON keyless USING (has_role('clerk'))
		DROP POLICY q ON keyless
		UPDATE old SET a = 'new', n = n + 1
		ALTER TABLE old ADD c TEXT
		CREATE UNIQUE INDEX widened ON old (a, b, c)
		SAVEPOINT s
		ALTER TABLE keyless DROP v
		DROP TABLE old
		ROLLBACK TO s
		COMMIT`)
	playEverywhere(t, db, `SELECT * FROM keyless, old => [[1 2 "x" "new" NULL 6 NULL]]`)
	if ops := OpsOf(t, db); len(ops) != 3 {
		t.Errorf("there are %d operations, and should be the genesis and two transactions", len(ops))
	}
}

// The DROP gives the other tables new numbers.
func TestAChildFromBeforeASchemaChangeStaysWithItsOwnParent(t *testing.T) {
	db := Found(t, family)
	Play(t, db, `INSERT INTO p (k) VALUES (1), (2), (3)
		BEGIN
		INSERT INTO c (k, p, keeper) VALUES (1, 1, NULL), (2, 3, 2)
		DROP TABLE spare
		DELETE FROM p WHERE k < 3
		INSERT INTO p (k) VALUES (1), (2)
		COMMIT`)
	playEverywhere(t, db, `SELECT k, p, keeper FROM c => [[2 3 NULL]]`)
}

// The DROP gives the other tables new numbers. A thief has moved the child to the parent that is deleted, and the transaction has only written its count.
func TestACascadeAfterASchemaChangeIsNotSavedAsADelete(t *testing.T) {
	db := Found(t, family)
	thief, _ := EnrolClerk(t, db)
	Play(t, db, "INSERT INTO p (k) VALUES (1), (2)\nINSERT INTO c (k, p, n) VALUES (1, 1, 400)")
	exchange(t, db, thief)
	Play(t, thief, `UPDATE c SET p = 2`)
	exchange(t, db, thief)
	must(db.Write(t.Context(), TransactionOf(`UPDATE c SET n = n + 5; DROP TABLE spare; DELETE FROM p WHERE k = 2`)))
	Play(t, db, `SELECT k FROM c => []`)
	must(db.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	playEverywhere(t, db, `SELECT k, p, n FROM c => [[1 1 405]]`)
}

func TestASchemaTransactionMayNotWriteToAGroup(t *testing.T) {
	db := Found(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org)`)
	must(db.Grant(t.Context(), tidewatch.Grant{Key: ledgertest.Signer("clerk", t.Name()).Key(), Role: "clerk", Scope: "north"}))
	Play(t, db, `BEGIN
		ALTER TABLE t ADD note
		INSERT INTO t VALUES ('north', 'a', 'b')
		COMMIT => !use a transaction for each`)
	Play(t, db, `INSERT INTO t VALUES ('north', 'a')`)
}

func TestASchemaChangeIsInvalidWithRowsThatItMayNotHave(t *testing.T) {
	const add = "ALTER TABLE t ADD b"
	insert := func(columns int) op.Rows {
		change := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(1)}}
		for n := range columns {
			change.Sets = append(change.Sets, op.Set{Column: 1 + n})
		}
		return op.Rows{change}
	}
	for name, test := range map[string]struct {
		rules   uint32
		change  op.Schema
		isValid bool
	}{
		"that fit the new schema":  {2, op.Schema{Text: add, Rows: insert(2)}, true},
		"that fit only the old":    {2, op.Schema{Text: add, Rows: insert(1)}, false},
		"under rules 1":            {1, op.Schema{Text: add, Rows: insert(2)}, false},
		"in a raise":               {2, op.Schema{Text: "RULES 2", Rows: insert(1)}, false},
		"or stages, under rules 1": {1, op.Schema{Text: add + "; THEN; DROP TABLE t"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			signer := ledgertest.Signer("founder", t.Name())
			founding := op.Genesis{Rules: test.rules, Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: "CREATE TABLE t (id INTEGER PRIMARY KEY, a)"}
			genesis := must(signer.Sign(op.Draft{Seq: 1, Body: founding})).Op()
			slow := must(model.Of([]*op.Op{genesis}))
			change := must(signer.Sign(op.Draft{
				DB: genesis.ID, Seq: 2, Prev: genesis.ID, Depth: 2, Catalog: slow.Catalog([]op.ID{genesis.ID}).Hash(),
				Uses: []op.GrantRef{{Op: genesis.ID}}, Body: test.change,
			})).Op()
			db := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: tidewatch.ID(genesis.ID)}))
			defer db.Close()
			_, _ = db.Import(t.Context(), bytes.NewReader(fileOf(genesis.ID, genesis, change)), 0, nil)
			_, notHeld := db.Explain(t.Context(), tidewatch.ID(change.ID))
			if inModel := slow.Add(change); (inModel == nil) != test.isValid || (notHeld == nil) != test.isValid {
				t.Errorf("the model says %v, and the replica %v", inModel, notHeld)
			}
		})
	}
}

const family = `CREATE TABLE spare (unused INT PRIMARY KEY);
	CREATE TABLE p (k INT PRIMARY KEY, a INT, n COUNTER, b INT UNIQUE);
	CREATE TABLE c (k INT PRIMARY KEY, a INT, keeper INT REFERENCES p ON DELETE SET NULL, p INT REFERENCES p ON DELETE CASCADE, n COUNTER);
	CREATE ROLE clerk GRANTED BY founder; CREATE POLICY work ON p USING (has_role('clerk')); CREATE POLICY work ON c USING (has_role('clerk'))`

// Each # is a small number, each $ is p or c, and each @ a column that may be added.
var (
	randomWrites = []string{
		`INSERT INTO p (k, n) VALUES (#, #)`, `INSERT INTO c (k, p, n) VALUES (#, #, #)`, `REPLACE INTO p (k, n) SELECT column1, coalesce((SELECT n FROM p WHERE k = column1), #) FROM (VALUES (#))`, `INSERT INTO spare VALUES (#)`,
		`UPDATE $ SET a = # WHERE k = #`, `UPDATE $ SET n = n + # WHERE k <= #`, `UPDATE $ SET n = recount(#) WHERE k = #`, `UPDATE $ SET @ = # WHERE k = #`,
		`UPDATE $ SET a = #, n = 1 WHERE k = # AND n = 1`, `UPDATE p SET b = # WHERE k = #`, `UPDATE c SET p = # WHERE k = #`, `UPDATE c SET keeper = # WHERE k = #`, `DELETE FROM $ WHERE k = #`,
	}
	randomDefinitions = []string{
		`ALTER TABLE $ ADD @ INT DEFAULT #`, `ALTER TABLE $ ADD @ COUNTER`, `ALTER TABLE c ADD @ INT REFERENCES p ON DELETE CASCADE`, `ALTER TABLE $ ADD @ INT`,
		`ALTER TABLE $ DROP a`, `ALTER TABLE $ DROP @`, `ALTER TABLE $ RENAME a TO @`, `ALTER TABLE c DROP keeper`, `ALTER TABLE p DROP UNIQUE (b)`,
		`CREATE UNIQUE INDEX u# ON $ (a, @)`, `DROP TABLE spare`, `CREATE TABLE spare (unused INT PRIMARY KEY)`,
	}
)

func randomStatement(rng *rand.Rand, forms []string) string {
	var b strings.Builder
	choices := map[rune]string{'#': "1234", '$': "pc", '@': "xyz"}
	for _, r := range forms[rng.IntN(len(forms))] {
		if from := choices[r]; from != "" {
			r = rune(from[rng.IntN(len(from))])
		}
		b.WriteRune(r)
	}
	return b.String()
}

var setOfAddedColumn = regexp.MustCompile(`^UPDATE (\w) SET ([xyz]) = (\d)`)

// withRecount makes a recount of a statement that sets an added column, if that column is a counter in the session's schema.
func withRecount(t *testing.T, s *tidewatch.Session, sql string) string {
	set := setOfAddedColumn.FindStringSubmatch(sql)
	if set == nil {
		return sql
	}
	counter := fmt.Sprintf(`SELECT 1 FROM pragma_table_info('%s') WHERE name = '%s' AND type = 'COUNTER'`, set[1], set[2])
	if len(must(s.Run(t.Context(), counter)).Rows) == 0 {
		return sql
	}
	return setOfAddedColumn.ReplaceAllString(sql, "UPDATE $1 SET $2 = recount($3)")
}

// One device runs some statements in one transaction, and another runs each by itself. They, a third that is
// sent the operation, and the slow model must all show what the transaction saw. Then come the writes of a device that has not heard of it.
func TestRandomTransactionsThatChangeTheSchemaKeepTheirRows(t *testing.T) {
	for seed := range *schemaTransactions {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			rng := rand.New(rand.NewPCG(seed, 0))
			whole, other := twoFounders(t, family)
			apart := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(whole.Status()).DB}))
			defer apart.Close()
			must(whole.Grant(t.Context(), tidewatch.Grant{Key: apart.Key(), Role: "clerk", Scope: "*"}))
			together, inTurn, elsewhere := whole.Session(), Found(t, family).Session(), other.Session()
			defer together.Close()
			for step := range 45 {
				sql := withRecount(t, inTurn, randomStatement(rng, randomWrites))
				if step == 15 {
					exchange(t, whole, other)
					exchange(t, whole, apart)
					must(together.Run(t.Context(), "BEGIN"))
				} else if step > 15 && rng.IntN(3) == 0 {
					sql = randomStatement(rng, randomDefinitions)
				}
				if _, err := together.Run(t.Context(), sql); err == nil {
					t.Log(sql)
					must(inTurn.Run(t.Context(), sql))
				}
			}
			seen := rowsIn(t, together)
			must(together.Run(t.Context(), "COMMIT"))
			exchange(t, whole, other)
			for name, got := range map[string]string{
				"its device": rowsIn(t, together), "another device": rowsIn(t, elsewhere), "one statement at a time": rowsIn(t, inTurn), "the model": rowsInModel(t, whole),
			} {
				if got != seen {
					t.Errorf("the transaction saw\n%sbut %s has\n%s", seen, name, got)
				}
			}

			for range 10 {
				_, _ = apart.Exec(t.Context(), randomStatement(rng, randomWrites)) // A constraint may refuse it.
			}
			exchange(t, whole, apart)
			if got, want := rowsIn(t, together), rowsInModel(t, whole); got != want {
				t.Errorf("with concurrent writes the replicas have\n%sand the model\n%s", got, want)
			}
		})
	}
}

func rowsIn(t *testing.T, s *tidewatch.Session) (rows string) {
	for _, table := range []string{"p", "c"} {
		rows += fmt.Sprintln(must(s.Run(t.Context(), "SELECT * FROM "+table+" ORDER BY k")).Rows)
	}
	return rows
}

func rowsInModel(t *testing.T, db *tidewatch.DB) (rows string) {
	for _, table := range must(model.Of(OpsOf(t, db))).Current().Tables {
		if table.Name != "spare" {
			slices.SortFunc(table.Rows, func(a, b []op.Value) int { return int(a[0].Int() - b[0].Int()) })
			rows += fmt.Sprintln(table.Rows)
		}
	}
	return rows
}
