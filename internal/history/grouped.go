package history

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// grouped is what latest has of the ordinary operations in groups. As parents, those of one group differ only in two depths.
type grouped struct {
	places  flat.Ring[groupPlace] // by Index, from the first such operation on
	isUsed  bool
	numbers map[string]uint32 // of the groups, in the present era
	issued  uint32            // in all eras
}

type groupPlace struct {
	group            uint32 // zero unless the operation was ordinary, and in a group
	depth, rootDepth uint32
}

// set takes the last operation, which is ordinary and in a group. The ring keeps so many at most.
func (g *grouped) set(w *waiting, most Index) {
	if !g.isUsed {
		g.places, g.isUsed = flat.NewRing[groupPlace](uint64(w.index), int(most)), true
	}
	number := g.numbers[w.partition()]
	if number == 0 {
		if g.numbers == nil {
			g.numbers = map[string]uint32{}
		}
		g.issued++
		number, g.numbers[w.partition()] = g.issued, g.issued
	}
	*g.places.Reach(uint64(w.index)) = groupPlace{number, w.Depth, w.valid.RootDepth()}
}

// thin leaves out of an operation's parents the ordinary ones of its own group, but for the deepest by each measure.
func (g *grouped) thin(parents []Index, group string) []Index {
	number := g.numbers[group]
	if number == 0 {
		return parents
	}
	var deepest, deepestInRoot Index
	var most groupPlace
	parents = slices.DeleteFunc(parents, func(i Index) bool {
		place := g.places.At(uint64(i))
		if place == nil || place.group != number {
			return false
		}
		if place.depth >= most.depth {
			deepest, most.depth = i, place.depth
		}
		if place.rootDepth >= most.rootDepth {
			deepestInRoot, most.rootDepth = i, place.rootDepth
		}
		return true
	})
	if deepest != 0 {
		parents = append(parents, deepest)
	}
	if deepestInRoot != deepest {
		parents = append(parents, deepestInRoot)
	}
	return parents
}
