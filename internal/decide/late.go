package decide

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/decided"
)

// lateWrites watches the writes that were ordinary under their own schema, to a part of a table that is decided now.
//
// Such a write is harmless if the first decision that took the part for decided had seen the write. Otherwise the write is late, and may
// have changed what a caller was told. The zero lateWrites has seen nothing.
type lateWrites struct {
	// found lists the late writes that no term has accepted. A group that has any is unsound.
	found []signed
	// accepted lists those that a forced appointment has followed.
	accepted []signed

	// unguarded has the last writes of each part that no decision has taken for decided yet.
	unguarded map[decided.Part][]signed
	// layouts has the layouts under which the group's decisions were made.
	layouts []*decided.Layout
}

func (l *lateWrites) addWrite(w signed, parts []decided.Part, precedes precedence) {
	for _, part := range parts {
		if slices.ContainsFunc(l.layouts, func(each *decided.Layout) bool { return each.Guards(part) }) {
			l.found = append(l.found, w) // That decision is earlier in the log, so it has not seen the write.
			return
		}
	}
	if l.unguarded == nil {
		l.unguarded = map[decided.Part][]signed{}
	}
	for _, part := range parts {
		isCovered := func(earlier signed) bool { return earlier.signer == w.signer && precedes(earlier.pos, w.pos) }
		l.unguarded[part] = append(slices.DeleteFunc(l.unguarded[part], isCovered), w)
	}
}

func (l *lateWrites) addBlock(b block, own *decided.Layout, precedes precedence) {
	if slices.Contains(l.layouts, own) {
		return
	}
	l.layouts = append(l.layouts, own)
	for part, writes := range l.unguarded {
		if !own.Guards(part) {
			continue
		}
		delete(l.unguarded, part)
		for _, w := range writes {
			if !precedes(w.pos, b.pos) && !slices.Contains(l.found, w) {
				l.found = append(l.found, w)
			}
		}
	}
	slices.SortFunc(l.found, inLogOrder)
}

// addTerm goes by the rule that only a forced appointment begins a term while the group has late writes.
func (l *lateWrites) addTerm(t term, precedes precedence) {
	l.found = slices.DeleteFunc(l.found, func(w signed) bool {
		isAccepted := precedes(w.pos, t.pos)
		if isAccepted {
			l.accepted = append(l.accepted, w)
		}
		return isAccepted
	})
}
