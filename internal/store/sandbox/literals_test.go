package sandbox

import (
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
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
		bound := withLiteralsBound(plain)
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
	db, err := sqlite3.Open(":memory:")
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	var result Result
	for _, st := range []Statement{{SQL: "CREATE TABLE t (a, b TEXT, c INTEGER)"}, st, {SQL: "SELECT * FROM t"}} {
		stmt, _, err := db.Prepare(st.SQL)
		if err != nil || new(conn).run(&plan{stmt: stmt}, st, &result) != nil {
			return nil
		}
	}
	return result.Rows
}

func TestTheInsertsOfADumpShareAStatement(t *testing.T) {
	bound := withLiteralsBound(Statement{SQL: `INSERT INTO t VALUES('a''b',-2.5,3);`})
	want := []op.Value{op.Text("a'b"), op.Text("-2.5"), op.Int(3)}
	if got := insertedBy(t, bound); bound.SQL != `INSERT INTO t VALUES(?,-+CAST(? AS REAL),?);` || len(got) != 1 || !slices.Equal(got[0], want) {
		t.Errorf("%s inserts %v", bound.SQL, got)
	}
}
