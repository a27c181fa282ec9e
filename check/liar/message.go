package liar

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/wire"
)

// The tags of the peer messages.
const (
	tagHello = 1 + iota
	tagPing
	tagPong
	tagFollow
	tagLocate
	tagOpen
	tagTips
	tagCredentials
	tagCredit
	tagPull
	tagPullFull
	tagIdentify
	tagWantAncestors
	tagWantLost
	tagConfirm
)

const (
	tagRefuse = 16 + iota
	tagCheckpoints
	tagStart
	tagAgain
	tagEntries
	tagLevel
	tagCatalog
	tagPush
	tagAnswer
	tagFull
	tagSkip
	tagIDs
	tagAncestors
	tagQuiet
	tagGranted
	tagLost
	tagConfirmed
	tagInsider
	tagProbe
	tagStanding
	tagSigned
	_
	_
	tagDropped
	tagNarrowed
	tagOffer
	tagLacking
	tagRestate
	tagStatement
	tagProgress
	tagStalled
	tagHint
	tagKeepers
	tagInquiry
	tagUnwanted
	tagLastWrites
	tagRoutes
	tagHeads
)

// The protocol's limits.
const (
	wireVersion        = 9
	maxFrame           = 1<<20 + 64<<10
	firstWindow        = 4096
	largestWindow      = 65_536
	firstPushAllowance = 16_384
	entriesPerMessage  = 1024
	maxDistance        = 63_488
	ancestorsBytes     = 256 << 10
	largestSizeClass   = 13
	originSize         = 3
)

// everyPush ends a Credit that asks for every young operation to be pushed.
const everyPush = 128<<8 | 128

// layouts has the fields of each message, a letter for each. Brackets hold the fields of a list's items.
//
//	1 byte   4 u32   8 u64   u uint or int   b bytes   i id   n name or entry   s scope   r routes
var layouts = map[byte]string{
	tagHello:         "b",
	tagPing:          "4",
	tagPong:          "4",
	tagFollow:        "s",
	tagLocate:        "[n4u]",
	tagOpen:          "u",
	tagTips:          "1[n4u]",
	tagCredentials:   "[b]",
	tagCredit:        "uuuuuu",
	tagPull:          "[uu]",
	tagPullFull:      "u",
	tagIdentify:      "uu",
	tagWantAncestors: "[i]u[i]",
	tagRefuse:        "bi",
	tagCheckpoints:   "[n4u]",
	tagStart:         "us[n]b",
	tagAgain:         "",
	tagEntries:       "u[n]8",
	tagLevel:         "",
	tagCatalog:       "i",
	tagPush:          "u1b",
	tagAnswer:        "b",
	tagFull:          "b",
	tagSkip:          "u",
	tagIDs:           "[i]",
	tagAncestors:     "1[b]",
	tagQuiet:         "8",
	tagWantLost:      "[i]",
	tagConfirm:       "b[1ibiuiuiiii]",
	tagLost:          "[b]",
	tagConfirmed:     "u",
	tagInsider:       "i",
	tagGranted:       "[b]",
	tagProbe:         "u",
	tagStanding:      "uuuuuss",
	tagSigned:        "1ibiuiuiiii",
	tagDropped:       "b",
	tagLastWrites:    "b[1ibiuiuiiii]",
	tagNarrowed:      "s",
	tagOffer:         "[i]",
	tagProgress:      "uuuii",
	tagRestate:       "",
	tagStatement:     "[b1[i][i]]",
	tagLacking:       "[i]",
	tagStalled:       "u",
	tagHint:          "i",
	tagKeepers:       "1[i]ii",
	tagInquiry:       "s",
	tagUnwanted:      "u",
	tagRoutes:        "r",
	tagHeads:         "[n]",
}

// wantAncestors asks for an answer of the usual size, and names nothing as held.
func wantAncestors(ids []wire.ID) wire.Buffer {
	return wire.Buffer{tagWantAncestors}.IDs(ids).Uint(0).Count(0)
}

// wantLost asks for operations as a reader does that has lost them to damage.
func wantLost(ids []wire.ID) wire.Buffer { return wire.Buffer{tagWantLost}.IDs(ids) }

// skip passes over the fields of a layout.
func skip(r *wire.Reader, layout string) { walk(r, layout, func(ShortName) {}) }

// A ShortName is a name as a replica sent it, with only the start of its chain's tag. One with no Seq names a whole chain.
type ShortName struct {
	Prefix []byte
	Seq    uint64
}

// walk passes over the fields of a layout, and gives visit each name.
func walk(r *wire.Reader, layout string, visit func(ShortName)) {
	for i := 0; i < len(layout); i++ {
		switch layout[i] {
		case '1', '4', '8':
			r.Take(uint64(layout[i] - '0'))
		case 'u':
			r.Uint()
		case 'b':
			r.Bytes()
		case 'i':
			r.ID()
		case 'n':
			flags := r.Byte()
			visit(ShortName{Prefix: r.Take(uint64(3 + flags>>4&7)), Seq: r.Uint()})
			if flags&withIDFlag != 0 {
				r.ID()
			}
		case 's':
			for n := r.Uint(); n > 1 && !r.Failed; n-- {
				r.Text()
			}
		case 'r':
			for n := r.Uint() / 2; n > 0 && !r.Failed; n-- {
				visit(ShortName{Prefix: r.Take(originSize)})
				r.Uint()
			}
		case '[':
			item := bracketed(layout[i:])
			for n := r.Uint(); n > 0 && !r.Failed; n-- {
				walk(r, item, visit)
			}
			i += len(item) + 1
		}
	}
}

// bracketed is what lies between the bracket with which a layout begins and its partner.
func bracketed(layout string) string {
	end := 1
	for strings.Count(layout[:end], "[") > strings.Count(layout[:end], "]") {
		end++
	}
	return layout[1 : end-1]
}

func hello(rules uint64, salt wire.ID) wire.Buffer {
	return wire.Buffer{tagHello}.Bytes(wire.Buffer{}.Uint(wireVersion).Uint(rules).ID(salt))
}

// These messages never vary.
var (
	followEverything = wire.Buffer{tagFollow, 0}
	restate          = wire.Buffer{tagRestate}
	noTips           = wire.Buffer{tagTips, 1, 0}
)

const withIDFlag = 128

// appendName appends a name, or an entry if sizeClass is not 0. It gives all 8 bytes of the tag, and the id unless that is nil.
func appendName(b wire.Buffer, name wire.Name, id *wire.ID, sizeClass int) wire.Buffer {
	flags := byte(16*(len(name.Tag)-3) + sizeClass)
	if id != nil {
		flags |= withIDFlag
	}
	b = append(append(b, flags), name.Tag[:]...).Uint(max(name.Seq, 1))
	if id != nil {
		b = b.ID(*id)
	}
	return b
}

// sizeClass is the least class that a rest of this size fits.
func sizeClass(size int) (class int) {
	for size > 128<<class && class < largestSizeClass {
		class++
	}
	return class
}

// appendDistances appends near parents, which must ascend, as the words of a bitmap.
func appendDistances(b wire.Buffer, distances []int) wire.Buffer {
	var nibbles []byte
	words, next := 0, 0
	for len(distances) > 0 {
		number := distances[0] / 64
		if skipped := number - next; skipped > 0 {
			nibbles = append(nibbles, 0)
			for ; skipped >= 8; skipped /= 8 {
				nibbles = append(nibbles, byte(8+skipped%8))
			}
			nibbles = append(nibbles, byte(skipped))
		}
		count, _ := slices.BinarySearch(distances, 64*(number+1))
		for _, size := range []int{64, 16, 4} {
			for i, distance := range distances[:count] {
				if i == 0 || distance/size != distances[i-1]/size {
					nibbles = append(nibbles, 0)
				}
				nibbles[len(nibbles)-1] |= 1 << (distance % size * 4 / size)
			}
		}
		words, next, distances = words+1, number+1, distances[count:]
	}
	code := make([]byte, (len(nibbles)+1)/2)
	for i, nibble := range nibbles {
		code[i/2] |= nibble << (i % 2 * 4)
	}
	return append(b.Count(words), code...)
}

// saltedHash is the protocol's H.
func saltedHash(salt, id wire.ID) uint64 {
	word := func(i int) uint64 {
		return binary.LittleEndian.Uint64(id[8*i:]) ^ binary.LittleEndian.Uint64(salt[8*i:])
	}
	fold := func(a, b uint64) uint64 {
		high, low := bits.Mul64(a, b)
		return high ^ low
	}
	return fold(word(0), word(1)) + fold(word(2), word(3))
}
