package oplog

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/local"
)

// This file has what the log tells the folder's journal, and what it learns from there.

// Journal is the folder's. It is open for as long as the log is.
func (l *Log) Journal() *local.Journal { return l.journal }

// FirstReceived reads the times at which one key's operations were received before a cut or a drop.
func (l *Log) FirstReceived(author op.Key) (*FirstReceived, error) {
	return l.journal.FirstReceived(author)
}

// FirstReceived is the journal's.
type FirstReceived = local.FirstReceived

// StageAnswer has the next Sync save an answer, together with the staged operations if there are any.
func (l *Log) StageAnswer(a local.Answer) { l.answers = append(l.answers, a) }

// StagedAnswers is read-only.
func (l *Log) StagedAnswers() []local.Answer { return l.answers }

// A hadBook works out which operations the journal names, so that their loss is noticed.
type hadBook struct {
	// heads lists the heads of every partition, ascending, with all that is staged.
	heads func() []Pos
	// own has the last saved operation that began on this device in each chain.
	own       map[Author]Pos
	stagedOwn []Pos
	saved     []local.Had
	spare     []local.Had // the memory of an earlier list
}

// TakeHeadsFrom has the journal name those heads from now on, in place of the log's
// own, which may be cancelled. Nothing may be staged.
func (l *Log) TakeHeadsFrom(heads func() []Pos) {
	l.had.heads = heads
	had := l.stagedHad()
	if l.Err() == nil && !slices.Equal(had, l.had.saved) {
		l.had.saved, l.isLevel = had, false
	}
	if !l.dirtyTail {
		_ = l.levelJournal() // The next Sync tries again.
	}
}

// DescribeHeads yields each of some ascending heads with its id and its partition. Those of the last save cost no lookup.
func (l *Log) DescribeHeads(heads []Pos) iter.Seq[local.Had] {
	return func(yield func(local.Had) bool) {
		known := l.had.saved
		for _, p := range heads {
			for len(known) > 0 && known[0].Position < uint64(p) {
				known = known[1:]
			}
			var had local.Had
			if len(known) > 0 && known[0].Position == uint64(p) {
				had = known[0]
			} else {
				e := l.Entry(p)
				had = local.Had{Position: uint64(p), Chain: uint32(e.Author), Partition: l.PartitionOf(e.Author), ID: e.ID}
			}
			if !yield(had) {
				return
			}
		}
	}
}

// stagedHad is the heads and the device's own tips, with all that is staged.
func (l *Log) stagedHad() []local.Had {
	b := &l.had
	own := b.own
	if len(b.stagedOwn) > 0 {
		own = maps.Clone(own)
		l.noteStagedOwn(own)
	}
	tips := slices.Sorted(maps.Values(own))
	positions := append(b.heads(), tips...)
	slices.Sort(positions)
	had := b.spare[:0]
	b.spare = nil
	for h := range l.DescribeHeads(slices.Compact(positions)) {
		_, h.IsOwn = slices.BinarySearch(tips, Pos(h.Position))
		had = append(had, h)
	}
	return had
}

func (l *Log) noteStagedOwn(own map[Author]Pos) {
	for _, p := range l.had.stagedOwn {
		own[l.Entry(p).Author] = p
	}
}

// commitOwn takes the device's staged operations as saved.
func (l *Log) commitOwn() {
	l.noteStagedOwn(l.had.own)
	l.had.stagedOwn = l.had.stagedOwn[:0]
}

// levelJournal gives the journal whatever it lacks of the saved log, as after a cut, a drop, a migration
// or the loss of its files. That must succeed before anything more is saved.
func (l *Log) levelJournal() error {
	if l.isLevel {
		return nil
	}
	if l.uncut != nil {
		return l.uncut
	}
	if l.lacksHeader { // The journal must have all that the earlier version's files have before the header changes.
		if err := l.rememberVersion(); err != nil {
			return err
		}
		if err := l.journal.Flush(); err != nil {
			return err
		}
		if err := l.writeHeader(); err != nil {
			return err
		}
		if err := l.log.Sync(); err != nil {
			return err
		}
		if err := l.journal.EndMigration(); err != nil {
			return err
		}
		l.lacksHeader = false
	}
	const batchOps = 1 << 14
	log := l.snapshot
	for length := Pos(l.journal.Extent().Length); !l.isLevel; {
		var save local.Save
		for p, record := range log.Scan(length+1, min(length+batchOps, log.len)) {
			save.Arrivals = local.AppendArrival(save.Arrivals, record.Received, log.KeyOf(record.Author), log.ID(p))
		}
		length = min(length+batchOps, log.len)
		save.Extent.Length = uint64(length)
		if length == log.len {
			save.Extent.End, save.Had = log.end, l.had.saved
		}
		if err := log.Err(); err != nil {
			return err
		}
		if err := l.journal.Save(save); err != nil {
			return err
		}
		l.isLevel = length == log.len
	}
	return nil
}

// consultJournal comes before the replay. It begins the migration of a folder of the earlier version.
func (r *recovery) consultJournal() error {
	r.extent, r.oldHad = r.journal.Extent(), r.journal.Had()
	r.timedThrough = Pos(r.extent.Length)
	if !r.lacksHeader {
		r.lacksHeader = r.journal.IsMigrating() // The header's fsync may have failed, though it reads back.
		return nil
	}
	hasEarlier, err := local.HasEarlier(r.fs)
	if err == nil && (r.hasEarlierHeader || hasEarlier && (r.journal.IsNew() || r.journal.IsMigrating())) {
		r.earlier, err = r.journal.ImportEarlier()
	}
	return err
}

// wasNeverCommitted reports whether a whole Sync that has been replayed, and that ends at
// an offset, was cut off before its record in the journal. It then has no answers, and nobody has seen it.
func (r *recovery) wasNeverCommitted(end int64) (bool, error) {
	if !r.extent.IsLevel() || r.end != r.extent.End || r.earlier != nil {
		return false, nil
	}
	next, isSound, err := r.file.try(end)
	return !isSound || next.saved() != r.len, err
}

// compareWithJournal follows the replay. It notes what the journal lacks, given how long the log has been.
func (r *recovery) compareWithJournal(had Pos) error {
	if r.earlier != nil {
		through, err := r.earlier.ImportTimesAfter(uint64(r.saved))
		if err != nil {
			return err
		}
		r.timedThrough = max(r.timedThrough, Pos(through))
	}
	isSame := r.extent == local.Extent{Length: uint64(r.saved), End: r.end}
	isLost := r.earlier == nil && had > 0 && r.journal.IsNew()
	isBehind := r.earlier == nil && r.extent.IsLevel() && !isSame && (uint64(had) > r.extent.Length || had == r.saved)
	switch {
	case isLost || isBehind:
		r.journal.NoteIncomplete()
	case had > r.saved && !r.extent.IsLevel():
		r.journal.NoteUnnamedLoss()
	}
	r.isLevel = isSame && r.journal.Extent().IsLevel() && !r.lacksHeader
	return nil
}

// rewind is what the journal must know before a cut.
func (r *recovery) rewind() local.Rewind {
	rewind := local.Rewind{Length: uint64(r.saved)}
	rewind.Missing = slices.DeleteFunc(slices.Clone(r.oldHad), func(h local.Had) bool { return h.Position <= rewind.Length })
	if r.timedThrough < r.damage.Had {
		rewind.LostTimes = &local.Interval{ToMs: cmp.Or(r.opts.NowMs, math.MaxInt64)}
		if last, isSound, _ := r.file.try(r.lastFrame.offset); isSound {
			rewind.LostTimes.FromMs = last.received()
		}
	}
	return rewind
}

// hadAt is what the journal has named at a position, or zero.
func (r *recovery) hadAt(p Pos) local.Had {
	at, isNamed := slices.BinarySearchFunc(r.oldHad, uint64(p), func(h local.Had, p uint64) int { return cmp.Compare(h.Position, p) })
	if !isNamed {
		return local.Had{}
	}
	return r.oldHad[at]
}

// recallHad finds the device's tips that the replay has not seen, since they lie before the checkpoint.
func (r *recovery) recallHad() {
	note := func(chain Author, p Pos) { r.had.own[chain] = max(r.had.own[chain], p) }
	if r.isLevel {
		for _, h := range r.oldHad {
			if h.IsOwn {
				note(Author(h.Chain), Pos(h.Position))
			}
		}
		r.had.saved = r.oldHad
		return
	}
	for chain := range Author(r.Authors()) {
		if r.resumed && r.KeyOf(chain) == r.opts.Own {
			note(chain, slices.Max(r.Tips(chain)))
		}
	}
	r.had.saved = r.stagedHad()
}
