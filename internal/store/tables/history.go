package tables

import (
	"context"
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// A RowHistory is a row and the writes that were made to it.
type RowHistory struct {
	Exists bool    // its greatest live insert or delete is an insert
	Shown  bool    // and the rows that it points at show
	Writes []Write // from the last in the order of merging to the first
	More   bool    // there are writes that arrived before all of these
}

// A Write is one change to a row.
type Write struct {
	Pos   Pos
	Place int   // among the operation's changes
	Time  int64 // lifted
	Verb  op.Verb
	Live  bool
	Won   bool // it is the insert or delete that decides whether the row exists
	Sets  []Set
}

// A Set is what a Write did to one column.
type Set struct {
	Column string // as it is named now
	Add    bool
	Value  op.Value
	Won    bool // it is the column's value, or an addition that counts toward it
}

// History lists the writes to a row, with those that lost or were cancelled: the
// most that arrived last. S must come from Flush. It is safe on any goroutine.
func History(ctx context.Context, s *State, log *oplog.Reader, table schema.TableID, key []op.Value, most int) (RowHistory, error) {
	if s.Catalog == nil || s.Catalog.TableByID(table) == nil {
		return RowHistory{}, fmt.Errorf("there is no table with id %v", table)
	}
	var h RowHistory
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		h = f.history(f.tableOf(s.Catalog.TableByID(table)), key, max(0, min(most, 1<<30)))
	})
	if err != nil {
		return RowHistory{}, fmt.Errorf("read a row's history: %w", err)
	}
	return h, nil
}

func (f *fold) history(t *table, key []op.Value, most int) RowHistory {
	row := f.own.decode(f.rows.peek(string(t.layout.appendKey(nil, key))))
	stamps, err := row.History(&f.own.archive, f.own, most+1)
	f.db.ok(asDamage(err))
	h := RowHistory{Exists: row.Exists(), Shown: row.Shown, More: len(stamps) > most}
	stamps = slices.DeleteFunc(stamps[:min(most, len(stamps))], func(s merge.Stamp) bool { return s.Pos >= firstProvisional })
	f.fetched = map[merge.Stamp][]merge.Item{}
	f.fetch(slices.Clone(stamps), math.MaxInt)
	slices.SortFunc(stamps, func(a, b merge.Stamp) int { return b.Compare(a, f.own) })
	f.own.layout = t.layout
	void, err := row.VoidAdditions(&f.own.archive, f.own)
	f.db.ok(asDamage(err))
	inserts, err := row.Inserts(&f.own.archive, f.own)
	entered := f.lastInsertOf(row, inserts)
	for _, stamp := range stamps {
		h.Writes = append(h.Writes, f.explain(t, row, stamp, entered, void[stamp]))
	}
	// The writes decide this, and not the present rules, so a raise changes no history.
	isOfLaterLife := func(insert merge.Insert) bool { return insert.Lives != op.MakeLives(op.OldLife) }
	if f.db.ok(asDamage(err)) && len(inserts) > 1 && slices.ContainsFunc(inserts, isOfLaterLife) && !h.Exists {
		markLastValues(h.Writes, inserts)
	}
	return h
}

// markLastValues picks the winners of a deleted row by the order of its writes alone, the latest first. Several lives
// are joined only while one of them exists, so afterwards the row has whichever winners this replica last worked out.
func markLastValues(writes []Write, inserts []merge.Insert) {
	isSet := map[string]bool{}
	isInserted, isEarlierRow := false, false
	for _, w := range writes {
		isEarlierRow = isEarlierRow || isInserted && w.Live && w.Verb == op.Delete
		isInserted = isInserted || w.Live && w.Verb == op.Insert
		for i := range w.Sets {
			set := &w.Sets[i]
			set.Won = w.Live && !isEarlierRow && !isSet[set.Column]
			isSet[set.Column] = isSet[set.Column] || set.Won && !set.Add
		}
		// A cascade leaves no delete between two rows, but the insert of the second says that its key was used.
		usesKeyAgain := func(insert merge.Insert) bool {
			return insert.Pos == w.Pos && insert.Place == w.Place && insert.Entry == op.Again
		}
		isEarlierRow = isEarlierRow || w.Live && slices.ContainsFunc(inserts, usesKeyAgain)
	}
}

// lastInsertOf is Row.LastInsert, but also for a row that has been deleted.
func (f *fold) lastInsertOf(row *merge.Row, inserts []merge.Insert) (last merge.Stamp) {
	if row.Exists() {
		return row.LastInsert()
	}
	for _, insert := range inserts {
		if f.own.Live(insert.Pos) && insert.After(last, f.own) {
			last = insert.Stamp
		}
	}
	return last
}

func (f *fold) explain(t *table, row *merge.Row, stamp, entered merge.Stamp, addsNothing bool) Write {
	w := Write{Pos: stamp.Pos, Place: stamp.Place, Time: stamp.Time, Verb: op.Update, Live: f.own.Live(stamp.Pos) && !f.own.IsInVain(stamp)}
	for _, it := range f.fetched[stamp] {
		won := row.Winner(it.Slot) == stamp && !row.StartedAfresh(it.Slot)
		if it.IsBlank {
			won = stamp == entered && stamp.After(row.Winner(it.Slot), f.own) && !row.OutlastsInsert(it.Slot)
		}
		adds := it.Effect == merge.Add
		if adds {
			won = f.own.Counts(stamp.Pos, it.Slot) && row.Counts(it.Slot, stamp, f.own) && !addsNothing
		}
		switch {
		case it.Slot != merge.Existence:
			if column := slices.Index(t.slots, it.Slot); column >= 0 { // or else it is no column's
				w.Sets = append(w.Sets, Set{t.Columns[column].Name, adds, it.Value, won && !t.readsNull(row, column)})
			}
		case it.Value == merge.Inserted:
			w.Verb, w.Won = op.Insert, won
		default:
			w.Verb, w.Won = op.Delete, won
		}
	}
	return w
}

// readsNull reports whether a row shows with NULL in a column, in place of a reference that does not hold.
func (t *table) readsNull(row *merge.Row, column int) bool {
	return row.Shown && slices.ContainsFunc(t.parents, func(fk *foreignKey) bool {
		return row.Nulled(fk.slot) && slices.Contains(fk.Columns, column)
	})
}
