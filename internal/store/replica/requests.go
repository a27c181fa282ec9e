package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

const requestsFile = "requests"

// A requestKey stands for a client's request id.
type requestKey [16]byte

func keyOfRequest(id string) requestKey {
	sum := sha256.Sum256([]byte(id))
	return requestKey(sum[:16])
}

// An answer is what a request was told, or was about to be. It counts only if its
// witness is in the log: the operation itself or, if none was written, the last
// one that the request could see.
type answer struct {
	key          requestKey
	serial       uint64 // counts answers from 1
	witness      op.ID
	wrote        bool
	rowsAffected uint32
	inLog        Pos    // where the log holds it as a memo, if it does
	results      string // encoded, if no operation was written; they are not saved
	stagedMemo   string // its operation's, until that is saved
	warning      string // an action's, which warningsFile keeps
	dropped      bool   // its witness was in the log until its group was dropped, so it counts all the same
}

// memoBytes is the length of a memo before its results.
const memoBytes = len(requestKey{}) + 4

func (a answer) memo() []byte { return binary.LittleEndian.AppendUint32(a.key[:], a.rowsAffected) }

const answerBytes = 64 // divides a sector, so a torn write spoils only new answers

// These flags are saved in the low bits of an answer's serial.
const (
	wroteFlag = 1 << iota
	droppedFlag
	answerFlagBits = iota
)

func (a answer) encode() []byte {
	b := append(append(make([]byte, 0, answerBytes), a.key[:]...), a.witness[:]...)
	tagged := a.serial << answerFlagBits
	if a.wrote {
		tagged |= wroteFlag
	}
	if a.dropped {
		tagged |= droppedFlag
	}
	b = binary.LittleEndian.AppendUint64(b, tagged)
	b = binary.LittleEndian.AppendUint32(b, a.rowsAffected)
	return binary.LittleEndian.AppendUint32(b, crc32.ChecksumIEEE(b))
}

func decodeAnswer(b [answerBytes]byte) (a answer, ok bool) {
	tagged := binary.LittleEndian.Uint64(b[48:])
	a = answer{key: requestKey(b[:16]), witness: op.ID(b[16:48]), rowsAffected: binary.LittleEndian.Uint32(b[56:])}
	a.serial, a.wrote, a.dropped = tagged>>answerFlagBits, tagged&wroteFlag != 0, tagged&droppedFlag != 0
	return a, a.serial > 0 && binary.LittleEndian.Uint32(b[60:]) == crc32.ChecksumIEEE(b[:60])
}

// requests remembers the latest answers, in a file used as a ring. The file is mirrored,
// since many answers are nowhere else.
//
// No operation may be durable without its answer, or a retry would write twice.
// So the ring is fsynced before the log is. Row changes also carry theirs into the log
// as a memo, which has their results, and Open reads the last lag of those in case the
// ring has been damaged.
type requests struct {
	folder   disk.FS
	file     disk.File // nil until the first save
	copies   memoCopies
	capacity uint64
	lag      Pos
	serial   uint64
	tried    uint64   // the last serial that may be in the file; it is beyond serial after a save that failed
	unsynced []answer // in the log, and perhaps not in the ring; oldest first
	byKey    map[requestKey]answer
	bySlot   map[uint64]requestKey
	spoilt   []uint64 // the slots that held no sound answer in either copy when the file was opened
	single   []answer // the answers that only one copy held then
}

func openRequests(folder disk.FS, capacity int, lag Pos) (*requests, error) {
	r := &requests{folder: folder, capacity: uint64(capacity), lag: lag, byKey: map[requestKey]answer{}, bySlot: map[uint64]requestKey{}}
	r.copies.folder = folder
	b, err := readSectors(folder, requestsFile)
	if err != nil {
		return nil, fmt.Errorf("reading request ids: %w", err)
	}
	second, err := readSectors(folder, requestsFile+disk.CopySuffix)
	if err != nil {
		return nil, fmt.Errorf("reading request ids: %w", err)
	}
	for slot := range uint64(max(len(b), len(second)) / answerBytes) {
		a, isSound := answerAt(b, slot)
		copied, isCopySound := answerAt(second, slot)
		if !isSound && !isCopySound {
			r.spoilt = append(r.spoilt, slot)
			continue
		}
		isMirrored := isSound && isCopySound && a == copied
		// A disk that loses a write leaves a sound slot from an earlier turn of the ring.
		isCopyNewer := isCopySound && (copied.serial > a.serial || copied.serial == a.serial && copied.dropped)
		if !isSound || isCopyNewer {
			a = copied
		}
		r.remember(a)
		if !isMirrored {
			r.single = append(r.single, a)
		}
	}
	if err := r.loadWarnings(); err != nil {
		return nil, fmt.Errorf("reading request ids: %w", err)
	}
	return r, nil
}

// answerAt decodes one slot of a copy of the ring, which may end before it.
func answerAt(ring []byte, slot uint64) (a answer, ok bool) {
	if slot >= uint64(len(ring)/answerBytes) {
		return answer{}, false
	}
	return decodeAnswer([answerBytes]byte(ring[slot*answerBytes:]))
}

// readSectors returns a file's contents, with zeros for each sector that keeps failing,
// as for one whose checksums fail. A missing file is empty.
func readSectors(folder disk.FS, name string) ([]byte, error) {
	if found, err := disk.Exists(folder, name); !found {
		return nil, err
	}
	file, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	sectors, err := disk.NewSectorReader(file)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(sectors)
}

// outlastDrop durably marks the answers whose witnesses are about to be dropped with a group, and keeps their memos.
func (r *requests) outlastDrop(l *ledger.Ledger, own op.Key, group string) error {
	if err := r.recover(l); err != nil {
		return err
	}
	if err := r.keepMemos(r.droppedMemos(l, own, group)); err != nil {
		return err
	}
	log := l.Log()
	var changed []answer
	for _, a := range r.byKey {
		p := log.Find(a.witness)
		if p != 0 && log.PartitionOf(log.Entry(p).Author) == group {
			a.dropped = true
			changed = append(changed, a)
		}
	}
	if err := log.Err(); err != nil || len(changed) == 0 {
		return err
	}
	slices.SortFunc(changed, func(a, b answer) int { return cmp.Compare(a.serial, b.serial) })
	if err := r.write(slices.Concat(r.unsynced, changed)); err != nil {
		return err
	}
	return r.file.Sync()
}

func (r *requests) slot(a answer) uint64 { return (a.serial - 1) % r.capacity }

func (r *requests) remember(a answer) {
	slot := r.slot(a)
	if old, ok := r.bySlot[slot]; ok && r.slot(r.byKey[old]) == slot {
		delete(r.byKey, old)
	}
	r.bySlot[slot] = a.key
	if a.serial >= r.byKey[a.key].serial {
		r.byKey[a.key] = a
	}
	r.serial = max(r.serial, a.serial)
}

// add gives an answer the next slot.
func (r *requests) add(a answer) answer {
	a.serial = r.serial + 1
	r.remember(a)
	return a
}

// recover reads the answers at the log's end.
func (r *requests) recover(l *ledger.Ledger) error {
	r.mendCopies()
	log := l.Log()
	after := log.Len() - min(log.Len(), r.lag)
	// Spoilt slots may have held the latest answers, which must again be the last to leave the ring.
	if len(r.spoilt) > 0 && r.serial > 0 {
		latest := r.byKey[r.bySlot[r.slot(answer{serial: r.serial})]]
		after = min(after, cmp.Or(log.Find(latest.witness), after))
	}
	earliest := sync.OnceValue(func() Pos { return r.earliestWitness(l) })
	for p := range l.LocalRows(after+1, log.Len()) {
		record, err := log.Read(p)
		if err != nil {
			return err
		}
		r.recall(l.Memo(p, record), log.ID(p), p, func() bool { return p <= earliest() })
	}
	return cmp.Or(log.Err(), r.refill(l))
}

// earliestWitness is the first operation in the log that an answer in the ring has as its witness,
// or the last of all if there is none. A memo that comes no later is older than the ring's answers.
func (r *requests) earliestWitness(l *ledger.Ledger) Pos {
	log := l.Log()
	earliest := log.Len()
	for _, a := range r.byKey {
		if p := log.Find(a.witness); p != 0 {
			earliest = min(earliest, p)
		}
	}
	return earliest
}

// mendCopies gives each answer that has lost a copy its second again. If that fails, the next start tries.
func (r *requests) mendCopies() {
	isReplaced := func(a answer) bool { return r.bySlot[r.slot(a)] != a.key || a.serial+r.capacity <= r.serial }
	answers := slices.DeleteFunc(r.single, isReplaced)
	r.single = nil
	if len(answers) > 0 && r.write(answers) == nil {
		_ = r.file.Sync()
	}
}

// refill puts in the ring's spoilt slots the latest answers that the log has and the ring lacks.
func (r *requests) refill(l *ledger.Ledger) error {
	isTaken := func(slot uint64) bool {
		_, taken := r.bySlot[slot]
		return taken || slot >= r.capacity
	}
	free, log := slices.DeleteFunc(r.spoilt, isTaken), l.Log()
	r.spoilt = nil
	var found []answer
	for end, seen := log.Len(), uint64(0); end > 0 && len(free) > 0 && seen < r.capacity; end -= min(end, r.lag) {
		for _, p := range slices.Backward(slices.Collect(l.LocalRows(end-min(end, r.lag)+1, end))) {
			record, err := log.Read(p)
			if err != nil {
				return err
			}
			a, ok := answerOfMemo(l.Memo(p, record), log.ID(p), p)
			if !ok {
				continue
			}
			seen++
			if _, known := r.byKey[a.key]; !known && len(free) > 0 {
				a.serial, free = r.lastSerialOf(free[len(free)-1]), free[:len(free)-1]
				r.remember(a)
				found = append(found, a)
			}
		}
	}
	if err := log.Err(); err != nil {
		return err
	}
	for _, slot := range free { // A blank answer spares the next start this search.
		found = append(found, answer{serial: r.lastSerialOf(slot)})
	}
	_ = r.write(found) // If it fails, the next start searches again.
	return nil
}

// lastSerialOf is the serial of the latest answer that a slot can have held.
func (r *requests) lastSerialOf(slot uint64) uint64 {
	first := slot + 1
	return first + (max(r.serial, first)-first)/r.capacity*r.capacity
}

func answerOfMemo(memo []byte, id op.ID, p Pos) (a answer, ok bool) {
	if len(memo) < memoBytes {
		return answer{}, false
	}
	a = answer{key: requestKey(memo), witness: id, wrote: true, inLog: p}
	a.rowsAffected = binary.LittleEndian.Uint32(memo[len(a.key):])
	return a, true
}

// recall takes in the memo of the operation at p, if it has one, and reports whether the ring now has that.
//
// The ring lacks an answer either because it is damaged, or because the answer has left it. The log's end
// has the latter kind after a cut, or after many requests that wrote nothing. Those must push out no other.
func (r *requests) recall(memo []byte, id op.ID, p Pos, predatesRing func() bool) bool {
	a, ok := answerOfMemo(memo, id, p)
	if !ok {
		return false
	}
	known := r.byKey[a.key]
	switch {
	case known.witness == a.witness && known.wrote:
		a.serial = known.serial
	case predatesRing() && r.isFull():
		return false
	default:
		a = r.add(a)
	}
	r.unsynced = append(r.unsynced, a)
	return true
}

// isFull reports whether a further answer would take the slot of another.
func (r *requests) isFull() bool {
	_, isTaken := r.bySlot[r.slot(answer{serial: r.serial + 1})]
	return isTaken
}

// beforeCut fsyncs the answers at the end of a damaged log, whose operations will come back without their memos.
func (r *requests) beforeCut(had Pos, own iter.Seq[oplog.CutRecord]) error {
	// A sound ring has every answer from some point on, so those that it lacks before that have left it.
	isOld := len(r.spoilt) == 0
	for cut := range own {
		if cut.Pos+r.lag > had {
			isHeld := r.recall(ledger.MemoOfCut(cut), cut.Op.ID, cut.Pos, func() bool { return isOld })
			isOld = isOld && !isHeld
		}
	}
	if err := r.syncRecalled(); err != nil {
		return err
	}
	if err := r.keepMemos(r.cutMemos(own)); !disk.IsFull(err) {
		return err
	}
	return nil // A repair must not wait for room for them.
}

func (r *requests) syncRecalled() error {
	if len(r.unsynced) == 0 {
		return nil
	}
	answers := r.unsynced
	r.unsynced = nil
	if err := r.write(answers); err != nil {
		return err
	}
	return r.file.Sync()
}

// beforeCommit fsyncs the answers of what is about to be saved, and returns those that afterCommit must be given.
// Until then their slots stay free, so that writes which keep failing do not push older answers out.
func (r *requests) beforeCommit(answers []answer, length Pos, aside func(func())) (inLog []answer, err error) {
	isDue := len(r.unsynced) > 0 && length-r.unsynced[0].inLog >= r.lag
	if !isDue && len(answers) == 0 {
		return nil, nil
	}
	others := slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.inLog != 0 })
	all := append(others, slices.DeleteFunc(slices.Clone(answers), func(a answer) bool { return a.inLog == 0 })...)
	for i := range all {
		all[i].serial = r.serial + uint64(i) + 1
	}
	others, inLog = all[:len(others)], all[len(others):]
	// What a failed save has left in later slots is blanked, or it would outrank the answer to its retry.
	last := r.serial + uint64(len(all))
	var blanks []answer
	for serial := last + 1; serial <= r.tried; serial++ {
		blanks = append(blanks, answer{serial: serial})
	}
	r.tried = max(r.tried, last)
	// A failed fsync may have lost any earlier write, so all are made again.
	aside(func() {
		if err = r.saveWarnings(others); err != nil {
			return
		}
		if err = r.copies.save(last/r.capacity, inLog); err != nil {
			return
		}
		if err = r.write(slices.Concat(r.unsynced, all, blanks)); err == nil {
			err = r.file.Sync()
		}
	})
	if err != nil {
		return nil, err
	}
	r.unsynced, r.tried = nil, last
	for _, a := range others {
		r.remember(a)
	}
	return inLog, nil
}

// afterCommit remembers the answers whose row changes the log has saved.
func (r *requests) afterCommit(inLog []answer) {
	for _, a := range inLog {
		a.stagedMemo = ""
		r.remember(a)
	}
}

// write writes answers to their slots, with one call for each run of them.
func (r *requests) write(answers []answer) error {
	var run []byte
	for i, a := range answers {
		run = append(run, a.encode()...)
		end := r.slot(a) + 1
		if i+1 < len(answers) && r.slot(answers[i+1]) == end {
			continue
		}
		if err := r.open(); err != nil {
			return err
		}
		if _, err := r.file.WriteAt(run, int64(end)*answerBytes-int64(len(run))); err != nil {
			return err
		}
		run = run[:0]
	}
	return nil
}

func (r *requests) open() error {
	if r.file != nil {
		return nil
	}
	file, err := disk.OpenMirrored(r.folder, requestsFile)
	if err != nil {
		return err
	}
	if err := r.folder.Sync(); err != nil {
		return errors.Join(err, file.Close())
	}
	r.file = file
	return nil
}

func (r *requests) Close() error {
	if r.file == nil {
		return nil
	}
	return r.file.Close()
}
