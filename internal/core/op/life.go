package op

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Life names one row among those that a key has had. An insert begins a life, which takes the name of that change.
type Life uint64

// OldLife is the life of every change that was signed under rules 1.
const OldLife Life = 0

const lifeBytes = 8

// LifeOf is the name of the change at a place in an operation.
func LifeOf(id ID, place int) Life {
	b := append(append(make([]byte, 0, 64), "tidewatch life\x00"...), id[:]...)
	sum := sha256.Sum256(binary.BigEndian.AppendUint32(b, uint32(place)))
	return Life(binary.BigEndian.Uint64(sum[:]))
}

// Lives is a set of lives. It is kept as it is encoded: ascending names of one size.
type Lives string

// MakeLives puts names in order, and leaves out repeats.
func MakeLives(names ...Life) Lives {
	if len(names) > 1 {
		names = slices.Compact(slices.Sorted(slices.Values(names)))
	}
	b := make([]byte, 0, 4*lifeBytes)
	for _, name := range names {
		b = binary.BigEndian.AppendUint64(b, uint64(name))
	}
	return Lives(b)
}

// Len is the number of lives.
func (l Lives) Len() int { return len(l) / lifeBytes }

// At is the life at a place in the set.
func (l Lives) At(i int) Life {
	return Life(binary.BigEndian.Uint64([]byte(l[i*lifeBytes : (i+1)*lifeBytes])))
}

// All yields the lives in ascending order.
func (l Lives) All() iter.Seq[Life] {
	return func(yield func(Life) bool) {
		for i := 0; i < l.Len() && yield(l.At(i)); i++ {
		}
	}
}

// Has reports whether a life is in the set.
func (l Lives) Has(name Life) bool {
	i := sort.Search(l.Len(), func(i int) bool { return l.At(i) >= name })
	return i < l.Len() && l.At(i) == name
}

// Meets reports whether two sets have a life in common.
func (l Lives) Meets(other Lives) bool {
	for name := range l.All() {
		if other.Has(name) {
			return true
		}
	}
	return false
}

// NamesLives reports whether the change names any life, by its name or by its place.
func (c *Change) NamesLives() bool { return c.Lives != "" || c.OwnLife != 0 }

func (c *Change) appendLives(b []byte) []byte {
	if c.OwnLife == 0 {
		return append(codec.AppendInt(b, 2*c.Lives.Len()), c.Lives...)
	}
	return append(codec.AppendInt(codec.AppendInt(b, 2*c.Lives.Len()+1), c.OwnLife-1), c.Lives...)
}

// lives reads what appendLives wrote, for the change at a place.
func (d *decoder) lives(place int) (lives Lives, own int) {
	head := int(d.AtMost(2*limit.Lives, "the header of a change's lives"))
	if head == 0 {
		d.Failf("a list of lives is empty")
	}
	if head%2 == 1 {
		own = 1 + int(d.AtMost(limit.Changes, "a life's place"))
	}
	if own > place {
		d.Failf("a change names the place of one that is not earlier")
	}
	return d.names(head / 2), own
}

func (d *decoder) names(count int) Lives { return Lives(d.ascending(count, lifeBytes, "lives")) }
