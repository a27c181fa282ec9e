package oplog

import (
	"errors"
	"fmt"
	"io/fs"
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
	isVersion10 bool           // the header was of that version when the log was opened

	undo      flat.Array[chainUndo]
	refusal   error // why the next Sync must fail
	openFrame int64 // the offset of the last staged frame, if it may take more
	padding   int   // how many bytes of padding end that frame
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
	parents parentList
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

// Rollback forgets the staged operations and answers.
func (l *Log) Rollback() {
	l.refusal, l.openFrame = nil, 0
	l.had.stagedOwn, l.answers = l.had.stagedOwn[:0], nil
	if l.len == l.saved {
		return
	}
	l.ids.flush(l.len)
	for p := l.len; p > l.saved; p-- {
		l.ids.removeLast()
	}
	for _, u := range l.undo.Items() {
		u.before.tips = slices.Clip(u.before.tips)
		l.chains.set(u.author, u.before)
	}
	for a := l.snapshot.keys.Len(); a < l.keys.Len(); a++ {
		l.authors.Remove(flat.Hash(l.keys.Get(a)), a)
	}
	for _, c := range l.contexts[len(l.snapshot.contexts):] {
		l.forgetContext(c)
	}
	l.undo.Truncate(0)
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
	if errors.Is(l.Err(), ErrDamaged) {
		l.journal.Abandon() // The next Open then writes the latest saves again, which may mend the damage.
		return l.release()
	}
	return errors.Join(l.journal.Close(), l.release())
}

func (l *Log) release() error {
	l.closed = true
	l.err.CompareAndSwap(nil, new(fmt.Errorf("use the log: %w", fs.ErrClosed)))
	l.ids.runs.close()
	return errors.Join(l.log.Close(), l.index.Close())
}
