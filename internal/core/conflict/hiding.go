package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file says which lives of a view the constraints hide.

// shows presumes that a life which is being judged shows, since lives in a cycle hold each other up.
// If that turns out to be wrong, whatever was found meanwhile is judged again when it is next asked about.
func (l *life) shows() bool {
	if l.verdict != unjudged {
		l.isLeanedOn = l.isLeanedOn || l.verdict == beingJudged
		return l.verdict != hidden
	}
	v := l.key.view
	before := len(v.presumed)
	l.verdict, v.presumed = beingJudged, append(v.presumed, l)
	found := hidden
	if l.isUpheld() {
		found = shown
	}
	if found == hidden && l.isLeanedOn {
		for _, other := range v.presumed[before:] {
			if other.verdict == shown {
				other.verdict = unjudged
			}
		}
		v.presumed = v.presumed[:before]
	}
	if l.verdict = found; before == 0 {
		v.presumed = nil
	}
	return found == shown
}

func (l *life) isUpheld() bool {
	k := l.key
	if l.isParted() {
		return false
	}
	if l.hidesItself(l.yields) {
		return k.view.restores != nil && k.view.restores(k.trail)
	}
	hides := func(fk schema.ForeignKey) bool { return !fk.Nulls() && l.isBroken(&fk) && !l.isExcused(fk.Columns) }
	return !slices.ContainsFunc(k.table.ForeignKeys, hides) && (len(k.bonds[l.name]) == 0 || !l.hidesItself(l.isExcused) && !l.hasLostLeaders())
}

// hidesItself reports whether the life fails a filter or has lost a value, in a constraint that it is not spared.
func (l *life) hidesItself(isSpared func(columns []int) bool) bool {
	t := l.key.table
	fails := func(f schema.Filter) bool { return !f.Admits(l.values(f.Columns)) && !isSpared(f.Columns) }
	hides := func(u schema.Unique) bool { return !t.GivesWay(&u) && l.hasLost(&u) && !isSpared(u.Columns) }
	return slices.ContainsFunc(t.Filters, fails) || slices.ContainsFunc(t.Uniques, hides)
}

func (l *life) hasLost(u *schema.Unique) bool {
	k := l.key
	claims := k.view.scan.claimsTo(u, l.values(u.Columns))
	if claims == nil {
		return false
	}
	k.restsOn(func() Support { return valueSupport(u, l.values(u.Columns)) })
	for _, claim := range claims.backward(k.horizon) {
		if !k.view.has(claim) {
			continue
		}
		own := k.writtenBy(claim.Pos)
		if i := slices.IndexFunc(own, func(w *Write) bool { return w.ID == claim.ID }); i < 0 || l.takes(own[i], true) {
			return i < 0
		}
	}
	return true
}

func (l *life) isBroken(fk *schema.ForeignKey) bool {
	key := l.pointer(fk)
	if key == nil {
		return false
	}
	l.key.restsOn(func() Support { return RowSupport(fk.Parent, encode(key)) })
	named, _ := l.lastUpdate(func(w *Write) bool {
		_, isSet := w.namedFor(fk)
		return isSet && l.takes(w, true)
	}).namedFor(fk)
	return l.key.view.lacksParent(fk, key, named, func() op.Seen {
		if slices.ContainsFunc(fk.Columns, func(column int) bool { return l.key.table.Columns[column].Cell >= 0 }) {
			return named
		}
		return l.namedByAllInserts(fk)
	})
}

// lacksParent reports whether a reference to a key is broken. Named is what its last write names, and allNamed gives what all its writes that count do.
func (v *view) lacksParent(fk *schema.ForeignKey, key []op.Value, named op.Seen, allNamed func() op.Seen) bool {
	parent := v.at(fk.Parent, key)
	admitsAny := func(named op.Seen) bool {
		return parent.hasLife(func(p *life) bool { return p.hasStanding(named, fk) && p.shows() })
	}
	if exists := parent.hasLife(func(*life) bool { return true }); !exists || admitsAny(named) {
		return !exists
	}
	named = allNamed()
	isNamed := func(insert *Write) bool { return insert.isCoveredBy(named) && parent.view.has(insert) }
	lastResort := named.LastResort()
	adopts := func(p *life) bool {
		return (p.admitsStrays(fk) || lastResort != "" && p.hasStanding(lastResort, fk)) && p.shows()
	}
	return !admitsAny(named) && (!parent.hasLife(adopts) || slices.ContainsFunc(parent.inserts.writes, isNamed))
}

func (l *life) namedByAllInserts(fk *schema.ForeignKey) op.Seen {
	var dots []op.Dot
	for _, insert := range l.inserts.backward(l.key.horizon) {
		if named, _ := insert.namedFor(fk); l.key.view.has(insert) {
			dots = named.AppendDots(dots)
		}
	}
	return op.MakeSeen(dots...)
}

// hasStanding reports whether one of some inserts stands in the life.
func (l *life) hasStanding(named op.Seen, fk *schema.ForeignKey) bool {
	k := l.key
	for _, insert := range l.inserts.backward(k.horizon) {
		if !insert.follows(k.deleted) {
			break
		}
		if insert.isCoveredBy(named) && (insert == l.entered || (fk.Plain() || !l.isReplaced(insert)) && k.view.has(insert) && !l.hasEnded(insert)) {
			return true
		}
	}
	return false
}

func (l *life) isReplaced(insert *Write) bool {
	k := l.key
	for _, by := range l.inserts.backward(k.horizon) {
		if by.Entry == op.Replace && by.follows(k.deleted) && insert.isCoveredBy(by.Ends) && k.view.has(by) {
			return true
		}
	}
	return false
}

func (l *life) admitsStrays(fk *schema.ForeignKey) bool {
	replaces := func(insert *Write) bool { return insert.Entry == op.Replace && l.key.view.has(insert) }
	return !l.isReused() && (fk.Plain() || !slices.ContainsFunc(l.inserts.writes, replaces))
}
