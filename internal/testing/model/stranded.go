package model

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// isStranded holds for a person's write that is in no row, unless it was removed on purpose or awaits a restore in a hidden row.
func (db *database) isStranded(r *row, w write) bool {
	return db.isAstray(r, w) && !db.isRemoved(w)
}

// isAstray is isStranded, whether or not the write was removed.
func (db *database) isAstray(r *row, w write) bool {
	return !r.isInRow(w) && !w.isAdjustment() && !(r.isInHiddenRow(w) && db.awaitsRestore(r, w))
}

func (w write) isAdjustment() bool {
	return w.Tie != nil || w.Verb == op.Update && w.by.Time+w.Lift == 0 && len(w.Anchors) > 0
}

func (db *database) isRemoved(w write) bool {
	return slices.ContainsFunc(db.live, func(n *node) bool { return db.hasRemoved(n, w) })
}

// A sight is what an operation knows, and the tables before and after the operation.
type sight struct {
	knows         map[*node]bool
	upholds       func(*node) bool // it holds that operation, and takes it for live or for barred
	before, after *database
}

func (db *database) sightOf(n *node) *sight {
	if db.sights[n] != nil {
		return db.sights[n]
	}
	h, held := db.history, closure(n.parents)
	for _, witness := range db.live {
		isAlike := witness.Body.Kind() == op.KindMerge && witness.Author == n.Author && witness.Time == n.Time
		if !isAlike || n.Partition != schema.Root || witness.Partition == schema.Root {
			continue
		}
		if past := closure(witness.parents); !past[n.ID] {
			maps.DeleteFunc(past, func(id op.ID, _ bool) bool { return h.byID[id].Partition == schema.Root })
			maps.Copy(held, past)
		}
	}
	j := h.judge(barriersOf(h.nodes), db.verdicts.seen)
	j.present, j.barriers = db.verdicts, slices.DeleteFunc(j.barriers, func(b *node) bool { return !held[b.ID] })
	db.sights[n] = &sight{knows: map[*node]bool{}}
	db.sights[n].upholds = func(other *node) bool {
		return held[other.ID] && !slices.ContainsFunc(other.Uses, func(g op.GrantRef) bool { return !j.upholds(g, other) })
	}
	for id := range held {
		db.sights[n].knows[h.byID[id]] = j.live(h.byID[id])
	}
	return db.sights[n]
}

// isBarredInHindsight holds if n is barred now, and one of the judge's barriers bars it alone, with no regard to standbys.
func (j *judge) isBarredInHindsight(n *node) bool {
	return j.present.barred(n) && slices.ContainsFunc(j.barriers, func(v *node) bool {
		return v.version != nil && v.version.IsBarrier() && j.concurrent(v, n) && slices.ContainsFunc(n.Body.(op.Rows), func(ch op.Change) bool {
			return !j.h.catalog(barriersOf([]*node{v, n})).Permits(n.catalog, &ch, n.Author, j.h.held(n))
		})
	})
}

// replay makes the tables of some operations. Every application counts there, unless it can hide.
func (db *database) replay(catalog *schema.Catalog, has func(*node) bool) *database {
	past := &database{catalog: catalog, vain: db.vain}
	past.playAll(slices.DeleteFunc(slices.Clone(db.history.nodes), func(n *node) bool { return !has(n) }))
	return past
}

func (db *database) playAll(live []*node) {
	isLeftOut := func(w write) bool {
		t := db.catalog.TableByID(w.table().ID)
		canHide := func(set op.Set) bool {
			column := t.ColumnByID(w.table().Columns[set.Column].ID)
			return column >= 0 && isConstrained(t, column)
		}
		return t == nil || w.isApplication() && slices.ContainsFunc(w.Sets, canHide)
	}
	db.live = live
	writes, _ := db.writesOf(live)
	db.play(slices.DeleteFunc(writes, isLeftOut))
}

// isInRow is for a write of any view, where it may have another time.
func (db *database) isInRow(w write) bool {
	r := db.rowOf(w)
	return r != nil && slices.ContainsFunc(r.writes, func(own write) bool { return own.by == w.by && own.place == w.place && r.isInRow(own) })
}

// hasRemoved holds if an operation has taken a write out of its writer's tables, along with the write's row.
func (db *database) hasRemoved(n *node, w write) bool {
	isRemoval := func(c op.Change) bool { return c.Verb == op.Delete || c.Entry == op.Replace }
	if !slices.ContainsFunc(op.RowsOf(n.Body), isRemoval) || w.by != n && !db.sightOf(n).knows[w.by] {
		return false
	}
	s := db.sightOf(n)
	if s.before == nil {
		s.before = db.replay(db.history.catalog(barriersOf(n.parents)), func(other *node) bool { return s.knows[other] })
		s.after = db.replay(n.catalog, func(other *node) bool { return s.knows[other] || other == n })
	}
	return (w.by == n || s.before.isInRow(w)) && !s.after.isInRow(w) && db.reaches(n, s.after.rowOf(w), map[*row]bool{})
}

// reaches holds if an operation deletes a row, or sets off a cascade that leads to it.
func (db *database) reaches(n *node, r *row, isMet map[*row]bool) bool {
	if r == nil || isMet[r] {
		return false
	}
	isMet[r] = true
	s := db.sightOf(n)
	own := slices.DeleteFunc(db.presentWrites(r), func(w write) bool { return w.by != n })
	deletes := func(d write) bool {
		return d.Verb == op.Delete && !db.isUndone(n, r, func(w write) bool { return w.Entry == op.Replace && compareWrites(w, d) > 0 })
	}
	return slices.ContainsFunc(own, deletes) || slices.ContainsFunc(r.table.ForeignKeys, func(fk schema.ForeignKey) bool {
		parents := []*row{db.formerParent(s, r, fk)}
		for _, w := range own {
			parents = append(parents, s.after.pointedAt(r, w, fk))
		}
		return fk.OnDelete == schema.Cascade && slices.ContainsFunc(parents, func(parent *row) bool {
			replaces := func(w write) bool { return w.by == n && w.Entry == op.Replace }
			leadsAway := func(w write) bool {
				isSet := func(its schema.ForeignKey) bool { return its.ID == fk.ID && (share{write: w}).setsAny(its.Columns) }
				return slices.ContainsFunc(w.table().ForeignKeys, isSet) && s.after.pointedAt(r, w, fk) != parent
			}
			return parent != nil && !db.isUndone(n, r, leadsAway) && (slices.ContainsFunc(parent.writes, replaces) || db.reaches(n, parent, isMet))
		})
	})
}

// presentWrites lists the live writes to a row of any view. Its table may have been dropped.
func (db *database) presentWrites(r *row) []write {
	return slices.DeleteFunc(slices.Clone(db.writes), func(w write) bool { return w.table().ID != r.table.ID || !slices.Equal(w.Key, r.key) })
}

// isUndone holds if a live write that is concurrent with an operation, to a life that existed before it, may have saved a row.
func (db *database) isUndone(n *node, r *row, saves func(write) bool) bool {
	s := db.sightOf(n)
	former := s.before.rows[r.table.ID][spell(r.key)]
	return former != nil && slices.ContainsFunc(db.presentWrites(r), func(w write) bool {
		isOfRow := slices.ContainsFunc(former.lives, func(l *life) bool { return l.exists && slices.Contains(w.lives(), l.name) })
		return isOfRow && (w.isOfRulesOne() || w.NamesLives()) && saves(w) && !s.knows[w.by] && !closure([]*node{w.by})[n.ID]
	})
}

// formerParent is the row at which another pointed before an operation, by a write that is still live, or nil.
func (db *database) formerParent(s *sight, r *row, fk schema.ForeignKey) (parent *row) {
	former := s.before.rows[r.table.ID][spell(r.key)]
	if former == nil || !former.shows() {
		return nil
	}
	for _, was := range former.table.ForeignKeys {
		values, winners := initialValues(former.table, former.key), []write{}
		for _, column := range was.Columns {
			byWinner := func(a, b *life) int {
				if slices.Contains(former.table.Key, column) { // The last insert sets such a column.
					return compareWrites(a.winners[column], b.winners[column])
				}
				return comparePlaces(a, b, column)
			}
			latest := slices.MaxFunc(former.shownLives(), byWinner)
			values[column], winners = latest.values[column], append(winners, latest.winners[column])
		}
		if was.ID == fk.ID && slices.Contains(db.live, slices.MaxFunc(winners, compareWrites).by) {
			parent, _ = s.after.parentOf(was, values)
		}
	}
	return parent
}

// awaitsRestore holds if a write would be in its row, were the restorable keys restored. That leaves
// out each key whose conflict has a settlement which did not let the write go.
func (db *database) awaitsRestore(r *row, w write) bool {
	restored := map[*life]bool{}
	for _, rows := range db.rows {
		for _, other := range rows {
			if !db.isRestorable(other) {
				continue
			}
			settlement := db.settlementOf(db.lastConstrainedWrite(other))
			for _, l := range other.lives {
				restored[l] = l.exists && db.hidesItself(l) && (settlement == nil || db.letsGo(settlement, other, w))
			}
		}
	}
	if len(restored) == 0 {
		return false
	}
	defer db.decideWhatShows(nil)
	db.decideWhatShows(restored)
	return r.isInRow(w)
}

// letsGo holds if a write rested on a hidden row in the tables of the writer who dismissed that row's conflict.
func (db *database) letsGo(dismissal *node, hidden *row, w write) bool {
	s := db.sightOf(dismissal)
	if s.before == nil {
		s.before = db.replay(dismissal.catalog, func(other *node) bool { return s.knows[other] })
	}
	past := s.before
	isRestoredWithout := func(leftOut *row) bool {
		restored := map[*life]bool{}
		for _, rows := range past.rows {
			for _, r := range rows {
				for _, l := range r.lives {
					restored[l] = r != leftOut && l.exists && past.hidesItself(l)
				}
			}
		}
		past.decideWhatShows(restored)
		return past.isInRow(w)
	}
	return isRestoredWithout(nil) && !isRestoredWithout(past.rows[hidden.table.ID][spell(hidden.key)])
}
