package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A device whose key has forked keeps to its own branch, which it knows by what it has written in this log.
// After a repair or a restore, its earlier writes come back like any thief's. So the ledger marks as
// recalled those that the damaged log had on that branch, or that a backup has first. A mark only ever
// moves the device further along its branch, and never to another. None of this bears on a verdict.

// IsOnOwnBranch reports whether an operation with that mark was written or recalled in its log.
func IsOnOwnBranch(m oplog.Mark) bool { return flags(m.Flags)&(flagLocal|flagRecalled) != 0 }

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
	v.recalled = !knowsBetter && l.extendsOwnTip(v.Op())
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
	return IsOnOwnBranch(l.log.Entry(prev).Mark) && slices.Contains(l.log.Tips(chain), prev) && l.continuesOwnBranch(o)
}

// continuesOwnBranch reports whether an operation's chain leads back to the last one known to be the device's own, if any is.
func (l *Ledger) continuesOwnBranch(o *op.Op) bool {
	chain, known := l.log.AuthorIn(o.Author, o.Partition)
	if !known {
		return true
	}
	own := l.lastOnOwnBranch(l.log.Tips(chain))
	if own == 0 {
		return true
	}
	prev := l.log.Find(o.Prev)
	return prev != 0 && l.log.Ancestor(prev, l.log.Entry(own).Seq) == own
}

// lastOnOwnBranch is the latest operation on some branches that was written or recalled in this log, or zero.
func (l *Ledger) lastOnOwnBranch(tips []Pos) Pos {
	for o := range l.walkBack(tips) {
		if IsOnOwnBranch(l.log.Entry(o.Pos).Mark) {
			return o.Pos
		}
	}
	return 0
}
