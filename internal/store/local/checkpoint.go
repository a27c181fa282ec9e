package local

import (
	"crypto/rand"
	"errors"
	"hash/crc32"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// factsFile gains one record with each checkpoint, so a crash can tear only its last. It is written
// afresh, under another salt, when it is new, when its copies differ, and when most of it is out of date.
const factsFile mirror = "journal.facts"

const freshSuffix = ".tmp"

// facts says how factsFile stands.
type facts struct {
	salt salt
	end  int64
	// isEven says that both copies are whole. Until they are, RecentFile may not be written over.
	isEven bool
	// rewriteAt is the length at which to look for records that are out of date.
	rewriteAt int64
}

// IsLegible reports whether a copy of the journal's facts begins with a sound record.
func IsLegible(folder disk.FS) (isLegible bool) {
	_ = factsFile.read(folder, func(lanes [2]*lane) { // Opening the journal reports a failure.
		isLegible = slices.ContainsFunc(lanes[:], func(l *lane) bool {
			_, _, isSound := l.first()
			return isSound
		})
	})
	return isLegible
}

// loadFacts reads factsFile into the state. It reports whether the file has any record, and whether both copies have lost one.
func (j *Journal) loadFacts() (r reading, err error) {
	err = factsFile.read(j.folder, func(lanes [2]*lane) {
		// A crash may have come between the renamings of the two copies. Either is whole, and the later is better.
		var latest uint64
		for _, l := range lanes {
			if first, s, isSound := l.first(); isSound && first.serial > latest || j.facts.salt == (salt{}) {
				j.facts.salt = s
				if isSound {
					latest = first.serial
				}
			}
		}
		j.facts.isEven = true
		for stored, isInBoth := range merged(lanes, j.facts.salt) {
			r.hasLoss = r.hasLoss || stored.at != j.facts.end
			j.state.applyStored(stored)
			j.serial, j.facts.end = stored.serial, stored.end()
			j.facts.isEven = j.facts.isEven && isInBoth
		}
		r.isFound = j.facts.end > 0
		r.hasFailed = lanes[0].hasFailed || lanes[1].hasFailed
		isBlank := !r.isFound && lanes[0].size+lanes[1].size > 0
		r.hasLoss = r.hasLoss || isBlank || lanes[0].hasFailed && lanes[1].hasFailed
		j.facts.isEven = j.facts.isEven && r.isFound && !r.hasLoss
	})
	return r, err
}

// checkpoint moves all commits out of RecentFile, which then begins a new lap. It also
// commits a payload that is too large for that file, if any. The caller holds j.writing.
func (j *Journal) checkpoint(large []byte) error {
	if len(j.log.patches) > 0 {
		if err := j.log.sync(); err != nil {
			return err
		}
	}
	added, kept := splitLarge(j.state, large)
	times, err := j.storeTimes(added)
	if err != nil {
		return err
	}
	payload := append(times.appendEntry(j.state.appendUnstored(nil)), kept...)
	switch {
	case !j.facts.isEven:
		err = j.rewriteFacts(payload)
	case large == nil && j.isMostlyStale() && j.rewriteFacts(payload) == nil:
	case j.facts.isEven: // A rewrite that has failed may have left the copies different.
		err = j.appendFacts(payload)
	default:
		err = errors.New("only one copy of " + string(factsFile) + " could be replaced")
	}
	if err == nil {
		j.recent.next, j.needsCheckpoint = firstCommitAt, false
	}
	return err
}

// splitLarge returns a state that has only the times of s and of a payload, and the entries of the payload that belong in factsFile.
func splitLarge(s *state, large []byte) (times *state, kept []byte) {
	times = &state{times: s.times, unstoredTimes: slices.Clip(s.unstoredTimes), isRewound: s.isRewound}
	entries(large, func(kind byte, _ *codec.Reader, entry []byte, _ int) {
		switch kind {
		case timesEntry, gapEntry, rewoundEntry:
			times.applyCommit(entry)
		default:
			kept = append(kept, entry...)
		}
	})
	return times, kept
}

func (j *Journal) appendFacts(payload []byte) error {
	stored := record{j.facts.end, j.serial + 1, payload}
	if err := factsFile.write(j.folder, stored.encode(j.facts.salt), stored.at); err != nil {
		j.void = func() error {
			return factsFile.change(j.folder, func(file disk.File) error { return file.Truncate(stored.at) })
		}
		return err
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.state.applyStored(stored)
	j.state.forgetUnstored()
	j.serial, j.facts.end = stored.serial, stored.end()
	return nil
}

func (j *Journal) isMostlyStale() bool {
	if j.facts.end >= j.facts.rewriteAt {
		j.facts.rewriteAt = 2*j.state.liveBytes() + j.recent.half
	}
	return j.facts.end >= j.facts.rewriteAt
}

// rewriteFacts replaces factsFile by one with the stored answers, the facts, and then a checkpoint's payload.
func (j *Journal) rewriteFacts(payload []byte) error {
	w := factsWriter{state: newState(j.state.mostAnswers), serial: j.serial + 1}
	rand.Read(w.salt[:])
	names := factsFile.names()
	defer func() {
		for _, name := range names {
			_ = j.folder.Remove(name + freshSuffix) // only to give the space back
		}
	}()
	err := changeFile(j.folder, names[0]+freshSuffix, func(first disk.File) error {
		return changeFile(j.folder, names[1]+freshSuffix, func(second disk.File) error {
			w.files = [2]disk.File{first, second}
			return j.fillFacts(&w, payload)
		})
	})
	if err != nil {
		return err
	}
	j.mu.Lock()
	err = j.folder.Rename(names[0]+freshSuffix, names[0])
	if err == nil {
		j.state, j.serial, j.facts = w.state, w.serial, facts{salt: w.salt, end: w.end}
		err = j.folder.Rename(names[1]+freshSuffix, names[1])
	}
	j.mu.Unlock()
	if err == nil {
		err = j.folder.Sync()
	}
	if err == nil {
		j.facts.isEven = true
	}
	return err
}

// fillFacts begins and ends with an empty record. The first gives the salt, and the last shows the loss of the one before it.
func (j *Journal) fillFacts(w *factsWriter, payload []byte) error {
	const batchBytes = 16 << 10 // bounds what one record's loss takes with it
	w.err = errors.Join(w.files[0].Truncate(0), w.files[1].Truncate(0))
	w.add(nil)
	var batch []byte
	err := factsFile.read(j.folder, func(lanes [2]*lane) {
		for key, a := range j.state.storedAnswers {
			batch = a.answer(key, a.readDetails(lanes)).appendEntry(batch)
			if len(batch) >= batchBytes {
				w.add(batch)
				batch = batch[:0]
			}
		}
	})
	w.add(batch)
	w.add(append(j.state.appendFacts(nil), payload...))
	w.add(nil)
	return errors.Join(err, w.err)
}

// A factsWriter writes both copies of a new factsFile, and builds the state that they hold.
type factsWriter struct {
	files  [2]disk.File
	salt   salt
	serial uint64
	end    int64
	state  *state
	err    error // is sticky
}

func (w *factsWriter) add(payload []byte) {
	stored := record{w.end, w.serial, payload}
	b := stored.encode(w.salt)
	for _, file := range w.files {
		if w.err == nil {
			_, w.err = file.WriteAt(b, stored.at)
		}
	}
	w.state.applyStored(stored)
	w.end = stored.end()
}

// readDetails returns nil if neither copy of factsFile has them.
func (a keptAnswer) readDetails(lanes [2]*lane) []byte {
	details := make([]byte, a.detailsSize)
	for _, l := range lanes {
		if _, err := io.ReadFull(l.from(a.detailsAt), details); err == nil && crc32.Checksum(details, castagnoli) == a.detailsSum {
			return details
		}
	}
	return nil
}
