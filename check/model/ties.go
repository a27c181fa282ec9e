package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/wire"
)

// This file follows "Ties and partings" in docs/protocol/tables.md. partings.go has the rest.

// leaders lists the lives to which a life yields in a constraint on some columns: all of them, and those of each tie that binds.
func (f *fold) leaders(l *life, columns ...int) (all []*life, binding [][]*life) {
	lastSet := func(l *life) (place int) {
		for _, column := range columns {
			place = max(place, l.setAt[column])
		}
		return place
	}
	isRead := func(column uint64) bool { return slices.Contains(columns, int(column)) }
	for _, w := range f.ties {
		if !slices.Contains(w.Tie.Yielding, l.name) || !slices.ContainsFunc(w.Tie.Columns, isRead) {
			continue
		}
		isNoLeader := func(other *life) bool {
			for place := lastSet(l) + 1; place <= lastSet(other) && slices.Contains(w.lives, other.name); place++ {
				later := f.writes[place]
				sets := slices.ContainsFunc(later.Sets, func(set wire.Set) bool { return isRead(set.Column) })
				if later.Depth < w.Depth && (place == lastSet(other) || sets && slices.Contains(later.lives, other.name)) {
					return false
				}
			}
			return true
		}
		if leaders := slices.DeleteFunc(slices.Clone(f.lives), isNoLeader); len(leaders) > 0 {
			if all = append(all, leaders...); w.Tie.Binds {
				binding = append(binding, leaders)
			}
		}
	}
	return all, binding
}

// withoutFollowers takes away each life that yields only to lives which do not show, until there is none.
func withoutFollowers(lives []showing, leaders map[*life][][]*life) []showing {
	areHidden := func(leaders []*life) bool {
		return !slices.ContainsFunc(lives, func(s showing) bool { return slices.Contains(leaders, s.life) })
	}
	for {
		i := slices.IndexFunc(lives, func(s showing) bool { return slices.ContainsFunc(leaders[s.life], areHidden) })
		if i < 0 {
			return lives
		}
		lives = slices.Delete(lives, i, i+1)
	}
}

func isLastResort(dot wire.Dot) bool {
	return dot.Depth > 0 && dot.Tag == [8]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
}

// lastResorts has a dot for anyone in place of each last resort, and no other dot.
func lastResorts(named []wire.Dot) (dots []wire.Dot) {
	for _, dot := range named {
		if isLastResort(dot) {
			dots = append(dots, wire.Dot{Depth: dot.Depth})
		}
	}
	return dots
}
