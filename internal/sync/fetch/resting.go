package fetch

import "slices"

// A hub has thousands of links, nearly all of which have listed nothing that it lacks. The Reader passes over those that rest.

// IsIdle reports whether the List has nothing to ask for, and is owed nothing. It stays so until more entries come.
func (l *List) IsIdle() bool {
	return l.view != nil && l.Drained() && l.pipeline.owed.Len() == 0 && !l.choked
}

// Rest is for a List that is idle, or that must wait for its turn to ask. PassOverResting must follow, before any other call.
// The List forgets its rate, which only the Reader's total goes on counting.
func (l *List) Rest() {
	r := l.reader
	r.rested.ops += l.rate.ops
	r.rested.bytes += l.rate.bytes
	l.rate, l.isResting = rate{}, true
}

// PassOverResting has the Reader look no more at the lists that rest.
func (r *Reader) PassOverResting() {
	r.lists = slices.DeleteFunc(r.lists, func(l *List) bool { return l.isResting })
}

// Wake must come before the List is given anything.
func (l *List) Wake() {
	if l.isResting {
		l.isResting, l.reader.lists = false, append(l.reader.lists, l)
	}
}
