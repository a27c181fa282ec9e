package fetch

import (
	"slices"

	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A sender names all that it tells of: what it has listed by the entries, and its backlog by the heads.

// mostLacking bounds the names that stand for what a link has told of. The latest are kept, which descend from nearly all the others.
const mostLacking = wire.MaxEntries

// OnHeads takes in the names of the heads that the list has yet to reach.
func (l *List) OnHeads(m *wire.Heads) {
	if len(l.unlisted) > mostLacking {
		l.unlisted = slices.Delete(l.unlisted, 0, len(l.unlisted)-mostLacking)
	}
	l.unlisted = append(l.unlisted, m.Names...)
}

// LastLacking is the last name that Lacking would give, at a cost that does not grow with the list.
func (l *List) LastLacking() []wire.Name {
	for _, name := range slices.Backward(l.unlisted) {
		if l.view == nil || l.view.Find(name) == 0 {
			return []wire.Name{name}
		}
		l.unlisted = l.unlisted[:len(l.unlisted)-1]
	}
	for n := l.cells.End(); n > l.head; n-- {
		if l.lacks(n - 1) {
			return []wire.Name{l.cells.At(n - 1).Name}
		}
	}
	return nil
}

// Lacking names the last operation of each chain that the sender has told of and that is not settled here, the latest last.
func (l *List) Lacking() (lacking []wire.Name) {
	if len(l.unlisted) == 0 && l.Drained() {
		return nil
	}
	l.unlisted = slices.DeleteFunc(l.unlisted, func(name wire.Name) bool { return l.view != nil && l.view.Find(name) != 0 })
	seqs := map[wire.Tag]uint32{}
	add := func(name wire.Name) {
		if name.ID != nil || name.Seq > seqs[name.Prefix] {
			lacking, seqs[name.Prefix] = append(lacking, name), name.Seq
		}
	}
	for at := len(l.unlisted) - 1; at >= 0 && len(lacking) < mostLacking; at-- {
		add(l.unlisted[at])
	}
	for n := l.cells.End(); n > l.head && len(lacking) < mostLacking; n-- {
		if l.lacks(n - 1) {
			add(l.cells.At(n - 1).Name)
		}
	}
	slices.Reverse(lacking)
	return lacking
}
