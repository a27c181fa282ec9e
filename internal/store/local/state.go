package local

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A payload is a list of entries. Each is a kind, and then a length and so many bytes. Stored
// folders have these numbers, so a kind may only be added, together with a new version of the log.
const (
	extentEntry   = iota + 1 // an Extent
	framesEntry              // an offset in the log, and the bytes that belong there
	syncedEntry              // the log needs none of the earlier framesEntry
	rewoundEntry             // the log may lack operations whose times came before
	timesEntry               // an Arrivals, or a cut of the log (appendCut)
	gapEntry                 // an interval in which operations were received, whose own times are lost
	timesEndEntry            // a timesExtent
	hadEntry                 // a Had
	notHadEntry              // the position of a Had that no longer counts
	noHadEntry               // no earlier Had counts
	answerEntry              // an Answer
	droppedEntry             // the key of an Answer that IsDropped from now on
	factEntry                // a name and its value, which is empty if the name is removed
)

func appendEntry(b []byte, kind byte, body []byte) []byte {
	return codec.AppendBytes(append(b, kind), body)
}

// appendNumberedEntry adds an entry whose body is a number, and then some bytes.
func appendNumberedEntry(b []byte, kind byte, number int64, rest []byte) []byte {
	head := codec.AppendInt(make([]byte, 0, binary.MaxVarintLen64), number)
	b = codec.AppendInt(append(b, kind), len(head)+len(rest))
	return append(append(b, head...), rest...)
}

// An Extent is how much the log has saved.
type Extent struct {
	// Length counts the operations. The journal has the times of them all.
	Length uint64
	// End is the offset after their frames. It is zero while the journal has yet to catch up with the log.
	End int64
}

// IsLevel reports whether the log had no more than this when the journal was last written.
func (e Extent) IsLevel() bool { return e.End != 0 }

func (e Extent) appendEntry(b []byte) []byte {
	return appendEntry(b, extentEntry, codec.AppendInt(codec.AppendInt(nil, e.Length), e.End))
}

// A Had names a saved operation whose loss must be noticed: a head of its partition, or the last that the device began in a chain.
type Had struct {
	Position  uint64 // in the log that had the operation
	Chain     uint32 // the number of its author there
	Partition string
	ID        op.ID
	IsOwn     bool // the operation began on this device, so no peer need have it
}

func (h Had) appendTo(b []byte) []byte {
	b = codec.AppendBytes(codec.AppendInt(codec.AppendInt(b, h.Position), h.Chain), h.Partition)
	return appendBool(append(b, h.ID[:]...), h.IsOwn)
}

func readHad(r *codec.Reader) (h Had) {
	h.Position, h.Chain, h.Partition = r.Uvarint(), uint32(r.Uvarint()), string(readBytes(r))
	r.Fill(h.ID[:])
	h.IsOwn = r.Byte() != 0
	return h
}

func (h Had) compareTo(position uint64) int { return cmp.Compare(h.Position, position) }

// struckChain marks a Had that no longer counts, until the end of the payload. A hub has thousands, too many to move for each.
const struckChain = math.MaxUint32

func (h Had) isStruck() bool { return h.Chain == struckChain }

// appendHadChanges adds the entries that turn one list into another. Both ascend by position.
func appendHadChanges(b []byte, old, next []Had) []byte {
	var body []byte
	for len(old) > 0 || len(next) > 0 {
		switch {
		case len(old) > 0 && len(next) > 0 && old[0] == next[0]:
			old, next = old[1:], next[1:]
		case len(next) == 0 || len(old) > 0 && old[0].Position <= next[0].Position:
			body = codec.AppendInt(body[:0], old[0].Position)
			b, old = appendEntry(b, notHadEntry, body), old[1:]
		default:
			body = next[0].appendTo(body[:0])
			b, next = appendEntry(b, hadEntry, body), next[1:]
		}
	}
	return b
}

// A RequestKey stands for a client's request id.
type RequestKey [16]byte

// An Answer is what a request was told. It is committed together with the request's operations.
type Answer struct {
	Key RequestKey
	// Witness is the request's last operation if it Wrote, and otherwise the last that it could see.
	Witness op.ID
	Wrote   bool
	// IsDropped says that the witness has left the log with its group, and not through damage.
	IsDropped bool
	// Outcome, Warning and Results are the caller's to define. The last two stay on the disk, and are empty if they cannot be read.
	Outcome uint32
	Warning string
	Results []byte
}

func (a Answer) appendEntry(b []byte) []byte {
	body := appendBool(appendBool(slices.Concat(a.Key[:], a.Witness[:]), a.Wrote), a.IsDropped)
	body = codec.AppendBytes(codec.AppendInt(body, a.Outcome), a.Warning)
	return appendEntry(b, answerEntry, append(body, a.Results...))
}

// A keptAnswer is an Answer as memory holds it. Its details are its warning and its results.
type keptAnswer struct {
	witness          op.ID
	outcome          uint32
	wrote, isDropped bool
	detailsSize      uint32
	detailsSum       uint32
	// detailsAt is an offset in factsFile, or zero until a checkpoint has moved the answer there.
	detailsAt int64
}

// A storedKey is an answer's place in factsFile. A later answer to the same request has another.
type storedKey struct {
	key       RequestKey
	detailsAt int64
}

func appendFact(b []byte, name string, value []byte) []byte {
	return appendEntry(b, factEntry, append(codec.AppendBytes(nil, name), value...))
}

func appendBool(b []byte, is bool) []byte {
	if is {
		return append(b, 1)
	}
	return append(b, 0)
}

func readBytes(r *codec.Reader) []byte { return r.Bytes(math.MaxInt32, "a length") }

// state is the sum of all the entries so far.
type state struct {
	extent      Extent
	had         []Had // ascending by position
	facts       map[string][]byte
	answers     flat.Map[RequestKey, keptAnswer]
	stored      flat.Array[storedKey] // the answers in factsFile, as a ring that begins at oldest
	oldest      int
	mostAnswers int // bounds stored
	times       timesExtent

	// The remaining fields have what the commits since the last checkpoint have added.
	unstored      []byte                // their entries that belong in factsFile
	unstoredTimes []byte                // those that belong in timesFile
	details       map[RequestKey][]byte // of their answers
	isRewound     bool
}

func newState(mostAnswers int) *state {
	return &state{facts: map[string][]byte{}, details: map[RequestKey][]byte{}, mostAnswers: mostAnswers}
}

// entries calls visit with each entry of a payload, and with the offset at which the entry ends.
func entries(payload []byte, visit func(kind byte, body *codec.Reader, entry []byte, end int)) {
	var body codec.Reader
	for r := codec.NewReader(payload); r.Len() > 0 && r.Err() == nil; {
		start := len(payload) - r.Len()
		kind := r.Byte()
		body = codec.NewReader(readBytes(&r))
		end := len(payload) - r.Len()
		visit(kind, &body, payload[start:end], end)
	}
}

// applyCommit takes in entries that no checkpoint has yet.
func (s *state) applyCommit(payload []byte) {
	entries(payload, func(kind byte, body *codec.Reader, entry []byte, _ int) {
		switch kind {
		case timesEntry, gapEntry:
			s.unstoredTimes = append(s.unstoredTimes, entry...)
		case rewoundEntry:
			s.isRewound = true
		case answerEntry, droppedEntry, factEntry:
			s.unstored = append(s.unstored, entry...)
		}
		s.apply(kind, body, 0)
	})
	s.had = slices.DeleteFunc(s.had, Had.isStruck)
}

// applyStored takes in a record of factsFile.
func (s *state) applyStored(r record) {
	entries(r.payload, func(kind byte, body *codec.Reader, _ []byte, end int) {
		s.apply(kind, body, r.payloadAt()+int64(end))
	})
	s.had = slices.DeleteFunc(s.had, Had.isStruck)
}

// apply takes in an entry, which ends at an offset in factsFile unless that is zero.
func (s *state) apply(kind byte, body *codec.Reader, storedEnd int64) {
	switch kind {
	case extentEntry:
		s.extent = Extent{body.Uvarint(), int64(body.Uvarint())}
	case timesEndEntry:
		s.times = timesExtent{int64(body.Uvarint()), int64(body.Uvarint())}
	case hadEntry:
		had := readHad(body)
		if at, found := slices.BinarySearchFunc(s.had, had.Position, Had.compareTo); found && s.had[at].isStruck() {
			s.had[at] = had
		} else {
			s.had = slices.Insert(s.had, at, had)
		}
	case notHadEntry:
		if at, found := slices.BinarySearchFunc(s.had, body.Uvarint(), Had.compareTo); found {
			s.had[at].Chain = struckChain
		}
	case noHadEntry:
		s.had = nil
	case answerEntry:
		s.applyAnswer(body, storedEnd)
	case droppedEntry:
		var key RequestKey
		body.Fill(key[:])
		if a, isKnown := s.answers.Get(key); isKnown {
			a.isDropped = true
			s.answers.Set(key, a)
		}
	case factEntry:
		name := string(readBytes(body))
		delete(s.facts, name)
		if body.Len() > 0 {
			s.facts[name] = slices.Clone(body.Take(body.Len()))
		}
	}
}

func (s *state) applyAnswer(body *codec.Reader, storedEnd int64) {
	var key RequestKey
	var a keptAnswer
	body.Fill(key[:])
	body.Fill(a.witness[:])
	a.wrote, a.isDropped, a.outcome = body.Byte() != 0, body.Byte() != 0, uint32(body.Uvarint())
	details := body.Take(body.Len())
	if storedEnd == 0 {
		s.answers.Set(key, a)
		s.details[key] = slices.Clone(details)
		return
	}
	a.detailsAt, a.detailsSize, a.detailsSum = storedEnd-int64(len(details)), uint32(len(details)), crc32.Checksum(details, castagnoli)
	s.answers.Set(key, a)
	if s.stored.Len() < s.mostAnswers {
		s.stored.Append(storedKey{key, a.detailsAt})
		return
	}
	forgotten := s.stored.Get(s.oldest)
	if _, isCurrent := s.answerAt(forgotten); isCurrent {
		s.answers.Delete(forgotten.key)
	}
	s.stored.Set(s.oldest, storedKey{key, a.detailsAt})
	s.oldest = (s.oldest + 1) % s.mostAnswers
}

// answerAt returns the answer to a request, and reports whether that is the one at the key's place.
func (s *state) answerAt(k storedKey) (_ keptAnswer, isCurrent bool) {
	a, _ := s.answers.Get(k.key)
	return a, a.detailsAt == k.detailsAt
}

// storedAnswers yields the answers in factsFile that still count, the oldest first.
func (s *state) storedAnswers(yield func(RequestKey, keptAnswer) bool) {
	for age := range s.stored.Len() {
		k := s.stored.Get((s.oldest + age) % s.stored.Len())
		if a, isCurrent := s.answerAt(k); isCurrent && !yield(k.key, a) {
			return
		}
	}
}

// answer puts together an answer whose details have been read.
func (a keptAnswer) answer(key RequestKey, details []byte) Answer {
	r := codec.NewReader(details)
	warning := string(readBytes(&r))
	return Answer{key, a.witness, a.wrote, a.isDropped, a.outcome, warning, r.Take(r.Len())}
}

// appendUnstored adds the entries that bring factsFile up to date, but for the extent of timesFile.
func (s *state) appendUnstored(b []byte) []byte {
	b = appendEntry(s.extent.appendEntry(append(b, s.unstored...)), noHadEntry, nil)
	return appendHadChanges(b, nil, s.had)
}

// appendFacts adds an entry for every fact.
func (s *state) appendFacts(b []byte) []byte {
	for _, name := range slices.Sorted(maps.Keys(s.facts)) {
		b = appendFact(b, name, s.facts[name])
	}
	return b
}

// forgetUnstored follows a checkpoint.
func (s *state) forgetUnstored() {
	s.unstored, s.unstoredTimes, s.details, s.isRewound = nil, nil, map[RequestKey][]byte{}, false
}

// liveBytes is about how long factsFile would be if it were written afresh.
func (s *state) liveBytes() int64 {
	const entryBytes = 64
	bytes := int64(entryBytes * (s.answers.Len() + len(s.had)))
	for _, a := range s.answers.All() {
		bytes += int64(a.detailsSize)
	}
	for _, value := range s.facts {
		bytes += int64(len(value))
	}
	return bytes
}
