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
	// crowdAuthors is how many authors a period must have for a backlog to be a crowd's,
	// and crowdPace how many more of them must come in each authorSilence for it to last.
	crowdAuthors, crowdPace = 2048, 256
)

// A crowdMeter tells whether a replica is taking the backlog of a crowd. A slow replica admits few authors in a
// second however many there are, so the meter counts them over periods that have enough operations.
type crowdMeter struct {
	// These describe the period that is being counted, which lasts for authorSilence and for 2*crowdAuthors operations at least.
	began   time.Time
	first   Index // of its operations
	authors int   // that have written in it

	authorsBefore int       // those of the period before
	seen          time.Time // when the replica was last behind, as another crowdPace of a crowd's authors had come
}

// observe notes the admission of an operation.
func (m *crowdMeter) observe(now time.Time, w *waiting, isBehind bool) {
	if m.first == 0 || now.Sub(m.began) >= authorSilence && w.index-m.first >= 2*crowdAuthors {
		m.began, m.first, m.authors, m.authorsBefore = now, w.index, 0, m.authors
	}
	if w.prev >= m.first {
		return // Its author has been counted.
	}
	m.authors++
	if isBehind && m.authors%crowdPace == 0 && max(m.authors, m.authorsBefore) > crowdAuthors {
		m.seen = now
	}
}

// skip leaves out a stall, in which the replica could hear of no author.
func (m *crowdMeter) skip(from time.Time, stall time.Duration) {
	if m.isInBacklog(from) {
		m.seen = m.seen.Add(stall)
	}
}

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
