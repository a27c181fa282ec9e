package wire

// nibbles reads or writes some bytes four bits at a time, the low half of each byte first.
type nibbles struct {
	bytes []byte
	used  uint   // how many have been read or written
	begun uint64 // the last that was written, if its byte has room for another
}

func (n *nibbles) usedBytes() int { return int(n.used+1) / 2 }

// put writes up to 14 nibbles. It may overwrite the eight bytes that follow those in use.
func (n *nibbles) put(value uint64, count uint) {
	odd := n.used % 2
	value = n.begun | value<<(4*odd)
	littleEndian.PutUint64(n.bytes[n.used/2:], value)
	n.used, n.begun = n.used+count, value>>(4*(odd+count)&56)
}

// peek returns at least the next 15 nibbles, with zeros for those beyond the end.
func (n *nibbles) peek() uint64 {
	var next [8]byte
	if at := int(n.used / 2); at+8 <= len(n.bytes) {
		next = [8]byte(n.bytes[at:])
	} else if at < len(n.bytes) {
		copy(next[:], n.bytes[at:])
	}
	return littleEndian.Uint64(next[:]) >> (n.used % 2 * 4)
}

// A count has three bits in each nibble, the lowest first. The fourth bit says that another nibble follows.
const mostCountNibbles = 5

func (n *nibbles) putCount(count uint64) {
	for ; count >= 8; count /= 8 {
		n.put(count%8|8, 1)
	}
	n.put(count, 1)
}

func (n *nibbles) takeCount() (count uint64) {
	for place := range mostCountNibbles {
		nibble := n.peek()
		n.used++
		count |= nibble % 8 << (3 * place)
		if nibble&8 == 0 {
			break
		}
	}
	return count
}

// maskOf has bit n set if nibble n of a number is not zero, for its lowest four nibbles.
func maskOf(x uint64) uint64 {
	const lowBits, topBits, gather = 0x7777, 0x8888, 0b1_001_001_001
	return (x&lowBits + lowBits | x) & topBits * gather >> 12 % 16
}

// A spread moves the nibbles that a mask names between their own places and their packed places.
// A loop over those would end at a branch that the processor cannot predict.
type spread struct {
	moved [4]uint64 // the nibbles that lie 0, 1, 2 and 3 places above their packed places
	count uint
}

// spreads has the spread of each mask.
var spreads = func() (all [16]spread) {
	for mask := range all {
		for place := range uint(4) {
			if s := &all[mask]; mask>>place&1 != 0 {
				s.moved[place-s.count] |= 0xf << (4 * place)
				s.count++
			}
		}
	}
	return all
}()

func (s *spread) pack(x uint64) uint64 {
	return x&s.moved[0] | x&s.moved[1]>>4 | x&s.moved[2]>>8 | x&s.moved[3]>>12
}

func (s *spread) unpack(x uint64) uint64 {
	return x&s.moved[0] | x<<4&s.moved[1] | x<<8&s.moved[2] | x<<12&s.moved[3]
}
