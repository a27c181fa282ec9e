package fetch

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A reader's pulls and credit say which entries it holds, and anyone can list an entry by a member's key and a number.
// So an entry that its sender may not read counts as lacking, whatever the reader has, until that sender has brought its signature.

// A Sight is what a sender may learn of the reader's history, if that is not all of it.
type Sight struct {
	// Key is the sender's, whose own operations are no secret from it.
	Key op.Key
	// View has the partitions that the sender may read, each as far as it may.
	View *names.View
	// Until is the last operation that the sender may read. It is zero for a member.
	Until dag.Index
}

// Hides reports whether the sender must not learn that the operation at i is held.
func (l *List) Hides(i dag.Index) bool {
	s := l.Sight
	if s == nil {
		return false
	}
	chain := l.reader.History.Entry(i).Author
	mayRead := s.View.Covers(i, chain) && (s.Until == 0 || i <= s.Until)
	return !mayRead && l.reader.History.KeyOf(chain) != s.Key
}

// mayHide reports whether a name may be, now or later, that of an operation which Hides.
// A member's name of an unknown chain is taken at its word, or a hub that is filled by its phones would fetch everything from each.
func (l *List) mayHide(name wire.Name) bool {
	s := l.Sight
	if s == nil || s.Until != 0 {
		return s != nil
	}
	for chain := range l.view.Matches(name) {
		if !s.View.Covers(^dag.Index(0)>>1, chain) {
			return true
		}
	}
	return false
}

// bindApart is bind for a name that mayHide.
func (l *List) bindApart(name wire.Name) (dag.Index, *missing.Op) {
	if i := l.view.Find(name); i != 0 && !l.Hides(i) {
		return i, nil
	}
	o := missing.Apart(name)
	o.Listed.Add(l.link)
	return 0, o
}
