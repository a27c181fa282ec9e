package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A device whose key has forked keeps to its own branch, which it knows by what it has written in this log.
// After a repair, a drop or a restore, its earlier writes come back like any thief's. So the ledger marks as
// recalled those that an earlier log had on that branch, and as presumed those that an imported file has first.
// A mark moves the device further along its branch, and to another only from what is presumed to what is recalled.
//
// A file may be anyone's, so what is presumed is a guess. A write whose prev is neither local nor recalled says
// that it adopts it, and a revoker then lets no such guess choose between branches: see checkAdoptions.
// None of this bears on a verdict.

const (
	flagsKnown     = flagLocal | flagRecalled
	flagsPreferred = flagsKnown | flagPresumed
)

// Own knows which branch of a forked key is the device's.
type Own struct {
	l       *Ledger
	cut     map[op.ID]bool   // see Recall
	dropped map[string]op.ID // see RecallDropped
}

// Own returns the ledger's.
func (desk Desk) Own() *Own { return &desk.l.own }

// IsOnOwnBranch reports whether an operation with that mark was written or recalled in its log.
func IsOnOwnBranch(m oplog.Mark) bool { return flags(m.Flags)&flagsKnown != 0 }

// IsWrittenHere reports whether an operation with that mark was written or submitted in its log, and not received.
func IsWrittenHere(m oplog.Mark) bool { return flags(m.Flags)&flagLocal != 0 }

// recalls reports whether an arriving operation was on the device's own branch before a repair or a drop.
func (own *Own) recalls(o *op.Op) bool {
	return (own.dropped[o.Partition] == o.ID || own.cut[o.ID]) && own.continuesLast(o, flagsKnown)
}

// Recall takes in the operations on the device's own branches that were cut from a damaged log.
func (own *Own) Recall(cut []op.ID) {
	own.cut = make(map[op.ID]bool, len(cut))
	for _, id := range cut {
		own.cut[id] = true
	}
}

// RecallDropped takes in the last operation that the device knew for its own in each partition, before it dropped a group.
func (own *Own) RecallDropped(last map[string]op.ID) { own.dropped = last }

// LastKnown is the latest operation on some branches that was written or recalled in this log, or zero.
func (own *Own) LastKnown(tips []Pos) Pos { return own.lastMarked(tips, flagsKnown) }

// AppendFromBackup is Append for an operation of the device's own key, from a file that may be its backup.
// A backup is in the order of its log, and a device has its own write before any that forks it.
func (own *Own) AppendFromBackup(v Valid) Pos {
	knowsBetter := len(own.cut) > 0
	v.presumed = !knowsBetter && own.extendsOwnTip(v.Op())
	return own.l.Append(v)
}

// extendsOwnTip reports whether an operation would be the first to follow the end of the device's branch.
func (own *Own) extendsOwnTip(o *op.Op) bool {
	chain, known := own.l.log.AuthorIn(o.Author, o.Partition)
	if !known {
		return true
	}
	prev := own.l.log.Find(o.Prev)
	if prev == 0 {
		return false
	}
	if !own.l.log.Forked(chain) {
		return own.l.log.Entry(prev).Seq == own.l.log.Top(chain)
	}
	isPreferred := flags(own.l.log.Entry(prev).Mark.Flags)&flagsPreferred != 0
	return isPreferred && slices.Contains(own.l.log.Tips(chain), prev) && own.continuesLast(o, flagsPreferred)
}

// continuesLast reports whether an operation's chain leads back to the last one that has one of some flags, if any has.
func (own *Own) continuesLast(o *op.Op, wanted flags) bool {
	chain, known := own.l.log.AuthorIn(o.Author, o.Partition)
	if !known {
		return true
	}
	last := own.lastMarked(own.l.log.Tips(chain), wanted)
	if last == 0 {
		return true
	}
	prev := own.l.log.Find(o.Prev)
	return prev != 0 && own.l.log.Ancestor(prev, own.l.log.Entry(last).Seq) == last
}

// lastMarked is the latest operation on some branches that has one of some flags, or zero.
func (own *Own) lastMarked(tips []Pos, wanted flags) Pos {
	for o := range own.l.walkBack(tips) {
		if flags(own.l.log.Entry(o.Pos).Mark.Flags)&wanted != 0 {
			return o.Pos
		}
	}
	return 0
}

// Tip is where k's chain in a partition goes on, or zero. A forked key keeps to the branch that it has written on, recalled or
// presumed, even if a copy of the key has extended that branch. Any other branch may have more on its way, so a write there could fork
// the key again. A key with no such branch takes the longest.
func (own *Own) Tip(k op.Key, partition string) Pos {
	chain, ok := own.l.log.AuthorIn(k, partition)
	if !ok {
		return 0
	}
	if own.l.log.Forked(chain) {
		tips := own.l.log.Tips(chain)
		if last := own.lastMarked(tips, flagsPreferred); last != 0 {
			return own.longestThrough(last, tips)
		}
	}
	return own.l.log.At(chain, own.l.log.Top(chain))
}

// longestThrough is the tip of the longest of some branches that hold the operation at p.
func (own *Own) longestThrough(p Pos, tips []Pos) Pos {
	longest, seq := p, own.l.log.Entry(p).Seq
	for _, tip := range tips {
		if tip > p && own.l.log.Entry(tip).Seq > own.l.log.Entry(longest).Seq && own.l.log.Ancestor(tip, seq) == p {
			longest = tip
		}
	}
	return longest
}

// Memo is the answer that a log of version 9 saved with the operation at p, whose record is rec.
func (l *Ledger) Memo(p Pos, rec oplog.Record) []byte {
	if flags(rec.Mark.Flags)&flagLocal == 0 || l.log.Entry(p).Kind != op.KindRows {
		return nil
	}
	return l.source.note(p, &rec).tail
}

// AppendLocal is Append for an operation that begins on this device, whoever has signed it.
func (l *Ledger) AppendLocal(v Valid) Pos {
	v.local = true
	return l.Append(v)
}

// IsLocal reports whether the operation at p was written or submitted in this log, and not received.
func (l *Ledger) IsLocal(p Pos) bool { return flags(l.log.Entry(p).Mark.Flags)&flagLocal != 0 }
