package wire

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// A Tag is the first eight bytes of the hash of a chain's author and partition, as a big-endian number.
type Tag uint64

// A name has from MinPrefix to MaxPrefix bytes of its chain's Tag.
const (
	MinPrefix = 3
	MaxPrefix = 8
)

// TagOf is the tag of an author's chain in a partition.
func TagOf(author op.Key, partition string) Tag {
	var buffer [len(author) + limit.NameBytes]byte
	sum := sha256.Sum256(append(append(buffer[:0], author[:]...), partition...))
	return Tag(binary.BigEndian.Uint64(sum[:]))
}

// Prefix is the tag with all but its first length bytes cleared.
func (t Tag) Prefix(length uint8) Tag { return t &^ (math.MaxUint64 >> (8 * length)) }

// A Name stands for an operation in a few bytes. It is unique at its sender, and almost
// always at its receiver.
type Name struct {
	Prefix Tag    // of the chain's tag; the bytes after Length are zero
	Seq    uint32 // at least 1
	Length uint8  // from MinPrefix to MaxPrefix
	ID     *op.ID // set if the sender knows that the other fields are not enough
}

// Fits reports whether the chain with that tag could be the one that is named.
func (n Name) Fits(t Tag) bool { return t.Prefix(n.Length) == n.Prefix }

// AsID is the name's id, or else a short id that stands for the name in the floor.
func (n Name) AsID() op.ID {
	if n.ID != nil {
		return *n.ID
	}
	var short [coverage.ShortBytes]byte
	n.append(short[:0], 0)
	return coverage.ShortID(short)
}

// NameOf is the name that a short id stands for, if the id is one.
func NameOf(id op.ID) (_ Name, isShort bool) {
	if !coverage.IsShort(id) {
		return Name{}, false
	}
	r := codec.NewReader(id[len(id)-coverage.ShortBytes:])
	name, _ := readName(&r, 0)
	return name, r.Err() == nil
}

const (
	flagID       = 0x80
	shortestName = 1 + MinPrefix + 1
)

func (n *Name) append(b []byte, class Class) []byte {
	header := (n.Length-MinPrefix)<<4 | byte(class)
	if n.ID != nil {
		header |= flagID
	}
	b = binary.BigEndian.AppendUint64(append(b, header), uint64(n.Prefix))
	b = codec.AppendInt(b[:len(b)-MaxPrefix+int(n.Length)], n.Seq)
	if n.ID != nil {
		b = append(b, n.ID[:]...)
	}
	return b
}

func readName(r *codec.Reader, most Class) (n Name, class Class) {
	header := r.Byte()
	class = Class(header & 0x0f)
	n.Length = MinPrefix + header>>4&7
	if class > most || n.Length > MaxPrefix {
		r.Failf("a name starts with the byte %#x", header)
		return Name{}, 0
	}
	for i, b := range r.Take(int(n.Length)) {
		n.Prefix |= Tag(b) << (56 - 8*i)
	}
	n.Seq = uint32(atLeastOne(r, r.AtMost(math.MaxUint32, "a seq")))
	if header&flagID != 0 {
		n.ID = new(op.ID)
		r.Fill(n.ID[:])
	}
	return n, class
}

func appendNames(b []byte, names []Name) []byte {
	b = codec.AppendInt(b, len(names))
	for i := range names {
		b = names[i].append(b, 0)
	}
	return b
}

func readNames(r *codec.Reader, spare []Name, most int) []Name {
	names := spare[:0]
	for range r.Count(most, shortestName, "the number of names") {
		name, _ := readName(r, 0)
		names = append(names, name)
	}
	return names
}

// A Class bounds the size of an operation's rest.
type Class uint8

const (
	smallestBound = 128
	largestClass  = 13
)

// ClassOf is the least class that holds a rest of that size.
func ClassOf(size int) Class {
	return Class(min(bits.Len(uint(max(size, 1)-1)/smallestBound), largestClass))
}

// Bytes is the largest size in the class.
func (c Class) Bytes() int { return smallestBound << c }

// An Entry announces an operation.
type Entry struct {
	Name
	Class Class
}

// A Sample names an operation, with enough of its id to tell it from another of that name.
type Sample struct {
	Name
	Check  uint32 // see Salt.Check
	Number uint64 // a gap, a position or a flag, as the message says
}

func appendSamples(b []byte, samples []Sample) []byte {
	b = codec.AppendInt(b, len(samples))
	for _, s := range samples {
		b = s.Name.append(b, 0)
		b = littleEndian.AppendUint32(b, s.Check)
		b = codec.AppendInt(b, s.Number)
	}
	return b
}

func readSamples(r *codec.Reader, most int) []Sample {
	samples := make([]Sample, r.Count(most, shortestName, "the number of samples"))
	for i := range samples {
		samples[i].Name, _ = readName(r, 0)
		samples[i].Check = readUint32(r)
		samples[i].Number = readNumber(r)
	}
	return samples
}

// A Salt keys the hashes of one conversation, so that nobody off the link can craft
// operations whose hashes collide on it.
type Salt [4]uint64

// Hash reduces an id to 64 bits.
func (s *Salt) Hash(id *op.ID) uint64 {
	high, low := bits.Mul64(littleEndian.Uint64(id[0:])^s[0], littleEndian.Uint64(id[8:])^s[1])
	first := high ^ low
	high, low = bits.Mul64(littleEndian.Uint64(id[16:])^s[2], littleEndian.Uint64(id[24:])^s[3])
	return first + (high ^ low)
}

// Check reduces an id to 32 bits, for a Sample.
func (s *Salt) Check(id *op.ID) uint32 { return uint32(s.Hash(id)) }
