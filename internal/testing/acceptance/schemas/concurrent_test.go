package schemas_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const staleText = "was changed concurrently; drop it and create it again"

// alertOf gives the message of a device's alert of some kind, or "".
func alertOf(db *tidewatch.DB, kind string) string {
	alerts := must(db.Status()).Alerts
	if i := slices.IndexFunc(alerts, func(a tidewatch.Alert) bool { return a.Kind == kind }); i >= 0 {
		return alerts[i].Message
	}
	return ""
}

// awaitAlert waits for an alert with some words in it, or for none of its kind if those are "".
func awaitAlert(t *testing.T, db *tidewatch.DB, kind, words string) {
	t.Helper()
	Eventually(t, fmt.Sprintf("the alert %s says %q", kind, words), func() bool {
		message := alertOf(db, kind)
		return strings.Contains(message, words) && (message == "") == (words == "")
	})
}

func underBothRules(t *testing.T, test func(t *testing.T, rules uint32)) {
	for _, rules := range []uint32{1, limit.Rules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) { test(t, rules) })
	}
}

// playUnlessStale is Play for a transcript of rules 1. It ends early, with no failure, at a text that fails clearly under later rules.
func playUnlessStale(t *testing.T, db *tidewatch.DB, transcript string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(transcript)) {
		sql, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
		result, err := db.Session().Run(t.Context(), sql)
		part, wantsError := strings.CutPrefix(want, "!")
		switch {
		case err != nil && strings.Contains(err.Error(), staleText):
			return
		case wantsError != (err != nil), wantsError && !strings.Contains(err.Error(), part), !wantsError && want != "" && fmt.Sprint(result.Rows) != want:
			t.Fatalf("under the latest rules, %s: got %v, %v; want %s", sql, result.Rows, err, want)
		}
	}
}

const (
	reservedKeys = `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT); CREATE TABLE padding (n)`
	reserve      = `CREATE POLICY clerks ON t USING (has_role('clerk') AND k NOT GLOB 'sys.*')`
)

// takeReservedValue has a clerk write the value of a reserved row, after enough others that its claim is the deeper.
func takeReservedValue(t *testing.T, founder *tidewatch.DB) {
	t.Helper()
	clerk, _ := EnrolClerk(t, founder)
	Play(t, founder, `INSERT INTO t VALUES ('sys.url', 'good')`)
	for _, value := range strings.Fields("1 2 3 4 5 6 good") {
		must(clerk.Exec(t.Context(), `INSERT INTO t VALUES (?, ?)`, "own."+value, value))
	}
	exchange(t, founder, clerk)
}

// One founder reserves some keys while another adds a UNIQUE. In either order, the second change would be refused.
func TestAMemberCannotHideAReservedRowByAConcurrentUnique(t *testing.T) {
	t.Parallel()
	for _, unique := range []string{`CREATE UNIQUE INDEX u ON t (v)`, `ALTER TABLE t ADD UNIQUE (v)`} {
		for later := range 2 {
			a, b := twoFounders(t, reservedKeys)
			Play(t, []*tidewatch.DB{a, b}[later], strings.Repeat("INSERT INTO padding VALUES (1)\n", 3))
			Play(t, a, reserve)
			Play(t, b, unique)
			exchange(t, a, b)
			takeReservedValue(t, a)
			exchange(t, a, b)
			for _, db := range []*tidewatch.DB{a, b} {
				Play(t, db, `SELECT k FROM t WHERE v = 'good' ORDER BY k => [["own.good"] ["sys.url"]]`)
				awaitAlert(t, db, "dropped_unique", "UNIQUE (v) on t, which leaves out k")
			}

			// The name is free, and the UNIQUE does not return once the policy has gone.
			Play(t, a, "DROP POLICY clerks ON t\nCREATE INDEX u ON t (v)")
			exchange(t, a, b)
			Play(t, b, `SELECT count(*) FROM t INDEXED BY u WHERE v = 'good' => [[2]]`)
			awaitAlert(t, b, "dropped_unique", "")
		}
	}
}

func TestAConcurrentUniqueThatHoldsTheKeysColumnsStays(t *testing.T) {
	a, b := twoFounders(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (org TEXT, id TEXT, v TEXT, PRIMARY KEY (org, id))`)
	Play(t, a, `CREATE POLICY clerks ON t USING (has_role('clerk', org))`)
	Play(t, b, `CREATE UNIQUE INDEX u ON t (org, v)`)
	exchange(t, a, b)
	Play(t, a, `INSERT INTO t VALUES ('north', 'a', 'x'), ('north', 'b', 'x') => !UNIQUE`)
}

// Under rules 1 the UNIQUE stayed, and let the clerk hide a row that the policy keeps it from writing.
func TestAnUpgradeDropsAUniqueOfRules1ThatLeavesOutAPolicysColumn(t *testing.T) {
	a, b := twoFounders(t, reservedKeys)
	Play(t, a, reserve)
	Play(t, b, `CREATE UNIQUE INDEX u ON t (v)`)
	a, _ = mergedUnder(t, 1, a, b)
	takeReservedValue(t, a)
	playEverywhere(t, a, `SELECT k FROM t WHERE v = 'good' ORDER BY k => [["own.good"] ["sys.url"]]`)
	awaitAlert(t, a, "dropped_unique", "UNIQUE (v) on t")
}

func TestAnUpgradeRaisesNoAlertForAUniqueThatAFounderHasDropped(t *testing.T) {
	a, b := twoFounders(t, reservedKeys)
	Play(t, a, reserve)
	Play(t, b, "CREATE UNIQUE INDEX u ON t (v)\nDROP INDEX u")
	a, _ = mergedUnder(t, 1, a, b)
	if alert := alertOf(a, "dropped_unique"); alert != "" {
		t.Errorf("the alert says %q", alert)
	}
}

// The view's author put the b of h in its last column, and the new column must not take that place.
func TestANewViewShiftsNoValueBetweenOffsetStars(t *testing.T) {
	for _, query := range []string{
		`SELECT *, 0 AS last FROM t UNION ALL SELECT 0, * FROM h`,
		`SELECT * FROM t, pad UNION ALL SELECT * FROM pad, h`,
	} {
		t.Run(query, func(t *testing.T) {
			a, b := twoFounders(t, `CREATE TABLE t (a TEXT, b TEXT); CREATE TABLE h (a TEXT, b TEXT); CREATE TABLE pad (last TEXT)`)
			Play(t, a, "INSERT INTO h VALUES ('a', 'b')\nINSERT INTO pad VALUES ('')\nCREATE VIEW v AS "+query+"\n"+`SELECT last FROM v => [["b"]]`)
			Play(t, b, "ALTER TABLE t ADD c TEXT DEFAULT 'c'\nALTER TABLE h ADD c TEXT DEFAULT 'c'")
			exchange(t, a, b)
			playEverywhere(t, a, `SELECT last FROM v => !`+staleText)
		})
	}
}

// Both founders migrate twice while they are apart.
func TestAnOlderTriggerOutlivesTwoRemakesByEachFounder(t *testing.T) {
	t.Parallel()
	const createLog = `CREATE TABLE log (n INT PRIMARY KEY, note TEXT)`
	const remake = "BEGIN\nDROP TABLE log\n" + createLog + "\nCOMMIT\n"
	const tables = createLog + `; CREATE TABLE t (id INT PRIMARY KEY);
			CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (n, note) VALUES (new.id, 'x'); END`
	for _, second := range []string{remake + remake, remake} {
		for db := range mergedInEitherOrder(t, limit.Rules, tables, remake+remake, second) {
			Play(t, db, "INSERT INTO t VALUES (1)\nSELECT n FROM log => [[1]]")
		}
	}
}

func TestAStaleTextFailsWithAnAlertUntilItIsCreatedAgain(t *testing.T) {
	const texts = `CREATE VIEW v AS SELECT a FROM t
		CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.a); END`
	for db := range mergedInEitherOrder(t, limit.Rules, twoColumns, texts, "ALTER TABLE t RENAME a TO z\nALTER TABLE t RENAME b TO a") {
		failing := "SELECT * FROM v => !" + staleText + "\nINSERT INTO t (a) VALUES ('x') => !" + staleText
		Play(t, db, failing+"\nALTER TABLE t ADD c\n"+failing)
		awaitAlert(t, db, "failing_text", "the view v or the trigger g")
		Play(t, db, "DROP VIEW v\nDROP TRIGGER g\n"+texts+`
			INSERT INTO t (a) VALUES ('x')
			SELECT * FROM v, log WHERE a = m LIMIT 0
			SELECT (SELECT a FROM v), m FROM log => [["x" "x"]]`)
		awaitAlert(t, db, "failing_text", "")
	}
}

func TestAStaleTextStaysSoWhenItsCauseIsUndone(t *testing.T) {
	for db := range mergedInEitherOrder(t, limit.Rules, twoColumns, `CREATE VIEW v AS SELECT * FROM t`, `ALTER TABLE t ADD c`) {
		Play(t, db, "ALTER TABLE t DROP c\nSELECT * FROM v => !"+staleText)
	}
}

func TestATextOutlivesConcurrentChangesToWhatItDoesNotUse(t *testing.T) {
	const older = twoColumns + `; CREATE VIEW everything AS SELECT * FROM t; CREATE VIEW logged AS SELECT m FROM log`
	const texts = `CREATE VIEW v AS SELECT a FROM t
		CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.a); END
		ALTER TABLE log ADD mine`
	for db := range mergedInEitherOrder(t, limit.Rules, older, texts, "ALTER TABLE t ADD c\nALTER TABLE t RENAME b TO z\nALTER TABLE log ADD theirs\nCREATE INDEX i ON t (a)") {
		Play(t, db, `INSERT INTO t VALUES (1, 'a', 'z', 'c')
			SELECT * FROM everything, v, logged => [[1 "a" "z" "c" "a" "a"]]`)
	}
}

func TestAnOlderTextTakesTheNamesOfConcurrentRenames(t *testing.T) {
	t.Parallel()
	const older = twoColumns + `; CREATE VIEW v AS SELECT a || b FROM t;
		CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.b || new.a); END`
	for _, second := range []string{"ALTER TABLE t RENAME b TO y\nALTER TABLE log RENAME m TO line", "ALTER TABLE t RENAME b TO x", "ALTER TABLE t RENAME a TO y"} {
		for db := range mergedInEitherOrder(t, limit.Rules, older, "ALTER TABLE t RENAME a TO x", second) {
			Play(t, db, `INSERT INTO t VALUES (1, 'a', 'b')
			SELECT * FROM v => [["ab"]]
			WITH l (id, text) AS (SELECT * FROM log) SELECT text FROM l => [["ba"]]`)
		}
	}
}

func TestTextsThatRules1HaveRespeltKeepTheirVerdictsAfterARaise(t *testing.T) {
	t.Parallel()
	const clash = `ALTER TABLE t ADD line TEXT DEFAULT '@'
		CREATE VIEW of_@ AS SELECT line FROM t`
	first := strings.ReplaceAll(clash, "@", "a") + "\nCREATE VIEW lost AS SELECT (SELECT b FROM t) FROM (SELECT 1 AS b)"
	second := strings.ReplaceAll(clash, "@", "b") + "\nALTER TABLE t DROP b"
	const verdicts = `SELECT * FROM of_a, of_b => [["a" "b"]]
		SELECT * FROM lost => !could not be respelt`
	a, b := twoFounders(t, twoColumns)
	Play(t, a, "INSERT INTO t (id) VALUES (1)\n"+first)
	Play(t, b, second)
	a, b = mergedUnder(t, 1, a, b)
	Play(t, a, verdicts)
	awaitAlert(t, a, "failing_text", "the view lost")
	Play(t, b, verdicts+"\nALTER TABLE t ADD c\nALTER TABLE log ADD c")
	playEverywhere(t, b, verdicts)
}

func migrate(t *testing.T, db *tidewatch.DB, schema string) (tidewatch.Result, error) {
	return db.Do(t.Context(), tidewatch.Action{Schema: schema})
}
