package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// The new insert is lifted, so that a delete still fits between the two lives.
func TestARowThatIsEnteredAgainWithinOneMillisecondOutlastsItsForeignKey(t *testing.T) {
	const drop = "ALTER TABLE stock DROP FOREIGN KEY (up_org, up)"
	for want, statements := range map[string][]string{
		`note="edited" n=105 orders="new"`:  {drop},
		`note="replaced" n=105 orders=NULL`: {drop, "REPLACE INTO stock VALUES ('north', 'x', 'north', 'hall', NULL, 1, 'replaced', 5)"},
	} {
		d := openPlainDepot(t, false)
		founder, instant := d.people["founder"], d.now
		for _, sql := range []string{
			"INSERT INTO stock VALUES ('north', 'x', 'north', 'gym', NULL, 1, 'old', 400)",
			"INSERT INTO orders (org, id, up) VALUES ('north', 'old', 'x')",
			"DELETE FROM sites WHERE id = 'gym'",
			"INSERT INTO stock VALUES ('north', 'x', 'north', 'hall', NULL, 1, 'new', 5)",
			"INSERT INTO orders (org, id, up) VALUES ('north', 'new', 'x')",
		} {
			d.now = instant
			d.execute("founder", sql, depotStep{})
		}
		d.meet("founder", "carol")
		d.execute("carol", "UPDATE stock SET n = n + 100, note = 'edited'", depotStep{})
		draft := must(d.shown(founder).shown.NewDraft())
		defer draft.Close()
		for _, sql := range statements {
			must(draft.Run(t.Context(), sandbox.Statement{SQL: sql}))
		}
		must(draft.Stage(t.Context(), founder.device.Replica, d.now, ""))
		(&act{world: d.world, by: founder}).finish(nil)
		if got := d.say("SELECT note, n, (SELECT group_concat(id) FROM orders) AS orders FROM stock"); got[0] != want {
			t.Errorf("after %q the stock is %s, want %s", statements, got, want)
		}
	}
}

// In each story an amount of 64 ends in no row, and whoever removed the row could not see that amount there.
func TestAWriteThatNobodySawRemovedStaysListed(t *testing.T) {
	const enter, add = "INSERT INTO stock (org, id, up_org, up, tag) VALUES ('north', 'x', 'north', 'gym', 1)", "carol: UPDATE stock SET n = n + 64"
	const closeGym, meet = "DELETE FROM sites WHERE id = 'gym'", "online founder carol cora\noffline founder carol cora"
	for name, story := range map[string][]string{
		"it was stranded already": {"carol: " + enter, meet, add, "founder: DELETE FROM stock", meet, "founder: " + enter, "founder: " + closeGym},
		"its row had moved": {
			"carol: " + enter, add, "carol: UPDATE stock SET up = 'hall'", "carol: " + closeGym, "founder: DELETE FROM sites WHERE id = 'hall'",
		},
		"the dismissal lacked it": {
			"carol: " + enter, "online carol cora\noffline carol cora", add, "founder: " + strings.Replace(enter, "'x'", "'y'", 1),
			"founder: UPDATE stock SET tag = 1", "online founder cora", "dismiss",
		},
		"it was cancelled": {
			"kept = carol: " + enter, add, meet, "founder: UPDATE stock SET note = ''",
			"cut = founder: revoke carol keep through kept", "founder: DELETE FROM stock", "founder: withdraw cut",
		},
		"its group had been left": {
			"carol: " + enter, add, meet, "cora: UPDATE stock SET note = ''", meet,
			"founder: revoke cora", "founder: grant cora member south", meet, "cora: " + closeGym,
		},
		"only a copy of the key had it": {
			"copy cora to twin", "carol: " + enter, add, meet, "cora: UPDATE stock SET note = ''", "twin: " + closeGym,
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := openPlainDepot(t, true)
			for line := range strings.SplitSeq(strings.Join(story, "\n"), "\n") {
				if line == "dismiss" {
					d.dismiss("founder")
				} else if refusal := d.say("%s", line); refusal != nil {
					t.Fatal(line, refusal)
				}
			}
			listed := d.conflictsOn(d.witness)
			if !slices.ContainsFunc(listed, func(w listedWrite) bool { return w.amount == 64 }) {
				t.Errorf("the amount is not among %v", listed)
			}
		})
	}
}

// The founder signs what many devices would have, each of which entered the stock unaware of the others.
func enterOften(d *depot, keys, times int, site string) {
	founder := d.people["founder"]
	model := (&act{world: d.world, by: founder}).rowsOf("INSERT INTO stock (org, id, up_org, up, n) VALUES ('north', '', 'north', '" + site + "', 1)").(op.Rows)[0]
	var rows op.Rows
	for i := range keys * times {
		model.Key = []op.Value{op.Text("north"), op.Text(fmt.Sprint(i % keys))}
		rows = append(rows, model)
	}
	for part := range slices.Chunk(rows, limit.Changes/2) {
		if refusal := (&act{world: d.world, by: founder}).sign(part); refusal != nil {
			panic(refusal)
		}
	}
	d.now = d.now.Add(time.Second)
}

func TestARowOfMoreLivesThanAChangeCanNameStaysWhole(t *testing.T) {
	const lives = limit.Lives + 12
	for name, leave := range map[string]func(*depot){
		"by a move": func(d *depot) { d.say("founder: UPDATE stock SET up = 'hall', n = n + 1") },
		"by a REPLACE": func(d *depot) {
			d.say("founder: INSERT OR REPLACE INTO stock (org, id, up_org, up, n) SELECT org, id, org, 'hall', n FROM stock")
			enterOften(d, 1, 1, "hall")
		},
		"by a tie": func(d *depot) { enterOften(d, 1, 1, "hall") },
	} {
		t.Run(name, func(t *testing.T) {
			d := openPlainDepot(t, false)
			enterOften(d, 1, lives, "gym")
			leave(d)
			if name == "by a tie" {
				d.meet("founder", "carol")
			}
			d.say("carol: DELETE FROM sites WHERE id = 'gym'")
			if got, want := d.say("SELECT n FROM stock")[0], fmt.Sprint("n=", lives+1); got != want {
				t.Errorf("the stock has %s, want %s", got, want)
			}
		})
	}
}

func TestADeleteTiesMoreRowsThanAnOperationHolds(t *testing.T) {
	long.Test(t)
	const rows = limit.Changes + 10
	d := openPlainDepot(t, false)
	enterOften(d, rows, 1, "gym")
	enterOften(d, rows, 1, "hall")
	d.say("founder: DELETE FROM sites WHERE id = 'gym'")
	if got, want := d.say("founder: SELECT sum(n) AS n FROM stock")[0], fmt.Sprint("n=", 2*rows); got != want {
		t.Errorf("the stock has %s, want %s", got, want)
	}
}

func openPlainDepot(t *testing.T, hasGroups bool) *depot {
	d := newDepot(newWorld(t), 0)
	t.Cleanup(d.close)
	d.hasGroups, d.hasWrongClocks, d.stockAction = hasGroups, false, "CASCADE"
	d.open()
	return d
}
