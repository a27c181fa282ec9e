package tables

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file has the adjustments that keep hidden lives out of their row, once no constraint hides them.
// They are for the lives that no insert has parted from: see partings.go.
//
// A delete ends every life that was entered before it. So a delete just behind a hidden life's inserts ends that life, with
// its counts and children, and spares any row that was entered later. A life that is no older than its row cannot be ended
// so, and once it had rejoined the row, whatever is still on its way to that life would change the row. A person must delete the key.

// KeepOut ends some hidden lives of a key. If the key does not show, that is all of its lives.
func (a *Adjuster) KeepOut(own *schema.Table, key []op.Value, lives map[op.Life]bool) Adjustments {
	f, t := a.fold, a.fold.tableOf(own)
	defer a.source.trim()
	row := a.row(t, key)
	f.own.layout = t.layout
	census, err := row.Census(&f.own.archive, f.own)
	if !f.db.ok(asDamage(err)) {
		return Adjustments{}
	}
	enteredMs := int64(math.MaxInt64)
	for _, life := range census.Present {
		if row.IsMember(life.Name) {
			enteredMs = min(enteredMs, life.PresentInserts()[0].Time)
		}
	}
	var ended []merge.Stamp
	for _, life := range census.Present {
		if !row.Shown || lives[life.Name] {
			ended = append(ended, life.PresentInserts()...)
		}
	}
	hasAdopted, err := census.MayHaveAdopted()
	isTooLate := func(insert merge.Stamp) bool { return insert.Time >= enteredMs }
	if f.db.ok(asDamage(err)) && row.Shown && (hasAdopted || slices.ContainsFunc(ended, isTooLate)) {
		return obstacle(t, key, "first move any children away, delete it, and enter it again")
	}
	return Adjustments{Changes: []op.Change{{Table: t.Number, Verb: op.Delete, Key: key, Anchors: a.behind(ended...)}}}
}
