package sandbox

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestSoleRow(t *testing.T) {
	f := newFixture(t)
	for sql, want := range map[string]int64{
		`SELECT * FROM notes WHERE id = 7`: 7,
		`select ?, count(*) from notes AS n where (1 OR 2) and n."ID" = ? AND body IN ('a') LIMIT 1;`: 2,
		`SELECT * FROM notes n WHERE id = :id`:                                                        3,

		`SELECT * FROM notes`:                                                 0,
		`SELECT * FROM notes WHERE id = '7'`:                                  0,
		`SELECT * FROM notes WHERE id = 7 + 1`:                                0,
		`SELECT * FROM notes WHERE NOT id = 7`:                                0,
		`SELECT * FROM notes WHERE 'id' = 7`:                                  0,
		`SELECT * FROM notes WHERE id = 7 AND 1 OR 1`:                         0,
		`SELECT * FROM notes WHERE 0 BETWEEN 1 AND id = 7`:                    0,
		`SELECT * FROM notes WHERE CASE 1 AND id = 7 AND 1 WHEN 0 THEN 1 END`: 0,
		`SELECT * FROM notes WHERE 1 ORDER BY 1 AND id = 7`:                   0,
		`SELECT * FROM notes, shelters WHERE notes.id = 7`:                    0,
		`SELECT (SELECT count(*) FROM notes) FROM notes WHERE id = 7`:         0,
		`SELECT (1, 'a') IN notes FROM notes WHERE id = 7`:                    0,
		`SELECT "has_role"('a') FROM notes WHERE id = 7`:                      0,
		`SELECT ?2 FROM notes WHERE id = ?`:                                   0,
		`SELECT :id FROM notes WHERE id = ?`:                                  0,
		`WITH notes(id) AS (VALUES (7)) SELECT * FROM notes WHERE id = 7`:     0,
	} {
		row, found := SoleRow(f.catalog, Statement{SQL: sql, Params: []op.Value{op.Int(1), op.Int(2)}, Named: map[string]op.Value{"id": op.Int(3)}})
		if found != (want != 0) || found && row != merge.KeyOf(f.catalog.Table("notes").ID, []op.Value{op.Int(want)}) {
			t.Errorf("%s depends on %q alone: %t", sql, row.Key, found)
		}
	}
}
