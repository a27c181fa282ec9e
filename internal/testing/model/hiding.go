package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// decideWhatShows starts from the lives that exist, pass their filters and keep their values, and takes
// away those with a reference that does not hold, until there is none. The restored lives show regardless.
func (db *database) decideWhatShows(restored map[*life]bool) {
	var lives []*life
	for _, rows := range db.rows {
		for _, r := range rows {
			lives = append(lives, r.lives...)
		}
	}
	for _, l := range lives {
		l.shows = restored[l] || l.exists && !l.isParted && !db.hidesItself(l)
	}
	for again := true; again; {
		again = false
		for _, l := range lives {
			hides := func(fk schema.ForeignKey) bool {
				return fk.OnDelete != schema.SetNull && !l.isExcused(fk.Columns) && db.isBroken(l, fk)
			}
			if l.shows && !restored[l] && (slices.ContainsFunc(l.row.table.ForeignKeys, hides) || db.hasLostExcuse(l) || l.hasLostLeaders()) {
				l.shows, again = false, true
			}
		}
	}
}

// hidesItself holds if a life that is not parted fails a filter, or has lost a value for which no foreign key gives way.
func (db *database) hidesItself(l *life) bool {
	fails := func(f schema.Filter) bool { return !f.Admits(l.values) && !l.yields(f.Columns) }
	return !l.isParted && (slices.ContainsFunc(l.row.table.Filters, fails) || slices.Contains(db.lost(l), nil))
}

// hasLostExcuse holds if a life fails a filter or has lost a value, and yields there to no life that shows.
func (db *database) hasLostExcuse(l *life) bool {
	t := l.row.table
	fails := func(f schema.Filter) bool { return !f.Admits(l.values) && !l.isExcused(f.Columns) }
	return slices.ContainsFunc(t.Filters, fails) || slices.ContainsFunc(t.Uniques, func(u schema.Unique) bool {
		value, has := u.Value(nil, l.values)
		return has && l.yields(u.Columns) && !t.GivesWay(&u) && !db.keeps(l, u.ID, string(value)) && !l.isExcused(u.Columns)
	})
}

// claims reports whether a write claims a value of the UNIQUE constraint with that id.
func (s share) claims(id [16]byte, value string) bool {
	written := initialValues(s.table(), s.Key)
	for _, set := range s.Sets {
		written[set.Column] = set.Value
	}
	return slices.ContainsFunc(s.table().Uniques, func(u schema.Unique) bool {
		claimed, has := u.Value(nil, written)
		return u.ID == id && has && string(claimed) == value && s.setsAny(u.Columns)
	})
}

// keeps holds if a claim of the life's own follows every claim that another row has made on a value.
func (db *database) keeps(l *life, id [16]byte, value string) bool {
	var rivals []write
	for _, other := range db.rows[l.row.table.ID] {
		for _, w := range other.writes {
			if other != l.row && (share{write: w}).claims(id, value) {
				rivals = append(rivals, w)
			}
		}
	}
	return slices.ContainsFunc(l.shares, func(own share) bool {
		isLater := func(rival write) bool { return compareDepths(rival, own.write) > 0 }
		return own.claims(id, value) && !slices.ContainsFunc(rivals, isLater)
	})
}

// lost lists, for each UNIQUE value that a life has and does not keep, the SET NULL foreign key
// among that constraint's columns, or nil if there is none.
func (db *database) lost(l *life) (givesWay []*schema.ForeignKey) {
	t := l.row.table
	for _, u := range t.Uniques {
		value, has := u.Value(nil, l.values)
		if !has || db.keeps(l, u.ID, string(value)) {
			continue
		}
		var among *schema.ForeignKey
		for _, fk := range t.ForeignKeys {
			if fk.OnDelete == schema.SetNull && slices.ContainsFunc(fk.Columns, func(c int) bool { return slices.Contains(u.Columns, c) }) {
				among = &fk
			}
		}
		if among != nil || !l.yields(u.Columns) {
			givesWay = append(givesWay, among)
		}
	}
	return givesWay
}

// parentOf is the row that some values point at, which is nil if nobody has written it.
func (db *database) parentOf(fk schema.ForeignKey, values []op.Value) (parent *row, isReference bool) {
	var key []op.Value
	for _, column := range fk.Columns {
		key = append(key, values[column])
	}
	return db.rows[fk.Parent][spell(key)], !slices.Contains(key, op.Value{})
}

func cascades(fk schema.ForeignKey) bool {
	return fk.OnDelete == schema.Cascade || fk.OnDelete == schema.SetNull
}

// isBroken holds if a foreign key of a life is a reference, and does not hold.
func (db *database) isBroken(l *life, fk schema.ForeignKey) bool {
	parent, isReference := db.parentOf(fk, l.values)
	if !isReference || parent == nil {
		return isReference
	}
	named := l.named[fk.ID]
	isNamedInsert := func(s share) bool { return s.Verb == op.Insert && slices.ContainsFunc(named, s.isCoveredBy) }
	judges := slices.DeleteFunc(slices.Clone(parent.lives), func(p *life) bool { return !slices.ContainsFunc(p.shares, isNamedInsert) })
	if len(judges) == 0 {
		judges, named = parent.lives, []op.Seen{lastResorts(named)}
	}
	return !slices.ContainsFunc(judges, func(p *life) bool { return p.shows && db.admits(p, named, cascades(fk)) })
}

// admits reports whether a reference holds by a life that shows.
func (db *database) admits(parent *life, named []op.Seen, cascades bool) bool {
	replaces := func(s share) bool { return cascades && s.Entry == op.Replace }
	if !parent.isReused() && !slices.ContainsFunc(parent.shares, replaces) {
		return true
	}
	var inserts []share // since the last delete
	for _, s := range parent.shares {
		switch s.Verb {
		case op.Insert:
			inserts = append(inserts, s)
		case op.Delete:
			inserts = nil
		}
	}
	for i, insert := range inserts {
		isReplaced := slices.ContainsFunc(inserts, func(by share) bool { return replaces(by) && insert.isCoveredBy(by.Ends) })
		stands := i == len(inserts)-1 || !isReplaced && !parent.hasEnded(insert.write)
		if stands && slices.ContainsFunc(named, insert.isCoveredBy) {
			return true
		}
	}
	return false
}

// readsNull holds for a column of a life if its reference is broken or gives way.
func (db *database) readsNull(l *life, column int) bool {
	return slices.ContainsFunc(l.row.table.ForeignKeys, func(fk schema.ForeignKey) bool {
		givesWay := func(lost *schema.ForeignKey) bool { return lost != nil && lost.ID == fk.ID }
		return slices.Contains(fk.Columns, column) && (db.isBroken(l, fk) || slices.ContainsFunc(db.lost(l), givesWay))
	})
}
