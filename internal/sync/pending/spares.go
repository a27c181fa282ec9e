package pending

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/sync/dag"
)

// spares keeps a Pool's things for use again, since garbage costs a microsecond a kilobyte. A backlog
// lets go of thousands at a time, so more are kept until it has ended.
type spares struct {
	arrivals   stack[*arrival]
	parentages stack[parentage]
	batches    stack[*batch]
	backlogAt  time.Time // when a batch was last started; zero if that was long ago
}

const (
	// mostSpares bounds the arrivals and the parentages that are kept. Fewer are kept that have room for over spareParents.
	mostSpares, spareParents = 512, 192
	// A backlog keeps backlogFactor times as many arrivals and parentages, and ends after backlogPause.
	backlogFactor, backlogPause = 8, time.Second
)

func (s *spares) most() int {
	if s.backlogAt.IsZero() {
		return mostSpares
	}
	return backlogFactor * mostSpares
}

// review lets go of everything once a backlog has ended, and reports whether it has done so now.
func (s *spares) review(now time.Time) bool {
	hasEnded := !s.backlogAt.IsZero() && now.Sub(s.backlogAt) > backlogPause
	if hasEnded {
		*s = spares{}
	}
	return hasEnded
}

func (s *spares) putParentage(used parentage) {
	clear(used.unheld)
	clear(used.assumed)
	empty := parentage{used.parents[:0], used.unheld[:0], used.assumed[:0]}
	s.parentages.put(empty, s.most()*spareParents/max(cap(used.parents), spareParents))
}

// newParentage is empty, and has room for so many parents that are held.
func (s *spares) newParentage(count int) parentage {
	spare := s.parentages.take()
	if cap(spare.parents) < count {
		spare.parents = make([]dag.Index, 0, count+count/4)
	}
	return spare
}

type stack[T any] []T

func (s *stack[T]) put(item T, most int) {
	if len(*s) < most {
		*s = append(*s, item)
	}
}

// take returns the zero T if the stack is empty.
func (s *stack[T]) take() (item T) {
	if last := len(*s) - 1; last >= 0 {
		item = (*s)[last]
		*s = slices.Delete(*s, last, last+1)
	}
	return item
}
