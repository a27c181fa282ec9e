package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// These judges know nothing of lives, witnesses or the protocol's rule for conflicts. They read what each
// writer's SQL showed before and after its statement, and what a replica that has heard everything shows and lists.

func TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt(t *testing.T) {
	searchDepots(t, func(d *depot) {
		d.afterTurn = func() { d.conflictsOn(d.witness) } // so that the last list rests on what the earlier ones have cleared
		d.play((*depot).dismiss, (*depot).dismiss, (*depot).suspect, (*depot).regroup, (*depot).migrate)
		d.judgeAmounts()
	})
}

// Each story also checks that no statement changes a row that it does not touch. See depot.execute.
func TestOnlyAPersonsWriteBeatsAnother(t *testing.T) {
	searchDepots(t, func(d *depot) {
		d.afterTurn = d.judgeRows
		d.play((*depot).migrate, (*depot).work, pick(d.rng, (*depot).work, (*depot).dismiss, (*depot).suspect))
	})
}

func searchDepots(t *testing.T, play func(*depot)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			d := newDepot(newWorld(t), seed)
			defer d.close()
			defer blame(t, func() string {
				return fmt.Sprintf("repeat with -first %d -seeds 1:\n%s\n", seed, strings.Join(d.story, "\n"))
			})
			play(d)
		})
	}
}

func (d *depot) liveSteps() []depotStep {
	shown := d.shown(d.witness).shown
	return slices.DeleteFunc(slices.Clone(d.steps), func(e depotStep) bool {
		return shown.Status(shown.Log().Find(d.ops[e.place].Op().ID)) != apitype.Live
	})
}

// judgeAmounts holds each live amount to being shown, listed, dismissed, removed in plain sight, or in a hidden row that a restore brings back.
func (d *depot) judgeAmounts() {
	witness := d.shown(d.witness)
	compareConflicts(witness, d.referee.current(witness, &d.history))
	d.meet("founder", "witness")
	visible := d.visibleAmounts()
	accounted, live := d.restoreAll()&visible, d.liveSteps()
	for _, e := range live {
		accounted |= e.before.amounts()&^e.after.amounts() | e.dismissedAmount
	}
	for _, e := range live {
		isDismissedWith := func(by depotStep) bool {
			return by.dismissed == "hidden" && by.heard[e.place] && d.hasBeenUnder(e.row, by.row)
		}
		if e.amount&^accounted != 0 && !slices.ContainsFunc(live, isDismissedWith) {
			panic(fmt.Sprintf("the amount %v is neither shown nor listed", digitsOf(e.amount)))
		}
	}
}

// visibleAmounts is those that the founder can find in a row, a hidden row or a conflict.
func (d *depot) visibleAmounts() int64 {
	founder := d.people["founder"]
	amounts := d.rowsOn(founder).amounts()
	for _, w := range d.conflictsOn(founder) {
		amounts |= w.amount
	}
	for _, row := range founder.device.query(founder.device.shown, "SELECT row ->> 'n' FROM tidewatch_hidden").Rows {
		amounts |= row[0].Int()
	}
	return amounts
}

// restoreAll has the founder restore the hidden rows one by one. It gives the amounts that show or are stranded at any time.
func (d *depot) restoreAll() (amounts int64) {
	founder := d.people["founder"]
	restores := func(w listedWrite) bool {
		harmless := map[string]op.Value{"tag": {}, "size": op.Int(1), "up": {}}
		return w.kind == "hidden" && d.settle(founder, replica.Settlement{Conflict: w.id, Set: harmless}, depotStep{row: w.row})
	}
	for range mostAmounts {
		amounts |= d.rowsOn(founder).amounts()
		listed := d.conflictsOn(founder)
		for _, w := range listed {
			amounts |= w.amount
		}
		if !slices.ContainsFunc(listed, restores) {
			return amounts
		}
	}
	panic("a restore leaves its row hidden")
}

func (r rowName) parentIn(rows depotRows) rowName {
	return rowName{parentTable(r.table), strings.Trim(rows[r].cells[0], "'")}
}

func (d *depot) hasBeenUnder(r, above rowName) bool {
	return r == above || r.table != "sites" && slices.ContainsFunc(d.steps, func(e depotStep) bool {
		return e.row == r && d.hasBeenUnder(r.parentIn(e.after), above)
	})
}

// birthsAmong is the amounts with which some steps have entered rows.
func birthsAmong(steps []depotStep) (births int64) {
	for _, e := range steps {
		if (e.before[e.row] == depotRow{}) {
			births |= e.amount
		}
	}
	return births
}

// judgeRows looks at each live statement whose row is still there. What it added must count,
// and what it set must show unless a person's later write has set another value.
func (d *depot) judgeRows() {
	final, live := d.rowsOn(d.witness), d.liveSteps()
	births := birthsAmong(live)
	for i, e := range live {
		row := final[e.row]
		digitsOf(row.count) // which fails if an amount counts twice
		if e.after[e.row].count&births&row.count == 0 {
			continue
		}
		if e.amount&^row.count != 0 {
			panic(fmt.Sprintf("the amount %v is missing from its row", digitsOf(e.amount)))
		}
		for _, cell := range e.cells {
			if e.amount&births != 0 && e.after[e.row].cells[cell] == "NULL" {
				continue // What an insert leaves empty replaces no other insert's value.
			}
			gives := func(other depotStep) bool {
				mayBeLater := other.place >= e.place || d.hasWrongClocks && !e.heard[other.place]
				return mayBeLater && other.row == e.row && slices.Contains(other.cells, cell) &&
					(other.after[e.row].cells[cell] == row.cells[cell] || row.cells[cell] == "NULL" && d.hasLost(other, cell, final))
			}
			if !slices.ContainsFunc(live, gives) {
				panic(fmt.Sprintf("the %s that %s set is beaten by %s, which no later statement set", depotCells[cell], d.ops[live[i].place].label, row.cells[cell]))
			}
		}
	}
}

// hasLost reports whether what a statement set may have given way to NULL: a tag that
// someone has given to another row, or a reference to a parent that someone has removed.
func (d *depot) hasLost(e depotStep, cell int, final depotRows) bool {
	if depotCells[cell] == "tag" {
		return slices.ContainsFunc(d.steps, func(taker depotStep) bool {
			return taker.row != e.row && taker.heard[e.place] && taker.after[taker.row].cells[cell] == e.after[e.row].cells[cell]
		})
	}
	parent := e.row.parentIn(e.after)
	replaces := func(other depotStep) bool { return other.row == parent && len(other.cells) > 1 && other.amount == 0 }
	isGone := e.after[parent].count&^final[parent].count != 0
	return d.stockAction == "SET NULL" && (isGone || slices.ContainsFunc(d.steps, replaces))
}
