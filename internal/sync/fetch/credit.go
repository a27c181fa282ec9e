package fetch

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// credit is what the sender has been told.
type credit struct {
	last   wire.Credit
	sentAt time.Time
	limit  uint64 // it may announce the entries before this one
	pushed uint64 // the bytes of records that it has pushed, over the life of the link
}

func (c *credit) start(first uint64) {
	c.last.Done, c.last.Saved = first, first
	c.limit = first + wire.FirstWindow
}

// rate measures what a link has brought in about the last second. A link gets more credit and
// more memory only by bringing operations that are admitted, which no liar can fake.
type rate struct {
	ops, bytes float64 // that were admitted from it
	entries    float64 // that were settled, from whichever link
}

func (r *rate) addEntries(count uint64) { r.entries += float64(count) }

func (r *rate) decay(elapsed time.Duration) {
	kept := float64(time.Second) / float64(time.Second+elapsed)
	*r = rate{r.ops * kept, r.bytes * kept, r.entries * kept}
}

// Admitted credits the link with an operation whose copy took that much memory.
func (l *List) Admitted(bytes int) {
	l.rate.ops++
	l.rate.bytes += float64(bytes)
}

// Rate is the bytes that were admitted from the link in about the last second.
func (l *List) Rate() float64 { return l.rate.bytes }

// Hold adds to the memory that the link's waiting records take. Bytes is negative to give it back.
func (l *List) Hold(bytes int) { l.held += bytes }

// HasRoomFor reports whether a record that has come may be kept. Memory was reserved when it was
// asked for, but only by a guess at its parents, which a liar could make a hundred times larger.
func (l *List) HasRoomFor(entry uint64) bool {
	return entry == l.head || l.held <= l.quota+4*limit.LinkBytes
}

// window is how far the sender may run ahead of the checked entries. An entry needs two exchanges,
// one for its credit and one for its pull, and each may take a second on a full and lossy link.
func (l *List) window() uint64 { return min(wire.FirstWindow+uint64(3*l.rate.ops), wire.MaxWindow) }

// noteSaved moves the mark of acknowledgement. It stops for good at an entry that was passed
// over and forgotten, and the list must then be opened again.
func (l *List) noteSaved() {
	history := l.reader.History
	end, saved := history.Len(), history.Saved()
	for ; l.saved < l.cells.First(); l.saved++ {
		if i, _ := l.Lookup(l.saved, end); i == 0 || i > saved {
			break
		}
	}
	if len(l.passed) > 0 && l.saved > l.passed[len(l.passed)-1].entry {
		for _, p := range l.passed {
			if l.indexes.Has(p.entry) {
				*l.indexes.At(p.entry) = uint32(p.op.Index)
			}
		}
		l.passed = nil
	}
}

// Stranded reports whether the mark of acknowledgement is held up by an entry that was passed
// over, and says when an entry last was.
func (l *List) Stranded() (since time.Time, stranded bool) {
	if l.saved == l.cells.First() {
		return time.Time{}, false
	}
	i, _ := l.Lookup(l.saved, l.reader.History.Len())
	return l.passedAt, i == 0
}

// Unacknowledged reports whether the sender has yet to hear that a checked entry is saved.
func (l *List) Unacknowledged() bool {
	_, stranded := l.Stranded()
	return l.view != nil && (l.credit.last.Saved < l.saved || l.saved < l.cells.First() && !stranded)
}

// AppendCredit appends a Credit if the sender needs one, or if one is worth adding to a frame
// that is going anyway.
func (l *List) AppendCredit(frame []byte, now time.Time, goingAnyway bool) []byte {
	if l.view == nil {
		return frame
	}
	l.noteSaved()
	c := &l.credit
	next := wire.Credit{Done: l.cells.First(), Saved: l.saved, Allowance: c.last.Allowance}
	if !l.Paused {
		next.Window = l.window()
		if l.held < limit.LinkBytes {
			next.Allowance = max(next.Allowance, c.pushed+limit.PushBytes)
		}
	}

	// A gain is needed once it is a large part of the whole, and welcome sooner.
	gained := max(next.Done+next.Window, c.limit) - c.limit
	needed := gained > 0 && gained >= next.Window/4 || next.Allowance-c.last.Allowance > limit.PushBytes/2
	welcome := gained > 0 && gained >= next.Window/16
	// The sender can skip the answers that it owes for entries that are done.
	news := next.Saved > c.last.Saved || l.debt.oldestIsIn(c.last.Done, next.Done)
	age := now.Sub(c.sentAt)
	needed = needed || news && age >= 4*limit.ListDelay
	welcome = welcome || news && age >= 2*limit.ListDelay
	if !needed && !(welcome && goingAnyway) {
		return frame
	}
	c.last, c.sentAt = next, now
	c.limit += gained
	return next.Append(frame)
}

// AppendIdentify appends the request for the ids of a batch whose checksum was wrong, if there is one.
func (l *List) AppendIdentify(frame []byte) []byte {
	if !l.identifying || l.askedForIDs {
		return frame
	}
	l.askedForIDs = true
	first := l.cells.First()
	return (&wire.Identify{Run: wire.Run{First: first, Count: l.batches.Front().end - first}}).Append(frame)
}
