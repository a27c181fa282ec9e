package rows_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const (
	selectConflicts = `SELECT kind, table_name, key, amounts, recounts FROM tidewatch_conflicts`
	noRows          = `[]`
)

// conflictOf is the id of the one conflict of a kind.
func conflictOf(t *testing.T, db *tidewatch.DB, kind string) string {
	t.Helper()
	rows := must(db.Query(t.Context(), `SELECT id FROM tidewatch_conflicts WHERE kind = ?`, kind)).Rows
	if len(rows) != 1 {
		t.Fatalf("there are %d conflicts of the kind %s: %v", len(rows), kind, must(db.Query(t.Context(), selectConflicts)).Rows)
	}
	return rows[0][0].Text()
}

// settle decides the one conflict of a kind.
func settle(t *testing.T, db *tidewatch.DB, kind string, s tidewatch.Settlement) error {
	t.Helper()
	s.Conflict = conflictOf(t, db, kind)
	time.Sleep(2 * time.Millisecond) // so that no two writes have the same time
	_, err := db.Settle(t.Context(), s)
	return err
}

func applyTo(row ...any) tidewatch.Settlement {
	return tidewatch.Settlement{Decision: tidewatch.Apply, Row: row}
}

var dismissal = tidewatch.Settlement{Decision: tidewatch.Dismiss}

// wantEverywhere has some devices meet, and checks what each then shows. Quotes in JSON are left out of the comparison.
func (w *floodTown) wantEverywhere(want, sql string, others ...*tidewatch.DB) {
	w.t.Helper()
	for _, db := range others {
		w.carry(db, w.hq)
	}
	w.carry(w.hq, others...)
	for _, db := range append(others, w.hq) {
		if got := strings.ReplaceAll(fmt.Sprint(must(db.Query(w.t.Context(), sql)).Rows), `\"`, ""); got != want {
			w.t.Fatalf("%s gives %s, want %s", sql, got, want)
		}
	}
}

// hearOfConflict waits for the first line of a device's stream that tells of a conflict, from a bookmark on.
func hearOfConflict(t *testing.T, db *tidewatch.DB, from tidewatch.Bookmark, kind string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for batch, err := range db.ChangesFrom(ctx, from) {
		for _, c := range must(batch, err) {
			if c.Conflict == "" {
				continue
			}
			if c.Conflict != conflictOf(t, db, kind) || c.Kind != kind || c.Author != db.Key() || !strings.HasPrefix(c.Conflict, c.Op.String()) {
				t.Fatalf("the stream tells of %+v", c)
			}
			return
		}
	}
}

func present(t *testing.T, db *tidewatch.DB) tidewatch.Bookmark {
	return must(db.Bookmark(t.Context(), tidewatch.Now))
}

const stockSchema = `CREATE ROLE coordinator GRANTED BY founder;
	CREATE ROLE observer GRANTED BY founder;
	CREATE TABLE stock (site TEXT, item TEXT, quantity COUNTER, note TEXT, PRIMARY KEY (site, item));
	CREATE POLICY all_sites ON stock USING (has_role('coordinator', 'north') AND site <> 'vault');`

// A statement that sets a whole row is taken for one that saves the row back, so it keeps an earlier addition.
// It may have been a count, which only its writer can say.
func TestACountThatLooksLikeASavedRowIsAConflict(t *testing.T) {
	for _, save := range []string{`UPDATE stock SET quantity = 40, note = 'counted'`, `REPLACE INTO stock VALUES ('gym', 'cots', 40, 'counted')`} {
		for decision, want := range map[tidewatch.Decision]string{tidewatch.Apply: `[[42]]`, tidewatch.Dismiss: `[[46]]`} {
			t.Run(save+" "+string(decision), func(t *testing.T) {
				w := newFloodTown(t, stockSchema)
				w.exec(w.hq, `INSERT INTO stock VALUES ('gym', 'cots', 40, '')`)
				ann, bob := w.enrol("coordinator"), w.enrol("coordinator")
				w.exec(bob, `UPDATE stock SET quantity = quantity + 4`)
				w.exec(ann, save)
				w.exec(bob, `UPDATE stock SET quantity = quantity + 2`)
				since := present(t, ann)
				w.wantEverywhere(`[["saved_back" "stock" "[gym,cots]" "{quantity:40}" "{quantity:42}"]]`, selectConflicts, ann, bob)
				w.want(fmt.Sprintf(`[["%s" "%s" 4]]`, ann.Key(), bob.Key()),
					`SELECT author, value ->> 'author', value ->> '$.amounts.quantity' FROM tidewatch_conflicts, json_each(others)`)
				hearOfConflict(t, ann, since, "saved_back")

				must(0, settle(t, ann, "saved_back", tidewatch.Settlement{Decision: decision}))
				must(0, settle(t, bob, "saved_back", tidewatch.Settlement{Decision: decision}))
				w.wantEverywhere(want, `SELECT quantity FROM stock`, ann, bob)
				w.wantEverywhere(noRows, selectConflicts, ann, bob)
			})
		}
	}
}

// A thief deletes a shelter, and the founder types its stock in again from memory.
// In TestCountersComeBackWithARetypedRow the same statement records a new delivery, which must be added.
func TestATotalThatIsTypedInAgainIsAConflict(t *testing.T) {
	w := newFloodTown(t, examples.Flood)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 400)
	thief := w.enrol("coordinator")
	w.exec(thief, closeShelters)
	w.carry(thief, w.hq)
	w.exec(w.hq, enterGym)
	w.exec(w.hq, addWater, 400)
	w.want(noRows, selectConflicts)
	since := present(t, w.hq)
	w.revoke(thief.Key())
	w.want(`[["water" 800]]`, selectSupplies)
	hearOfConflict(t, w.hq, since, "entered_again")
	must(0, settle(t, w.hq, "entered_again", applyTo()))
	w.want(`[["water" 400]]`, selectSupplies)
	w.want(noRows, selectConflicts)
}

// strandDelivery has Vera record 100 bottles at the gym, while Carl moves the gym's 5 to the hall.
func strandDelivery(t *testing.T) (w *floodTown, vera, carl *tidewatch.DB) {
	w = newFloodTown(t, stockSchema)
	w.exec(w.hq, `INSERT INTO stock VALUES ('gym', 'water', 5, ''), ('pier', 'water', 1, ''), ('vault', 'water', 0, '')`)
	vera, carl = w.enrol("coordinator"), w.enrol("coordinator")
	w.exec(vera, `UPDATE stock SET quantity = quantity + 100 WHERE site = 'gym'`)
	w.exec(carl, `DELETE FROM stock WHERE site = 'gym'`)
	w.exec(carl, `INSERT INTO stock VALUES ('hall', 'water', 5, '')`)
	since := present(t, vera)
	w.wantEverywhere(`[["stranded" "stock" "[gym,water]" "{quantity:100}" "{}"]]`, selectConflicts, vera, carl)
	hearOfConflict(t, vera, since, "stranded")
	return w, vera, carl
}

const selectStock = `SELECT site, quantity FROM stock WHERE site <> 'vault' ORDER BY site`

func TestAStrandedAmountThatTwoDevicesApplyCountsOnce(t *testing.T) {
	w, vera, carl := strandDelivery(t)
	must(0, settle(t, vera, "stranded", applyTo("hall", "water")))
	must(0, settle(t, carl, "stranded", applyTo("hall", "water")))
	w.wantEverywhere(`[["hall" 105] ["pier" 1]]`, selectStock, vera, carl)
	w.wantEverywhere(noRows, selectConflicts, vera, carl)
}

func TestOnlyTheLastLiveSettlementCounts(t *testing.T) {
	w, vera, carl := strandDelivery(t)
	late := w.enrol("coordinator")
	must(0, settle(t, carl, "stranded", applyTo("hall", "water")))
	w.exec(late, `UPDATE stock SET note = 'so that its settlement is the deeper' WHERE site = 'pier'`)
	must(0, settle(t, late, "stranded", applyTo("pier", "water")))
	w.wantEverywhere(`[["hall" 5] ["pier" 101]]`, selectStock, vera, carl, late)
	w.revoke(late.Key())
	w.wantEverywhere(`[["hall" 105] ["pier" 1]]`, selectStock, vera, carl)
}

func TestASettlementCountsOnlyWhileItsWriteIsLiveAndStranded(t *testing.T) {
	w, vera, carl := strandDelivery(t)
	must(0, settle(t, w.hq, "stranded", applyTo("pier", "water")))
	w.want(`[["hall" 5] ["pier" 101]]`, selectStock)

	ofVera := w.revoke(vera.Key())
	w.want(`[["hall" 5] ["pier" 1]]`, selectStock)
	must(w.hq.Do(t.Context(), tidewatch.Action{Withdraw: &ofVera}))
	w.want(`[["hall" 5] ["pier" 101]]`, selectStock)

	w.revoke(carl.Key())
	w.want(`[["gym" 105] ["pier" 1]]`, selectStock)
	w.want(noRows, selectConflicts)
}

func TestAWriteIsListedAgainIfTheRowThatItWasAppliedToGoes(t *testing.T) {
	w, vera, carl := strandDelivery(t)
	must(0, settle(t, vera, "stranded", applyTo("hall", "water")))
	w.exec(carl, `DELETE FROM stock WHERE site = 'hall'`)
	w.wantEverywhere(`[["stranded" "stock" "[gym,water]" "{quantity:100}" "{}"]]`, selectConflicts, vera, carl)
	must(0, settle(t, carl, "stranded", dismissal))
	w.wantEverywhere(`[["pier" 1]]`, selectStock, vera, carl)
	w.wantEverywhere(noRows, selectConflicts, vera, carl)
}

func TestABadSettlementChangesNothing(t *testing.T) {
	w, vera, _ := strandDelivery(t)
	before := present(t, vera)
	WantCode(t, tidewatch.ErrForbidden, settle(t, vera, "stranded", applyTo("vault", "water")))
	WantCode(t, tidewatch.ErrNotFound, settle(t, vera, "stranded", applyTo()))
	WantCode(t, tidewatch.ErrBadRequest, settle(t, vera, "stranded", applyTo("hall")))
	WantCode(t, tidewatch.ErrBadRequest, settle(t, vera, "stranded", tidewatch.Settlement{}))
	WantCode(t, tidewatch.ErrBadRequest, settle(t, vera, "stranded", tidewatch.Settlement{Decision: tidewatch.Dismiss, Row: []any{"hall", "water"}}))
	for _, column := range []string{"quantity", "site", "colour"} {
		s := applyTo("hall", "water")
		s.Set = map[string]any{column: 1}
		WantCode(t, tidewatch.ErrBadRequest, settle(t, vera, "stranded", s))
	}
	op, _, _ := strings.Cut(conflictOf(t, vera, "stranded"), ".")
	for id, code := range map[string]tidewatch.Code{op: tidewatch.ErrBadRequest, op + ".-1": tidewatch.ErrBadRequest, op + ".7": tidewatch.ErrNotFound} {
		WantCode(t, code, second(vera.Settle(t.Context(), tidewatch.Settlement{Conflict: id, Decision: tidewatch.Dismiss})))
	}
	outsider := w.enrol("observer")
	WantCode(t, tidewatch.ErrForbidden, settle(t, outsider, "stranded", dismissal))
	if present(t, vera) != before {
		t.Error("a refused settlement has saved something")
	}

	s := tidewatch.Settlement{Conflict: op[:12] + ".0", Decision: tidewatch.Apply, Row: []any{"hall", "water"}, RequestID: "once"}
	if first, again := must(vera.Settle(t.Context(), s)), must(vera.Settle(t.Context(), s)); *first.Op != *again.Op {
		t.Error("a retry has got another answer")
	}
	w.wantEverywhere(`[["hall" 105] ["pier" 1]]`, selectStock, vera)
}

// Vera enters stock at a shelter that the founder closes and opens again.
func TestAStaleInsertIsListedAndCanBeApplied(t *testing.T) {
	for name, schema := range map[string]string{"plain": examples.Flood, "groups": examples.FloodGroups} {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, schema)
			w.exec(w.hq, enterGym)
			vera := w.enrol("coordinator")
			w.exec(w.hq, closeShelters)
			w.exec(w.hq, enterGym)
			w.exec(vera, addWater, 400)
			since := present(t, vera)
			w.wantEverywhere(noRows, selectSupplies, vera)
			hearOfConflict(t, vera, since, "stranded")
			must(0, settle(t, vera, "stranded", applyTo()))
			must(0, settle(t, w.hq, "stranded", applyTo()))
			w.wantEverywhere(`[["water" 400]]`, selectSupplies, vera)
			w.wantEverywhere(noRows, selectConflicts, vera)

			w.exec(w.hq, closeShelters)
			w.wantEverywhere(noRows, selectConflicts, vera)
		})
	}
}

const bedsSchema = `CREATE ROLE coordinator GRANTED BY founder;
	CREATE ROLE volunteer GRANTED BY coordinator;
	CREATE TABLE evacuees (org TEXT, id TEXT, name TEXT NOT NULL, shelter TEXT, bed INTEGER,
		PRIMARY KEY (org, id), UNIQUE (org, shelter, bed)) PARTITION BY (org);
	CREATE TABLE medications (org TEXT, evacuee TEXT, drug TEXT, PRIMARY KEY (org, evacuee, drug),
		FOREIGN KEY (org, evacuee) REFERENCES evacuees ON DELETE CASCADE) PARTITION BY (org);
	CREATE POLICY manage ON evacuees USING (has_role('coordinator', org));
	CREATE POLICY beds ON evacuees FOR UPDATE OF shelter, bed USING (has_role('volunteer', org));
	CREATE POLICY manage ON medications USING (has_role('coordinator', org));`

func TestTheLoserOfABedIsRestoredWithHisMedication(t *testing.T) {
	const selectBeds = `SELECT name, bed, drug FROM evacuees LEFT JOIN medications ON evacuee = id ORDER BY name`
	ways := map[string]func(w *floodTown, vera *tidewatch.DB) (want string){
		"in another bed": func(w *floodTown, vera *tidewatch.DB) string {
			must(0, settle(w.t, vera, "hidden", tidewatch.Settlement{Decision: tidewatch.Apply, Set: map[string]any{"bed": "8"}}))
			return `[["Ada" 7 NULL] ["Omar" 8 "insulin"]]`
		},
		"once the bed is free": func(w *floodTown, vera *tidewatch.DB) string {
			w.exec(vera, `UPDATE evacuees SET bed = 9`)
			must(0, settle(w.t, vera, "hidden", applyTo()))
			return `[["Ada" 9 NULL] ["Omar" 7 "insulin"]]`
		},
	}
	for name, restore := range ways {
		t.Run(name, func(t *testing.T) {
			w := newFloodTown(t, bedsSchema)
			vera := w.enrol("volunteer")
			w.exec(w.hq, `INSERT INTO evacuees VALUES ('north', 'o', 'Omar', 'gym', 1), ('north', 'a', 'Ada', 'gym', 2)`)
			w.exec(w.hq, `INSERT INTO medications VALUES ('north', 'o', 'insulin')`)
			w.carry(w.hq, vera)
			w.exec(vera, `UPDATE evacuees SET bed = 7 WHERE id = 'o'`)
			w.exec(w.hq, `UPDATE evacuees SET bed = 3 WHERE id = 'a'`)
			w.exec(w.hq, `UPDATE evacuees SET bed = 7 WHERE id = 'a'`)
			since := present(t, vera)
			w.wantEverywhere(`[["Ada" 7 NULL]]`, selectBeds, vera)
			w.wantEverywhere(`[["hidden" "evacuees" "[north,o]" "{}" "{}"]]`, selectConflicts, vera)
			w.want(fmt.Sprintf(`[["%s" "%s"]]`, vera.Key(), w.hq.Key()), `SELECT author, others ->> '$[0].author' FROM tidewatch_conflicts`)
			hearOfConflict(t, vera, since, "hidden")

			WantCode(t, tidewatch.ErrConstraint, settle(t, vera, "hidden", applyTo()))
			w.wantEverywhere(restore(w, vera), selectBeds, vera)
			w.wantEverywhere(noRows, selectConflicts, vera)
		})
	}
}

func TestARowWhoseKeyLostUnderACollationIsRestoredWithItsChildren(t *testing.T) {
	w := newFloodTown(t, `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE people (name TEXT COLLATE NOCASE PRIMARY KEY, visits COUNTER);
		CREATE TABLE notes (id INTEGER PRIMARY KEY, about TEXT REFERENCES people ON DELETE CASCADE);
		CREATE POLICY manage ON people USING (has_role('coordinator'));`)
	carl := w.enrol("coordinator")
	w.exec(w.hq, `INSERT INTO people VALUES ('ann', 3)`)
	w.exec(w.hq, `INSERT INTO notes VALUES (1, 'ann')`)
	w.exec(carl, `INSERT INTO people VALUES ('bob', 0)`)
	w.exec(carl, `INSERT INTO people VALUES ('Ann', 0)`)
	w.wantEverywhere(noRows, `SELECT * FROM notes`, carl)
	w.exec(carl, `DELETE FROM people`)
	must(0, settle(t, carl, "hidden", applyTo()))
	w.wantEverywhere(`[["ann" 3 1]]`, `SELECT name, visits, id FROM people JOIN notes ON about = name`, carl)
}

// Under a reworded CHECK an application could hide a row, and so bear on whether it counts itself.
func TestASettlementIsListedAgainOnceItsColumnCanHideARow(t *testing.T) {
	const schema = `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, text TEXT CHECK (length(text) < 9));
		CREATE POLICY manage ON notes USING (has_role('coordinator'));`
	w := newFloodTown(t, schema)
	w.exec(w.hq, `INSERT INTO notes VALUES (1, 'first')`)
	vera := w.enrol("coordinator")
	w.exec(vera, `UPDATE notes SET text = 'edited'`)
	w.exec(w.hq, `UPDATE notes SET id = 2`)
	w.carry(w.hq, vera)
	must(0, settle(t, vera, "stranded", applyTo(2)))
	w.exec(w.hq, `ALTER TABLE notes ALTER CHECK (length(text) < 9) TO (length(text) < 20)`)
	w.wantEverywhere(`[[2 "first"]]`, `SELECT * FROM notes`, vera)
	must(0, settle(t, vera, "stranded", applyTo(2)))
	w.wantEverywhere(`[[2 "edited"]]`, `SELECT * FROM notes`, vera)
	w.wantEverywhere(noRows, selectConflicts, vera)
}
