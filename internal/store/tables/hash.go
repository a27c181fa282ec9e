package tables

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/turn"
)

// A rowHash is the lattice hash of the rows that show, for each partition. It collects
// changes until the hash is asked for: by then about half of them have undone each other.
//
// Nothing that it points at is ever overwritten, so a copy keeps its value. Only the
// original may be changed.
type rowHash struct {
	total   func() sums // nil is zero; another goroutine may still be working it out
	pending []hashChange

	partitions []string         // by number, in the order in which they first had a row
	numbers    map[string]int32 // the inverse, which only the original may use
}

// sums is immutable, and has each partition's sum by its number. Nil or none is zero.
type sums []*lthash.Sum

type hashChange struct {
	row       lthash.Element
	partition int32
	shows     bool
}

// element hashes a row with these values, by column. It overwrites *buf.
//
// Tables and columns go in by id, and a column at its default is left out, so
// neither adding a column nor renaming anything alters the hash of a row.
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

// partitionOf names the partition of the row with that key.
func (t *table) partitionOf(key []op.Value) string {
	partition, _ := t.PartitionOf(key) // validation has seen to it that there is one
	return partition
}

// number returns a partition's, which is new if need be.
func (h *rowHash) number(partition string) int32 {
	number, known := h.numbers[partition]
	if !known {
		if h.numbers == nil {
			h.numbers = map[string]int32{}
		}
		number = int32(len(h.partitions))
		h.numbers[partition], h.partitions = number, append(h.partitions, partition)
	}
	return number
}

// note records that a row now shows, or no longer does.
func (h *rowHash) note(partition string, row lthash.Element, shows bool) {
	h.pending = append(h.pending, hashChange{row, h.number(partition), shows})
	if len(h.pending) < hashPending {
		return
	}
	if h.total != nil {
		h.total() // one at a time
	}
	full := *h
	h.total = sync.OnceValue(func() sums { return full.sumIn(hashPending) })
	h.pending = make([]hashChange, 0, hashPending)
	go h.total()
}

const (
	// hashPending bounds the work of asking for the hash, to a few milliseconds.
	hashPending = 8192 / turn.Slowness
	// hashShare is the fewest changes that repay starting a goroutine.
	hashShare = 512
)

// settle makes the pending changes.
func (h *rowHash) settle() sums {
	total := h.sums()
	h.total, h.pending = func() sums { return total }, nil
	return total
}

// sums is the hash with all changes made. It only reads h.
func (h *rowHash) sums() sums { return h.sumIn(hashShare) }

// sumIn gives each goroutine at least share changes.
func (h *rowHash) sumIn(share int) sums {
	total := make(sums, len(h.partitions))
	if h.total != nil {
		copy(total, h.total())
	}
	net := h.net()
	if len(h.partitions) > 1 {
		slices.SortFunc(net, func(i, j int16) int { return cmp.Compare(h.pending[i].partition, h.pending[j].partition) })
	}
	var mu sync.Mutex
	inParallel(len(net), share, func(from, to int) {
		var part lthash.Accumulator
		for at := from; at < to; at++ {
			c := &h.pending[net[at]]
			if c.shows {
				part.Add(c.row)
			} else {
				part.Remove(c.row)
			}
			if at+1 == to || h.pending[net[at+1]].partition != c.partition {
				mu.Lock()
				total[c.partition] = sumOf(total[c.partition], &part.Sum)
				mu.Unlock()
				part.Sum = lthash.Sum{}
			}
		}
	})
	return total
}

func sumOf(parts ...*lthash.Sum) *lthash.Sum {
	total := new(lthash.Sum)
	for _, part := range parts {
		if part != nil {
			total.Add(part)
		}
	}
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
		if j := *slot - 1; j >= 0 && h.pending[j] == (hashChange{c.row, c.partition, !c.shows}) {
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
