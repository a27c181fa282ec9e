package sigbatch

import (
	"encoding/binary"
	"slices"
	"sync"

	fp "github.com/cloudflare/circl/math/fp25519"
)

// A table has the first odd multiples of a point. Compared with a bare point, a table needs fewer
// additions and cheaper ones, which saves a sixth of a signature's cost.
type table [1 << (tableWidth - 2)]unscaled

func newTable(p point) (t table) {
	var multiples [len(t)]addend
	setOddMultiples(multiples[:], p)

	// One inversion serves all the multiples, by Montgomery's trick.
	var productsBefore [len(t)]fp.Elt
	product := one
	for i := range multiples {
		productsBefore[i] = product
		multiply(&product, &product, &multiples[i].twiceZ)
	}
	var inverse, scale fp.Elt
	fp.Inv(&inverse, &product)
	for i, multiple := range slices.Backward(multiples[:]) {
		multiply(&scale, &inverse, &productsBefore[i])
		multiply(&inverse, &inverse, &multiple.twiceZ)
		multiply(&t[i].sumAndDifference[0], &multiple.sumAndDifference[0], &scale)
		multiply(&t[i].sumAndDifference[1], &multiple.sumAndDifference[1], &scale)
		multiply(&t[i].twiceDT, &multiple.twiceDT, &scale)
	}
	return t
}

// A tableCache has tables for the usable keys that sign most often. A key belongs to one set of slots.
// Its score rises with each batch that has it, and falls as other keys miss that set.
type tableCache struct {
	mu   sync.Mutex
	sets [tableSets]tableSet
	// slots has three megabytes, of which only the pages in use take memory.
	slots [tableSets][slotsPerSet]tableSlot
}

const (
	tableSets, slotsPerSet = 256, 8
	// A table costs what it saves in three batches. Keys that take turns with thousands of others never reach worthyScore.
	worthyScore, mostScore = 6, 16
)

// A tableSet says which keys have claimed some slots. A slot may still have the table of an earlier key.
type tableSet struct {
	tags   [slotsPerSet]uint32
	scores [slotsPerSet]uint8
	hand   uint8 // the slot whose score the next miss lowers
}

type tableSlot struct {
	isFilled bool
	key      [32]byte
	table    table
}

// keyTables serves the whole process.
var keyTables tableCache

// count notes that a batch has a key, and returns the key's slot if the key deserves a table.
func (c *tableCache) count(key *[32]byte) *tableSlot {
	set, tag := &c.sets[key[0]], binary.LittleEndian.Uint32(key[1:])
	if at := slices.Index(set.tags[:], tag); at >= 0 {
		set.scores[at] = min(set.scores[at]+1, mostScore)
		if set.scores[at] < worthyScore {
			return nil
		}
		return &c.slots[key[0]][at]
	}
	set.hand = (set.hand + 1) % slotsPerSet
	if set.scores[set.hand] > 1 {
		set.scores[set.hand]--
	} else {
		set.tags[set.hand], set.scores[set.hand] = tag, 1
	}
	return nil
}

// lend gives a sum a signer's table, if there is one. Otherwise it returns the slot to fill, or nil.
func (c *tableCache) lend(s *signer, to *sum) (vacant *tableSlot) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := c.count(&s.encoded)
	if slot == nil || !slot.isFilled || slot.key != s.encoded {
		return slot
	}
	s.multiples = to.keepTable(&slot.table)
	return nil
}

// fill makes the table of a signer whose key has proved usable.
func (c *tableCache) fill(slot *tableSlot, s *signer) {
	filled := tableSlot{isFilled: true, key: s.encoded, table: newTable(s.key.point())}
	c.mu.Lock()
	defer c.mu.Unlock()
	*slot = filled
}
