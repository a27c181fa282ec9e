package tables

import (
	"crypto/sha256"
	"runtime"
	"sync"

	"tidewatch.example/tidewatch/internal/lthash"
	"tidewatch.example/tidewatch/internal/op"
)

// A rowHash is the lattice hash of the rows that show. It collects changes, so
// that a large batch of them can be expanded on several cores.
type rowHash struct {
	total   lthash.Sum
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
	h.pending = append(h.pending, hashChange{row, shows})
	if len(h.pending) >= 16*hashShare {
		h.sum()
	}
}

// hashShare is the fewest changes that repay starting a goroutine.
const hashShare = 256

// sum is the hash with all changes made.
func (h *rowHash) sum() *lthash.Sum {
	var mu sync.Mutex
	inParallel(len(h.pending), hashShare, func(from, to int) {
		var part lthash.Accumulator
		for _, c := range h.pending[from:to] {
			if c.shows {
				part.Add(c.row)
			} else {
				part.Remove(c.row)
			}
		}
		mu.Lock()
		defer mu.Unlock()
		h.total.Add(&part.Sum)
	})
	h.pending = h.pending[:0]
	return &h.total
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
