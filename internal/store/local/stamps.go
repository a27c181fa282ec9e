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

// appendCut tells timesFile that the log goes from one length to a shorter, so that the next stamp follows the last one that is kept.
// The entry is a timesEntry that is too short to have a stamp, which earlier builds pass over.
func appendCut(b []byte, had, kept uint64) []byte {
	if kept >= had {
		return b
	}
	return appendNumberedEntry(b, timesEntry, int64(kept), codec.AppendInt(nil, had))
}

// StampsAfter lists the stamps of the log's last operations, in the log's order, given their number and the position and stamp before them,
// which are zero at the log's start. Those that the journal lacks are zero. Unless isExact is set, the earlier ones may be of
// other operations, because times are lost, or because an earlier build has made a cut and not recorded its position.
func (j *Journal) StampsAfter(position uint64, before Stamp, count int) (stamps []Stamp, isExact bool, err error) {
	if j.folder == nil {
		return make([]Stamp, count), false, nil
	}
	j.mu.RLock()
	defer j.mu.RUnlock()
	tail := stampTail{position: int(position), before: before, isAnchored: position == 0}
	err = timesFile.read(j.folder, func(lanes [2]*lane) {
		for _, l := range lanes {
			l.size = min(l.size, j.state.times.end)
		}
		for r := range merged(lanes, timesSalt) {
			tail.take(r.payload)
		}
	})
	tail.take(j.state.unstoredTimes)
	tail.fit(count)
	return tail.stamps, !tail.isGuessed, err
}

// A stampTail goes through the times, and follows the stamps that the log has had after a position.
type stampTail struct {
	position int
	before   Stamp // of the operation at that position

	stamps     []Stamp
	isAnchored bool // stamps begins just after the position
	isGuessed  bool // stamps has had to be fitted to a length that it did not have

	// A cut takes effect only with the next stamp, since a crash may have come between its entry and the cut itself.
	isCutDue bool
	kept     int // the log's length after that cut
}

func (t *stampTail) take(payload []byte) {
	entries(payload, func(kind byte, body *codec.Reader, _ []byte, _ int) {
		number := body.Uvarint()
		if kind != timesEntry {
			return
		}
		if body.Len() < stampBytes {
			t.noteCut(int(body.Uvarint()), int(number))
		}
		for body.Len() >= stampBytes {
			t.add(Stamp(body.Take(stampBytes)))
		}
	})
}

func (t *stampTail) noteCut(had, kept int) {
	if !t.isCutDue {
		t.fit(max(had-t.position, 0))
	}
	t.isCutDue, t.kept = true, kept
}

func (t *stampTail) add(s Stamp) {
	if t.isCutDue {
		t.fit(max(t.kept-t.position, 0))
		t.isCutDue, t.isAnchored = false, t.kept >= t.position
	}
	if s == t.before {
		t.stamps, t.isAnchored, t.isGuessed = t.stamps[:0], true, false
		return
	}
	t.stamps = append(t.stamps, s)
}

// fit makes the list as long as the log is after the position. Too many stamps are counted from the end, unless a cut is known to have taken the last.
func (t *stampTail) fit(count int) {
	if t.isCutDue {
		t.stamps = t.stamps[:min(count, len(t.stamps))]
	}
	if len(t.stamps) > count {
		t.stamps = lastOfEach(t.stamps)
	}
	t.isGuessed = count > 0 && (t.isGuessed || !t.isAnchored || len(t.stamps) != count)
	lacking := make([]Stamp, max(count-len(t.stamps), 0))
	if t.isAnchored { // The journal is behind the log, if it lacks any.
		t.stamps = append(t.stamps, lacking...)
	} else {
		t.stamps = append(lacking, t.stamps...)
	}
	t.stamps, t.isAnchored = t.stamps[len(t.stamps)-count:], true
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
