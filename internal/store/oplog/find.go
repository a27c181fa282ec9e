package oplog

import (
	"encoding/binary"
	"slices"
	"strconv"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An idIndex finds operations by the first four bytes of their ids, without
// ever writing at a random place: new ones are in memory, until a checkpoint
// seals them in a sorted run.
type idIndex struct {
	// mu guards the next three fields against Reader.Find. The log itself reads first and young without it.
	mu sync.Mutex
	// young has a hash of each id from position first on. ByHash finds the places of the first so many.
	// A search adds the others, since most ids are sealed before anybody has looked for any.
	first  Pos
	young  flat.Array[uint32]
	byHash flat.Index

	staged []uint32 // the hashes of the log's last ids, until a search or a commit adds them to young

	runs  *runSet
	found flat.Array[Pos] // lately found in the runs, by prefix modulo the length
}

const foundIDs = 1 << 15

func prefixOf(id *op.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

// stage takes the id at the position after the last.
func (x *idIndex) stage(id *op.ID) { x.staged = append(x.staged, flat.Hash(*id)) }

// flush adds the staged ids, of which the last is at a position.
func (x *idIndex) flush(last Pos) {
	if len(x.staged) == 0 {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.young.Len() == 0 {
		x.first = last + 1 - Pos(len(x.staged))
	}
	for _, hash := range x.staged {
		x.young.Append(hash)
	}
	x.staged = x.staged[:0]
}

func (x *idIndex) removeLast() {
	x.mu.Lock()
	defer x.mu.Unlock()
	last := x.young.Len() - 1
	if last < x.byHash.Len() {
		x.byHash.Remove(x.young.Get(last), last)
	}
	x.young.Truncate(last)
}

// forget drops from memory the positions up to sealed, which the runs must hold.
func (x *idIndex) forget(sealed Pos) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if sealed < x.first {
		return
	}
	old, dropped := x.young, int(sealed+1-x.first)
	x.first, x.young, x.byHash = sealed+1, flat.Array[uint32]{}, flat.Index{}
	for i := dropped; i < old.Len(); i++ {
		x.young.Append(old.Get(i))
	}
}

// Find is the position of the operation with that id, or 0. Unless that is
// recent it costs a read for each run, of which there are O(log n): where the
// author and seq are known, Top and At are cheaper.
func (l *Log) Find(id op.ID) Pos {
	x, prefix := l.ids, prefixOf(&id)
	x.flush(l.len)
	for _, p := range x.youngCandidates(make([]Pos, 0, 2), id) {
		if l.ID(p) == id {
			return p
		}
	}
	slot := int(prefix % foundIDs)
	if x.found.Len() > 0 {
		if p := x.found.Get(slot); p != 0 && l.ID(p) == id {
			return p
		}
	}
	var found Pos
	l.searchRuns(prefix, prefix, func(p Pos) bool {
		if l.ID(p) != id {
			return true
		}
		x.found.Extend(foundIDs)
		x.found.Set(slot, p)
		found = p
		return false
	})
	return found
}

// Find is that of the log, for the operations that the reader holds. It is slower, and safe on any goroutine.
func (r *Reader) Find(id op.ID) (found Pos) {
	isOther := func(p Pos) bool {
		if r.holds(p) && r.ID(p) == id {
			found = p
		}
		return found == 0
	}
	for _, p := range r.ids.youngCandidates(nil, id) {
		if !isOther(p) {
			return found
		}
	}
	// An id leaves memory only once the runs have it, so they are searched last.
	if err := r.ids.runs.search(prefixOf(&id), prefixOf(&id), isOther); err != nil {
		r.fail(err)
	}
	return found
}

// youngCandidates appends the positions of the young ids that have the hash of another.
func (x *idIndex) youngCandidates(positions []Pos, id op.ID) []Pos {
	x.mu.Lock()
	defer x.mu.Unlock()
	for i := x.byHash.Len(); i < x.young.Len(); i++ {
		x.byHash.Add(x.young.Get(i), i)
	}
	for i := range x.byHash.Candidates(flat.Hash(id)) {
		positions = append(positions, x.first+Pos(i))
	}
	return positions
}

func (l *Log) searchRuns(low, high uint32, yield func(Pos) bool) {
	if err := l.ids.runs.search(low, high, yield); err != nil {
		l.fail(err)
	}
}

// prefixMatches is the most that FindPrefix returns.
const prefixMatches = 100

// FindPrefix returns the operations whose ids start with those hex digits,
// ascending. If there are more than 100, it returns some 100 of them.
func (l *Log) FindPrefix(hex string) []Pos {
	hex = strings.ToLower(hex)
	digits := hex[:min(len(hex), 8)]
	start, err := strconv.ParseUint(digits+"00000000"[len(digits):], 16, 32)
	if err != nil {
		return nil
	}
	low, high := uint32(start), uint32(start+1<<(32-4*len(digits))-1)
	l.ids.flush(l.len)
	var found []Pos
	consider := func(p Pos) (more bool) {
		if len(found) < prefixMatches && !slices.Contains(found, p) && strings.HasPrefix(l.ID(p).String(), hex) {
			found = append(found, p)
		}
		return len(found) < prefixMatches
	}
	for p, e := range l.Entries(l.len+1-Pos(l.ids.young.Len()), l.len) {
		if prefix := prefixOf(&e.ID); low <= prefix && prefix <= high {
			consider(p)
		}
	}
	l.searchRuns(low, high, consider)
	slices.Sort(found)
	return found
}
