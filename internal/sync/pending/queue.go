package pending

import "tidewatch.example/tidewatch/internal/sync/ring"

// A queue has one link's arrivals that wait to be assembled, roughly in the order of their entries.
// An arrival that is woken or comes late goes first, since all the later entries may descend from it.
// Each of those would otherwise be assembled in vain, and use up the link's turns.
type queue struct {
	// late has the arrivals that were pushed while inOrder began with a later entry.
	late, inOrder ring.Ring[*arrival]
}

func (q *queue) len() int { return q.late.Len() + q.inOrder.Len() }

func (q *queue) push(a *arrival) {
	if q.inOrder.Len() > 0 && a.Number < (*q.inOrder.Front()).Number {
		q.late.Push(a)
	} else {
		q.inOrder.Push(a)
	}
}

// front is the arrival that pop will return. There must be one.
func (q *queue) front() *arrival { return *q.next().Front() }

func (q *queue) pop() *arrival { return q.next().Pop() }

func (q *queue) next() *ring.Ring[*arrival] {
	if q.late.Len() > 0 {
		return &q.late
	}
	return &q.inOrder
}
