package scenario

import (
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This search holds every saved statement to account, in stories that have all the depot's events. Like the
// others of depot_judges_test.go, it reads only what SQL showed and listed.
func TestASavedWriteIsShownOrReplacedOrRemovedOrListed(t *testing.T) {
	searchDepots(t, func(d *depot) {
		blurred := map[rowName]bool{}
		d.afterTurn = func() {
			d.judgeRows()
			d.noteCancelledEntries(blurred)
		}
		d.play((*depot).dismiss, (*depot).suspect, (*depot).suspect, (*depot).regroup, (*depot).migrate, (*depot).migrate)
		d.judgeEdits(blurred)
		d.judgeAmounts()
	})
}

// noteCancelledEntries adds the keys that have a cancelled insert. Work on such a key is meant to outlast
// any verdict, and so may be in another of its rows than the one that its writer saw.
func (d *depot) noteCancelledEntries(keys map[rowName]bool) {
	cancelled := birthsAmong(d.steps) &^ birthsAmong(d.liveSteps())
	for _, e := range d.steps {
		keys[e.row] = keys[e.row] || e.amount&cancelled != 0
	}
}

// judgeEdits looks at each live statement that only set cells, and whose row is no longer there. The row is known by the entries
// of its key that the writer held, since an edit also names hidden ones as spares.
// Someone who held the edit must have seen the row go, unless the edit or a row above it is listed or dismissed.
func (d *depot) judgeEdits(blurred map[rowName]bool) {
	final, live, listed := d.rowsOn(d.witness), d.liveSteps(), d.conflictsOn(d.witness)
	for _, e := range live {
		entered := birthsAmong(slices.DeleteFunc(slices.Clone(live), func(other depotStep) bool { return other.row != e.row || !e.heard[other.place] }))
		isThere := func(rows depotRows) bool {
			row, shows := rows[e.row]
			return row.count&entered != 0 || shows && (entered == 0 || blurred[e.row])
		}
		if e.amount != 0 || len(e.cells) == 0 || isThere(final) {
			continue
		}
		id := d.ops[e.place].Op().ID
		standsForIt := func(conflict op.ID, kind string, row rowName) bool {
			return conflict == id || kind == "hidden" && d.hasBeenUnder(e.row, row)
		}
		isListed := slices.ContainsFunc(listed, func(w listedWrite) bool { return standsForIt(w.id.Op, w.kind, w.row) })
		decides := func(by depotStep) bool {
			return by.heard[e.place] && (isThere(by.before) && !isThere(by.after) || standsForIt(by.dismissedOp, by.dismissed, by.row))
		}
		if !isListed && !slices.ContainsFunc(live, decides) {
			panic(fmt.Sprintf("the edit %s is neither shown nor listed", d.ops[e.place].label))
		}
	}
}
