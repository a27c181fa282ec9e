package sock

import (
	"slices"
	"sync"
)

// A Set is the connections whose timeouts are kept under review. It is safe on any goroutine.
type Set struct {
	mu    sync.Mutex
	conns []*Conn
}

// Add puts in a connection, which stays until it has been closed.
func (s *Set) Add(c *Conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = append(s.conns, c)
}

// ReviewTimeouts tells slow paths and slow readers from dead ones. It must be called more often than deadAfter.
func (s *Set) ReviewTimeouts() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = slices.DeleteFunc(s.conns, func(c *Conn) bool {
		isClosed := c.raw.Control(reviewTimeout) != nil
		return isClosed
	})
}
