package oplog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// atomicBytes is the least that a disk writes whole or not at all.
const atomicBytes = 512

// A youngLog has no index or checkpoint yet. Its last Sync is two large writes of one author's.
type youngLog struct {
	folder  *disktest.FS
	before  *disktest.FS // as a kill just before the last Sync would have left it
	log     *Log
	start   int64 // of the last Sync
	written []op.ID
}

// forEachLastSync tries the device's own writes and a peer's, in a Sync that the journal has whole and in one that is too large for that.
func forEachLastSync(t *testing.T, test func(t *testing.T, y *youngLog, isOwn, isInJournal bool)) {
	for _, isOwn := range []bool{true, false} {
		for _, isInJournal := range []bool{true, false} {
			t.Run(fmt.Sprintf("own %t, in the journal %t", isOwn, isInJournal), func(t *testing.T) {
				t.Parallel()
				author, options := signer(7), tiny
				if isOwn {
					author = signer(1)
				}
				if isInJournal {
					options = withLap(tiny, 64<<10)
				}
				test(t, newYoungLog(t, author, options), isOwn, isInJournal)
			})
		}
	}
}

func newYoungLog(t *testing.T, author *op.Signer, options Options) *youngLog {
	h, y := newHistory(1, 1), &youngLog{folder: disktest.New()}
	y.log = mustOpen(t, y.folder, options)
	h.stage(t, y.log, 1)
	check(t, h.sync(y.log))
	y.start, y.before = y.log.end, y.folder.Kill()
	// The second value ends with whole sectors of zeros, which read the same whether or not they were written.
	zeros := op.Rows{{Verb: op.Insert, Key: []op.Value{op.Blob(append(make([]byte, 2000), " x"...))}}}
	for i, body := range []op.Body{row(2000), zeros} {
		it := h.add(author, Pos(2*i), nil, body)
		y.log.Append(it.v, it.parents, Mark{}, nil)
		y.written = append(y.written, it.v.Op().ID)
	}
	check(t, h.sync(y.log))
	return y
}

func overwrite(t *testing.T, folder disk.FS, name string, offset int64, b []byte) {
	f, err := folder.Open(name)
	check(t, err)
	_, err = f.WriteAt(b, offset)
	check(t, errors.Join(err, f.Sync(), f.Close()))
}

// expectKeptOrNamed opens a folder whose last Sync was saved. Its last operation must be there, or be named as missing.
func (y *youngLog) expectKeptOrNamed(t *testing.T, folder *disktest.FS, isOwn bool, what any) (isKept bool) {
	t.Helper()
	l := mustOpen(t, folder, y.log.opts)
	last := y.written[len(y.written)-1]
	isNamed := slices.ContainsFunc(l.Journal().Missing(), func(h local.Had) bool { return h.ID == last && h.IsOwn == isOwn })
	if isKept = l.Find(last) != 0; isKept == (l.Damage() != nil) || isKept == isNamed {
		t.Fatalf("after %v, the saved write is kept: %t, it is named as missing: %t, and the damage is %v", what, isKept, isNamed, l.Damage())
	}
	return isKept
}

// The power fails just after a save, and before the next start some sector of some file turns to zeros or rubbish.
func TestAZeroedSectorInALastSaveIsNotTakenForATornWrite(t *testing.T) {
	forEachLastSync(t, func(t *testing.T, y *youngLog, isOwn, isInJournal bool) {
		for _, name := range []string{logFile, local.RecentFile} {
			contents, err := disk.ReadFile(y.folder, name)
			check(t, err)
			for at := 0; at < len(contents); at += atomicBytes {
				for _, fill := range []byte{0, 'z'} {
					folder := y.folder.Crash(nil)
					overwrite(t, folder, name, int64(at), bytes.Repeat([]byte{fill}, atomicBytes))
					isKept := y.expectKeptOrNamed(t, folder, isOwn, fmt.Sprint(name, " at ", at))
					if !isKept && (isInJournal || name != logFile) {
						t.Fatalf("a bad sector of %s at %d has cost a write of which the folder has another copy", name, at)
					}
				}
			}
		}
	})
}

func TestNoBadBitInALastSaveIsTakenForATornWrite(t *testing.T) {
	forEachLastSync(t, func(t *testing.T, y *youngLog, isOwn, _ bool) {
		settled := y.folder.Crash(nil)
		mustOpen(t, settled, tiny) // which moves the Sync from the journal to the log, and leaves its receipt unsynced
		for at := y.start; at < y.log.end; at += 7 {
			folder := settled.Crash(nil)
			folder.Flip(logFile, at, uint(at))
			if y.expectKeptOrNamed(t, folder, isOwn, at) {
				t.Fatalf("the bad bit at %d is not noticed", at)
			}
		}
	})
}

// The whole Sync reads as zeros, and so does its receipt, as if it had never begun.
func TestTheLossOfAWholeLastSyncIsNoticed(t *testing.T) {
	forEachLastSync(t, func(t *testing.T, y *youngLog, isOwn, _ bool) {
		restarted := y.folder.Crash(nil)
		mustOpen(t, restarted, tiny)
		for name, folder := range map[string]*disktest.FS{"a power cut": y.folder.Crash(nil), "a kill": y.folder.Kill(), "a start": restarted.Crash(nil)} {
			overwrite(t, folder, logFile, y.start, make([]byte, y.log.end+frameHeader-y.start))
			if !y.expectKeptOrNamed(t, folder, isOwn, name) {
				next := mustOpen(t, folder.Crash(nil), tiny)
				equal(t, "the damage at the next start", name, next.Damage(), nil)
				equal(t, "how many are missing at the next start", name, len(next.Journal().Missing()), 1)
				times, err := next.FirstReceived(y.log.KeyOf(y.log.Entry(2).Author))
				check(t, err)
				record, err := y.log.Read(2)
				check(t, err)
				equal(t, "the first time of receipt", name, times.Of(y.written[0], 1000), record.Received)
			}
		}
	})
}

// tornBy is the folder if the last Sync had left those bytes in the log, and nothing in the journal.
func (y *youngLog) tornBy(t *testing.T, tear func(frames []byte)) *disktest.FS {
	log, err := disk.ReadFile(y.folder, logFile)
	check(t, err)
	folder, frames := y.before.Kill(), log[y.start:y.log.end]
	tear(frames)
	overwrite(t, folder, logFile, y.start, frames)
	return folder
}

func TestNoTornWriteIsTakenForDamage(t *testing.T) {
	forEachLastSync(t, func(t *testing.T, y *youngLog, _, _ bool) {
		for at := 0; at <= int(y.log.end-y.start); at += 5 {
			for name, tear := range map[string]func([]byte){
				"stops":          func(frames []byte) { clear(frames[at:]) },
				"loses a sector": func(frames []byte) { clear(frames[at:min(at+atomicBytes, len(frames))]) },
			} {
				l := mustOpen(t, y.tornBy(t, tear), tiny)
				if l.Damage() != nil || l.Len() != 1 || l.Journal().IsIncomplete() {
					t.Fatalf("if the write %s at %d, the log has %d operations, and the damage is %v", name, at, l.Len(), l.Damage())
				}
			}
		}
	})
}

// Its answers would be missing, so a retry would write again.
func TestAWholeSyncThatTheJournalLacksIsSetAside(t *testing.T) {
	y := newYoungLog(t, signer(1), tiny)
	folder := y.tornBy(t, func([]byte) {})
	equal(t, "Len", "", mustOpen(t, folder, tiny).Len(), 1)
	check(t, folder.Rename(tornPrefix+y.written[0].Short(), SalvageFile))
	equal(t, "what is kept", "", salvaged(t, folder), y.written)
}

// The journal is removed, or an older one is put back. The log must keep all that it has, and say that more may be lost.
func TestALogOutlivesItsJournal(t *testing.T) {
	y := newYoungLog(t, signer(1), tiny)
	removed, older := y.folder.Kill(), y.folder.Kill()
	removeJournal(t, removed)
	earlier, err := disk.ReadFile(y.before, local.RecentFile)
	check(t, errors.Join(err, disk.WriteFile(older, local.RecentFile, earlier)))
	for name, folder := range map[string]*disktest.FS{"removed": removed, "older": older} {
		expect := func(folder *disktest.FS) {
			l := mustOpen(t, folder, tiny)
			if l.Len() != y.log.Len() || l.Damage() != nil || !l.Journal().IsIncomplete() {
				t.Fatalf("with the journal %s, the log has %d operations, the damage is %v, and it may lack more: %t",
					name, l.Len(), l.Damage(), l.Journal().IsIncomplete())
			}
		}
		atEveryWrite(folder, func() { expect(folder.Kill()) })
		expect(folder)
		expect(folder.Crash(nil))
	}
}

// A second cut adds to the record of the first, and the end of the repair ends it.
func TestTheDevicesOwnCutOperationsAreKnownUntilTheRepairEnds(t *testing.T) {
	s, options := newSpecimen(t, 4), tiny
	options.IsOnOwnBranch = func(Mark) bool { return true }
	folder := s.folder.Kill()
	for _, hit := range []Pos{s.len() * 2 / 3, s.len() / 3} {
		folder.Flip(logFile, s.frames[hit], 0)
		check(t, mustOpen(t, folder, options).Close())
		l := mustOpen(t, folder.Crash(nil), options)
		for _, p := range s.where(func(p Pos) bool { return p > l.Len() && s.isOwn(p) }) {
			expectAmong(t, l.CutOwn().Branch, []op.ID{s.op(p).ID})
		}
	}
	check(t, EndRepair(folder))
	equal(t, "CutOwn", "after the repair", mustOpen(t, folder, options).CutOwn(), CutOwn{})
}

func TestAnEarlierRecordOfALossOutlastsABadBitOrSector(t *testing.T) {
	id := op.ID{1}
	loss := fmt.Appendf(nil, `{"kept":1,"had":3,"own":["%s"],"branch":["%[1]s"]}`, id)
	half := fmt.Appendf(nil, "%-*s", sectorBytes, fmt.Sprintf(`{"sum":%d,"loss":%s}`, checksum(loss, 0), loss))
	folder, want := disktest.New(), EarlierLoss{Own: []op.ID{id}, CutOwn: CutOwn{Branch: []op.ID{id}}}
	check(t, disk.WriteFile(folder, earlierLossFile, slices.Concat(half, half)))
	for bit := range uint(2 * 8 * sectorBytes) {
		decayed := folder.Kill()
		decayed.Flip(earlierLossFile, int64(bit/8), bit%8)
		got, _ := ReadEarlierLoss(decayed)
		equal(t, "the loss with the bad bit", bit, got, want)
	}
	for _, sector := range []int64{0, sectorBytes} {
		got, _ := ReadEarlierLoss(&badPart{folder, earlierLossFile, sector})
		equal(t, "the loss with the bad sector at", sector, got, want)
	}
}
