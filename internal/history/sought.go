package history

import "tidewatch.example/tidewatch/internal/core/op"

// A sought remembers what the latest searches by id have found, and what they have not.
//
// A replica that is behind has thousands of ids in its floor, and is asked about each again and again, for every link. Each
// search for a missing id reads the disk, so without this memory the further a replica fell behind, the less time it had to catch up.
type sought struct {
	found map[op.ID]Index // zero for an id that is still missing
	// unused counts the operations that have got an Index since the last search.
	unused int
}

const mostSought = 1 << 14

// noteIndexed takes each operation that gets an Index.
func (s *sought) noteIndexed(id *op.ID, i Index) {
	if s.found == nil {
		return
	}
	if _, isSought := s.found[*id]; isSought {
		s.found[*id] = i
	}
	if s.unused++; s.unused > mostSought {
		*s = sought{}
	}
}

// Find is the Index of the operation with that id, or zero. Unless the operation is recent, or has lately been
// sought, this reads the disk several times: where its author and seq are known, At is cheaper.
func (h *History) Find(id op.ID) Index {
	s := &h.sought
	s.unused = 0
	i, isKnown := s.found[id]
	if isKnown {
		return i
	}
	if i = h.window.find(id); i != 0 {
		return i
	}
	if i = h.IndexOf(h.log.Find(id)); h.Err() != nil {
		return i
	}
	if s.found == nil || len(s.found) == mostSought {
		s.found = map[op.ID]Index{}
	}
	s.found[id] = i
	return i
}
