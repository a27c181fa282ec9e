package scenario

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// digitsOf lists the amounts in a count, by their powers of 4.
func digitsOf(count int64) (digits []int) {
	for digit := range 32 {
		switch count >> (2 * digit) & 3 {
		case 0:
		case 1:
			digits = append(digits, digit)
		default:
			panic(fmt.Sprintf("the amount %d is counted twice", digit))
		}
	}
	return digits
}

// An outcome is what a replica that has heard everything shows.
type outcome struct {
	rows      shelf
	counted   int64 // the amounts in any row
	listed    int64 // those of stranded writes
	conflicts [][2]string
	// restorable has the rows that are listed as hidden.
	restorable map[rowName]bool
}

func (m *market) finish() outcome {
	d := m.shown(m.witness)
	compareConflicts(d, m.referee.current(d, &m.history))
	final := outcome{rows: m.shelfOf(func(sql string) sandbox.Result { return d.query(d.shown, sql) }), restorable: map[rowName]bool{}}
	for name, it := range final.rows {
		m.story = append(m.story, fmt.Sprint("# finally ", name, digitsOf(it.count), it.parent))
		final.counted += it.count
	}
	for _, r := range d.query(d.shown, "SELECT kind, table_name, key ->> 1, coalesce(amounts ->> 'n', 0), op FROM tidewatch_conflicts").Rows {
		kind, name := r[0].Text(), rowName{r[1].Text(), r[2].Text()}
		m.story = append(m.story, fmt.Sprint("# listed ", kind, name, digitsOf(r[3].Int())))
		final.conflicts = append(final.conflicts, [2]string{kind, m.humanize(r[4].Text())})
		final.restorable[name] = final.restorable[name] || kind == "hidden"
		if kind == "stranded" {
			final.listed |= r[3].Int()
		}
	}
	digitsOf(final.counted)
	return final
}

func (t trade) fail(what string) { panic(fmt.Sprintf("the amount %v %s", digitsOf(t.amount), what)) }

func (t trade) isBirth() bool {
	_, showed := t.before[t.row]
	return t.amount != 0 && !showed
}

// removes reports whether the trade's writer saw a row go, or replaced it.
func (t trade) removes(r rowName) bool {
	_, showed := t.before[r]
	_, shows := t.after[r]
	return showed && (!shows || t.verb == "replace" && t.row == r)
}

// births is the amounts with which rows were entered.
func (m *market) births() (births int64) {
	for _, t := range m.trades {
		if t.isBirth() {
			births |= t.amount
		}
	}
	return births
}

// above lists a key, and all that any writer has seen it point at, directly or not.
func (m *market) above(r rowName) []rowName {
	keys := []rowName{r}
	for i := 0; i < len(keys); i++ {
		for _, t := range m.trades {
			if parent := t.after[keys[i]].parent; parent != (rowName{}) && !slices.Contains(keys, parent) {
				keys = append(keys, parent)
			}
		}
	}
	return keys
}

// isAccountedFor holds for an amount that is counted, listed, or waiting for a restore.
// So it does if someone who held the amount has removed its row, or a row above that.
func (m *market) isAccountedFor(place int, final outcome) bool {
	t := m.trades[place]
	return (final.counted|final.listed)&t.amount != 0 || slices.ContainsFunc(m.above(t.row), func(r rowName) bool {
		removesKnowingly := func(later trade) bool {
			return later.heard[t.place] && later.removes(r) && slices.Contains(honestPeople, later.writer)
		}
		return final.restorable[r] || slices.ContainsFunc(m.trades[place+1:], removesKnowingly)
	})
}

// isRecounted holds for a row that a transaction has deleted and put back while a child stayed behind under a deferred key.
// That is a REPLACE with a recount, so the row keeps its life, and takes or drops concurrent additions by their times.
func (m *market) isRecounted(r rowName) bool {
	return slices.ContainsFunc(m.trades, func(t trade) bool {
		hasChild := slices.ContainsFunc(slices.Collect(maps.Values(t.before)), func(it item) bool { return it.parent == r })
		return t.isBirth() && t.row == r && hasChild
	})
}

func (m *market) judgeHonest(final outcome) {
	births := m.births()
	for place, t := range m.trades {
		if t.amount == 0 || m.settles || m.isRecounted(t.row) {
			continue
		}
		if !m.isAccountedFor(place, final) {
			t.fail("is lost silently")
		}
		// These are the inserts that the writer's row showed, and that the final row does.
		shared := t.after[t.row].count & births & final.rows[t.row].count
		switch isCounted := final.counted&t.amount != 0; {
		case isCounted && final.rows[t.row].count&t.amount == 0:
			t.fail("is in another row")
		case isCounted && shared == 0:
			t.fail("is inherited by a row that its writer never saw")
		case !isCounted && shared != 0:
			t.fail("is missing from the row that it was added to")
		}
		if t.isBirth() && final.counted&t.amount != 0 {
			m.judgeParent(t, final)
		}
	}
	m.judgeRemovals(final)
}

// judgeParent holds an insert that counts to resting on a parent that some writer saw it under, and that still shows.
func (m *market) judgeParent(birth trade, final outcome) {
	if final.rows[birth.row].parent == (rowName{}) {
		return
	}
	for _, t := range m.trades {
		row := t.after[birth.row]
		if row.count&birth.amount != 0 && (row.parent == rowName{} || t.after[row.parent].count&final.counted != 0) {
			return
		}
	}
	birth.fail("is of a stale insert, whose parent has gone")
}

// judgeRemovals holds a removal that is concurrent with nothing to being final.
func (m *market) judgeRemovals(final outcome) {
	for _, t := range m.trades {
		isConcurrent := func(other trade) bool { return !t.heard[other.place] && !other.heard[t.place] }
		if m.settles || slices.ContainsFunc(m.trades, isConcurrent) {
			continue
		}
		for name, it := range t.before {
			if gone := it.count &^ t.after[name].count; gone&final.counted != 0 {
				panic(fmt.Sprintf("the removed amounts %v have come back", digitsOf(gone&final.counted)))
			}
		}
	}
}

func (m *market) judgeTheft(final outcome) {
	isHonest := func(t trade) bool { return slices.Contains(honestPeople, t.writer) }
	hasHonestDeletes := slices.ContainsFunc(m.trades, func(t trade) bool { return isHonest(t) && t.verb == "delete" })
	for place, t := range m.trades {
		// enteredHonestly holds if the writer held an honest insert of a key, so that its write did not rest on thieves alone.
		enteredHonestly := func(r rowName) bool {
			return slices.ContainsFunc(m.trades[:place+1], func(e trade) bool { return isHonest(e) && e.isBirth() && e.row == r && t.heard[e.place] })
		}
		isSafe := !hasHonestDeletes && !m.hasUniques && t.row.table == "p" && enteredHonestly(t.row)
		switch isCounted := final.counted&t.amount != 0; {
		case t.amount == 0:
		case !isHonest(t) && isCounted:
			t.fail("is a thief's, and outlasts the thief")
		case isHonest(t) && !m.isAccountedFor(place, final):
			t.fail("is lost silently")
		case isHonest(t) && isSafe && !isCounted:
			t.fail("is only listed, and would be counted if the thieves had never written")
		}
	}
}
