package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The view may fail. Its author put the b of h in its last column, and the new column must not take that place.
func TestBugANewViewShiftsNoValueBetweenOffsetStars(t *testing.T) {
	knownbug.Expect(t, "offset-stars-shift-values")
	for _, query := range []string{
		`SELECT *, 0 AS last FROM t UNION ALL SELECT 0, * FROM h`,
		`SELECT * FROM t, pad UNION ALL SELECT * FROM pad, h`,
	} {
		t.Run(query, func(t *testing.T) {
			a, b := twoFounders(t, `CREATE TABLE t (a TEXT, b TEXT); CREATE TABLE h (a TEXT, b TEXT); CREATE TABLE pad (last TEXT)`)
			Play(t, a, "INSERT INTO h VALUES ('a', 'b')\nINSERT INTO pad VALUES ('')\nCREATE VIEW v AS "+query+"\n"+`SELECT last FROM v => [["b"]]`)
			Play(t, b, "ALTER TABLE t ADD c TEXT DEFAULT 'c'\nALTER TABLE h ADD c TEXT DEFAULT 'c'")
			exchange(t, a, b)
			if _, err := a.Exec(t.Context(), `SELECT * FROM v`); !strings.Contains(fmt.Sprint(err), "could not be respelt") {
				Play(t, a, `SELECT last FROM v => [["b"]]`)
			}
		})
	}
}
