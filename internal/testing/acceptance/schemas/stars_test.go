package schemas_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// One founder creates the view, while another adds a column to both t and h.
func TestUnderRulesOneAViewShiftsNoValueBetweenOffsetStars(t *testing.T) {
	const works, fails = `[["b"]]`, "!drop it and create it again"
	for query, want := range map[string]string{
		`SELECT *, 0 AS last FROM t UNION ALL SELECT 0, * FROM h`:                                                               fails,
		`SELECT * FROM t, pad UNION ALL SELECT * FROM pad, h`:                                                                   fails,
		`SELECT * FROM (t JOIN pad) UNION ALL SELECT * FROM (pad JOIN h)`:                                                       fails,
		`SELECT x.*, y.* FROM t x, pad y UNION ALL SELECT y.*, x.* FROM h x, pad y`:                                             fails,
		`WITH l AS (SELECT *, 0 AS last FROM t), r AS (SELECT max(0, 1), h.* FROM h) SELECT * FROM l UNION ALL SELECT * FROM r`: fails,

		`SELECT b AS last FROM (SELECT * FROM t UNION ALL SELECT * FROM h)`:                                                        works,
		`SELECT b AS last, * FROM t UNION ALL SELECT coalesce(b, ''), * FROM h`:                                                    works,
		`SELECT *, b AS last FROM (SELECT * FROM t UNION ALL SELECT h.* FROM pad, h)`:                                              works,
		`SELECT b AS last FROM (SELECT * FROM pad JOIN t ON 1 UNION ALL SELECT * FROM pad, h WHERE EXISTS (SELECT * FROM h, pad))`: works,
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			a, b := twoFounders(t, `CREATE TABLE t (a TEXT, b TEXT); CREATE TABLE h (a TEXT, b TEXT); CREATE TABLE pad (last TEXT)`)
			Play(t, a, "INSERT INTO h VALUES ('a', 'b')\nINSERT INTO pad VALUES ('')\nCREATE VIEW v AS "+query+"\nSELECT last FROM v => "+works)
			Play(t, b, "ALTER TABLE t ADD c TEXT DEFAULT 'c'\nALTER TABLE h ADD c TEXT DEFAULT 'c'")
			a, b = mergedUnder(t, 1, a, b)
			Play(t, b, `SELECT last FROM v => `+want)
			Play(t, a, `SELECT last FROM v => `+want)
		})
	}
}
