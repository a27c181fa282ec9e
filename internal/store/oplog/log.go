package oplog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/local"
)

// A Pos is an operation's place in the log, from 1. Zero means none.
type Pos = bitmap.Pos

// An Author numbers a chain, which is one key's operations in one partition. The
// numbers are from 0, in order of first appearance in this log.
type Author uint32

// A chainName is what an Author stands for.
type chainName struct {
	key       op.Key
	partition Context // the log's first context with that partition
}

// ErrDamaged marks a log or an index that could not be read back. Opening the
// log again repairs it.
var ErrDamaged = errors.New("the log is damaged")

// A Log is for one goroutine at a time. Every lookup sees staged operations.
type Log struct {
	Reader
	files    *store  // the Reader's, which unlike that is never assigned again
	parts    *series // of ops.log, which is otherwise used as the journal guards it
	opts     Options
	snapshot *Reader // the Reader as of the last Sync
	damage   *Damage
	closed   bool

	authors          flat.Index // of keys
	partitionNumbers map[string]Context
	partitionsBegun  int // see Partitions
	contextNumbers   map[context]Context
	chains           chainTable
	heads            headSet
	stamps           stamps
	controlOps       []Pos

	journal     *local.Journal
	had         hadBook
	answers     []local.Answer // staged
	isLevel     bool           // the journal has all that the log has saved
	lacksHeader bool           // the file's header is damaged, or is that of the earlier version

	undo      []chainUndo
	refusal   error // why the next Sync must fail
	openFrame int64 // the offset of the last staged frame, if it may take more
	lastFrame frameID
	dirtyTail bool  // a failed Sync may have left frames past end
	uncut     error // why the log could not be cut at its damage; nothing may be written over that
	doubtful  int64 // if not zero, the frames from here to end may have been dropped by a failed fsync

	written      int // how many blocks the index file has
	checkpointer checkpointer
	attached     []byte // see Attach
	attach       func() []byte

	peeked       frameReader // see Peek
	lastFound    Pos         // see At
	laggingUntil Pos         // see tailLength

	// These are scratch space.
	sorter  bitmap.Sorter[Pos]
	parents []Pos
	scratch []byte
}

// A frameID tells one log's frame from another's.
type frameID struct {
	offset int64
	sum    uint32
}

// Err is the Reader's. Unlike the other methods, it is safe on any goroutine.
func (l *Log) Err() error { return l.files.Err() }

// Snapshot returns the saved part of the log, for use on any goroutine.
func (l *Log) Snapshot() *Reader { return l.snapshot }

// Holds reports whether the log has an operation in a partition.
func (l *Log) Holds(partition string) bool {
	_, known := l.partitionNumbers[partition]
	return known
}

// Partitions is how many times the log has come to hold a partition. A rollback does not lower it.
func (l *Log) Partitions() int { return l.partitionsBegun }

// AuthorOf is AuthorIn for the root.
func (l *Log) AuthorOf(k op.Key) (Author, bool) { return l.AuthorIn(k, "") }

// AuthorIn returns the number of a key's chain in a partition, if the log has an
// operation of that chain.
func (l *Log) AuthorIn(k op.Key, partition string) (Author, bool) {
	number, known := l.partitionNumbers[partition]
	if !known {
		return 0, false
	}
	name := chainName{k, number}
	for a := range l.authors.Candidates(flat.Hash(name)) {
		if l.keys.Get(a) == name {
			return Author(a), true
		}
	}
	return 0, false
}

// Append stages an operation that the log does not hold yet, and returns its
// position. Parents are the positions of its parents, in any order. Mark and
// note, of up to 16 MB, are the caller's to define, and are saved with it.
//
// If the operation does not fit the log, because those are not its parents or
// it does not follow its prev, Append returns 0 and the next Sync fails.
func (l *Log) Append(v op.Verified, parents []Pos, mark Mark, note []byte) Pos {
	return l.append(v, parents, mark, note, v.Op().Author == l.opts.Own)
}

// AppendOwn is Append for an operation that begins on this device, whoever has signed it.
// It is stored as those of Options.Own are.
func (l *Log) AppendOwn(v op.Verified, parents []Pos, mark Mark, note []byte) Pos {
	return l.append(v, parents, mark, note, true)
}

func (l *Log) append(v op.Verified, parents []Pos, mark Mark, note []byte, own bool) Pos {
	o, p := v.Op(), l.len+1
	set := l.sorter.Sort(parents, p)
	l.parents = set.AppendTo(l.parents[:0])
	e, err := l.link(o, l.parents, mark)
	if err == nil && len(note) > noteBytes {
		err = fmt.Errorf("its note has %d bytes", len(note))
	}
	if err != nil {
		l.refusal = cmp.Or(l.refusal, fmt.Errorf("append operation %s: %w", o.ID.Short(), err))
		return 0
	}
	var flags uint64
	if int(e.Author) == l.keys.Len() {
		flags = hasKey
	}
	if own {
		l.had.stagedOwn = append(l.had.stagedOwn, p)
		flags, o = hasKey|hasIDs, o.WithParents(op.AppendSorted(nil, l.AppendIDs(nil, l.parents)))
	}
	context, isNew := l.numberContext(contextOf(o))
	if isNew || flags&hasKey != 0 {
		flags |= hasContext
	}
	record := Record{Author: e.Author, Seq: o.Seq, Depth: o.Depth, Context: context, Parents: l.parents, Rest: o.Rest(), Mark: mark, Note: note}
	l.scratch = appendRecord(l.scratch[:0], p, &record, o, flags)
	e.frame = l.stageRecord(l.scratch, own)
	l.stageEntry(&e, o, set)
	l.noteLag(l.parents)
	return p
}

// link works out the entry of the next operation, but for its frame.
func (l *Log) link(o *op.Op, parents []Pos, mark Mark) (entry, error) {
	author, known := l.AuthorIn(o.Author, o.Partition)
	if !known {
		author = Author(l.keys.Len())
	}
	e := entry{Entry: Entry{ID: o.ID, Author: author, Seq: o.Seq, Kind: o.Body.Kind(), Mark: mark}}
	e.restBits = uint8(bits.Len(uint(len(o.Rest()) - 1)))
	switch {
	case l.len == bitmap.MaxPos:
		return e, errors.New("the log is full")
	case o.DB != l.db:
		return e, errors.New("it belongs to another database")
	case len(parents) != o.ParentCount():
		return e, errors.New("the positions are not those of its parents")
	case known && o.Seq <= l.Top(author) && l.Find(o.ID) != 0:
		return e, errors.New("the log holds it already")
	}
	var spare entry
	mismatch := uint32(o.ParentsSum()) // catches a caller's mistake, which would be saved for ever
	prevWord := uint32(o.Prev.Word())
	var depth uint32
	for _, p := range parents {
		parent, known := l.stamps.at(p, l.len)
		if !known {
			parent = stampOf(l.entry(p, &spare))
		}
		mismatch -= parent.word
		depth = max(depth, parent.depth)
		if parent.word != prevWord {
			continue
		}
		if prev := l.entry(p, &spare); prev.Author == author && prev.Seq+1 == o.Seq && prev.ID == o.Prev {
			e.Prev, e.jump = p, prev.jump
		}
	}
	e.Depth = depth + 1
	switch {
	case mismatch != 0:
		return e, errors.New("the positions are not those of its parents")
	case o.Depth != e.Depth:
		return e, errors.New("its depth is not what its parents give")
	case o.Seq > 1 && e.Prev == 0:
		return e, errors.New("it does not follow its prev")
	case jumpLength(o.Seq) <= 1:
		e.jump = e.Prev
	default:
		e.jump = l.entry(e.jump, &spare).jump
	}
	return e, nil
}

// stageRecord puts a record in a frame, and returns that frame's offset. One
// that is alone shares its fate with no other record.
func (l *Log) stageRecord(record []byte, alone bool) int64 {
	if need := frameHeader + len(record) + 8; cap(l.recent)-len(l.recent) < need {
		l.renewRecent(need)
	}
	offset, end := l.openFrame, l.recentAt+int64(len(l.recent))
	if offset == 0 || alone || end-offset+int64(len(record))+2 > frameBytes {
		offset, l.recent = end, appendFrame(l.recent, l.len+1, l.saved)
	}
	l.recent = addRecord(l.recent, int(offset-l.recentAt), record)
	l.openFrame = offset
	if alone {
		l.openFrame = 0
	}
	return offset
}

// renewRecent moves the staged frames to a new buffer, with room for so many more bytes.
func (l *Log) renewRecent(need int) {
	saved, staged := l.recent[:l.end-l.recentAt], l.recent[l.end-l.recentAt:]
	if len(saved) > 0 {
		l.lessRecent, l.lessRecentAt = saved, l.recentAt
	}
	size := max(2*len(staged)+need, min(2*len(l.recent), l.opts.RecentBytes))
	l.recent, l.recentAt = append(make([]byte, 0, size), staged...), l.end
}

// stageEntry adds the next operation to every index. Rollback undoes it.
func (l *Log) stageEntry(e *entry, o *op.Op, parents bitmap.Sparse[Pos]) {
	p := l.len + 1
	number, place := locate(p)
	if place == 0 {
		l.tail = append(l.tail, &block{before: l.Digest(l.len)})
	}
	l.tail[number-l.tailAt].entries[place] = *e
	l.len = p
	l.stamps.set(p, stampOf(e))
	if p == 1 {
		l.db = e.ID
	}
	if int(e.Author) == l.keys.Len() {
		name := chainName{o.Author, l.partitionNumbers[o.Partition]}
		l.authors.Add(flat.Hash(name), l.keys.Len())
		l.keys.Append(name)
	}
	c := l.chains.get(e.Author)
	if c.undoneTo <= l.saved {
		c.ownsTips = false
		l.undo = append(l.undo, chainUndo{e.Author, c})
		c.undoneTo = p
	}
	c.add(p, &e.Entry)
	l.chains.set(e.Author, c)
	l.heads.cover(parents)
	l.heads.add(p)
	if isControl(e.Kind) {
		l.controlOps = append(l.controlOps, p)
	}
	l.ids.add(&e.ID, p)
}

// Rollback forgets the staged operations and answers.
func (l *Log) Rollback() {
	l.refusal, l.openFrame = nil, 0
	l.had.stagedOwn, l.answers = l.had.stagedOwn[:0], nil
	if l.len == l.saved {
		return
	}
	for p := l.len; p > l.saved; p-- {
		l.ids.removeLast()
	}
	for _, u := range l.undo {
		u.before.tips = slices.Clip(u.before.tips)
		l.chains.set(u.author, u.before)
	}
	for a := l.snapshot.keys.Len(); a < l.keys.Len(); a++ {
		l.authors.Remove(flat.Hash(l.keys.Get(a)), a)
	}
	for _, c := range l.contexts[len(l.snapshot.contexts):] {
		l.forgetContext(c)
	}
	l.undo = nil
	l.chains.tops.Truncate(l.snapshot.keys.Len())
	l.heads.rollback(l.saved)
	l.controlOps = through(l.controlOps, l.saved)
	l.Reader = *l.snapshot
	l.recent = slices.Clip(l.recent) // a caller may still hold a staged Record
}

// Close forgets the staged operations, and leaves a checkpoint if it can.
func (l *Log) Close() error {
	if l.closed {
		return nil
	}
	l.Rollback()
	if l.dirtyTail {
		_ = l.cutTail() // or else the next Open may find those operations saved after all
	}
	l.finalCheckpoint()
	return errors.Join(l.journal.Close(), l.release())
}

func (l *Log) release() error {
	l.closed = true
	l.err.CompareAndSwap(nil, new(fmt.Errorf("use the log: %w", fs.ErrClosed)))
	l.ids.runs.close()
	return errors.Join(l.log.Close(), l.index.Close())
}
