package tables

import (
	"context"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// KeyLives divides the present lives of a key, if the key has had several and some of them show.
type KeyLives struct{ Shown, Hidden op.Lives }

// A Clash is the arrival of a write to some lives of a key, which has an earlier write to other lives.
type Clash struct {
	Row            merge.RowKey
	At             Pos
	Earlier, Later op.Lives
}

// clashBudget is about how many writes LivesAt may fold. Any member can make clashes, and long histories.
const clashBudget = 10_000

// LivesAt says which lives showed just after a clash, under the present verdicts and schema. S must be flushed.
// It gives the present lives if both sides show now, if the row's past exceeds clashBudget, or if a cause bears on the row.
func LivesAt(ctx context.Context, s *State, log *oplog.Reader, c Clash) (lives KeyLives, err error) {
	var bearing []merge.Stamp
	hasLater := false
	isLeftOut := func(p Pos) bool {
		hasLater = hasLater || p > c.At
		return p > c.At || s.view.Cancelled.Has(p)
	}
	err = onRow(ctx, s, log, c.Row.Table, []byte(c.Row.Key), func(f *fold, row *merge.Row) {
		lives = f.livesOf(row)
		if bothShow := lives.Shown.Meets(c.Earlier) && lives.Shown.Meets(c.Later); !bothShow && c.At < s.Position {
			bearing, _ = f.writesBearingOn(f.layoutFor(c.Row.Table).keyOf(c.Row), isLeftOut, new(clashBudget))
		}
	})
	if err != nil || !hasLater || len(bearing) == 0 {
		return lives, err
	}
	past, err := buildFromBlank(ctx, s, log, s.view, func(f *fold) {
		f.appendWrites(bearing)
		f.settle()
		lives = f.livesOf(f.own.decode(f.stateOf(c.Row)))
	})
	if err == nil {
		past.Release()
	}
	return lives, err
}

// appendWrites is appendEach for only some changes of the operations.
func (f *fold) appendWrites(writes []merge.Stamp) {
	places := map[Pos]map[int]bool{}
	for _, w := range writes {
		if places[w.Pos] == nil {
			places[w.Pos] = map[int]bool{}
		}
		places[w.Pos][w.Place] = true
	}
	f.readEach(slices.Sorted(maps.Keys(places)), func(o *rowsOp) bool {
		o.onlyPlaces = places[o.pos]
		f.append(o)
		return true
	})
}

func (f *fold) livesOf(row *merge.Row) KeyLives {
	if !row.IsDivided() || !row.Shown {
		return KeyLives{}
	}
	census, err := row.Census(&f.own.archive, f.own)
	if !f.db.ok(asDamage(err)) {
		return KeyLives{}
	}
	var members, others []op.Life
	for _, life := range census.Present {
		if row.IsMember(life.Name) {
			members = append(members, life.Name)
		} else {
			others = append(others, life.Name)
		}
	}
	return KeyLives{op.MakeLives(members...), op.MakeLives(others...)}
}
