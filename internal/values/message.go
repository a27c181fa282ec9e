package values

import (
	"encoding/binary"

	"tidewatch.example/tidewatch/internal/core/value"
)

// A kind says what a message means. docs/protocol/links.md has the table.
type kind byte

const (
	kindOpen    kind = iota // I am listening, or what you may read has changed: ask me for what you lack.
	kindGet                 // Send me length bytes of this value's body, from offset.
	kindData                // Here is the answer to the request with that number. No data means that I cannot give it.
	kindHave                // I hold this value. I keep it, unless the number is mayEvict.
	kindOffer               // This is a kindAudit about values that I no longer vouch for. Take those that you lack, and read the rest afresh.
	kindLeave               // You are revoked: offer all your values to the keys in the data. Asked again with this number, tell me how far you are.
	kindLeft                // Of the values of the kindLeave with that number, offset have no keeper yet. The length is a Stage.
	kindAskTime             // Tell me your running time.
	kindTime                // My running time is that number of milliseconds.
	kindFetch               // Get this value from your other peers, for me.
	kindFetched             // I am done with that, whether or not I have the value.
	kindAudit               // Which of these values do you keep? The data is offset bytes of their group's name, and then their handles.
	kindAudited             // Here is a word for each value of the kindAudit or the kindOffer with that number.
)

// These are the numbers of a kindHave from a device that is no lasting home, and of a kindOpen that answers another.
const mayEvict, answersOpen = 1, 1

// A word is what a peer says about a value. With a note, it makes a byte of a kindAudited.
type word byte

const (
	declines  word = iota // The peer is no lasting home for the value. Silence counts as this.
	keeps                 // The peer has a lasting copy, and has found it sound.
	awaits                // The peer lacks the value, and would keep it.
	hasErased             // The peer has erased the value. Only a kindOffer gets this answer.

	// needless is never sent. It stands for the word of a peer whose note says that no row names the value.
	needless
)

// A note adds to a word that no row of the peer's names the value.
const (
	noteUnnamed   = 1 << (iota + 2) // The peer's log has a write of the handle.
	noteUnwritten                   // The peer is synced, and its log has no such write.

	wordBits = noteUnnamed - 1
)

// A message is a kind, three varints, a handle unless it is a kindData, and then any data.
type message struct {
	kind           kind
	number         uint64
	offset, length int
	handle         value.Handle
	data           []byte
}

func (m message) encode() []byte {
	b := append(make([]byte, 0, 64+len(m.data)), byte(m.kind))
	for _, n := range []uint64{m.number, uint64(m.offset), uint64(m.length)} {
		b = binary.AppendUvarint(b, n)
	}
	if m.kind != kindData {
		b = m.handle.Append(b)
	}
	return append(b, m.data...)
}

func decode(b []byte) (m message, ok bool) {
	if len(b) == 0 {
		return m, false
	}
	m.kind, b = kind(b[0]), b[1:]
	var numbers [3]uint64
	for i := range numbers {
		n, size := binary.Uvarint(b)
		if size <= 0 || i > 0 && n > 2*value.MaxBytes {
			return m, false
		}
		numbers[i], b = n, b[size:]
	}
	m.number, m.offset, m.length = numbers[0], int(numbers[1]), int(numbers[2])
	if m.kind == kindData {
		m.data = b
		return m, true
	}
	m.handle, m.data, ok = value.Cut(b)
	return m, ok && len(m.data) <= mostSliceBytes
}
