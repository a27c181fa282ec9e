package pages

import (
	"context"
	"slices"
	"sync"
)

// Opening a connection and parsing the schema take two milliseconds, and a busy writer's change stream has a short
// question after nearly every save. So a store keeps one connection between such questions. Each checkpoint closes
// that connection, so an idle replica has none.

// A spare holds at most one connection, which is attached to nothing.
type spare struct {
	mu       sync.Mutex
	conn     *Conn
	isClosed bool // The store is, and keeps no more.
}

// swap takes a connection or nil, and returns the connection that is left over, or nil.
func (s *spare) swap(conn *Conn) *Conn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.isClosed {
		s.conn, conn = conn, s.conn
	}
	return conn
}

// replace is swap, and closes what is left over.
func (s *spare) replace(conn *Conn) {
	if left := s.swap(conn); left != nil {
		_ = left.Close() // It has nothing to save.
	}
}

func (s *spare) close() {
	s.mu.Lock()
	left := s.conn
	s.conn, s.isClosed = nil, true
	s.mu.Unlock()
	s.replace(left)
}

// BorrowConn is NewConn, but may give a connection that has been used.
func (s *Store) BorrowConn() (*Conn, error) {
	if conn := s.spare.swap(nil); conn != nil {
		return conn, nil
	}
	return s.NewConn()
}

// ReturnConn takes the place of Close, for a borrowed connection that has met no error and has nothing in its temporary schema.
func (s *Store) ReturnConn(conn *Conn) {
	conn.SetInterrupt(context.Background())
	conn.Detach()
	for _, stmt := range slices.Collect(conn.Stmts()) {
		finalize(stmt)
	}
	s.spare.replace(conn)
}
