package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// waysToWrite gives the error, or nil, of each way to give a database a new table.
func waysToWrite(t *testing.T, text string) map[string]error {
	const first = "CREATE TABLE first (n);"
	errs := map[string]error{}
	_, errs["a genesis"] = tidewatch.Init(t.TempDir(), text)
	_, errs["a whole schema"] = migrate(t, Found(t, first), first+text)
	_, errs["a change"] = migrate(t, Found(t, first), "DROP TABLE first;"+text)
	db := Found(t, first)
	errs["a script"] = nil
	for _, sql := range tidewatch.SplitSQL(text) {
		if _, err := db.Exec(t.Context(), sql); err != nil {
			errs["a script"] = err
			break
		}
	}
	_, errs["a statement"] = Found(t, first).Exec(t.Context(), text)
	return errs
}

func TestASlipInASchemaIsRefusedWithItsLineAndCause(t *testing.T) {
	for column, cause := range map[string]string{
		"n INTEGER COUNTER":                          "not COUNTER",
		"n counter int NOT NULL":                     "not COUNTER",
		"n COUNTER(10)":                              "not COUNTER",
		"n TEXT ERASABLE":                            "not ERASABLE",
		"n ERASEABLE TEXT":                           "not ERASABLE",
		"n ERASABLE BLOB":                            "not ERASABLE",
		"n ERASABLE TEXT AS ('a')":                   "not ERASABLE",
		"n ERASABLE TEXT FOR nobody":                 "no such role",
		"n ERASABLE TEXT FOR":                        "not ERASABLE",
		"n ERASABLE TEXT founder":                    "not ERASABLE",
		"n TEXT FOR founder":                         "not ERASABLE",
		"n ERASABLE TEXT FOR founder DEFAULT 'well'": "its default",
		"n COUTNER":                                  "not COUNTER",
		"n COUNTR":                                   "not COUNTER",
		"n СOUNTER":                                  "not COUNTER", // The first letter is Cyrillic.
		"note TEXT n COUNTER":                        "comma",
		"n\u00a0COUNTER":                             "no-break",
		"\u3000n COUNTER":                            "special space",
		"n REAL DEFAULT 0.5\u00a0":                   "no-break",
		"n COUNTER\u200b":                            "invisible",
		"\ufeffn COUNTER":                            "invisible",
		"state TEXT DEFAULT ‘open’":                  "curly quote",
		"“state” TEXT":                               "curly quote",
		"n DEFAULT −1":                               "the sign −",
		"a TEXT，b TEXT":                              "the sign ，",
		"n INT — in stock\n":                         "the sign —",
		"n INT -- in stock\r, m COUNTER\n":           "line end",
		"n INT -- in stock\u2028, m COUNTER\r\n ":    "line end",
	} {
		t.Run(column, func(t *testing.T) {
			t.Parallel()
			for way, err := range waysToWrite(t, "CREATE TABLE t (id TEXT PRIMARY KEY,\r"+column+")") {
				if message := fmt.Sprint(err); !strings.Contains(message, cause) || !strings.Contains(message, "line 2") {
					t.Errorf("as %s, the error is %v; want line 2 and %q", way, err, cause)
				}
			}
		})
	}
	for _, text := range []string{"-- Our tables\rCREATE TABLE t (n);\r", "CREATE TABLE t (n); -- more\rCREATE TABLE u (n);\r"} {
		for way, err := range waysToWrite(t, text) {
			if !strings.Contains(fmt.Sprint(err), "carriage return") {
				t.Errorf("as %s, the error of %q is %v", way, text, err)
			}
		}
	}
	Play(t, Found(t, `CREATE TABLE t (n INTEGER)`), "ALTER TABLE t ADD m INT COUNTER => !not COUNTER\n"+
		"ALTER TABLE t ALTER n TO n INTEGER COUNTER => !not COUNTER\nCREATE\u00a0TABLE u (n) => !no-break")
}

func TestUnusualTextThatIsMeantIsTaken(t *testing.T) {
	const text = "-- “Stock” – in full\r\nCREATE TABLE t (\rcounter INTEGER, n \"counter\", land COUNTRY, 名前 TEXT, temp_°C REAL, col·lecció TEXT,\r" +
		"\"a\u00a0b\" TEXT DEFAULT '‘x’' /* one\rtwo */, می\u200cشود TEXT) -- the end\r"
	for way, err := range waysToWrite(t, text) {
		if err != nil {
			t.Errorf("as %s: %v", way, err)
		}
	}
}

func TestASignedSchemaKeepsItsSlipsAndCanBeGivenBack(t *testing.T) {
	const signed = "CREATE TABLE IF NOT EXISTS t (\u00a0id TEXT PRIMARY KEY, n INTEGER COUNTER, state DEFAULT ‘open’)"
	dir := t.TempDir()
	signer := ledgertest.Signer("founder", t.Name())
	founders := []op.Key{signer.Key(), must(tidewatch.DeviceKey(dir))}
	genesis := must(signer.Sign(op.Draft{Seq: 1, Body: op.Genesis{Rules: 1, Founders: founders, Threshold: 1, Schema: signed}})).Op()
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, DB: tidewatch.ID(genesis.ID)}))
	defer db.Close()
	foldFile(t, db, fileOf(genesis.ID, genesis))

	Play(t, db, signed+"\nINSERT INTO t (\u00a0id) VALUES ('gym')\n"+`SELECT n IS NULL, state FROM t => [[1 "‘open’"]]`)
	must(migrate(t, db, must(db.Schema(t.Context()))+"CREATE TABLE more (n COUNTER)"))
	Play(t, db, "ALTER TABLE t RENAME \u00a0id TO id\n"+`SELECT id FROM t, (SELECT count(*) FROM more) => [["gym"]]`)
}
