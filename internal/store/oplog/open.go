package oplog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
)

const (
	logFile        = "ops.log"
	indexFile      = "ops.index"
	runPrefix      = "ops.ids."
	checkpointFile = "ops.checkpoint"
	damagedFile    = "ops.damaged"
)

// partBytes is the most that one file of the log, or of its index, holds.
const partBytes = 1 << 30

// The log's header is its magic and a checksum, which tells another version
// from a damaged first one.
const (
	logMagic  = "tidewatch log 12"
	logHeader = int64(len(logMagic) + 4)
)

// Options are a log's settings. A size of zero means the default, from package limit.
type Options struct {
	// Own is this device's key. Its operations may exist nowhere else, so each
	// is stored in a form that survives damage to anything but itself.
	Own op.Key

	RecentOps     int   // how many of the newest index entries may stay in memory
	RecentBytes   int   // how much of the end of the log does
	CachedEntries int   // how many older entries may; if negative, none
	CheckpointOps int   // the operations between checkpoints
	CheckBytes    int64 // a log up to this size is scrubbed whole by Open

	Journal local.Options

	// IsOnOwnBranch, if set, tells by its mark whether an operation of Own's belongs in CutOwn.Branch.
	IsOnOwnBranch func(Mark) bool

	// AfterOwnSave, if set, is called by each Sync that has made operations of the device's own durable.
	AfterOwnSave func()

	// NowMs is the time, if the caller knows it. Whatever damage has destroyed was received before that.
	NowMs int64

	// Suspect has Open check the whole log, because an earlier Log has found damage in it.
	//
	// It is off because that makes a start slow. The replica sets it after damage. The gain was not measured. See
	// journal/log-damage.md.
	Suspect bool

	// Inline has Sync write checkpoints itself instead of on a goroutine, so
	// that calls reach the disk in a repeatable order.
	//
	// It is off because a save would wait for the checkpoint. Seeded tests set it. The gain was not measured. See
	// journal/simulator.md.
	Inline bool

	partBytes int64 // Only tests set this, as the default is part of the format.
}

func (o Options) withDefaults() Options {
	o.RecentOps = cmp.Or(o.RecentOps, limit.LogRecentOps)
	o.RecentBytes = cmp.Or(o.RecentBytes, limit.LogRecentBytes)
	o.CachedEntries = cmp.Or(o.CachedEntries, limit.LogCachedEntries)
	o.CheckpointOps = cmp.Or(o.CheckpointOps, limit.LogCheckpointOps)
	o.CheckBytes = cmp.Or(o.CheckBytes, limit.LogCheckBytes)
	o.partBytes = cmp.Or(o.partBytes, partBytes)
	return o
}

// Open opens or creates the log in a folder. All that it then holds is durable.
// It drops a Sync that a crash cut short, rebuilds any index that needs it, and
// repairs damage: see Log.Damage.
func Open(folder disk.FS, o Options) (*Log, error) {
	got, err := readHeader(folder)
	if err == nil {
		err = refuseOtherVersion(got)
	}
	if err == nil && magicOf(got) == migratedMagic {
		err = local.RemoveLater(folder, o.Journal)
	}
	if err != nil {
		return nil, err
	}
	if err := settleDraft(folder); err != nil {
		return nil, fmt.Errorf("finish replacing the log: %w", err)
	}
	journal := func() (*local.Journal, error) { return local.Open(folder, o.Journal) }
	l, err := open(folder, o.withDefaults(), journal)
	for try := 1; errors.Is(err, errReadDiffers) && try < openTries; try++ {
		l, err = open(folder, o.withDefaults(), journal)
	}
	if err != nil {
		return nil, fmt.Errorf("open the log: %w", err)
	}
	return l, nil
}

// A journalOpener is called afresh for each try at a recovery, since one that fails may have misled the journal.
type journalOpener func() (*local.Journal, error)

// errReadDiffers ends a recovery whose view of the log the disk has not borne out. Nothing has been cut.
var errReadDiffers = errors.New("the log reads differently from one time to the next")

// openTries is how many times Open begins afresh for that reason.
const openTries = 3

func open(folder disk.FS, o Options, journal journalOpener) (*Log, error) {
	if err := finishSettingAside(folder); err != nil {
		return nil, err
	}
	suspect, err := disk.Exists(folder, damagedFile)
	if err != nil {
		return nil, err
	}
	old := readCheckpoint(folder)
	if old != nil && !suspect && !o.Suspect {
		l, err := recoverLog(folder, o, journal, old, true)
		if !errors.Is(err, ErrDamaged) {
			return l, err
		}
	}
	return recoverLog(folder, o, journal, old, false)
}

// readCheckpoint gives nil if the folder's checkpoint is missing or damaged.
func readCheckpoint(folder disk.FS) (c *checkpoint) {
	if b, err := disk.ReadFile(folder, checkpointFile); err == nil {
		c, _ = decodeCheckpoint(b)
	}
	return c
}

// A recovery is a Log being opened.
type recovery struct {
	*Log
	file     frameReader
	sectors  *sectorReader // what file reads through
	old      *checkpoint   // may be nil, or another log's
	resumed  bool          // from old; otherwise the caches are being rebuilt
	lastSync int64         // the offset of the last Sync that was replayed, if any

	extent           local.Extent   // the journal's, before the replay
	oldHad           []local.Had    // likewise
	earlier          *local.Earlier // nil unless the folder is being migrated
	hasEarlierHeader bool           // the log says that it is of the version that is migrated
	timedThrough     Pos            // the journal has the times of receipt up to here
}

func recoverLog(folder disk.FS, o Options, openJournal journalOpener, old *checkpoint, resume bool) (*Log, error) {
	journal, err := openJournal()
	if err != nil {
		return nil, err
	}
	l, err := newLog(folder, o, journal)
	if err != nil {
		return nil, err
	}
	if old != nil {
		l.attached = old.attached
	}
	r := recovery{Log: l, old: old, resumed: resume}
	if err := r.run(); err != nil {
		journal.Abandon()
		l.release()
		return nil, err
	}
	return l, nil
}

func newLog(folder disk.FS, o Options, journal *local.Journal) (*Log, error) {
	parts, err := openSeries(folder, logFile, o.partBytes)
	if err != nil {
		return nil, err
	}
	index, err := openSeries(folder, indexFile, o.partBytes)
	if err != nil {
		parts.Close()
		return nil, err
	}
	s := &store{fs: folder, log: journal.Guard(parts), index: index, ids: &idIndex{runs: &runSet{}}, cacheLimit: o.CachedEntries}
	l := &Log{
		Reader:           Reader{store: s, end: logHeader, recentAt: logHeader},
		heads:            newHeadSet(nil, 0),
		files:            s,
		parts:            parts,
		opts:             o,
		journal:          journal,
		partitionNumbers: map[string]Context{},
		contextNumbers:   map[context]Context{},
	}
	l.had = hadBook{heads: l.Heads, own: map[Author]Pos{}}
	l.publish()
	return l, nil
}

func (r *recovery) run() error {
	size, err := r.log.Size()
	if err != nil {
		return err
	}
	r.sectors = &sectorReader{file: r.log, size: size, bad: map[int64]bool{}}
	r.file = frameReader{file: r.sectors, end: size}
	if err := r.checkHeader(); err != nil {
		return err
	}
	if err := r.consultJournal(); err != nil {
		return err
	}
	indexed := r.indexedLen()
	if r.resumed {
		if err := r.resume(r.old); err != nil {
			return fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	if err := r.replay(); err != nil {
		return err
	}
	known, err := r.knownSaved(indexed)
	if err != nil {
		return err
	}
	if r.resumed && len(r.sectors.bad) > 0 {
		return fmt.Errorf("%w: a sector cannot be read", ErrDamaged) // it may lie before the checkpoint
	}
	if known < r.saved && r.lastSync != 0 {
		if err := r.confirmLastSync(); err != nil {
			return err
		}
	}
	if err := r.compareWithJournal(max(known, r.saved)); err != nil {
		return err
	}
	if known > r.saved {
		err = r.cut(known)
	} else {
		err = r.dropTorn()
	}
	if err == nil && r.uncut == nil {
		r.rescueUnread()
	}
	return err
}

// dropTorn ends the recovery of a log that is not damaged.
func (r *recovery) dropTorn() error {
	if err := r.keepTorn(); err != nil {
		return err
	}
	return r.settle()
}

// confirmLastSync is for a last Sync that has no receipt. It may have been killed before its
// fsync, or its fsync may have failed, after which it reads back and is never written. Or only
// the receipt is lost, and the Sync has been shown. Writing it again makes it durable in any case.
// If the disk refuses that, what the disk itself has decides whether it counts.
func (r *recovery) confirmLastSync() error {
	err := rewrite(r.log, r.lastSync, r.end)
	if err == nil {
		err = r.log.Sync()
	}
	if !disk.IsFull(err) {
		return err
	}
	if err := errors.Join(r.log.Sync(), r.log.Uncache()); err != nil {
		return err
	}
	onDisk := frameReader{file: r.log, end: r.end}
	for offset := r.lastSync; offset < r.end; {
		f, ok, _ := onDisk.try(offset) // What was never written may not even be readable.
		if !ok || f.count() == 0 || f.first()+f.count()-1 > r.saved {
			return errReadDiffers
		}
		offset += f.size()
	}
	r.doubtful = r.lastSync // The system may have kept pages that it was told to forget.
	return nil
}

// cut sets aside what lies beyond damage, and then drops it. If the disk is too full for that,
// it leaves the log as it is, to be read up to the damage and not written.
func (r *recovery) cut(had Pos) error {
	if err := r.sectors.confirm(r.log); err != nil {
		return err
	}
	r.damage = &Damage{Offset: r.end, Kept: r.saved, Had: had}
	err := r.salvage()
	if err == nil {
		err = r.journal.Rewind(r.rewind())
	}
	if err == nil {
		err = r.keepUnread()
	}
	if err == nil {
		err = r.settle()
	}
	if !disk.IsFull(err) {
		return err
	}
	r.uncut, r.dirtyTail = err, false
	r.journal.NoteMissing(r.rewind().Missing)
	r.damage.Needs = r.roomToCut()
	return nil
}

// checkHeader refuses a log of another version, and gives a new one its header.
// No frame depends on a header, so levelJournal mends one that is damaged.
func (r *recovery) checkHeader() error {
	got := make([]byte, logHeader)
	if _, err := r.sectors.ReadAt(got, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if bytes.Equal(got, header()) {
		return nil
	}
	if err := refuseOtherVersion(got); err != nil {
		return err
	}
	hasEarlier, err := local.HasEarlier(r.fs)
	r.lacksHeader, r.hasEarlierHeader = r.sectors.size > 0 || hasEarlier, magicOf(got) == migratedMagic
	r.isVersion10 = magicOf(got) == magic10
	if r.lacksHeader || err != nil {
		return err
	}
	return r.writeHeader()
}

func (l *Log) writeHeader() error {
	_, err := l.log.WriteAt(header(), 0)
	return err
}

// indexedLen is how long the index file shows the log to have been, at least.
func (r *recovery) indexedLen() Pos {
	size, _ := r.index.Size()
	blocks := int(size / int64(blockBytes))
	if blocks == 0 || r.readBlock(new(rawBlock), blocks-1) != nil {
		return 0
	}
	return Pos(blocks * blockEntries)
}

// resume takes the state of a checkpoint, if that agrees with the other files.
func (r *recovery) resume(c *checkpoint) error {
	f, err := r.file.frame(c.lastFrame.offset)
	if err != nil {
		return err
	}
	if f.sum() != c.lastFrame.sum || c.lastFrame.offset+f.size() != c.end || f.first()+f.count()-1 != c.len {
		return errors.New("the checkpoint is another log's")
	}
	r.len, r.keys, r.chains, r.controlOps = c.len, c.keys, c.chains, c.controlOps
	r.tail, r.written = []*block{c.lastBlock}, int(c.len/blockEntries)
	r.tailAt, _ = locate(c.len)
	r.db = r.ID(1)
	for a := range c.keys.Len() {
		r.authors.Add(flat.Hash(c.keys.Get(a)), a)
	}
	for _, context := range c.contexts {
		r.numberContext(context)
	}
	r.heads = newHeadSet(c.heads, c.len)
	r.checkpointer = checkpointer{started: c.len, startedAt: c.end, done: c.len}
	r.commit(c.lastFrame, c.end)
	if err := r.checkIndex(c); err != nil {
		return err
	}
	if err := r.loadRuns(c.runEnds); err != nil {
		return err
	}
	if c.end <= r.opts.CheckBytes {
		r.searchRuns(0, math.MaxUint32, func(Pos) bool { return true })
		_, _ = r.Scrub(1, math.MaxInt) // sets Err
	}
	return r.Err()
}

// checkIndex makes sure that the last block on disk is the checkpoint's log's.
func (r *recovery) checkIndex(c *checkpoint) error {
	if r.written == 0 {
		return nil
	}
	var raw rawBlock
	if err := r.readBlock(&raw, r.written-1); err != nil {
		return err
	}
	want := c.lastBlock.before
	if c.len%blockEntries == 0 {
		want = c.lastBlock.digest(blockEntries)
	}
	if raw.decode().digest(blockEntries) != want {
		return errors.New("the index is another log's")
	}
	return nil
}

func (r *recovery) loadRuns(ends []Pos) error {
	set := r.ids.runs
	for _, end := range ends {
		run, err := openRun(r.fs, set.end(), end)
		if err != nil {
			return err
		}
		set.runs = append(set.runs, run)
		if err := run.loadFences(r.Digest(end)); err != nil {
			return err
		}
	}
	return nil
}

// replay indexes each whole Sync from the end of what is indexed, and stops at
// the first that is not.
func (r *recovery) replay() error {
	defer r.Rollback()
	for offset := r.end; ; {
		f, ok, err := r.file.try(offset)
		if !ok || f.count() == 0 || f.first() != r.len+1 || f.saved() != r.saved {
			return cmp.Or(err, r.Err())
		}
		if r.len == r.saved {
			r.spill() // only now is the Sync before this one known to be durable
		}
		for p, b := range f.records() {
			if !r.replayRecord(b, p, offset) {
				return r.Err()
			}
		}
		if f.isLast() {
			if isTorn, err := r.wasNeverCommitted(offset + f.size()); isTorn || err != nil {
				return err
			}
			r.lastSync = r.end
			r.commit(frameID{offset, f.sum()}, offset+f.size())
		}
		offset += f.size()
	}
}

// assembleRecord decodes the record that follows those replayed. The operation is nil if that fails.
func (r *recovery) assembleRecord(b []byte, p Pos) (stored, context, *op.Op) {
	s, err := decodeRecord(b, p, 0)
	if err != nil {
		return stored{}, context{}, nil
	}
	key := r.KeyOf(s.Author)
	if s.key != nil {
		key = op.Key(s.key)
	}
	c, known := r.context(s.Context)
	if s.spelt != nil {
		c, known = *s.spelt, true
	}
	o, err := s.assemble(s.header(r.db, key, c), r.ID)
	if err != nil || !known || key == (op.Key{}) {
		return stored{}, context{}, nil
	}
	return s, c, o
}

func (r *recovery) replayRecord(b []byte, p Pos, frame int64) (ok bool) {
	s, c, o := r.assembleRecord(b, p)
	if o == nil {
		return false
	}
	parents := r.sorter.Sort(s.Parents, p)
	e, err := r.link(o, NoAuthor, parents, s.Mark)
	if err != nil || e.Author != s.Author {
		return false
	}
	number, known := r.contextNumbers[c]
	if !known {
		number = Context(len(r.contexts))
	}
	if number != s.Context {
		return false
	}
	r.numberContext(c)
	if s.isStandalone() {
		r.had.stagedOwn = append(r.had.stagedOwn, p)
	}
	e.frame = frame
	r.stageEntry(&e, o, parents)
	return true
}

// spill keeps memory bounded during a long replay. It leaves the old checkpoint
// and the end of the old index alone, for salvage may yet need them.
func (r *recovery) spill() {
	r.writeIndex(r.saved, indexBatch)
	r.trimTail()
	if c := &r.checkpointer; int(r.saved-c.started) >= overdue*r.opts.CheckpointOps {
		c.started = r.saved
		if r.ids.runs.extend(r.snapshot) == nil {
			r.forgetSealed()
			if !r.resumed {
				sweepRuns(r.fs, r.ids.runs.runs)
			}
		}
	}
}

// knownSaved is the most operations that anything shows to have been saved.
func (r *recovery) knownSaved(indexed Pos) (Pos, error) {
	known := indexed
	if r.old != nil {
		known = max(known, r.old.len)
	}
	known = max(known, Pos(r.extent.Length))
	if r.earlier != nil {
		known = max(known, Pos(r.earlier.Length))
	}
	err := r.file.survivors(r.end, r.saved, func(f frame) error {
		known = max(known, f.saved())
		return nil
	})
	// Everything has been read by now, so a further failure is no damage.
	r.sectors.confirmed = true
	if r.sectors.hides(r.end) { // what cannot be read is never taken for a torn write
		known = max(known, r.saved+1)
	}
	return known, cmp.Or(err, r.sectors.failure)
}

// settle drops all that lies beyond what was recovered, the caches first so
// that they never describe operations that the log has since replaced.
func (r *recovery) settle() error {
	if !r.resumed {
		if err := r.fs.Remove(checkpointFile); err != nil {
			return err
		}
		sweepRuns(r.fs, r.ids.runs.runs)
	}
	if err := r.cutIndex(); err != nil {
		return err
	}
	r.recallHad()
	if err := r.fs.Sync(); err != nil {
		return err
	}
	if r.sectors.bad[0] && r.saved == 0 {
		if err := r.log.Truncate(0); err != nil {
			return err
		}
	}
	// A full disk may refuse even to overwrite or truncate. Reads must not wait for
	// that, so it is left to the next Sync.
	r.dirtyTail = true
	_ = r.journal.Flush() // That the journal was behind may show only in the receipt, which is cut next.
	if err := r.cutTail(); err != nil && (!disk.IsFull(err) || r.damage != nil) {
		return err
	}
	if err := r.fs.Remove(damagedFile); err != nil {
		return err
	}
	if r.dirtyTail {
		return r.Err()
	}
	_ = r.levelJournal() // The next Sync tries again.
	r.writeIndex(r.saved, 1)
	r.trimTail()
	r.drawInterval()
	if int(r.saved-r.checkpointer.done) >= r.opts.CheckpointOps {
		r.startCheckpoint()
	}
	return r.Err()
}

func (r *recovery) cutIndex() error {
	size, err := r.index.Size()
	if keep := indexSize(r.saved); err == nil && size > keep {
		if err = r.index.Truncate(keep); err == nil {
			err = r.index.Sync()
		}
	}
	return err
}
