package merge

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file chooses the lives that an honest change names. No mistake here can split replicas: they only read the names.
//
// A change names the lives that show. But a thief may have put the true life aside, and revived or made another. An
// update must outlast that thief's revocation, so on a key that shows signs of this it also names spare lives.

const mostSpareLives = 16

// Spares says which lives that do not show a change may name.
type Spares uint8

const (
	// NoSpares is for a REPLACE, which would bring them back.
	NoSpares Spares = iota
	// CautiousSpares is none if the key has a hidden life. It is for an update of a constrained cell, which could make
	// that life show. Such an update reaches that life only as an orphan, and a spare could keep it from being one.
	CautiousSpares
	// AllSpares is for any other update.
	AllSpares
)

// A candidate is a life that a change may name, with the insert that began it or, if that is not held, the first to keep it.
type candidate struct {
	name   op.Life
	origin Insert
	turn   int // how many of its author's candidates come before it
}

// LivesToName is the lives that a change to a row which shows should name. See LivesBeyond for those that do not fit.
func (r *Row) LivesToName(spares Spares, a Archive, log AuthorLog) (op.Lives, error) {
	if !r.divided {
		return op.MakeLives(r.first), nil
	}
	inserts, err := r.Inserts(a, log)
	candidates, isPresent := r.candidates(inserts, log)
	var shown, others []candidate
	for _, c := range candidates {
		if r.IsMember(c.name) {
			shown = append(shown, c)
		} else {
			others = append(others, c)
		}
	}
	names := inTurns(shown, limit.Lives, log)
	hasHidden := slices.ContainsFunc(others, func(c candidate) bool { return isPresent[c.name] })
	isDisturbed := hasHidden || isOutOfOrder(shown, others)
	if !isDisturbed || spares == NoSpares || spares == CautiousSpares && hasHidden {
		return op.MakeLives(names...), err
	}
	return op.MakeLives(append(names, inTurns(others, min(mostSpareLives, limit.Lives-len(names)), log)...)...), err
}

// LivesBeyond lists the lives that show and that a change had no room to name, in sets that each fit a further change.
func (r *Row) LivesBeyond(named op.Lives, a Archive, log Log) (sets []op.Lives, _ error) {
	if named.Len() < limit.Lives {
		return nil, nil
	}
	census, err := r.Census(a, log)
	if err != nil {
		return nil, err
	}
	var left []op.Life
	for _, life := range census.Present {
		if r.IsMember(life.Name) && !named.Has(life.Name) {
			left = append(left, life.Name)
		}
	}
	for names := range slices.Chunk(left, limit.Lives) {
		sets = append(sets, op.MakeLives(names...))
	}
	return sets, nil
}

// LeadersToName is those of a row's lives that a tie should name, given the elected slots of its columns.
func LeadersToName(lives []*Life, slots []int, log AuthorLog) op.Lives {
	candidates := make([]candidate, len(lives))
	for i, life := range lives {
		candidates[i] = candidate{name: life.Name, origin: Insert{Stamp: life.lastToSet(slots)}}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return b.origin.Compare(a.origin.Stamp, log) })
	return op.MakeLives(inTurns(candidates, limit.Lives, log)...)
}

// candidates lists the key's lives, cancelled or not, deepest first.
func (r *Row) candidates(inserts []Insert, log AuthorLog) (candidates []candidate, isPresent map[op.Life]bool) {
	slices.SortFunc(inserts, func(a, b Insert) int { return ClaimStamp(a.Stamp).Compare(ClaimStamp(b.Stamp), log) })
	places, isPresent := map[op.Life]int{}, map[op.Life]bool{}
	for _, insert := range inserts {
		if log.Author(insert.Pos) == 0 {
			continue
		}
		for name := range insert.Lives.All() {
			isPresent[name] = isPresent[name] || log.Live(insert.Pos) && insert.After(r.Winner(deletes), log)
			place, isKnown := places[name]
			switch {
			case !isKnown:
				places[name], candidates = len(candidates), append(candidates, candidate{name: name, origin: insert})
			case candidates[place].origin.Keeps && !insert.Keeps:
				candidates[place].origin = insert
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.origin.Depth, a.origin.Depth) })
	return candidates, isPresent
}

// isOutOfOrder reports whether some life that shows may be older than one that does not.
func isOutOfOrder(shown, others []candidate) bool {
	var deepest uint32
	var latest int64
	for _, c := range others {
		deepest, latest = max(deepest, c.origin.Depth), max(latest, c.origin.Time)
	}
	return slices.ContainsFunc(shown, func(c candidate) bool {
		return c.origin.Keeps || c.origin.Depth <= deepest || c.origin.Time < latest
	})
}

// inTurns takes each author's first candidate before anyone's second, so that one author crowds out nobody.
func inTurns(candidates []candidate, most int, log AuthorLog) (names []op.Life) {
	taken := map[uint32]int{}
	for i := range candidates {
		author := log.Author(candidates[i].origin.Pos)
		candidates[i].turn = taken[author]
		taken[author]++
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.turn, b.turn) })
	for _, c := range candidates[:min(most, len(candidates))] {
		names = append(names, c.name)
	}
	return names
}
