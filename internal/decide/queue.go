package decide

import (
	"cmp"
	"container/list"
	"slices"
)

// A call names a row of the table of calls, within a group.
type call struct{ caller, id string }

// A queue has the calls that are due to be run. One caller's stay in order, and callers take turns, so that a flood from one
// delays each other caller by one call. The zero queue is empty.
type queue struct {
	ranks   map[call]uint32          // the order in which the calls were made
	lines   map[string]*list.Element // by caller; each is in callers
	callers list.List                // of *line, none of which is empty
}

// A line is one caller's calls.
type line struct{ calls []call }

func (q *queue) isEmpty() bool { return len(q.ranks) == 0 }

// add takes a rank that is not zero.
func (q *queue) add(c call, rank uint32) {
	if q.ranks == nil {
		q.ranks, q.lines = map[call]uint32{}, map[string]*list.Element{}
	}
	if q.ranks[c] != 0 {
		return
	}
	q.ranks[c] = rank
	if q.lines[c.caller] == nil {
		q.lines[c.caller] = q.callers.PushBack(&line{})
	}
	l := q.lines[c.caller].Value.(*line)
	place := len(l.calls)
	if place > 0 && q.ranks[l.calls[place-1]] > rank { // The call has been undone, and is live again.
		place, _ = slices.BinarySearchFunc(l.calls, rank, func(each call, rank uint32) int { return cmp.Compare(q.ranks[each], rank) })
	}
	l.calls = slices.Insert(l.calls, place, c)
}

// remove also sends the caller to the back.
func (q *queue) remove(c call) {
	if q.ranks[c] == 0 {
		return
	}
	delete(q.ranks, c)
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
