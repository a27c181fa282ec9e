package coverage

import (
	"cmp"
	"math"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A Progress says how far a folder has come. A device signs its Progress and leaves that note with its peers, who hand
// it back when a link opens. A note that is ahead of the folder proves that the disk was rolled back, even if the device has written nothing since.
type Progress struct {
	// Generation grows whenever the folder finds itself old, or its log gets shorter. No earlier note counts from then on.
	Generation uint64
	// Saved is the length of the log, all of which is durable.
	Saved uint64
}

// lastGeneration bounds the notes that count, so that a stolen key cannot make a generation overflow.
const lastGeneration = 1 << 59

// IsAhead reports whether a folder came to p after it came to other.
func (p Progress) IsAhead(other Progress) bool {
	return cmp.Or(cmp.Compare(p.Generation, other.Generation), cmp.Compare(p.Saved, other.Saved)) > 0
}

// Progress is the folder's, if its log has that length. The caller signs it only once the floor is saved.
func (f *Floor) Progress(saved uint64) Progress { return Progress{f.generation, saved} }

// NoteProgress takes in a note that this device has provably signed, and reports whether that has made the folder old.
func (f *Floor) NoteProgress(signed Progress, saved uint64) bool {
	if !signed.IsAhead(f.Progress(saved)) || signed.Generation >= lastGeneration {
		return false
	}
	f.generation = signed.Generation
	f.markOld()
	return true
}

// Retire makes every note that the folder has signed so far count for nothing. It comes before the log gets shorter.
func (f *Floor) Retire() {
	f.generation++
	f.revision++
}

// Outdate comes before the owner's word for an old folder. The disk that was lost may have reached any generation, and the word
// is to cover its receipts. So the generation rises to the time, which no count of restores and no earlier word has reached.
func (f *Floor) Outdate(nowMs int64) {
	if f.IsOld() && nowMs > 0 {
		f.generation = max(f.generation, uint64(nowMs))
		f.revision++
	}
}

// NoteOtherLog takes in that a client has a receipt of this device's, of some generation, which the log does not bear out.
// It reports whether that has made the folder old. A receipt of an earlier generation says only what the folder has known since.
func (f *Floor) NoteOtherLog(generation uint64) bool {
	return f.NoteProgress(Progress{generation, math.MaxUint64}, 0)
}

// NoteLostWrite is NoteOtherLog for the receipt of a write that the log lacks. The replica then waits for that write, as if a member had shown it.
// But if the owner's word has ended such waits since the receipt was made, the write is lost, which NoteLostWrite reports.
func (f *Floor) NoteLostWrite(generation uint64, partition string, id op.ID) (isLost bool) {
	if generation < f.waivedBefore {
		return f.IsOpen() && !f.rowOf(partition).misses(had)
	}
	f.NoteOtherLog(generation)
	f.Prove(op.Key{}, partition, id)
	return false
}
