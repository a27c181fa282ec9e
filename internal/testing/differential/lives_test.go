package differential

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// SQLite runs a transaction on rows, and the fold then judges their lives. Once two devices have entered the same keys,
// a row has several lives, with other parents and other UNIQUE values. What is saved must still be what SQLite did.

var livesSeeds = flag.Int("lives-seeds", long.Count(8, 1), "on how many schemas to compare what is saved with what SQLite did")

const selectAll = `SELECT 'a', * FROM a UNION ALL SELECT 'b', * FROM b UNION ALL SELECT 'c', * FROM c ORDER BY 1, 2`

// sendAndCompare leaves out a transaction that a constraint refuses.
func (r *nettingRace) sendAndCompare(who string, db *tidewatch.DB, statements []string) {
	var tx tidewatch.Transaction
	for _, sql := range append(statements, selectAll) {
		tx.Statements = append(tx.Statements, tidewatch.Statement{SQL: sql})
	}
	result, err := db.Write(r.t.Context(), tx)
	if errors.Is(err, tidewatch.ErrConstraint) {
		return
	}
	r.check(err)
	r.history = append(r.history, who+": "+strings.Join(statements, "; "))
	saved, err := db.Query(r.t.Context(), selectAll)
	r.check(err)
	if got, want := fmt.Sprint(saved.Rows), fmt.Sprint(result.Results[len(statements)].Rows); got != want {
		r.t.Fatalf("%s\nwhat is saved shows %v\n     and SQLite had %v", strings.Join(r.history, "\n"), got, want)
	}
}

func TestWhatIsSavedOfRowsWithSeveralLivesIsWhatSQLiteDid(t *testing.T) {
	const rounds = 15
	for seed := *firstSeed; seed < *firstSeed+uint64(*livesSeeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := &netter{racer: racer{Rand: rand.New(rand.NewPCG(seed, 3))}, isAlone: seed%2 == 1, isUncounted: seed%3 == 2}
			schema := random.schema()
			r := &nettingRace{raceTrack: raceTrack{t: t}, history: []string{schema}}
			p := r.newPair(schema)
			devices := []*tidewatch.DB{p.mine, p.theirs}
			for range rounds {
				random.focus = random.pick(nettedTables...)
				for i, db := range devices {
					for _, table := range nettedTables {
						for _, key := range []string{"1", "2", "3"} {
							r.sendAndCompare(fmt.Sprint(i), db, []string{"INSERT INTO " + random.row(table, key)})
						}
					}
				}
				r.carry(p.mine, p.theirs)
				r.carry(p.theirs, p.mine)
				r.history = append(r.history, "they meet: "+r.rows(p.mine))
				for range 4 {
					r.sendAndCompare("0", p.mine, append(random.statements(3), random.statement()))
				}
				r.sendAndCompare("0", p.mine, []string{"DELETE FROM " + random.pick(nettedTables...) + " WHERE id >= " + random.key()})
				r.carry(p.mine, p.theirs)
			}
		})
	}
}
