package oplog

import (
	"bytes"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A youngLog has no index or checkpoint yet. Its last Sync is two large writes of the device's own.
type youngLog struct {
	folder *disktest.FS
	log    *Log
	start  int64 // of the last Sync
	own    []op.ID
}

func newYoungLog(t *testing.T) *youngLog {
	h, y := newHistory(1, 2), &youngLog{folder: disktest.New()}
	y.log = mustOpen(t, y.folder, tiny)
	h.stage(t, y.log, 1)
	check(t, h.sync(y.log))
	y.start = y.log.end
	for prev, i := Pos(0), 0; i < 2; i++ {
		if h.op(h.len()).Author == tiny.Own {
			prev = h.len()
		}
		it := h.add(signer(1), prev, nil, row(2000))
		y.log.Append(it.v, it.parents, Mark{}, nil)
		y.own = append(y.own, it.v.Op().ID)
	}
	check(t, h.sync(y.log))
	return y
}

func overwrite(t *testing.T, folder disk.FS, offset int64, b []byte) {
	f, err := folder.Open(logFile)
	check(t, err)
	_, err = f.WriteAt(b, offset)
	check(t, errors.Join(err, f.Sync(), f.Close()))
}

// unwitnessed is a folder after a power cut that came just after the fsync of the log, so that nothing else shows that Sync.
func unwitnessed(t *testing.T, folder *disktest.FS) *disktest.FS {
	folder = folder.Crash(nil)
	check(t, errors.Join(folder.Remove(latestFile), folder.Sync()))
	return folder
}

// zeroASector has a sector of the first write read as zeros.
func (y *youngLog) zeroASector(t *testing.T, folder *disktest.FS) *disktest.FS {
	overwrite(t, folder, (y.start/atomicBytes+2)*atomicBytes, make([]byte, atomicBytes))
	return folder
}

func TestAZeroedSectorInALastSaveIsNotTakenForATornWrite(t *testing.T) {
	y := newYoungLog(t)
	folder := y.zeroASector(t, y.folder.Crash(nil))
	if mustOpen(t, folder, tiny).Damage() == nil {
		t.Fatal("two saved writes were dropped, and no damage is reported")
	}
	equal(t, "the salvage", "", salvaged(t, folder), y.own[1:])
}

// What a peer wrote has been acknowledged. The whole Sync reads as zeros, as if it had never begun.
func TestTheLossOfAWholeLastSyncOfOthersWritesIsNoticed(t *testing.T) {
	for name, end := range map[string]func(*disktest.FS) *disktest.FS{
		"a power cut": func(folder *disktest.FS) *disktest.FS { return folder.Crash(nil) },
		"a power cut before the second fsync, a start and another": func(folder *disktest.FS) *disktest.FS {
			folder = unwitnessed(t, folder)
			mustOpen(t, folder, tiny)
			return folder.Crash(nil)
		},
	} {
		h, folder := newHistory(1, 2), disktest.New()
		l := mustOpen(t, folder, tiny)
		h.stage(t, l, 1)
		check(t, h.sync(l))
		start, it := l.end, h.add(signer(7), 0, nil, row(10))
		l.Append(it.v, it.parents, Mark{}, nil)
		check(t, h.sync(l))
		folder = end(folder)
		overwrite(t, folder, start, make([]byte, l.end+frameHeader-start))
		if mustOpen(t, folder, tiny).Damage() == nil {
			t.Errorf("after %s a saved operation was dropped in silence", name)
		}
		loss, _ := ReadLoss(folder)
		equal(t, "the own operations lost after", name, len(loss.Own), 0)
	}
}

func TestSeveralBadBytesInALastSyncWithNoReceiptAreNotTakenForATornWrite(t *testing.T) {
	y := newYoungLog(t)
	for _, offset := range []int64{0, 6, 12, 24, 100, 1500} {
		folder := unwitnessed(t, y.folder)
		overwrite(t, folder, y.start+offset, []byte("decay"))
		if mustOpen(t, folder, tiny).Damage() == nil {
			t.Fatalf("with bad bytes at %d, two saved writes were dropped in silence", offset)
		}
		equal(t, "the salvage", offset, salvaged(t, folder), y.own[1:])
	}
}

// A write stops at any byte, in a file that was filled with zeros beforehand.
func TestAWriteThatStopsShortIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	y := newYoungLog(t)
	for end := y.start; end < y.log.end; end++ {
		folder := unwitnessed(t, y.folder)
		overwrite(t, folder, end, make([]byte, y.log.end-end))
		equal(t, "the damage if it stops at", end, mustOpen(t, folder, tiny).Damage(), nil)
	}
}

func TestOwnOperationsInASyncThatSeemsTornAreSetAside(t *testing.T) {
	y := newYoungLog(t)
	folder := y.zeroASector(t, unwitnessed(t, y.folder))
	mustOpen(t, folder, tiny)
	names, _ := folder.List()
	at := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, SalvageFile) })
	if at < 0 {
		t.Fatal("the sound write is deleted")
	}
	check(t, folder.Rename(names[at], SalvageFile))
	equal(t, "what is kept", "", salvaged(t, folder), y.own[1:])
}

// All of the last Sync reads as zeros, and so does its receipt.
func TestADestroyedOwnOperationIsNamedThoughNoIndexHasIt(t *testing.T) {
	for name, end := range map[string]func(*youngLog) *disktest.FS{
		"a power cut": func(y *youngLog) *disktest.FS { return y.folder.Crash(nil) },
		"a kill":      func(y *youngLog) *disktest.FS { return y.folder.Kill() },
		"a power cut and a start": func(y *youngLog) *disktest.FS {
			folder := unwitnessed(t, y.folder)
			mustOpen(t, folder, tiny)
			return folder.Kill()
		},
		"a backup and a power cut": func(y *youngLog) *disktest.FS {
			check(t, y.log.SyncOwnTips())
			return y.folder.Crash(nil)
		},
	} {
		y := newYoungLog(t)
		folder := end(y)
		overwrite(t, folder, y.start, make([]byte, y.log.end+frameHeader-y.start))
		mustOpen(t, folder, tiny)
		loss, _ := ReadLoss(folder)
		equal(t, "the own operations lost after", name, loss.Own, y.own[1:])
		equal(t, "the damage at the next start", name, mustOpen(t, folder.Crash(nil), tiny).Damage(), nil)
	}
}

// tearNext saves one more operation, and returns the folder as a power cut during that Sync would leave
// it, had every sector reached the disk but the one that holds an offset.
func tearNext(t *testing.T, folder *disktest.FS, l *Log, it *item, nowMs, offset int64) *disktest.FS {
	before, err := disk.ReadFile(folder, logFile)
	check(t, err)
	torn := folder.Crash(nil)
	l.Append(it.v, it.parents, Mark{}, nil)
	check(t, l.Sync(nowMs))
	after, err := disk.ReadFile(folder, logFile)
	check(t, err)
	sector := offset - offset%atomicBytes
	copy(after[sector:][:atomicBytes], append(before, make([]byte, len(after))...)[sector:])
	overwrite(t, torn, 0, after[:l.end])
	return torn
}

// The Sync begins in the last byte of a sector, which keeps the first byte of the earlier receipt.
// The time varies the new checksum, so that the two sometimes differ in one bit.
func TestAByteOfTheEarlierReceiptIsNotTakenForABadBit(t *testing.T) {
	t.Parallel()
	var h *history
	var folder *disktest.FS
	for size, end := 200, int64(0); end%atomicBytes != atomicBytes-1; size++ {
		h, folder = newHistory(1, 2), disktest.New()
		l := mustOpen(t, folder, tiny)
		h.stage(t, l, 1)
		it := h.add(signer(7), 0, nil, row(size))
		l.Append(it.v, it.parents, Mark{}, nil)
		check(t, h.sync(l))
		end = l.end
	}
	it := h.add(signer(8), 0, nil, row(100))
	for now := range int64(256) {
		folder := folder.Kill()
		l := mustOpen(t, folder, tiny)
		torn := tearNext(t, folder, l, it, now, l.end)
		equal(t, "the damage at the time", now, mustOpen(t, torn, tiny).Damage(), nil)
	}
}

// A value holds the CRC's own polynomial, and then zeros. To lose the sector that begins with it changes the
// checksum just as a bad bit in the byte before would. Any torn frame of 1 MiB does so once in 500 times.
func TestALostSectorWhoseChecksumImitatesABadBitIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	polynomial := le.AppendUint32(nil, crc32.Castagnoli)
	for _, author := range []*op.Signer{signer(1), signer(7)} {
		var at int64
		for padding, isAligned := 2*atomicBytes, false; !isAligned; padding += int(atomicBytes - at%atomicBytes) {
			h, folder := newHistory(1, 1), disktest.New()
			l := mustOpen(t, folder, tiny)
			h.stage(t, l, 1)
			check(t, h.sync(l))
			value := slices.Concat(bytes.Repeat([]byte("x"), padding), polynomial, make([]byte, atomicBytes), []byte("end"))
			it := h.add(author, 0, nil, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Blob(value)}}})
			isAligned = at != 0
			torn := tearNext(t, folder, l, it, 0, (at+atomicBytes-1)/atomicBytes*atomicBytes)
			if isAligned {
				equal(t, "the damage with a write of", author.Key(), mustOpen(t, torn, tiny).Damage(), nil)
			}
			log, err := disk.ReadFile(folder, logFile)
			check(t, err)
			at = int64(bytes.Index(log, polynomial))
		}
	}
}

// Only the checksum shows this to be decay, since a sector of the value is zeros. Its parent is in the same Sync.
func TestABadBitBesideASectorOfZerosIsNotTakenForATornWrite(t *testing.T) {
	t.Parallel()
	for _, author := range []*op.Signer{signer(1), signer(7)} {
		h, folder := newHistory(1, 1), disktest.New()
		l := mustOpen(t, folder, tiny)
		h.stage(t, l, 1)
		check(t, h.sync(l))
		value := append(make([]byte, frameBytes), "decays"...)
		for prev := range Pos(2) {
			it := h.add(author, 2*prev, nil, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Blob(value)}}})
			l.Append(it.v, it.parents, Mark{}, nil)
		}
		check(t, h.sync(l))
		folder = unwitnessed(t, folder)
		log, err := disk.ReadFile(folder, logFile)
		check(t, err)
		folder.Flip(logFile, int64(bytes.LastIndex(log, []byte("decays"))), 0)
		if mustOpen(t, folder, tiny).Damage() == nil {
			t.Fatal("two saved writes were dropped in silence")
		}
	}
}

// A saved write loses its receipt to a power cut. Its value has a sector of zeros, and elsewhere a space loses its only bit.
func TestABadBitThatClearsItsByteIsNotTakenForATornWrite(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(1, 1), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.stage(t, l, 1)
	check(t, h.sync(l))
	value := append(make([]byte, 2*atomicBytes), "this decays"...)
	it := h.add(signer(1), 0, nil, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Blob(value)}}})
	l.Append(it.v, it.parents, Mark{}, nil)
	check(t, h.sync(l))
	folder = unwitnessed(t, folder)
	log, err := disk.ReadFile(folder, logFile)
	check(t, err)
	folder.Flip(logFile, int64(bytes.LastIndex(log, []byte(" decays"))), 5)
	if mustOpen(t, folder, tiny).Damage() == nil {
		t.Fatal("a saved write was dropped in silence")
	}
}

// The lost sector would have been zeros but for one bit, so that to invert it mends the frame.
func TestALostSectorWithOneBitSetIsNotTakenForDamage(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(1, 1), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.stage(t, l, 1)
	check(t, h.sync(l))
	zeros := make([]byte, 2*atomicBytes)
	it := h.add(signer(1), 0, nil, op.Rows{{Verb: op.Insert, Key: []op.Value{op.Blob(slices.Concat(zeros, []byte(" "), zeros))}}})
	l.Append(it.v, it.parents, Mark{}, nil)
	check(t, h.sync(l))
	folder = unwitnessed(t, folder)
	log, err := disk.ReadFile(folder, logFile)
	check(t, err)
	space := bytes.Index(log, append([]byte(" "), zeros...))
	overwrite(t, folder, int64(space-space%atomicBytes), zeros[:atomicBytes])
	after := mustOpen(t, folder, tiny)
	equal(t, "the damage with a sector lost at", space, after.Damage(), nil)
	equal(t, "the length with a sector lost at", space, after.Len(), l.Len()-1)
}

func TestTheRecordOfALossOutlastsAnyBadBit(t *testing.T) {
	folder, want := disktest.New(), Loss{Kept: 1, Had: 3, Own: []op.ID{{1}}, Others: []op.ID{{2}}}
	check(t, errors.Join(disk.WriteFile(folder, SalvageFile, nil), want.Save(folder)))
	text, err := disk.ReadFile(folder, lossFile)
	check(t, err)
	for bit := range uint(8 * len(text)) {
		decayed := folder.Kill()
		decayed.Flip(lossFile, int64(bit/8), bit%8)
		got, _ := ReadLoss(decayed)
		equal(t, "the loss with the bad bit", bit, got, want)
	}
}

func TestTheRecordOfALossOutlastsAnUnreadableSector(t *testing.T) {
	folder, want := disktest.New(), Loss{Kept: 1, Had: 3, Own: []op.ID{{1}}, Others: []op.ID{{2}}}
	check(t, errors.Join(disk.WriteFile(folder, SalvageFile, nil), want.Save(folder)))
	text, err := disk.ReadFile(folder, lossFile)
	check(t, err)
	for sector := int64(0); sector < int64(len(text)); sector += sectorBytes {
		got, _ := ReadLoss(&badPart{folder, lossFile, sector})
		equal(t, "the loss with the bad sector at", sector, got, want)
	}
}

// The last Sync is lost, with all that shows it to have been whole but for the copies of its times.
func TestTheTimesOfASyncThatSeemsTornAreKept(t *testing.T) {
	folder, h := disktest.New(), newHistory(1, 1)
	l := mustOpen(t, folder, Options{Inline: true})
	h.grow(t, l, 2)
	before, end := h.len(), l.end
	h.stage(t, l, 3)
	check(t, h.sync(l))

	folder = folder.Kill()
	check(t, folder.Remove(latestFile))
	file, err := folder.Open(logFile)
	check(t, err)
	check(t, errors.Join(file.Truncate(end), file.Close()))
	l = mustOpen(t, folder, Options{Inline: true})
	defer l.Close()
	equal(t, "the length", "the log", l.Len(), before)
	if damage := l.Damage(); damage != nil {
		t.Fatalf("the Sync does not seem torn: %v", damage)
	}
	for p := before + 1; p <= h.len(); p++ {
		times, err := l.FirstReceived(h.op(p).Author)
		check(t, err)
		equal(t, "the first time of receipt", p, times.Of(h.op(p).ID, h.clock+1000), h.at(p).received)
	}
}
