package wire

import (
	"errors"
	"slices"
)

var errCompact = errors.New("the export has a malformed compact form")

// listLength is the most that each list of an export's reader holds, and the greatest distance.
const listLength = 131_072

// A compactReader reads the compact forms of one export file.
type compactReader struct {
	db     ID
	ids    []ID
	chains []Header // each has the seq of the chain's last operation, and that one's id as its Prev
	hashes []ID
}

func (c *compactReader) hash(r *Reader) ID {
	code := r.Uint()
	if code == 0 {
		if len(c.hashes) == listLength {
			c.hashes = nil
		}
		c.hashes = append(c.hashes, r.ID())
		code = uint64(len(c.hashes))
	}
	if code > uint64(len(c.hashes)) {
		r.fail()
		return ID{}
	}
	return c.hashes[code-1]
}

func (c *compactReader) nearParents(r *Reader) (parents []ID) {
	var digits []byte
	var distance uint64
	for count := r.Uint(); uint64(len(parents)) < count && !r.Failed; {
		distance++
		for shift, more := 0, true; more; shift += 3 {
			if len(digits) == 0 {
				b := r.Byte()
				digits = []byte{b % 16, b / 16}
			}
			distance += uint64(digits[0]%8) << shift
			more, digits = digits[0] >= 8, digits[1:]
		}
		if distance == 0 || distance > uint64(min(len(c.ids), listLength)) {
			r.fail()
			return nil
		}
		parents = append(parents, c.ids[uint64(len(c.ids))-distance])
	}
	return parents
}

// next reads a compact form, by way of the full form that it stands for.
func (c *compactReader) next(r *Reader) (*Op, error) {
	code := r.Uint()
	if code == 0 {
		if len(c.chains) == listLength {
			c.chains = nil
		}
		c.chains = append(c.chains, Header{Version: Version, Author: r.ID(), Partition: r.Text()})
		code = 2 * uint64(len(c.chains))
	}
	if code > 2*uint64(len(c.chains)) {
		return nil, errCompact
	}
	chain := &c.chains[(code-1)/2]
	h := *chain
	var parents []ID
	if code%2 == 1 {
		h.Seq, parents = h.Seq+1, []ID{h.Prev}
	} else {
		h.Seq = r.Uint()
	}
	h.Depth, h.Catalog, h.Prev = r.Uint(), c.hash(r), ID{}
	parents = slices.Concat(parents, List(r, func() ID { return c.hash(r) }), c.nearParents(r))
	slices.SortFunc(parents, Compare)
	rest := r.Bytes()
	if place := (&Reader{Rest: rest}).Uint(); h.Seq > 1 && place < uint64(len(parents)) {
		h.Prev = parents[place]
	}
	if len(parents) > 0 {
		h.DB = c.db
	}
	if r.Failed {
		return nil, errCompact
	}
	o, err := Decode(append(h.Bytes().IDs(parents), rest...))
	if err != nil {
		return nil, err
	}
	chain.Seq, chain.Prev = o.Seq, o.ID()
	c.ids = append(c.ids, chain.Prev)
	return o, nil
}
