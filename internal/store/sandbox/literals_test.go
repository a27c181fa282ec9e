package sandbox

import (
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Plain SQLite must make the same of a statement with its literals and with its parameters.
func FuzzBindingLiteralsChangesNoInsert(f *testing.F) {
	for _, row := range []string{
		`(1, 'it''s', NULL)`, `(-5, - -2.50, -'3x');`, `(9223372036854775807, -9223372036854775808, 007)`, `(1e400, 1.e-3, 0.1234567890123456789012)`,
		`(0x10, 1_000, x'00')`, `(1, 2, 3), (4, 5, 6)`, `(1 2, 3, 4)`, `(1a, 2, 3)`, `('a'1, 2, 3)`, `(1, 2, ?)`, `(1, 2, '3)`, `(1 /* 'c' */, '', 3.) -- 4`,
		`(-0.0, 1e, 2)`, `(1, 2, 3) RETURNING 4`, `(NULL - 1, 2 - 1, 5e+2)`,
	} {
		f.Add(row)
	}
	f.Fuzz(func(t *testing.T, row string) {
		plain := Statement{SQL: "INSERT INTO t VALUES " + row}
		bound := withLiteralsBound(nil, plain)
		if bound.SQL == plain.SQL {
			return
		}
		if got, want := insertedBy(t, bound), insertedBy(t, plain); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("%s with %v inserts %v, and %s inserts %v", bound.SQL, bound.Params, got, plain.SQL, want)
		}
	})
}

// insertedBy gives no row if SQLite refuses the statement.
func insertedBy(t *testing.T, st Statement) [][]op.Value {
	return rowsAfter(t, Statement{SQL: "CREATE TABLE t (a, b TEXT, c INTEGER)"}, st)
}

// rowsAfter gives no row if SQLite refuses a statement.
func rowsAfter(t *testing.T, statements ...Statement) [][]op.Value {
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var result Result
	for _, st := range append(statements, Statement{SQL: "SELECT * FROM t"}) {
		stmt, _, err := db.Prepare(st.SQL)
		if err != nil || new(conn).run(&plan{stmt: stmt}, st, &result) != nil {
			return nil
		}
	}
	return result.Rows
}

func TestTheInsertsOfADumpShareAStatement(t *testing.T) {
	bound := withLiteralsBound(nil, Statement{SQL: `INSERT INTO t VALUES('a''b',-2.5,3);`})
	want := []op.Value{op.Text("a'b"), op.Text("-2.5"), op.Int(3)}
	if got := insertedBy(t, bound); bound.SQL != `INSERT INTO t VALUES(?,-+CAST(? AS REAL),?);` || len(got) != 1 || !slices.Equal(got[0], want) {
		t.Errorf("%s inserts %v", bound.SQL, got)
	}
}

const keyedTable = `CREATE TABLE t (k TEXT, n INTEGER, a, PRIMARY KEY (k, n))`

func keyedCatalog(t testing.TB) *schema.Catalog {
	version, err := schema.Compile(nil, op.ID{}, 0, keyedTable)
	if err != nil {
		t.Fatal(err)
	}
	return schema.Merge([]*schema.Version{version})
}

func FuzzBindingLiteralsChangesNoUpdateOrDelete(f *testing.F) {
	for _, sql := range []string{
		`UPDATE t SET a = 'it''s' WHERE k = '1' AND n = 1`, `UPDATE t SET a = -2.50, n = 7 WHERE n = -2 AND k = 1;`, `UPDATE t SET a = NULL WHERE k = 1.0 AND n = '1'`,
		`DELETE FROM t WHERE k = '1' AND n = 1.0 AND a = 'x'`, `DELETE FROM t WHERE k = '1' AND n = 1 OR a = 'y'`, `UPDATE t SET a = n WHERE k = '1' AND n = 1`,
		`UPDATE t SET a = 1 WHERE 'k' = 'k' AND n = 1`, `DELETE FROM t WHERE k = - AND n = 1`, `DELETE FROM t WHERE k = '1' AND n = 1 AND`,
		`DELETE FROM t WHERE n = 1 AND k = '1`, `DELETE FROM t WHERE n = 1AND k = '1'`,
	} {
		f.Add(sql)
	}
	c := keyedCatalog(f)
	f.Fuzz(func(t *testing.T, sql string) {
		plain, create, fill := Statement{SQL: sql}, Statement{SQL: keyedTable}, Statement{SQL: `INSERT INTO t VALUES ('1', 1, 'x'), ('1', -2, 'y'), ('1.0', 1, 3)`}
		bound := withLiteralsBound(c, plain)
		if bound.SQL == plain.SQL || !firstToken(sql).is("UPDATE", "DELETE") {
			return
		}
		if got, want := rowsAfter(t, create, fill, bound), rowsAfter(t, create, fill, plain); !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("%s with %v leaves %v, and %s leaves %v", bound.SQL, bound.Params, got, plain.SQL, want)
		}
	})
}

func TestTheUpdatesAndDeletesOfAScriptShareAStatementIfTheyNameTheKey(t *testing.T) {
	for sql, want := range map[string]string{
		`UPDATE t SET a = -1 WHERE k = 'a' AND n = 2;`: `UPDATE t SET a = -? WHERE k = ? AND n = ?;`,
		`DELETE FROM "T" WHERE N = 2 AND k = 'a'`:      `DELETE FROM "T" WHERE N = ? AND k = ?`,
		`DELETE FROM t WHERE k = 'a' AND a = 2`:        `DELETE FROM t WHERE k = 'a' AND a = 2`,
	} {
		if got := withLiteralsBound(keyedCatalog(t), Statement{SQL: sql}).SQL; got != want {
			t.Errorf("%s became %s", sql, got)
		}
	}
}
