package conflict

import (
	"iter"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A write that is in no row is stranded, unless someone has removed it on purpose, or it awaits a restore where people can see it: in a hidden row.
// To have held the write is not enough for the first: the remover's own tables must have shown it, in a row that the remover took away.

// isStranded is for a write of the finder's row.
func (f *finder) isStranded(w *Write) bool {
	return w.Fate == InNoRow && !w.isAdjustment() && !f.isRemoved(w) && !(w.IsInHiddenRow && f.awaitsRestore(w))
}

// isAdjustment reports whether a write is an update that no person has asked for.
func (w *Write) isAdjustment() bool {
	return w.Tie != nil || w.Verb == op.Update && w.TimeMs+w.Lift == op.AdjustmentTime && len(w.Anchors) > 0
}

func (f *finder) isRemoved(w *Write) bool {
	hasRemoved := func(r *remover) bool { return r.hasRemoved(w) && (f.wasCountedBy == nil || f.wasCountedBy(r)) }
	if f.lastRemover != nil && hasRemoved(f.lastRemover) {
		return true
	}
	if f.above == nil {
		f.above = f.keysAbove(math.MaxInt, cascades)
	}
	for _, above := range f.above {
		for removal := range f.possibleRemovals(above.trail, w) {
			if hasRemoved(f.remover(removal)) {
				f.lastRemover = f.remover(removal)
				return true
			}
		}
	}
	return false
}

func cascades(_ *Write, fk *schema.ForeignKey) bool { return fk.OnDelete == schema.Cascade }

// GroundsOfRemoval yields a row's key and the keys above it, if there are at most so many, and if all the row's writes have been removed
// on purpose. The row then has no conflict until one of those keys is written, a witness comes, or the verdicts or the schema change.
func (s *Scan) GroundsOfRemoval(r *Row, most int) iter.Seq2[schema.TableID, []op.Value] {
	return func(yield func(schema.TableID, []op.Value) bool) {
		f := finder{Scan: s, row: r}
		if slices.ContainsFunc(r.Writes, func(w *Write) bool { return w.Fate != InNoRow }) {
			return
		}
		above := f.keysAbove(most, cascades)
		if len(above) > most || slices.ContainsFunc(r.Writes, func(w *Write) bool { return w.Verb != op.Delete && !f.isRemoved(w) }) {
			return
		}
		for _, key := range above {
			if !yield(key.table.ID, key.key) {
				return
			}
		}
	}
}

// A remover is a live operation that has a delete or a REPLACE, with what its writer's tables showed before and after it.
type remover struct {
	before, after view
	reached       map[*trail]bool // see reaches
}

func (s *Scan) remover(removal *Write) *remover { return s.removerAt(removal.Pos) }

func (s *Scan) removerAt(p bitmap.Pos) *remover {
	if s.removers[p] == nil {
		held := s.source.KnownTo(p)
		s.removers[p] = &remover{
			before:  view{scan: s, catalog: s.source.CatalogBefore(p), held: held},
			after:   view{scan: s, catalog: s.source.CatalogOf(p), held: held, own: p},
			reached: map[*trail]bool{},
		}
		s.size++
	}
	return s.removers[p]
}

func (r *remover) replaces(t *trail) bool {
	return slices.ContainsFunc(r.changesTo(t), func(w *Write) bool { return w.Entry == op.Replace })
}

func (r *remover) hasRemoved(w *Write) bool {
	return (w.Pos == r.after.own || r.before.isInRow(w)) && !r.after.isInRow(w) && r.reaches(r.trail(w.Own.ID, w.Key))
}

// hasCounted reports whether the remover's tables had a write of some row applied where a settlement applies it.
// The view before cannot say, since every application counts there.
func (r *remover) hasCounted(row *Row, w *Write, s *Settlement) bool {
	source := r.before.scan.source
	known := Row{Settlements: slices.DeleteFunc(slices.Clone(row.Settlements), func(other *Settlement) bool { return !r.before.hasOperation(other.Marker.Pos) })}
	chosen := known.applicationOf(source, w)
	if chosen == nil || !slices.Equal(chosen.Application.Key, s.Application.Key) || !source.KnewUpheld(r.after.own, w.Pos) {
		return false
	}
	return slices.Equal(s.Application.Key, w.Key) || !r.before.isInRow(w)
}

func (r *remover) trail(table schema.TableID, key []op.Value) *trail {
	return r.after.scan.trail(r.after.catalog, table, key)
}

// reaches reports whether the operation deletes a row, or sets off a cascade that leads to the row. It goes by what the
// rows showed, and not by their lives. A life under a parent that its row did not show was lost by accident.
func (r *remover) reaches(start *trail) bool {
	below := map[*trail]*trail{start: nil} // the child by which each key was met
	for todo := []*trail{start}; start != nil && len(todo) > 0; todo = todo[1:] {
		t := todo[0]
		isReached := r.reached[t] || slices.ContainsFunc(r.changesTo(t), func(own *Write) bool {
			return own.Verb == op.Delete && !r.isUndone(t, func(w *Write) bool { return w.Entry == op.Replace && w.follows(own) })
		})
		for i := 0; i < len(t.table.ForeignKeys) && !isReached; i++ {
			for _, parent := range r.parentsOf(t, &t.table.ForeignKeys[i]) {
				isReached = isReached || r.replaces(parent)
				if _, isMet := below[parent]; !isMet {
					below[parent], todo = t, append(todo, parent)
				}
			}
		}
		if isReached {
			for ; t != nil; t = below[t] {
				r.reached[t] = true
			}
			return true
		}
	}
	return false
}

func (r *remover) changesTo(t *trail) []*Write { return t.writtenBy(r.after.own) }

// isUndone reports whether a live write that is concurrent with the operation may have saved a row from it.
// People can then have relied on the row since, so the operation does not account for a later loss.
func (r *remover) isUndone(t *trail, saves func(*Write) bool) bool {
	k := r.before.at(t.table.ID, t.key)
	return k != nil && slices.ContainsFunc(t.writes, func(w *Write) bool {
		beginsOwnLife := w.Own.HasLives() && !w.NamesLives()
		if beginsOwnLife || w.Fate == Cancelled || !saves(w) {
			return false
		}
		isOfRow := hasAny(w.Hosts, func(name op.Life) bool { return k.life(name) != nil })
		return isOfRow && !r.after.has(w) && !r.after.scan.source.HasSeen(w.Pos, r.after.own)
	})
}

// parentsOf lists the keys at which a cascading foreign key of a row pointed before the operation, or during it,
// unless a revocation or a concurrent move has taken the row away from there.
func (r *remover) parentsOf(t *trail, fk *schema.ForeignKey) (parents []*trail) {
	if fk.OnDelete != schema.Cascade {
		return nil
	}
	add := func(key []op.Value) {
		leadsAway := func(w *Write) bool {
			_, isSet := w.namedFor(fk)
			return isSet && !slices.Equal(w.parentKey(t.table, fk), key)
		}
		if key != nil && !r.isUndone(t, leadsAway) {
			parents = append(parents, r.trail(fk.Parent, key))
		}
	}
	if k := r.before.at(t.table.ID, t.key); k != nil {
		if i := slices.IndexFunc(k.table.ForeignKeys, func(former schema.ForeignKey) bool { return former.ID == fk.ID }); i >= 0 {
			if key, by := k.pointer(&k.table.ForeignKeys[i]); key != nil && by.Fate != Cancelled {
				add(key)
			}
		}
	}
	for _, w := range r.changesTo(t) {
		add(w.parentKey(t.table, fk))
	}
	return parents
}

// removalsUnseenBy lists the removals that can have taken a stranded write, and that the write had not seen.
func (f *finder) removalsUnseenBy(w *Write) (removals []*Write) {
	if f.hiders == nil {
		f.hiders = f.keysAbove(math.MaxInt, func(w *Write, fk *schema.ForeignKey) bool { return w.Fate == InNoRow && !fk.Nulls() })
	}
	for _, above := range f.hiders {
		isHarmless := func(by *Write) bool { return by.Verb != op.Delete && !above.isCascading }
		removals = append(removals, slices.DeleteFunc(f.unseenBy(w, above.trail), isHarmless)...)
	}
	return removals
}

// A keyAbove is a key whose removal can have taken another's writes with it.
type keyAbove struct {
	*trail
	isCascading bool // a REPLACE of it removes those writes too
}

// keysAbove lists the finder's key, and each key at which a write points from one of those, by a
// foreign key that it follows. That may be one of the present catalog, or of the write's own. It stops once it has more than most.
func (f *finder) keysAbove(most int, follows func(*Write, *schema.ForeignKey) bool) []*keyAbove {
	type name struct {
		table schema.TableID
		key   string
	}
	above := []*keyAbove{{trail: f.trail(f.catalog, f.row.Table.ID, f.row.Key)}}
	known := map[name]*keyAbove{{f.row.Table.ID, encode(f.row.Key)}: above[0]}
	meet := func(w *Write, catalog *schema.Catalog) {
		table := catalog.TableByID(w.Own.ID)
		for i := 0; table != nil && i < len(table.ForeignKeys); i++ {
			fk := &table.ForeignKeys[i]
			key := w.parentKey(table, fk)
			if key == nil || !follows(w, fk) {
				continue
			}
			parent := name{fk.Parent, encode(key)}
			if known[parent] == nil {
				known[parent] = &keyAbove{trail: f.trail(catalog, fk.Parent, key)}
				above = append(above, known[parent])
			}
			known[parent].isCascading = known[parent].isCascading || fk.OnDelete == schema.Cascade
		}
	}
	for i := 0; i < len(above) && len(above) <= most; i++ {
		for _, w := range above[i].writes {
			if meet(w, f.catalog); w.Catalog != f.catalog {
				meet(w, w.Catalog)
			}
		}
	}
	return above
}
