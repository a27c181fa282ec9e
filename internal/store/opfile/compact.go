package opfile

import (
	"bytes"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the compact form, in which an operation refers to what the file has said before.
// The writer and the reader each keep a memory of that, and update it in the same way.

const (
	// remembered bounds each of a memory's lists. It is part of the format.
	remembered = 1 << 17
	// runTag is the first byte of a frame that has compact forms.
	runTag = 1
	// runBytes is the size at which a writer ends such a frame.
	runBytes = 1 << 10
)

// A memory is what compact forms may refer to.
type memory struct {
	count  int     // the operations so far
	ids    []op.ID // of the latest operations, by their numbers modulo remembered
	chains []chain
	hashes []op.ID // the catalogs and the parents that have been spelt out
}

type chainName struct {
	author    op.Key
	partition string
}

// A chain has the seq and the id of its latest operation in the file.
type chain struct {
	chainName
	seq  uint32
	last op.ID
}

// remember appends an item to a list, which starts afresh if it is full.
func remember[T any](list []T, item T) []T { return append(list[:len(list)%remembered], item) }

// add notes the next operation, which is on a remembered chain.
func (m *memory) add(o *op.Op, on *chain) {
	on.seq, on.last = o.Seq, o.ID
	if len(m.ids) < remembered {
		m.ids = append(m.ids, o.ID)
	} else {
		m.ids[m.count%remembered] = o.ID
	}
	m.count++
}

// A compactor writes compact forms. Its maps find things in its memory.
type compactor struct {
	memory
	// numbers goes by the first word of an id. Of two ids with one word, the earlier is spelt out again.
	numbers     map[uint64]int
	chainPlaces map[chainName]int
	hashPlaces  map[op.ID]int

	// These are scratch space.
	distances []int
	far       []op.ID
}

func newCompactor() *compactor {
	return &compactor{numbers: map[uint64]int{}, chainPlaces: map[chainName]int{}, hashPlaces: map[op.ID]int{}}
}

// append appends an operation's compact form.
func (c *compactor) append(b []byte, o *op.Op) []byte {
	b, on, continues := c.appendChain(b, o)
	b = c.appendHash(codec.AppendInt(b, o.Depth), o.Catalog)

	c.distances, c.far = c.distances[:0], c.far[:0]
	for _, parent := range o.Parents {
		if continues && parent == o.Prev {
			continue
		}
		if number, found := c.numbers[parent.Word()]; found && c.ids[number%remembered] == parent {
			c.distances = append(c.distances, c.count-number)
		} else {
			c.far = append(c.far, parent)
		}
	}
	b = codec.AppendInt(b, len(c.far))
	for _, parent := range c.far {
		b = c.appendHash(b, parent)
	}
	slices.Sort(c.distances)
	b = codec.AppendBytes(appendDistances(b, c.distances), o.Rest())

	if oldest := c.count - remembered; oldest >= 0 {
		delete(c.numbers, c.ids[oldest%remembered].Word())
	}
	c.numbers[o.ID.Word()] = c.count
	c.add(o, on)
	return b
}

// appendChain appends an operation's chain and seq. It reports whether the operation's prev is the chain's last.
func (c *compactor) appendChain(b []byte, o *op.Op) (_ []byte, on *chain, continues bool) {
	name := chainName{o.Author, o.Partition}
	place, known := c.chainPlaces[name]
	if !known {
		c.chains = remember(c.chains, chain{chainName: name})
		notePlace(c.chainPlaces, name, len(c.chains)-1)
		b = codec.AppendBytes(append(append(b, 0), o.Author[:]...), o.Partition)
		return codec.AppendInt(b, o.Seq), &c.chains[len(c.chains)-1], false
	}
	on = &c.chains[place]
	if o.Prev == on.last && o.Seq == on.seq+1 {
		return codec.AppendInt(b, 2*place+1), on, true
	}
	return codec.AppendInt(codec.AppendInt(b, 2*place+2), o.Seq), on, false
}

func (c *compactor) appendHash(b []byte, hash op.ID) []byte {
	if place, known := c.hashPlaces[hash]; known {
		return codec.AppendInt(b, place+1)
	}
	c.hashes = remember(c.hashes, hash)
	notePlace(c.hashPlaces, hash, len(c.hashes)-1)
	return append(append(b, 0), hash[:]...)
}

// notePlace follows a call of remember.
func notePlace[K comparable](places map[K]int, key K, place int) {
	if place == 0 {
		clear(places)
	}
	places[key] = place
}

// An expander reads compact forms.
type expander struct {
	memory
	parents []op.ID // scratch space
}

// read reads one compact form. The result shares no memory with r.
func (e *expander) read(r *codec.Reader, db op.ID) (*op.Op, error) {
	on, seq, continues := e.readChain(r)
	header := op.Header{Author: on.author, Partition: on.partition, Seq: seq}
	header.Depth = uint32(r.AtMost(math.MaxUint32, "a depth"))
	header.Catalog = e.readHash(r)

	e.parents = e.parents[:0]
	if continues {
		e.parents = append(e.parents, on.last)
	}
	for range r.Count(limit.Parents, 1, "the number of far parents") {
		e.parents = append(e.parents, e.readHash(r))
	}
	readDistances(r, len(e.ids), func(distance int) {
		e.parents = append(e.parents, e.ids[(e.count-distance)%remembered])
	})
	rest := r.Bytes(limit.OpBytes, "the length of an operation's rest")
	if r.Err() != nil {
		return nil, r.Err()
	}

	if len(e.parents) > 0 { // Only the genesis has no parents, and its header names no database.
		header.DB = db
	}
	o, err := op.Assemble(header, op.AppendSorted(nil, e.parents), bytes.Clone(rest))
	if err == nil {
		e.add(o, on)
	}
	return o, err
}

func (e *expander) readChain(r *codec.Reader) (on *chain, seq uint32, continues bool) {
	code := r.AtMost(2*uint64(len(e.chains)), "a chain's code")
	if code == 0 {
		var name chainName
		r.Fill(name.author[:])
		name.partition = string(r.Bytes(limit.NameBytes, "a partition's length"))
		e.chains = remember(e.chains, chain{chainName: name})
		on = &e.chains[len(e.chains)-1]
	} else {
		on = &e.chains[(code-1)/2]
	}
	if code%2 == 1 {
		return on, on.seq + 1, true
	}
	return on, uint32(r.AtMost(math.MaxUint32, "a seq")), false
}

func (e *expander) readHash(r *codec.Reader) (hash op.ID) {
	if code := r.AtMost(uint64(len(e.hashes)), "a hash's code"); code > 0 {
		return e.hashes[code-1]
	}
	r.Fill(hash[:])
	e.hashes = remember(e.hashes, hash)
	return hash
}

// appendDistances gives each of some ascending distances by how many it skips, in digits of half
// a byte. A digit has three bits of the number, and a fourth that says whether another follows.
func appendDistances(b []byte, distances []int) []byte {
	b = codec.AppendInt(b, len(distances))
	last, isHalfFull := 0, false
	for _, distance := range distances {
		for skipped, more := distance-last-1, true; more; skipped >>= 3 {
			digit := byte(skipped & 7)
			if more = skipped > 7; more {
				digit |= 8
			}
			if isHalfFull {
				b[len(b)-1] |= digit << 4
			} else {
				b = append(b, digit)
			}
			isHalfFull = !isHalfFull
		}
		last = distance
	}
	return b
}

// readDistances calls found with each distance. It fails r at one that is beyond furthest.
func readDistances(r *codec.Reader, furthest int, found func(distance int)) {
	distance, isHalfRead := 0, false
	var digits byte
	for range r.AtMost(limit.Parents, "the number of near parents") {
		distance++
		for weight, more := 1, true; more; weight <<= 3 {
			if digits >>= 4; !isHalfRead {
				digits = r.Byte()
			}
			isHalfRead, more = !isHalfRead, digits&8 != 0
			distance += weight * int(digits&7)
			if distance > furthest || weight > furthest {
				r.Failf("a parent is further back than the file remembers")
				return
			}
		}
		found(distance)
	}
}
