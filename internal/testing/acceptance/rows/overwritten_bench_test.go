package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// Two devices each write 4,000 times to 1,000 rows, the first of which take most writes, and trade after every 200.
func BenchmarkAReplayOfOverwrites(b *testing.B) {
	ctx, dir := b.Context(), b.TempDir()
	id := must(tidewatch.Init(dir, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER, n COUNTER); CREATE POLICY p ON t USING (has_role('member'));`))
	me, other := must(tidewatch.Open(dir, tidewatch.Options{Offline: true})), must(tidewatch.Open(b.TempDir(), tidewatch.Options{DB: id, Offline: true}))
	defer me.Close()
	defer other.Close()
	must(me.Grant(ctx, tidewatch.Grant{Key: other.Key(), Role: "member", Scope: "*"}))
	must(me.Exec(ctx, `WITH RECURSIVE k(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM k WHERE id < 999) INSERT INTO t (id) SELECT id FROM k`))
	Carry(b, me, other)
	must(0, other.Ready(ctx))
	for i := range 8000 {
		must([]*tidewatch.DB{me, other}[i%2].Exec(ctx, `UPDATE t SET a = ?, n = n + 1 WHERE id = ?`, i, 999/(1+i*7919%997)))
		if i%200 == 199 {
			Carry(b, me, other)
			Carry(b, other, me)
		}
	}
	end := must(me.Status()).Position
	for name, after := range map[string]int64{"from the start": 0, "resumed": end - 1} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for batch, err := range me.Changes(ctx, after) {
					if must(0, err); len(batch) > 0 && batch[len(batch)-1].Position == end {
						break
					}
				}
			}
		})
	}
}
