package local

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Stamp is what the journal keeps of every saved operation: the start of its author's key, and the start of its id.
type Stamp [stampBytes]byte

const stampBytes, stampKeyBytes = 12, 4

// StampOf is the stamp of an author's operation.
func StampOf(author op.Key, id op.ID) (s Stamp) {
	copy(s[:stampKeyBytes], author[:])
	copy(s[stampKeyBytes:], id[:])
	return s
}

// IDPrefixBytes is how much of an id a Stamp has.
const IDPrefixBytes = stampBytes - stampKeyBytes

// PaddedID is the start of the operation's id, and then zeros.
func (s Stamp) PaddedID() (id op.ID) {
	copy(id[:], s[stampKeyBytes:])
	return id
}

// FitsKey reports whether the operation's author may be that key.
func (s Stamp) FitsKey(key op.Key) bool {
	return [stampKeyBytes]byte(s[:]) == [stampKeyBytes]byte(key[:])
}

// StampsAfter lists the stamps of the log's last operations, in the log's order, given their number and the stamp before them,
// which is zero at the log's start. Those that the journal lacks are zero. Unless isExact is set, the earlier ones may be of
// other operations, which a cut has taken for good.
func (j *Journal) StampsAfter(before Stamp, count int) (stamps []Stamp, isExact bool, err error) {
	if j.folder == nil {
		return make([]Stamp, count), false, nil
	}
	j.mu.RLock()
	defer j.mu.RUnlock()
	isAnchored := before == Stamp{}
	take := func(payload []byte) {
		entries(payload, func(kind byte, body *codec.Reader, _ []byte, _ int) {
			for body.Uvarint(); kind == timesEntry && body.Len() >= stampBytes; {
				if s := Stamp(body.Take(stampBytes)); s == before {
					stamps, isAnchored = stamps[:0], true
				} else {
					stamps = append(stamps, s)
				}
			}
		})
	}
	err = timesFile.read(j.folder, func(lanes [2]*lane) {
		for _, l := range lanes {
			l.size = min(l.size, j.state.times.end)
		}
		for r := range merged(lanes, timesSalt) {
			take(r.payload)
		}
	})
	take(j.state.unstoredTimes)
	if len(stamps) > count {
		stamps = lastOfEach(stamps)
	}
	isExact = isAnchored && len(stamps) == count
	lacking := make([]Stamp, max(count-len(stamps), 0))
	if isAnchored { // The journal is behind the log, if it lacks any.
		stamps = append(stamps, lacking...)
	} else {
		stamps = append(lacking, stamps...)
	}
	return stamps[len(stamps)-count:], isExact, err
}

// lastOfEach keeps only the last arrival of an operation that has come back after a cut, since that gave it its position.
func lastOfEach(stamps []Stamp) []Stamp {
	isSeen, first := map[Stamp]bool{}, len(stamps)
	for _, s := range slices.Backward(stamps) {
		if !isSeen[s] {
			isSeen[s] = true
			first--
			stamps[first] = s
		}
	}
	return stamps[first:]
}
