package rows_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The carrier leaves out the transaction's last operation, as a link does that breaks.
func TestBugATransactionThatChangesTheSchemaArrivesInParts(t *testing.T) {
	knownbug.Expect(t, "schema-transaction-arrives-in-parts")
	p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER)`, `INSERT INTO t VALUES ('from', 10), ('to', 0)`)
	last := *must(p.founder.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{
		{SQL: `UPDATE t SET n = 0 WHERE id = 'from'`},
		{SQL: `ALTER TABLE t ADD note TEXT`},
		{SQL: `UPDATE t SET n = 10 WHERE id = 'to'`},
	}})).Op

	var whole, part bytes.Buffer
	must(0, p.founder.Export(t.Context(), &whole, tidewatch.Holdings{}))
	from := opfile.NewReader(&whole)
	to := opfile.NewWriter(&part, must(from.DB()))
	for o := must(from.Next()); o.ID != op.ID(last); o = must(from.Next()) {
		must(0, to.Write(o))
	}
	must(0, to.Close())
	must(p.member.Import(t.Context(), &part, 0, nil))
	if total := must(p.member.Query(t.Context(), `SELECT sum(n) FROM t`)).Rows[0][0]; total != op.Int(10) {
		t.Errorf("the member shows a total of %v, which no transaction left", total)
	}
}
