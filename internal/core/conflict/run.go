package conflict

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A run is some removals of one key, each of which has seen the one before. So what one has seen, all the later ones have.
type run struct {
	catalog  *schema.Catalog // of each one's past
	removals []*Write
	places   []int // of each one in trail.removals
}

// runsOf divides a key's removals into runs. There are about as many as there were devices apart at one time.
func (s *Scan) runsOf(t *trail) []*run {
	const mostTried = 8 // of the runs that were last extended
	if t.runs != nil {
		return t.runs
	}
	places := make([]int, len(t.removals))
	for place := range places {
		places[place] = place
	}
	slices.SortFunc(places, func(a, b int) int { return compareArrivals(t.removals[a], t.removals[b]) })
	for _, place := range places {
		removal := t.removals[place]
		joined := &run{catalog: s.source.CatalogBefore(removal.Pos)}
		for i := len(t.runs) - 1; i >= max(0, len(t.runs)-mostTried); i-- {
			if r := t.runs[i]; r.catalog == joined.catalog && s.source.HasSeen(removal.Pos, r.removals[len(r.removals)-1].Pos) {
				joined, t.runs = r, slices.Delete(t.runs, i, i+1)
				break
			}
		}
		joined.removals, joined.places = append(joined.removals, removal), append(joined.places, place)
		t.runs = append(t.runs, joined)
	}
	return t.runs
}

func compareArrivals(a, b *Write) int {
	return cmp.Or(cmp.Compare(a.Pos, b.Pos), cmp.Compare(a.ID.Place, b.ID.Place))
}

// countBefore is how many of the removals are before a position.
func (r *run) countBefore(p bitmap.Pos) int {
	return sort.Search(len(r.removals), func(i int) bool { return r.removals[i].Pos >= p })
}

// possibleRemovals yields at least those removals of a key whose writers' tables showed a write, and those of the write's own operation.
func (s *Scan) possibleRemovals(t *trail, w *Write) iter.Seq[*Write] {
	return func(yield func(*Write) bool) {
		for _, r := range s.runsOf(t) {
			rest := r.removals
			if rest[0].Partition == w.Partition {
				rest = rest[r.countBefore(w.Pos):]
			}
			if len(rest) == 0 {
				continue
			}
			end := s.endOfWrite(r.catalog, w)
			for _, removal := range rest {
				if removal.Pos != w.Pos && s.isPast(end, removal) {
					break
				}
				if !yield(removal) {
					return
				}
			}
		}
	}
}

// unseenBy lists the removals of a key that a write had not seen, the last first.
func (f *finder) unseenBy(w *Write, t *trail) []*Write {
	unseen := make([]*Write, len(t.removals))
	for _, r := range f.runsOf(t) {
		for i := len(r.removals) - 1; i >= 0 && !f.hasSeen(w, r.removals[i]); i-- {
			unseen[len(unseen)-1-r.places[i]] = r.removals[i]
		}
	}
	return slices.DeleteFunc(unseen, func(removal *Write) bool { return removal == nil })
}
