package oplog

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Foresight is the old entries that judging and appending one operation will
// ask for: usually those of its grant, its prev and that one's jump. Each would cost
// a read, or at best a miss in a large cache, so another goroutine finds them first.
type Foresight [3]cachedEntry

// foreseenAge is how far back an entry may be out of memory by the time it is wanted.
const foreseenAge = 2048

// Foresee is AppendIDs for an operation's saved parents, and also fills in f.
func (r *Reader) Foresee(ids []op.ID, parents []Pos, f *Foresight) []op.ID {
	var spare entry
	ids, free := slices.Grow(ids, len(parents)), f[:]
	keep := func(p Pos, e *entry) {
		if len(free) > 0 && e.Seq != 0 {
			free[0], free = cachedEntry{*e, p}, free[1:]
		}
	}
	for _, p := range parents {
		e := r.entry(p, &spare)
		ids = append(ids, e.ID)
		if r.saved-p < foreseenAge || p > r.saved {
			continue
		}
		keep(p, e)
		if jump := e.jump; len(free) > 0 && !isControl(e.Kind) && jumpLength(e.Seq+1) > 1 {
			keep(jump, r.entry(jump, &spare))
		}
	}
	return ids
}

// Recall keeps f at hand until the next call. Saved entries never change, so this
// changes no answer.
func (l *Log) Recall(f *Foresight) { l.recalled = *f }

// Warm touches what appending each operation will, several at a time, which is
// quicker than one by one. It changes nothing, and its result means nothing.
func (l *Log) Warm(ops []*op.Op) (sum int) {
	authors := make([]Author, 0, 32)
	for _, o := range ops {
		if a, ok := l.AuthorIn(o.Author, o.Partition); ok {
			authors = append(authors, a)
		}
	}
	for _, a := range authors {
		c := &l.chains[a]
		sum += int(c.tips[0] + c.undoneTo)
	}
	for _, o := range ops {
		sum += int(l.ids.young[prefixOf(&o.ID)])
	}
	return sum
}
