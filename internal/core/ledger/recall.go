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

// IsOnOwnBranch reports whether an operation with that mark was written or recalled in its log.
func IsOnOwnBranch(m oplog.Mark) bool { return flags(m.Flags)&flagsKnown != 0 }

// IsWrittenHere reports whether an operation with that mark was written or submitted in its log, and not received.
func IsWrittenHere(m oplog.Mark) bool { return flags(m.Flags)&flagLocal != 0 }

// recalls reports whether an arriving operation was on the device's own branch before a repair or a drop.
func (l *Ledger) recalls(o *op.Op) bool {
	wasDropped := l.dropped != nil && l.dropped.Key == o.Author && l.dropped.Own[o.Partition] == o.ID
	return (wasDropped || l.cutOwn[o.ID]) && l.continuesLast(o, flagsKnown)
}

// Recall gives the ledger the operations on the device's own branches that were cut from a damaged log.
func (l *Ledger) Recall(cut []op.ID) {
	l.cutOwn = make(map[op.ID]bool, len(cut))
	for _, id := range cut {
		l.cutOwn[id] = true
	}
}

// AppendFromBackup is Append for an operation of the device's own key, from a file that may be its backup.
// A backup is in the order of its log, and a device has its own write before any that forks it.
func (l *Ledger) AppendFromBackup(v Valid) Pos {
	knowsBetter := len(l.cutOwn) > 0
	v.presumed = !knowsBetter && l.extendsOwnTip(v.Op())
	return l.Append(v)
}

// extendsOwnTip reports whether an operation would be the first to follow the end of the device's branch.
func (l *Ledger) extendsOwnTip(o *op.Op) bool {
	chain, known := l.log.AuthorIn(o.Author, o.Partition)
	if !known {
		return true
	}
	prev := l.log.Find(o.Prev)
	if prev == 0 {
		return false
	}
	if !l.log.Forked(chain) {
		return l.log.Entry(prev).Seq == l.log.Top(chain)
	}
	isPreferred := flags(l.log.Entry(prev).Mark.Flags)&flagsPreferred != 0
	return isPreferred && slices.Contains(l.log.Tips(chain), prev) && l.continuesLast(o, flagsPreferred)
}

// continuesLast reports whether an operation's chain leads back to the last one that has one of some flags, if any has.
func (l *Ledger) continuesLast(o *op.Op, wanted flags) bool {
	chain, known := l.log.AuthorIn(o.Author, o.Partition)
	if !known {
		return true
	}
	own := l.lastMarked(l.log.Tips(chain), wanted)
	if own == 0 {
		return true
	}
	prev := l.log.Find(o.Prev)
	return prev != 0 && l.log.Ancestor(prev, l.log.Entry(own).Seq) == own
}

// lastMarked is the latest operation on some branches that has one of some flags, or zero.
func (l *Ledger) lastMarked(tips []Pos, wanted flags) Pos {
	for o := range l.walkBack(tips) {
		if flags(l.log.Entry(o.Pos).Mark.Flags)&wanted != 0 {
			return o.Pos
		}
	}
	return 0
}
