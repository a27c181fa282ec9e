package decide

import (
	"container/list"
	"slices"
)

// A call names a row of the table of calls, within a group.
type call struct{ caller, id string }

// A queue has the calls that have no decision. One caller's stay in order, and callers take turns, so that a flood from one
// delays each other caller by one call. The zero queue is empty.
type queue struct {
	calls   map[call]bool
	lines   map[string]*list.Element // by caller; each is in callers
	callers list.List                // of *line, none of which is empty
}

// A line is one caller's calls.
type line struct{ calls []call }

func (q *queue) isEmpty() bool { return len(q.calls) == 0 }

func (q *queue) add(c call) {
	if q.calls == nil {
		q.calls, q.lines = map[call]bool{}, map[string]*list.Element{}
	}
	if q.calls[c] {
		return
	}
	q.calls[c] = true
	if q.lines[c.caller] == nil {
		q.lines[c.caller] = q.callers.PushBack(&line{})
	}
	l := q.lines[c.caller].Value.(*line)
	l.calls = append(l.calls, c)
}

// remove also sends the caller to the back.
func (q *queue) remove(c call) {
	if !q.calls[c] {
		return
	}
	delete(q.calls, c)
	place := q.lines[c.caller]
	l := place.Value.(*line)
	i := slices.Index(l.calls, c)
	copy(l.calls[1:], l.calls[:i]) // The call is nearly always the first, so this moves fewer than closing up the rest would.
	l.calls = l.calls[1:]
	q.callers.MoveToBack(place)
	if len(l.calls) == 0 {
		q.callers.Remove(place)
		delete(q.lines, c.caller)
	}
}

// next lists the calls to decide next, in order.
func (q *queue) next(most int) (calls []call) {
	var lines [][]call
	for place := q.callers.Front(); place != nil && len(lines) < most; place = place.Next() {
		lines = append(lines, place.Value.(*line).calls)
	}
	for ; len(lines) > 0 && len(calls) < most; lines = lines[1:] {
		calls = append(calls, lines[0][0])
		if len(lines[0]) > 1 {
			lines = append(lines, lines[0][1:])
		}
	}
	return calls
}
