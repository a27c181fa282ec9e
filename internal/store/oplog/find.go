package oplog

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An idIndex finds operations by the first four bytes of their ids, without
// ever writing at a random place: new ones are in memory, until a checkpoint
// seals them in a sorted run.
type idIndex struct {
	young   map[uint32]Pos
	clashes map[op.ID]Pos // young ones whose prefix was taken
	runs    *runSet
	found   []Pos // lately found in the runs, by prefix modulo the length
}

const foundIDs = 1 << 15

func prefixOf(id *op.ID) uint32 { return binary.BigEndian.Uint32(id[:]) }

func (x *idIndex) add(id *op.ID, p Pos) {
	if _, taken := x.young[prefixOf(id)]; taken {
		x.clashes[*id] = p
	} else {
		x.young[prefixOf(id)] = p
	}
}

func (x *idIndex) remove(id op.ID, p Pos) {
	if x.young[prefixOf(&id)] == p {
		delete(x.young, prefixOf(&id))
	}
	delete(x.clashes, id)
}

// forget drops from memory the positions up to sealed, which the runs must hold.
func (x *idIndex) forget(sealed Pos) {
	maps.DeleteFunc(x.young, func(_ uint32, p Pos) bool { return p <= sealed })
	maps.DeleteFunc(x.clashes, func(_ op.ID, p Pos) bool { return p <= sealed })
}

// Find is the position of the operation with that id, or 0. Unless that is
// recent it costs a read for each run, of which there are O(log n): where the
// author and seq are known, Top and At are cheaper.
func (l *Log) Find(id op.ID) Pos {
	x, prefix := &l.ids, prefixOf(&id)
	if p, ok := x.young[prefix]; ok && l.ID(p) == id {
		return p
	}
	if p, ok := x.clashes[id]; ok {
		return p
	}
	if x.found != nil {
		if p := x.found[prefix%foundIDs]; p != 0 && l.ID(p) == id {
			return p
		}
	}
	var found Pos
	l.searchRuns(prefix, prefix, func(p Pos) bool {
		if l.ID(p) != id {
			return true
		}
		if x.found == nil {
			x.found = make([]Pos, foundIDs)
		}
		x.found[prefix%foundIDs], found = p, p
		return false
	})
	return found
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
	var young, found []Pos
	for prefix, p := range l.ids.young {
		if low <= prefix && prefix <= high {
			young = append(young, p)
		}
	}
	young = slices.AppendSeq(young, maps.Values(l.ids.clashes))
	slices.Sort(young)
	consider := func(p Pos) (more bool) {
		if len(found) < prefixMatches && !slices.Contains(found, p) && strings.HasPrefix(l.ID(p).String(), hex) {
			found = append(found, p)
		}
		return len(found) < prefixMatches
	}
	for _, p := range young {
		consider(p)
	}
	l.searchRuns(low, high, consider)
	slices.Sort(found)
	return found
}
