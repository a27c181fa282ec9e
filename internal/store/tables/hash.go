package tables

import (
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A rowHash is the lattice hash of the rows that show. It collects changes
// until the hash is asked for: by then about half of them have undone each other.
//
// Neither the total nor a pending change is ever overwritten, so a copy keeps its value.
type rowHash struct {
	total   func() *lthash.Sum // nil is zero; another goroutine may still be working it out
	pending []hashChange
}

type hashChange struct {
	row   lthash.Element
	shows bool
}

// element hashes a row with these values, by column. It overwrites *buf.
//
// Tables and columns go in by id, and a column at its default is left out, so
// no schema change alters the hash of a row.
func (t *table) element(values []op.Value, buf *[]byte) lthash.Element {
	b := append(append((*buf)[:0], "tidewatch row\x00"...), t.ID[:]...)
	for _, c := range t.Key {
		b = op.AppendValue(b, values[c])
	}
	for _, c := range t.hashOrder {
		if column := t.Columns[c]; values[c] != column.Default {
			b = op.AppendValue(append(b, column.ID[:]...), values[c])
		}
	}
	*buf = b
	return sha256.Sum256(b)
}

// note records that a row now shows, or no longer does.
func (h *rowHash) note(row lthash.Element, shows bool) {
	if h.pending = append(h.pending, hashChange{row, shows}); len(h.pending) == hashPending {
		if h.total != nil {
			h.total() // one at a time
		}
		full := *h
		*h = rowHash{sync.OnceValue(func() *lthash.Sum { return full.sumIn(hashPending) }), make([]hashChange, 0, hashPending)}
		go h.total()
	}
}

const (
	// hashPending bounds the work of asking for the hash, to a few milliseconds.
	hashPending = 8192
	// hashShare is the fewest changes that repay starting a goroutine.
	hashShare = 512
)

// settle makes the pending changes.
func (h *rowHash) settle() *lthash.Sum {
	*h = hashOf(h.sum())
	return h.total()
}

func hashOf(total *lthash.Sum) rowHash { return rowHash{total: func() *lthash.Sum { return total }} }

// sum is the hash with all changes made. It only reads h.
func (h *rowHash) sum() *lthash.Sum { return h.sumIn(hashShare) }

// sumIn gives each goroutine at least share changes.
func (h *rowHash) sumIn(share int) *lthash.Sum {
	total := new(lthash.Sum)
	if h.total != nil {
		*total = *h.total()
	}
	var mu sync.Mutex
	net := h.net()
	inParallel(len(net), share, func(from, to int) {
		var part lthash.Accumulator
		for _, i := range net[from:to] {
			if c := &h.pending[i]; c.shows {
				part.Add(c.row)
			} else {
				part.Remove(c.row)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		total.Add(&part.Sum)
	})
	return total
}

// net lists the pending changes, less pairs that undo each other, as all but the
// first and last do for a row that is written often. Missing a pair costs only time.
func (h *rowHash) net() []int16 {
	const undone = -1
	net := make([]int16, len(h.pending))
	var last [2 * hashPending]int16 // by a hash of the row; counts from 1
	for i, c := range h.pending {
		slot := &last[int(binary.LittleEndian.Uint16(c.row[:]))%len(last)]
		if j := *slot - 1; j >= 0 && h.pending[j] == (hashChange{c.row, !c.shows}) {
			net[i], net[j], *slot = undone, undone, 0
		} else {
			net[i], *slot = int16(i), int16(i+1)
		}
	}
	return slices.DeleteFunc(net, func(i int16) bool { return i == undone })
}

// inParallel splits 0..n in ranges of at least share, and works on them at once.
func inParallel(n, share int, work func(from, to int)) {
	if n == 0 {
		return
	}
	parts := max(1, min(n/share, runtime.GOMAXPROCS(0), 8))
	var wg sync.WaitGroup
	for i := 1; i < parts; i++ {
		wg.Go(func() { work(n*i/parts, n*(i+1)/parts) })
	}
	work(0, n/parts)
	wg.Wait()
}

func stateHash(catalog, authority [32]byte, rows *lthash.Sum) [32]byte {
	h := sha256.New()
	for _, part := range [][]byte{[]byte("tidewatch state\x00"), catalog[:], authority[:], rows[:]} {
		h.Write(part)
	}
	return [32]byte(h.Sum(nil))
}
