package oplog

import "slices"

// This file keeps the entry of each chain's top in memory. That operation is the prev of the chain's next,
// and among tens of thousands of authors it is mostly too old for the tail. So each write would read the index.

// A tipEntry is an entry with what its successor needs in order to find its own jump.
type tipEntry struct {
	entry
	further [3]Pos // its jump's jump, and so on; zero from where they are not known
}

// knownTop is a chain's top with its entry, which it reads once after each start. The result is
// zero if there is no such chain, and is valid until the next Add.
func (l *Log) knownTop(a Author) *chainTop {
	top := l.chains.top(a)
	if top.pos != 0 && !top.isKnown() {
		top.tip = tipEntry{entry: *l.entry(top.pos, new(entry))}
	}
	return top
}

// EntryOn is Entry, but reads nothing if p is the top of the chain. That may be any chain, or NoAuthor.
func (l *Log) EntryOn(chain Author, p Pos) Entry {
	return l.entryOn(chain, p, new(entry)).Entry
}

func (l *Log) entryOn(chain Author, p Pos, spare *entry) *entry {
	if e := l.inTail(p); e != nil {
		return e
	}
	if l.chains.top(chain).pos == p {
		return &l.knownTop(chain).tip.entry
	}
	return l.entry(p, spare)
}

// A Brief is the part of an Entry that validation needs of each of hundreds of parents.
type Brief struct {
	Author Author
	Depth  uint32
	Mark   Mark
}

// AppendBriefs appends the Brief of each parent of an operation on a chain, faster than EntryOn would.
func (l *Log) AppendBriefs(briefs []Brief, chain Author, parents []Pos) []Brief {
	var spare entry
	from := len(briefs)
	briefs = slices.Grow(briefs, len(parents))[:from+len(parents)]
	for i, p := range parents {
		e := l.inTail(p)
		if e == nil {
			e = l.entryOn(chain, p, &spare)
		}
		// A composite literal would go through the stack, and wait there for each cache miss.
		b := &briefs[from+i]
		b.Author, b.Depth = e.Author, e.Depth
		b.Mark.Flags, b.Mark.Cost, b.Mark.RootDepth = e.Mark.Flags, e.Mark.Cost, e.Mark.RootDepth
	}
	return briefs
}
