package oplog

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A checkpoint is what a Log keeps in memory, as of the end of some Sync. The
// index file's full blocks up to there, and the runs, are durable before it is.
type checkpoint struct {
	len        Pos
	end        int64
	lastFrame  frameID
	lastBlock  *block // the one that holds position len, which may not be full
	keys       flat.Array[chainName]
	contexts   []context
	chains     chainTable
	heads      []Pos
	controlOps []Pos
	attached   []byte
	runEnds    []Pos
}

// checkpointMagic also versions the index file and the runs: after a change to
// any of the three, a new one has them all rebuilt.
const checkpointMagic = "tidewatch checkpoint 5\n"

// A capture is an encoded checkpoint, less its runs and its keys. Those are most of its megabytes, and
// never change, so they are written straight from a snapshot.
type capture struct {
	head     []byte // up to the first key
	chains   []byte // what follows each key, after its length
	attached []byte
	lists    []byte // the heads and the control operations
	tips     flat.Array[byte]
}

// capture is for a log in which nothing is staged.
func (l *Log) capture(last *block) (c capture) {
	b := codec.AppendInt([]byte(checkpointMagic), l.len)
	b = codec.AppendInt(codec.AppendInt(codec.AppendInt(b, l.end), l.lastFrame.offset), l.lastFrame.sum)
	number, place := locate(l.len)
	b = last.appendTo(b, number, place+1)
	b = codec.AppendInt(b, len(l.contexts))
	for i := range l.contexts {
		b = l.contexts[i].appendTo(b)
	}
	c.head = codec.AppendInt(b, l.keys.Len())

	const usualChainBytes = 10
	c.chains, b = make([]byte, 0, usualChainBytes*(l.keys.Len()+len(l.controlOps))), nil
	for a := range l.keys.Len() {
		chain := l.chains.get(Author(a))
		b = codec.AppendInt(chain.top.appendTo(appendPositions(b[:0], chain.tips)), len(chain.anchors))
		for _, anchor := range chain.anchors {
			b = anchor.appendTo(b)
		}
		c.chains = codec.AppendBytes(c.chains, b)
	}
	c.attached = l.Attached()
	c.lists = appendPositions(appendPositions(nil, l.heads.all()), l.controlOps)
	c.tips = l.chains.encodeTips()
	return c
}

// writeTo writes the whole checkpoint of a snapshot.
func (c *capture) writeTo(file io.Writer, log *Reader, runEnds []Pos) error {
	summed := &summingWriter{file, checksum(nil, 0)}
	w := bufio.NewWriterSize(summed, 64<<10) // Flush reports any error.
	w.Write(c.head)
	chains := codec.NewReader(c.chains)
	for a := range log.keys.Len() {
		name := log.keys.Get(a)
		w.Write(codec.AppendInt(append(w.AvailableBuffer(), name.key[:]...), name.partition))
		w.Write(chains.Bytes(chains.Len(), "a chain's length"))
	}
	w.Write(codec.AppendInt(nil, len(c.attached)))
	w.Write(c.attached)
	w.Write(appendPositions(c.lists, runEnds))
	w.Write(c.tips.Items())
	c.tips.Release()
	if err := w.Flush(); err != nil {
		return err
	}
	_, err := file.Write(le.AppendUint32(nil, summed.sum))
	return err
}

// A summingWriter works out the checksum of what is written to it.
type summingWriter struct {
	to  io.Writer
	sum uint32
}

func (w *summingWriter) Write(b []byte) (int, error) {
	w.sum = crc32.Update(w.sum, castagnoli, b)
	return w.to.Write(b)
}

// Attach has every later checkpoint carry what state returns. It is called while nothing is staged.
func (l *Log) Attach(state func() []byte) { l.attach, l.attached = state, nil }

// Attached is what the last checkpoint carried, if anything. That may describe a shorter
// log, or another one: the caller must be able to tell.
func (l *Log) Attached() []byte {
	if l.attach != nil {
		return l.attach()
	}
	return l.attached
}

// CheckpointSoon has the next Sync start a checkpoint, unless one is still running.
func (l *Log) CheckpointSoon() { l.checkpointer.soon = true }

func (a anchor) appendTo(b []byte) []byte { return codec.AppendInt(codec.AppendInt(b, a.seq), a.pos) }

func appendPositions(b []byte, ascending []Pos) []byte {
	b = codec.AppendInt(b, len(ascending))
	var last Pos
	for _, p := range ascending {
		b, last = codec.AppendInt(b, p-last-1), p
	}
	return b
}

func readPositions(r *codec.Reader, most Pos) []Pos {
	list := make([]Pos, r.Count(math.MaxInt32, 1, "a list's length"))
	var last uint64
	for i := range list {
		last += 1 + uint64(readPosition(r))
		if last > uint64(most) {
			r.Failf("position %d of %d", last, most)
		}
		list[i] = Pos(last)
	}
	return list
}

func readChain(r *codec.Reader, length Pos) (c chain) {
	if tips := readPositions(r, length); len(tips) > 1 {
		c.tips = tips
	}
	c.top = readAnchor(r)
	for range r.Count(math.MaxInt32/2, 2, "the number of anchors") {
		c.anchors = append(c.anchors, readAnchor(r))
	}
	return c
}

func readAnchor(r *codec.Reader) anchor { return anchor{readUint32(r), readPosition(r)} }

func readOffset(r *codec.Reader) int64 { return int64(r.AtMost(1<<62, "an offset")) }

func decodeCheckpoint(b []byte) (*checkpoint, error) {
	body, _ := checked(b, 0)
	r := codec.NewReader(body)
	if string(r.Take(len(checkpointMagic))) != checkpointMagic {
		return nil, fmt.Errorf("%s: %w", checkpointFile, errCorrupt)
	}
	c := &checkpoint{len: readPosition(&r), end: readOffset(&r), lastFrame: frameID{readOffset(&r), readUint32(&r)}}
	var raw rawBlock
	r.Fill(raw[:])
	c.lastBlock = raw.decode()
	for range r.Count(math.MaxInt32/idBytes, idBytes, "the number of contexts") {
		c.contexts = append(c.contexts, readContext(&r))
	}
	for a := range r.Count(math.MaxInt32/len(op.Key{}), len(op.Key{}), "the number of authors") {
		var name chainName
		r.Fill(name.key[:])
		name.partition = Context(readUint32(&r))
		c.keys.Append(name)
		c.chains.set(Author(a), readChain(&r, c.len))
	}
	c.attached = bytes.Clone(r.Bytes(math.MaxInt32, "the length of the owner's state"))
	for _, list := range []*[]Pos{&c.heads, &c.controlOps, &c.runEnds} {
		*list = readPositions(&r, c.len)
	}
	if n := len(c.runEnds); n == 0 || c.runEnds[n-1] != c.len {
		r.Failf("the runs do not cover the log")
	}
	if r.Len() > 0 { // The checkpoints of earlier builds end here.
		c.chains.readTips(&r)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("%s: %w", checkpointFile, err)
	}
	return c, nil
}

// A checkpointer writes one checkpoint at a time. A failure costs only a longer
// replay after a crash, so it is not reported, and the next is tried when due.
type checkpointer struct {
	started   Pos           // the log's length at the last attempt
	startedAt int64         // and its bytes
	interval  Pos           // the operations from then until the next attempt, unless they are large
	soon      bool          // the owner has asked not to wait for that
	running   chan struct{} // closed when that has ended; nil once this is noticed

	// While an attempt runs, these are its own, as is the right to change the runs.
	done   Pos  // the length at the last success
	resync bool // an fsync of the index has failed since
}

// overdue is how many intervals a checkpoint may run for before the log waits for
// it, which keeps memory and replay bounded.
const overdue = 8

// due reports whether to start a checkpoint of a log of so many operations and bytes.
// If so, the one before it has ended.
func (c *checkpointer) due(length Pos, bytes int64) bool {
	since := length - c.started
	isLarge := bytes-c.startedAt >= limit.LogCheckpointBytes
	if since < c.interval && !isLarge && !c.soon {
		return false
	}
	if c.running == nil {
		return true
	}
	if since >= overdue*c.interval {
		<-c.running
	}
	select {
	case <-c.running:
		return true
	default:
		return false
	}
}

// drawInterval chooses how many operations to leave until the next checkpoint. A
// checkpoint's size follows the authors, so with very many it comes less often.
//
// Replicas hold the same operations, so a fixed interval would have them all write
// at once. The last frame's checksum differs between replicas, and repeats when a
// simulation is run again.
func (l *Log) drawInterval() {
	most := Pos(max(l.opts.CheckpointOps, l.keys.Len()))
	l.checkpointer.interval = most - Pos(l.lastFrame.sum)%(most/2+1)
}

func (l *Log) awaitCheckpoint() {
	if c := &l.checkpointer; c.running != nil {
		<-c.running
		c.running = nil
		l.forgetSealed()
	}
}

// forgetSealed drops the ids that the runs hold from memory, but for the recent.
func (l *Log) forgetSealed() {
	// The operations that a peer names by id are nearly all among the last few thousand.
	const mostKept = 8192
	kept := Pos(min(l.opts.RecentOps, mostKept))
	l.ids.forget(min(l.ids.runs.end(), max(l.saved, kept)-kept))
}

func (l *Log) finalCheckpoint() {
	l.awaitCheckpoint()
	stale := l.checkpointer.done < l.saved || l.checkpointer.soon
	if stale && l.saved > 0 && l.doubtful == 0 && l.uncut == nil && l.Err() == nil {
		l.writeIndex(l.saved, 1)
		l.startCheckpoint()
		l.awaitCheckpoint()
	}
}

// startCheckpoint gives up unless all the index's full blocks are written.
func (l *Log) startCheckpoint() {
	c := &l.checkpointer
	c.started, c.startedAt, c.soon = l.saved, l.end, false
	l.drawInterval()
	number, _ := locate(l.saved)
	last, err := l.block(number)
	if err != nil || l.written < int(l.saved/blockEntries) {
		return
	}
	state := l.capture(last)
	log, runs, running := l.snapshot, l.ids.runs, make(chan struct{})
	c.running = running
	write := func() {
		defer close(running)
		if c.write(log, runs, state) == nil {
			c.done = log.len
		}
	}
	if l.opts.Inline {
		write()
	} else {
		go write()
	}
}

func (c *checkpointer) write(log *Reader, runs *runSet, state capture) error {
	if err := runs.extend(log); err != nil {
		return err
	}
	if c.resync {
		if err := rewrite(log.index, indexSize(c.done), indexSize(log.len)); err != nil {
			return err
		}
	}
	err := log.index.Sync()
	c.resync = err != nil
	if err != nil {
		return err
	}
	if err := errors.Join(log.fs.Sync(), log.Err()); err != nil {
		return err
	}
	var ends []Pos
	for _, r := range runs.runs {
		ends = append(ends, r.end)
	}
	if err := disk.Replace(log.fs, checkpointFile, func(w io.Writer) error { return state.writeTo(w, log, ends) }); err != nil {
		return err
	}
	sweepRuns(log.fs, runs.runs)
	return nil
}

// indexSize is the size of the index file of a log of n operations.
func indexSize(n Pos) int64 { return int64(n/blockEntries) * int64(blockBytes) }

// rewrite writes part of a file over itself. After a failed fsync, only that
// makes the system try the disk again.
func rewrite(f disk.File, from, to int64) error {
	_, err := io.Copy(io.NewOffsetWriter(f, from), io.NewSectionReader(f, from, to-from))
	return err
}

// sweepRuns removes the files of all runs but those. What it cannot, the next sweep will.
func sweepRuns(folder disk.FS, keep []*run) {
	names, _ := folder.List()
	for _, name := range names {
		isRun := strings.HasPrefix(name, runPrefix) && ownName.MatchString(name)
		if isRun && !slices.ContainsFunc(keep, func(r *run) bool { return r.name == name }) {
			_ = folder.Remove(name)
		}
	}
}
