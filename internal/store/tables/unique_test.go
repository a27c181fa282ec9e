package tables

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Here SQLite's upper() takes all texts for equal, as if a release of it had changed.
func TestSQLitesIdeaOfUniquenessRemovesNoRow(t *testing.T) {
	const table = `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, parent INTEGER REFERENCES t ON DELETE CASCADE%s);
		CREATE VIRTUAL TABLE search USING fts5(name, content = 't', content_rowid = 'id'); %s`
	insert := func(id int64, name string, parent op.Value) op.Change {
		return op.Change{Verb: op.Insert, Key: []op.Value{op.Int(id)}, Sets: []op.Set{{Column: 1, Value: op.Text(name)}, {Column: 2, Value: parent}}}
	}
	for name, text := range map[string]string{
		"an index":           fmt.Sprintf(table, "", "CREATE UNIQUE INDEX u ON t (upper(name))"),
		"a generated column": fmt.Sprintf(table, ", loud TEXT AS (upper(name)) STORED UNIQUE ON CONFLICT REPLACE", ""),
	} {
		t.Run(name, func(t *testing.T) {
			r := newReplica(t, Options{})
			const pure = sqlite3.DETERMINISTIC | sqlite3.INNOCUOUS
			check(t, r.tables.fold.db.conn.CreateFunction("upper", 1, pure, func(ctx sqlite3.Context, _ ...sqlite3.Value) { ctx.ResultText("same") }))
			r.admit(genesis(text))
			r.commit()
			want := func(ids ...string) {
				t.Helper()
				for _, got := range selectRows(t, r.state, "SELECT id FROM t NOT INDEXED", "SELECT rowid FROM search") {
					if !slices.Equal(got[1:], ids) {
						t.Fatalf("got %q, want %q", got[1:], ids)
					}
				}
				check(t, r.state.Audit(t.Context()))
			}
			r.write(founder, 1, op.Rows{insert(1, "ann", op.Value{})})
			r.write(founder, 2, op.Rows{insert(2, "bob", op.Int(1)), insert(3, "cy", op.Value{})})
			want("1", "2", "3")
			r.write(founder, 3, op.Rows{insert(4, "CY", op.Value{})})
			want("1", "2", "4")

			// This fills the table afresh, so SQLite refuses the rows again.
			r.write(founder, 4, op.Schema{Text: "ALTER TABLE t ADD twice AS (2 * id) STORED"})
			want("1", "2", "4")
			r.write(founder, 5, op.Rows{{Verb: op.Delete, Key: []op.Value{op.Int(1)}}})
			want("4")
		})
	}
}
