package rows_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

var resumedSeed = flag.Uint64("resumed-seed", 0, "the first seed of TestEveryReaderHearsAllThatAReplayTells")

// A resumingReader opens a new stream each time that it reads, and breaks off after some lines.
type resumingReader struct {
	db    *tidewatch.DB
	after tidewatch.Bookmark
	heard [][2]tidewatch.ID
}

func (r *resumingReader) read(t *testing.T, lines int) {
	end := must(r.db.Status()).Position
	if r.after.Position == end {
		return
	}
	for batch, err := range r.db.ChangesFrom(t.Context(), r.after) {
		for _, c := range must(batch, err) {
			if r.after = c.Resume; c.Overwritten {
				r.heard = append(r.heard, [2]tidewatch.ID{c.Op, c.By})
			}
			if lines--; lines == 0 || r.after.Position == end {
				return
			}
		}
	}
}

// Three devices write while apart, and two of them are revoked and reinstated at random.
func TestEveryReaderHearsAllThatAReplayTells(t *testing.T) {
	statements := []string{
		`INSERT OR IGNORE INTO shelters VALUES (?2 + 0 * ?1)`, `DELETE FROM shelters WHERE ?1 AND id = ?2`,
		`INSERT OR IGNORE INTO t (id, shelter, a, n) SELECT ?2, max(id), ?1, 1 FROM shelters`,
		`INSERT OR IGNORE INTO t (id, shelter, a, n) SELECT ?2, min(id), ?1, 1 FROM shelters`,
		`UPDATE t SET a = ?1 % 3 WHERE id = ?2`, `UPDATE t SET a = ?1 WHERE id = ?2`, `UPDATE OR IGNORE t SET u = ?1 % 2 WHERE id = ?2`,
		`UPDATE t SET n = n + ?1 WHERE id = ?2`, `UPDATE t SET n = recount(?1) WHERE id = ?2`,
		`UPDATE t SET shelter = (SELECT min(id) FROM shelters) WHERE ?1 AND id = ?2`, `DELETE FROM t WHERE ?1 AND id = ?2`,
	}
	for seed := range uint64(long.Count(24, 3)) {
		t.Run(fmt.Sprint(*resumedSeed+seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*resumedSeed+seed, 54))
			p := newPair(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY); CREATE POLICY members ON shelters USING (has_role('member'));
				CREATE TABLE t (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES shelters ON DELETE CASCADE, a INTEGER, u INTEGER UNIQUE, n COUNTER);`,
				"INSERT INTO shelters VALUES (0), (1)\nINSERT INTO t (id, shelter) VALUES (0, 0)")
			me := p.founder
			devices := []*tidewatch.DB{me, p.member, p.enrol()}
			open, slow, resuming := newOpenStream(t, me), newOpenStream(t, me), resumingReader{db: me, after: present(t, me)}
			revocations, told := map[*tidewatch.DB]*tidewatch.ID{}, 0
			for step := 1; step <= 120; step++ {
				other := devices[1+random.IntN(2)]
				switch chance := random.IntN(20); {
				case chance < 12:
					must(devices[random.IntN(3)].Exec(t.Context(), statements[random.IntN(len(statements))], step, random.IntN(3)))
				case chance < 15:
					Carry(t, other, me)
				case chance < 17 && revocations[other] == nil:
					Carry(t, me, other)
				case revocations[other] != nil:
					must(me.Do(t.Context(), tidewatch.Action{Withdraw: revocations[other]}))
					delete(revocations, other)
				default:
					revocations[other] = must(me.Revoke(t.Context(), tidewatch.Revocation{Key: other.Key(), KeepNone: true})).Op
				}
				open.catchUp()
				if random.IntN(3) == 0 {
					resuming.read(t, 1+random.IntN(6))
				}
				if step%12 != 0 {
					continue
				}
				slow.catchUp()
				resuming.read(t, -1)
				for _, overwrite := range overwrites(t, me, 0) {
					told++
					for name, heard := range map[string][][2]tidewatch.ID{"open": open.heard, "slow": slow.heard, "resuming": resuming.heard} {
						if !slices.Contains(heard, overwrite) {
							t.Fatalf("by step %d, the %s reader has not heard that %s overwrote %s", step, name, overwrite[1].Short(), overwrite[0].Short())
						}
					}
				}
			}
			t.Logf("replays told of %d overwrites", told)
		})
	}
}

// An app takes its notice down while the winner is cancelled.
func TestAnOpenStreamTellsAgainOfAWinnerThatCountsAgain(t *testing.T) {
	ctx := t.Context()
	me, other := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT)`, `INSERT INTO t (id) VALUES ('k')`)
	stream := newOpenStream(t, me)
	pair := [2]tidewatch.ID{*must(me.Exec(ctx, `UPDATE t SET a = 'x'`)).Op, *must(other.Exec(ctx, `DELETE FROM t`)).Op}
	Carry(t, other, me)
	stream.catchUp()
	revocation := must(me.Revoke(ctx, tidewatch.Revocation{Key: other.Key(), KeepNone: true})).Op
	stream.catchUp()
	must(me.Do(ctx, tidewatch.Action{Withdraw: revocation}))
	stream.catchUp()
	if want := [][2]tidewatch.ID{pair, pair}; !slices.Equal(stream.heard, want) {
		t.Errorf("heard of %v, want %v", stream.heard, want)
	}
}
