package local

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// Options are a journal's settings. A size of zero means the default, from package limit.
type Options struct {
	LapBytes int64 // each half of a new RecentFile; an existing file keeps its own
	Answers  int   // how many are remembered, at least
}

// A Journal is safe for concurrent use. Its reads never wait for an fsync, and its writes take turns.
type Journal struct {
	folder disk.FS // nil if the journal keeps nothing

	// writing is held for each write, and guards all the fields. A write also takes mu to change the state.
	writing sync.Mutex
	mu      sync.RWMutex
	state   *state
	serial  uint64 // of the last commit or checkpoint, from 1
	recent  recent
	facts   facts
	log     lateLog

	// void makes sure that the last commit, which has failed, will not turn up. It is nil otherwise.
	void func() error
	// needsCheckpoint is set while memory has entries that no new commit could follow in RecentFile.
	needsCheckpoint bool
	hasWritten      bool // since Open
	isClosed        bool

	payload []byte // scratch space for Save
}

// These facts are the journal's own.
const (
	missingFact      = "journal: missing"
	incompleteFact   = "journal: incomplete"
	lacksAnswersFact = "journal: lacks answers"
)

var isSet = []byte{1}

// Open reads a folder's journal, and writes nothing. All that the journal then holds is durable.
func Open(folder disk.FS, o Options) (*Journal, error) {
	if err := forgetUnsynced(folder); err != nil {
		return nil, fmt.Errorf("open the journal: %w", err)
	}
	const tries = 3 // A fault of the disk may pass, and must not be taken for a loss.
	for try := 1; ; try++ {
		j := &Journal{folder: folder, state: newState(cmp.Or(o.Answers, limit.RequestIDs))}
		j.recent = recent{folder: folder, half: cmp.Or(o.LapBytes, limit.JournalLapBytes)}
		r, err := j.load()
		switch {
		case err != nil:
			return nil, fmt.Errorf("open the journal: %w", err)
		case !r.hasLoss:
			return j, nil
		case r.hasFailed && try < tries:
			continue
		case r.hasFailed && !r.isFound:
			return nil, fmt.Errorf("open the journal: none of the files %s* can be read; to go on without them, move them away", RecentFile)
		}
		j.NoteIncomplete()
		return j, nil
	}
}

// Unkept returns a journal that keeps nothing, for a log that its owner makes durable in another way.
func Unkept() *Journal { return &Journal{state: newState(0)} }

// forgetUnsynced has reads show only what is durable. The last run may have been killed before an fsync, or just after one that failed.
func forgetUnsynced(folder disk.FS) error {
	present, err := folder.List()
	facts := factsFile.names()
	for _, name := range append(facts[:], RecentFile) {
		if err != nil || !slices.Contains(present, name) {
			continue
		}
		var file disk.File
		if file, err = folder.Open(name); err == nil {
			_ = file.Sync() // What this fails to save is forgotten next.
			err = errors.Join(file.Uncache(), file.Close())
		}
	}
	return err
}

// A reading is how some of the journal's files were found.
type reading struct {
	isFound   bool // some record is sound
	hasLoss   bool // some record that was committed may be sound in neither copy
	hasFailed bool // some sector could not be read
}

func (j *Journal) load() (reading, error) {
	r, err := j.loadFacts()
	if err != nil {
		return r, err
	}
	if !r.isFound || r.hasLoss { // Whatever timesFile has may count, and must not be written over.
		err = timesFile.read(j.folder, func(lanes [2]*lane) {
			for stored := range merged(lanes, timesSalt) {
				j.state.times = timesExtent{stored.end(), stored.end()}
			}
		})
	}
	commits, hasHeader, loadErr := j.recent.load(j.serial)
	if err := cmp.Or(err, loadErr); err != nil {
		return r, err
	}
	for _, commit := range commits {
		if commit.serial != j.serial+1 {
			r.hasLoss, j.log.patches = true, nil // The log may have been cut between the two.
		}
		j.applyCommit(commit.payload)
		j.serial = commit.serial
	}
	j.log.doubt()
	j.needsCheckpoint = len(commits) > 0 || r.isFound && !j.facts.isEven
	r.hasLoss = r.hasLoss || r.isFound && !hasHeader || j.recent.isUnread
	r.isFound, r.hasFailed = r.isFound || hasHeader, r.hasFailed || j.recent.isUnread
	return r, nil
}

func (j *Journal) applyCommit(payload []byte) {
	j.log.applyCommit(payload)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.state.applyCommit(payload)
}

// assume takes in entries that the next write will make durable. They follow from the folder, so a crash before then loses nothing.
func (j *Journal) assume(payload []byte) {
	j.writing.Lock()
	defer j.writing.Unlock()
	j.applyCommit(payload)
	j.needsCheckpoint = true
}

func (j *Journal) voidFailure() error {
	if j.void == nil {
		return nil
	}
	if err := j.void(); err != nil {
		return err
	}
	j.void = nil
	return nil
}

// prepare does whatever must come before the next commit. The caller holds j.writing.
func (j *Journal) prepare() error {
	if j.isClosed {
		return fmt.Errorf("write the journal: %w", fs.ErrClosed)
	}
	if err := j.voidFailure(); err != nil {
		return err
	}
	if !j.hasWritten { // The last run may have been killed before its names were durable.
		if err := j.folder.Sync(); err != nil {
			return err
		}
		j.hasWritten = true
	}
	// A factsFile with no RecentFile beside it shows a loss, so a new folder gets the RecentFile first.
	// Any other keeps that sign until the checkpoint has recorded the loss.
	if j.facts.end == 0 && !j.recent.isUnread {
		if err := j.recent.prepare(); err != nil {
			return err
		}
	}
	if j.needsCheckpoint {
		if err := j.checkpoint(nil); err != nil {
			return err
		}
	}
	return j.recent.prepare()
}

// commit durably adds entries, all or none. If it fails, they may still turn up
// after a restart, unless a later write has succeeded. The caller has called prepare.
func (j *Journal) commit(payload []byte) error {
	isLarge := int64(len(payload)) > j.recent.half/2
	if !j.recent.hasRoomFor(payload) || isLarge && !j.facts.isEven {
		j.needsCheckpoint = true
		if err := j.checkpoint(nil); err != nil {
			return errors.Join(err, j.voidFailure())
		}
	}
	var err error
	if isLarge {
		err = j.checkpoint(payload)
	} else if err = j.recent.add(j.serial+1, payload); err == nil {
		j.serial++
		j.applyCommit(payload)
	} else {
		j.void = j.recent.void
	}
	if err != nil {
		_ = j.voidFailure() // If this fails too, the next write tries again.
	}
	return err
}

func (j *Journal) write(payload []byte) error {
	if j.folder == nil {
		return nil
	}
	j.writing.Lock()
	defer j.writing.Unlock()
	if err := j.prepare(); err != nil {
		return err
	}
	return j.commit(payload)
}

// A Save is an addition to the log, with all that belongs to it.
type Save struct {
	Extent   Extent // of the log afterwards
	Frames   []byte // the bytes that end at Extent.End, if the log lacks them; once saved, they must never change
	Arrivals []Arrivals
	Had      []Had // all that count afterwards, ascending by position
	Answers  []Answer
}

// Save writes frames to the log, and makes them durable together with the rest. That takes one
// fsync, or two if they are too large to be worth writing thrice. After a failure the log must be truncated.
func (j *Journal) Save(s Save) error {
	j.writing.Lock()
	defer j.writing.Unlock()
	at := s.Extent.End - int64(len(s.Frames))
	if j.folder == nil {
		_, err := j.log.file.WriteAt(s.Frames, max(at, 0))
		return err
	}
	if err := j.prepare(); err != nil {
		return err
	}
	payload := appendHadChanges(s.Extent.appendEntry(j.payload[:0]), j.state.had, s.Had)
	payload = appendArrivals(payload, s.Arrivals)
	for _, a := range s.Answers {
		payload = a.appendEntry(payload)
	}
	if len(s.Frames) == 0 {
		return j.commit(payload)
	}
	if _, err := j.log.file.WriteAt(s.Frames, at); err != nil {
		return err
	}
	const lapShare = 8
	if int64(len(s.Frames)) <= j.recent.half/lapShare && int64(len(payload)) <= j.recent.half/4 {
		return j.commitWithFrames(payload, patch{at, s.Frames})
	}
	if err := j.log.sync(); err != nil {
		return err
	}
	return j.commit(appendEntry(payload, syncedEntry, nil))
}

// commitWithFrames is commit for a payload in scratch space, and bytes that the log has not made durable.
func (j *Journal) commitWithFrames(payload []byte, frames patch) error {
	j.payload = appendNumberedEntry(payload, framesEntry, frames.at, frames.bytes)
	err := j.commit(j.payload)
	if err == nil {
		j.log.patches[len(j.log.patches)-1] = frames // in place of the copy in the payload
	}
	return err
}

// A Rewind says that the log is about to lose operations.
type Rewind struct {
	Length    uint64    // how many operations keep their positions
	Missing   []Had     // those of Had that the log loses by damage
	LostTimes *Interval // when operations were received whose times the journal lacks, if any
}

// Rewind must succeed before the log is cut or replaced. The journal is then not level until the next Save.
func (j *Journal) Rewind(r Rewind) error {
	payload := Extent{Length: min(r.Length, j.Extent().Length)}.appendEntry(j.appendMissing(nil, r.Missing))
	payload = j.appendRenumbered(payload, r.Length, j.Extent().Length)
	payload = appendCut(payload, j.Extent().Length, r.Length)
	if r.LostTimes != nil {
		payload = r.LostTimes.appendEntry(payload)
	}
	for _, kind := range []byte{noHadEntry, syncedEntry, rewoundEntry} {
		payload = appendEntry(payload, kind, nil)
	}
	if j.folder == nil {
		return nil
	}
	j.writing.Lock()
	defer j.writing.Unlock()
	if err := j.prepare(); err != nil {
		return err
	}
	if err := j.log.sync(); err != nil {
		return err
	}
	return j.commit(payload)
}

// Extent is how much the log has saved, as far as the journal knows.
func (j *Journal) Extent() Extent {
	j.mu.RLock()
	defer j.mu.RUnlock()
	return j.state.extent
}

// IsNew reports whether the folder had no journal, and nothing has been written since.
func (j *Journal) IsNew() bool {
	j.writing.Lock()
	defer j.writing.Unlock()
	return j.serial == 0 && j.folder != nil
}

// Had is what the last Save has said.
func (j *Journal) Had() []Had {
	j.mu.RLock()
	defer j.mu.RUnlock()
	return slices.Clone(j.state.had)
}

// Missing is the operations of Had that damage has taken from the log since ForgetMissing. Some may have come back.
func (j *Journal) Missing() (missing []Had) {
	for r := codec.NewReader(j.Get(missingFact)); r.Len() > 0 && r.Err() == nil; {
		missing = append(missing, readHad(&r))
	}
	return missing
}

// NoteMissing adds to Missing while the disk is too full for a Rewind.
func (j *Journal) NoteMissing(more []Had) { j.assume(j.appendMissing(nil, more)) }

func (j *Journal) appendMissing(b []byte, more []Had) []byte {
	var value []byte
	isListed := map[op.ID]bool{}
	for _, had := range append(j.Missing(), more...) {
		if !isListed[had.ID] {
			isListed[had.ID] = true
			value = had.appendTo(value)
		}
	}
	return appendFact(b, missingFact, value)
}

// ForgetMissing is for an owner that has durably taken account of Missing.
func (j *Journal) ForgetMissing() error { return j.Remove(missingFact) }

// IsIncomplete reports whether the folder may have lost something that Missing does not
// name, since ForgetIncomplete. That may be operations, or the latest value of any fact.
func (j *Journal) IsIncomplete() bool { return j.Get(incompleteFact) != nil }

// LacksAnswers reports whether answers may have been lost, since ForgetLackOfAnswers.
func (j *Journal) LacksAnswers() bool { return j.Get(lacksAnswersFact) != nil }

// NoteIncomplete sets IsIncomplete and LacksAnswers, because the journal has lost commits. The log may be ahead of it.
func (j *Journal) NoteIncomplete() {
	payload := appendFact(appendFact(nil, incompleteFact, isSet), lacksAnswersFact, isSet)
	j.assume(Extent{Length: j.Extent().Length}.appendEntry(payload))
}

// NoteUnnamedLoss sets IsIncomplete, because the log has lost operations that Had does not cover.
func (j *Journal) NoteUnnamedLoss() { j.assume(appendFact(nil, incompleteFact, isSet)) }

// ForgetIncomplete is for an owner that has durably taken account of IsIncomplete.
func (j *Journal) ForgetIncomplete() error { return j.Remove(incompleteFact) }

// ForgetLackOfAnswers is for an owner that has durably taken account of LacksAnswers.
func (j *Journal) ForgetLackOfAnswers() error { return j.Remove(lacksAnswersFact) }

// Get returns the value of a fact, which is read-only, or nil if there is none.
func (j *Journal) Get(name string) []byte {
	j.mu.RLock()
	defer j.mu.RUnlock()
	return j.state.facts[name]
}

// Put durably sets a fact, or removes it if the value is empty. Every fact stays in memory.
func (j *Journal) Put(name string, value []byte) error { return j.write(appendFact(nil, name, value)) }

// Remove durably removes some facts, all or none.
func (j *Journal) Remove(names ...string) error {
	var payload []byte
	for _, name := range names {
		if j.Get(name) != nil {
			payload = appendFact(payload, name, nil)
		}
	}
	if payload == nil {
		return nil
	}
	return j.write(payload)
}

// Answer returns the latest answer to a request, if that is remembered.
func (j *Journal) Answer(key RequestKey) (_ Answer, isKnown bool) {
	j.mu.RLock()
	defer j.mu.RUnlock()
	a, isKnown := j.state.answers.Get(key)
	if !isKnown {
		return Answer{Key: key}, false
	}
	details := j.state.details[key]
	if a.detailsAt != 0 { // An answer without its details is better than a second write.
		_ = factsFile.read(j.folder, func(lanes [2]*lane) { details = a.readDetails(lanes) })
	}
	return a.answer(key, details), true
}

// Witnesses yields the witness of each answer, in no order. The loop may not use the journal.
func (j *Journal) Witnesses() iter.Seq2[RequestKey, op.ID] {
	return func(yield func(RequestKey, op.ID) bool) {
		j.mu.RLock()
		defer j.mu.RUnlock()
		for key, a := range j.state.answers.All() {
			if !yield(key, a.witness) {
				return
			}
		}
	}
}

// MarkDropped durably sets IsDropped in some answers.
func (j *Journal) MarkDropped(keys []RequestKey) error {
	var payload []byte
	for _, key := range keys {
		payload = appendEntry(payload, droppedEntry, key[:])
	}
	return j.write(payload)
}

// Flush makes durable whatever only memory has.
func (j *Journal) Flush() error {
	if j.folder == nil {
		return nil
	}
	j.writing.Lock()
	defer j.writing.Unlock()
	return j.prepare()
}

// Close leaves a checkpoint if it can, so that the log is whole by itself. The log's file must still be open.
func (j *Journal) Close() error {
	j.writing.Lock()
	defer j.writing.Unlock()
	if j.hasWritten && !j.isClosed {
		j.needsCheckpoint = j.needsCheckpoint || j.recent.next > firstCommitAt
		_ = j.prepare() // Otherwise the next Open finds the commits where they are.
	}
	j.isClosed = true
	return j.recent.close()
}

// Abandon is Close with no checkpoint.
func (j *Journal) Abandon() {
	j.writing.Lock()
	defer j.writing.Unlock()
	j.isClosed = true
	_ = j.recent.close() // Every commit has had its fsync.
}
