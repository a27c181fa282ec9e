package pending

import "slices"

// A hub has thousands of links, nearly all of which have brought nothing. The Pool passes over those that rest.

// IsIdle reports whether the Pool has nothing of the link's. It stays so until the link brings something.
func (s *Source) IsIdle() bool {
	return s.arrivals == 0 && s.aside.Len() == 0 && s.cache.Bytes() == 0 && len(s.spoilt) == 0 && s.Fault == nil
}

// Bytes is the memory of the ancestors that the link has sent.
func (s *Source) Bytes() int { return s.cache.Bytes() }

// Rest is for a Source that is idle, and whose list is. PassOverResting must follow, before any other call.
func (s *Source) Rest() { s.isResting = true }

// PassOverResting has the Pool look no more at the sources that rest.
func (p *Pool) PassOverResting() {
	p.sources = slices.DeleteFunc(p.sources, func(s *Source) bool { return s.isResting })
}

// Wake must come before the Source or its list is given anything.
func (s *Source) Wake() {
	if s.isResting {
		s.isResting, s.pool.sources = false, append(s.pool.sources, s)
	}
}
