package history

import "time"

// This file ends the wait of held operations once honest writes have stopped, even if liars write on.
//
// An operation is held back in the hope that a later write will name it (frontier.go). Liars can keep a replica busy
// with writes that name nobody else's. So an author's operations are shown, however many heads that makes, once the
// author has added none for authorSilence. Only a crowd's backlog is held for longer: there, thousands of authors are
// silent at any time, and the writes that name theirs are still to be admitted.

const (
	// authorSilence is how long after an author's last operation all that author's are shown.
	authorSilence = 8 * time.Second
	// crowdAuthors is how many authors a backlog must bring in that time to be a crowd's.
	crowdAuthors = 2048
)

// A crowdMeter tells whether a replica is taking the backlog of a crowd.
type crowdMeter struct {
	// These describe the period that is being counted, which lasts for authorSilence.
	began   time.Time
	first   Index // of its operations
	authors int   // that have written in it

	seen time.Time // when the replica was last behind, with over crowdAuthors in a period
}

// observe notes the admission of an operation.
func (m *crowdMeter) observe(now time.Time, w *waiting, isBehind bool) {
	if now.Sub(m.began) >= authorSilence {
		m.began, m.first, m.authors = now, w.index, 0
	}
	if w.prev >= m.first {
		return // Its author has been counted.
	}
	m.authors++
	if m.authors > crowdAuthors && isBehind {
		m.seen = now
	}
}

// isInBacklog bridges the start of a period, in which the authors have yet to be counted.
func (m *crowdMeter) isInBacklog(now time.Time) bool { return now.Sub(m.seen) < authorSilence }

// chooseSilent chooses the operations of the authors who have fallen silent, and returns their weight. It stops at about most.
func (h *History) chooseSilent(now time.Time, most int) (weight int) {
	if h.crowd.isInBacklog(now) {
		return 0
	}
	for i := range h.window.unstagedAfter(h.window.aged) {
		if weight >= most || now.Sub(h.window.admittedAt(i)) < authorSilence {
			break
		}
		if h.authors.at(h.Entry(i).Author).latest == i {
			weight += h.choose(i)
		}
		h.window.aged = i
	}
	return weight
}
