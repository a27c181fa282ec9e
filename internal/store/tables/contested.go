package tables

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A contestedRow has the live writes to one key as the fold has ordered them, for questions about several changes.
// It reads a slot's history only when asked, and only back to the oldest change, so a busy counter costs nothing.
type contestedRow struct {
	source *conflictSource
	table  *table
	row    merge.Row
	log    *consultedLog

	inserts []merge.Insert // in order
	deletes arrivals
	slots   map[int]arrivals
	claims  map[merge.Claim]arrivals
}

func newContestedRow(s *conflictSource, t *table, key string, isNews func(Pos) bool) *contestedRow {
	f := s.fold
	r := &contestedRow{source: s, table: t, log: &consultedLog{Log: f.own, isNews: isNews}, slots: map[int]arrivals{}, claims: map[merge.Claim]arrivals{}}
	f.db.ok(asDamage(r.row.Decode(bytes.Clone(f.rows.peek(key)))))
	inserts, err := r.row.Inserts(&f.own.archive, r.log)
	f.db.ok(asDamage(err))
	r.inserts = slices.DeleteFunc(inserts, func(insert merge.Insert) bool { return !r.log.Live(insert.Pos) })
	slices.SortFunc(r.inserts, func(a, b merge.Insert) int { return a.Compare(b.Stamp, r.log) })
	deletes, err := r.row.Deletes(&f.own.archive, r.log)
	f.db.ok(asDamage(err))
	r.deletes = inOrderOfArrival(r.live(&r.row, deletes), r.log)
	return r
}

// An arrival is a live write to one slot.
type arrival struct {
	merge.Stamp
	lives op.Lives
	peak  merge.Stamp // the last in the fold's order, of this write and those that arrived before it
}

// arrivals is some writes, by their positions in the log.
type arrivals struct {
	writes []arrival
	since  merge.Stamp // Earlier writes may be missing.
}

func inOrderOfArrival(writes []arrival, log merge.Log) arrivals {
	slices.SortFunc(writes, func(a, b arrival) int { return cmp.Or(cmp.Compare(a.Pos, b.Pos), cmp.Compare(a.Place, b.Place)) })
	var peak merge.Stamp
	for i := range writes {
		if writes[i].After(peak, log) {
			peak = writes[i].Stamp
		}
		writes[i].peak = peak
	}
	return arrivals{writes: writes}
}

// after gives the writes from the first that follows a stamp in the fold's order.
func (a arrivals) after(stamp merge.Stamp, log merge.Log) []arrival {
	return a.writes[sort.Search(len(a.writes), func(i int) bool { return a.writes[i].peak.After(stamp, log) }):]
}

func (r *contestedRow) live(of *merge.Row, entries []merge.Entry) (writes []arrival) {
	for _, e := range entries {
		if r.log.Live(e.Pos) && (e.Effect != merge.Recount || r.log.Counts(e.Pos, e.Slot)) {
			writes = append(writes, arrival{Stamp: e.Stamp, lives: of.LivesOf(e)})
		}
	}
	return writes
}

// writesTo lists at least those writes that can replace an item and follow a stamp.
func (r *contestedRow) writesTo(it merge.Item, since merge.Stamp) arrivals {
	if known, found := r.slots[it.Slot]; found && !known.since.After(since, r.log) {
		return known
	}
	f, effect := r.source.fold, merge.Recount
	if it.Effect == merge.Set {
		effect = merge.Set
	}
	entries, err := r.row.EntriesSince(since, &f.own.archive, r.log, it.Slot, effect)
	f.db.ok(asDamage(err))
	writes := r.live(&r.row, entries)
	for _, insert := range r.inserts {
		// Such an insert resets the columns that its writer had not heard of. If the insert sets the slot, it is listed twice.
		if effect == merge.Set && it.Slot != merge.Existence && !insert.IsModest && insert.After(since, r.log) {
			writes = append(writes, arrival{Stamp: insert.Stamp, lives: insert.Lives})
		}
	}
	found := inOrderOfArrival(writes, r.log)
	found.since = since
	r.slots[it.Slot] = found
	return found
}

// claimsTo lists the writes of a UNIQUE value, to any row.
func (r *contestedRow) claimsTo(claim merge.Claim) arrivals {
	if _, found := r.claims[claim]; !found {
		f, state := r.source.fold, r.source.rowAt(claimKey(claim))
		entries, err := state.Entries(&f.own.archive, r.log, merge.OwnerSlot, merge.Set)
		f.db.ok(asDamage(err))
		r.claims[claim] = inOrderOfArrival(r.live(state, entries), r.log)
	}
	return r.claims[claim]
}

func (r *contestedRow) itemsOf(write merge.Stamp) []merge.Item {
	o, own := r.source.read(write.Pos), r.source.fold.own
	if o == nil {
		return nil
	}
	own.layout = r.table.layout
	return own.bindItems(nil, o, write.Place)
}

// A consultedLog notes which verdicts an answer is read from.
type consultedLog struct {
	merge.Log
	isNews     func(Pos) bool
	hasMetNews bool
	latest     Pos // the last operation that was asked about, since the caller set this
}

func (l *consultedLog) consult(p Pos) bool {
	l.hasMetNews = l.hasMetNews || l.isNews(p)
	l.latest = max(l.latest, p)
	return p < firstProvisional
}

func (l *consultedLog) Live(p Pos) bool { return l.consult(p) && l.Log.Live(p) }

func (l *consultedLog) IsJudgedLive(p Pos) bool { return l.consult(p) && l.Log.IsJudgedLive(p) }

// A logPrefix is the live operations up to a position.
type logPrefix struct {
	log *consultedLog
	end Pos
	// next is the first live operation beyond end that has been asked about, or 0.
	next Pos
}

func (l *logPrefix) Has(p Pos) bool {
	isLive := l.log.IsJudgedLive(p)
	if isLive && p > l.end && (l.next == 0 || p < l.next) {
		l.next = p
	}
	return isLive && p <= l.end
}

// Horizon has a view ask about the later operations too.
func (l *logPrefix) Horizon(string) Pos { return firstProvisional }
