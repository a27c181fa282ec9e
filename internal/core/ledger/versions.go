package ledger

// A versionSet is an immutable set of the schema's versions, such as those in an
// operation's past. The zero value is empty.
//
// A ledger numbers the versions in order of arrival, from 0 for the genesis. An operation
// has nearly always seen the first so many and no others. So a set is that count, and a
// bitmap only of what follows the first gap. The numbers are local, and never reach a verdict.
type versionSet struct {
	first int    // Versions 0 to first-1 are present, and the next is not.
	rest  string // Bit i of byte j is version 8*(first/8+j) + i. It is empty unless there is a gap.
}

func (s versionSet) hasGaps() bool { return s.rest != "" }

func (s versionSet) has(number int) bool {
	return number < s.first || s.byteAt(number/8)&(1<<(number%8)) != 0
}

// byteAt is the bits for versions 8i to 8i+7.
func (s versionSet) byteAt(i int) byte {
	switch j := i - s.first/8; {
	case j < 0:
		return 0xff
	case j < len(s.rest):
		return s.rest[j]
	case j == 0:
		return 1<<(s.first%8) - 1
	}
	return 0
}

// bits is the whole set as a bitmap, with room for at least that many bytes.
func (s versionSet) bits(room int) []byte {
	bits := make([]byte, max(room, s.first/8+max(len(s.rest), 1)))
	for i := range bits {
		bits[i] = s.byteAt(i)
	}
	return bits
}

func (s versionSet) union(t versionSet) versionSet {
	if s.first < t.first {
		s, t = t, s
	}
	if !t.hasGaps() || s == t {
		return s
	}
	bits := s.bits(t.first/8 + len(t.rest))
	for i := range bits {
		bits[i] |= t.byteAt(i)
	}
	return versionsFromBits(bits)
}

func (s versionSet) with(number int) versionSet {
	bits := s.bits(number/8 + 1)
	bits[number/8] |= 1 << (number % 8)
	return versionsFromBits(bits)
}

// versionsFromBits gives a set its one spelling, so that == compares sets.
func versionsFromBits(bits []byte) (s versionSet) {
	for len(bits) > 0 && bits[len(bits)-1] == 0 {
		bits = bits[:len(bits)-1]
	}
	for s.first < 8*len(bits) && bits[s.first/8]&(1<<(s.first%8)) != 0 {
		s.first++
	}
	rest := bits[s.first/8:]
	if len(rest) > 1 || len(rest) == 1 && rest[0]>>(s.first%8) != 0 {
		s.rest = string(rest)
	}
	return s
}

func (s versionSet) without(number int) versionSet {
	bits := s.bits(number/8 + 1)
	bits[number/8] &^= 1 << (number % 8)
	return versionsFromBits(bits)
}
