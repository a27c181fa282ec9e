package differential

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// Only a recount may erase an addition. So here an app saves a row with the count that it has read, in every way that
// a table or a view's triggers allow, while another device adds. Each addition must end in the row, or be listed as stranded.

// savingSchema has the table a with one row for each item, a view of it, and a second view on the first.
func (r racer) savingSchema() string {
	key := r.pick("item TEXT PRIMARY KEY", "item TEXT COLLATE NOCASE PRIMARY KEY", "id INTEGER PRIMARY KEY, item TEXT UNIQUE",
		"item TEXT UNIQUE", "item TEXT UNIQUE ON CONFLICT REPLACE")
	shown := r.pick("n", "n", "coalesce(n, 0) AS n", "copy AS n", "(SELECT n FROM a AS other WHERE other.item = a.item) AS n")
	text := fmt.Sprintf(`CREATE TABLE a (%s, note TEXT, n COUNTER, copy AS (n + 0), gap INTEGER);
		CREATE TABLE c (total INTEGER, held INTEGER, gap AS (total - held));
		CREATE VIEW gaps AS SELECT gap AS amount FROM c;
		CREATE TABLE b (item TEXT, amount INTEGER);
		CREATE TRIGGER moved AFTER INSERT ON b BEGIN UPDATE a SET n = n + new.amount WHERE item = new.item; END;
		CREATE VIEW inner_view AS SELECT item, note, %s FROM a;
		CREATE VIEW outer_view AS SELECT * FROM inner_view;
		CREATE TRIGGER inner_update INSTEAD OF UPDATE ON inner_view BEGIN %s END;
		CREATE TRIGGER inner_insert INSTEAD OF INSERT ON inner_view BEGIN %s END;
		`, key, shown, r.savingBody(true), r.savingBody(false))
	for _, event := range []string{"UPDATE", "INSERT"} {
		text += fmt.Sprintf("CREATE TRIGGER outer_%s INSTEAD OF %[1]s ON outer_view BEGIN %s; END;\n", event, r.pick(
			"UPDATE inner_view SET note = new.note, n = new.n WHERE item = new.item",
			"UPDATE inner_view SET n = x.c FROM (SELECT new.n AS c) AS x",
			"INSERT INTO inner_view VALUES (new.item, new.note, new.n)"))
	}
	return text
}

// savingBody makes a trigger that gives the row its new note and count.
func (r racer) savingBody(hasOld bool) string {
	const insert = "INSERT INTO a (item, note, n) VALUES (new.item, new.note, %s)"
	forms := []string{
		"UPDATE a SET n = new.n",
		"UPDATE a SET n = recount(new.n)",
		"UPDATE a SET note = new.note, n = new.n",
		"UPDATE a SET n = x.c FROM (SELECT new.n AS c) AS x",
		"UPDATE a SET n = n + new.n - (SELECT other.n FROM a AS other)",
		"UPDATE a SET gap = new.n - n; UPDATE a SET n = n + gap",
		"UPDATE a SET gap = copy; UPDATE a SET n = n - gap; UPDATE a SET n = n + new.n",
		"INSERT INTO b SELECT item, new.n - n FROM a",
		"INSERT INTO b (amount, item) VALUES (new.n - (SELECT n FROM inner_view), new.item)",
		"DELETE FROM c; INSERT INTO c SELECT new.n, n FROM a; UPDATE a SET n = n + (SELECT amount FROM gaps)",
		"DELETE FROM c; INSERT INTO c (total) VALUES (new.n); UPDATE c SET held = a.n FROM a; UPDATE a SET n = n + c.gap FROM c",
		fmt.Sprintf(insert, "new.n") + " ON CONFLICT DO UPDATE SET gap = excluded.n - n; UPDATE a SET n = n + gap",
		fmt.Sprintf(insert, "new.n") + " ON CONFLICT DO UPDATE SET n = excluded.n",
		"REPLACE INTO a (item, note, n) VALUES (new.item, new.note, new.n)",
		"DELETE FROM a; " + fmt.Sprintf(insert, "new.n"),
		"DELETE FROM a; " + fmt.Sprintf(insert, "0") + "; UPDATE a SET n = n + new.n",
	}
	if hasOld {
		forms = append(forms,
			"UPDATE a SET n = n + new.n - old.n",
			"UPDATE a SET n = n + coalesce(new.n, old.n) - old.n",
			"UPDATE a SET n = n - old.n; UPDATE a SET n = n + new.n",
			"UPDATE a SET n = a.n + x.d FROM (SELECT new.n - old.n AS d) AS x",
			"INSERT INTO b VALUES (old.item, new.n - old.n)",
			fmt.Sprintf(insert, "new.n - old.n")+" ON CONFLICT DO UPDATE SET n = n + excluded.n")
	}
	return r.pick("", "UPDATE a SET note = new.note; ") + r.pick(forms...) + ";"
}

func (r racer) save(count int64) string {
	target, item := r.pick("a", "inner_view", "inner_view", "outer_view"), r.pick("'water'", "'water'", "'Water'")
	switch r.IntN(6) {
	case 0:
		return fmt.Sprintf("UPDATE %s SET n = %d", target, count)
	case 1:
		return fmt.Sprintf("UPDATE %s SET n = x.n FROM (SELECT %d AS n) AS x", target, count)
	case 2:
		return fmt.Sprintf("UPDATE %s SET (note, n) = (SELECT 'saved', %d)", target, count)
	case 3:
		if target == "a" {
			return fmt.Sprintf("REPLACE INTO a (item, note, n) SELECT %s, 'saved', %d FROM a WHERE item = %[1]s", item, count)
		}
		return fmt.Sprintf("INSERT INTO %s (item, note, n) VALUES ('water', 'saved', %d)", target, count)
	}
	return fmt.Sprintf("UPDATE %s SET note = 'saved', n = %d", target, count)
}

func TestOnlyARecountErasesAnAddition(t *testing.T) {
	const rounds = 12
	const total = `SELECT (SELECT sum(n) FROM a) + (SELECT coalesce(sum(amounts ->> 'n'), 0) FROM tidewatch_conflicts WHERE kind = 'stranded')`
	for seed := range uint64(long.Count(60, 8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := racer{Rand: rand.New(rand.NewPCG(seed, 2))}
			schema := random.savingSchema()
			r := newRaceTrack(t, schema)
			number := func(query string) int64 { return must(r.mine.Query(t.Context(), query)).Rows[0][0].Int() }
			must(r.mine.Exec(t.Context(), "INSERT INTO a (item, note, n) VALUES ('water', '', 40)"))
			want, taken := int64(40), 0
			for range rounds {
				r.carry(r.mine, r.theirs)
				sql := random.save(number("SELECT n FROM a"))
				for _, arrives := range []bool{true, false} {
					if random.IntN(3) > 0 {
						must(r.theirs.Exec(t.Context(), "UPDATE a SET n = n + 4"))
						want += 4
					}
					if arrives {
						r.carry(r.theirs, r.mine)
					}
				}
				_, err := r.mine.Exec(t.Context(), sql)
				if err == nil {
					taken++
				} else if !errors.Is(err, tidewatch.ErrSyntax) && !errors.Is(err, tidewatch.ErrConstraint) {
					t.Fatal(err)
				}
				r.carry(r.theirs, r.mine)
				if got := number(total); got != want {
					t.Fatalf("%s\nafter %s\n%d are counted or listed, and %d were added", schema, sql, got, want)
				}
			}
			t.Logf("%d of %d saves were taken", taken, rounds)
		})
	}
}
