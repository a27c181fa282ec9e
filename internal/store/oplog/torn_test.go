package oplog

import (
	"errors"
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

// zeroedAfterAPowerCut is the folder with no receipt, and with a sector of its first write reading as zeros.
func (y *youngLog) zeroedAfterAPowerCut(t *testing.T) *disktest.FS {
	folder := y.folder.Crash(nil)
	overwrite(t, folder, (y.start/atomicBytes+2)*atomicBytes, make([]byte, atomicBytes))
	return folder
}

func TestSeveralBadBytesInALastSyncWithNoReceiptAreNotTakenForATornWrite(t *testing.T) {
	y := newYoungLog(t)
	for _, offset := range []int64{0, 6, 12, 24, 100, 1500} {
		folder := y.folder.Crash(nil)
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
		folder := y.folder.Crash(nil)
		overwrite(t, folder, end, make([]byte, y.log.end-end))
		equal(t, "the damage if it stops at", end, mustOpen(t, folder, tiny).Damage(), nil)
	}
}

func TestOwnOperationsInASyncThatSeemsTornAreSetAside(t *testing.T) {
	y := newYoungLog(t)
	folder := y.zeroedAfterAPowerCut(t)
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
		"a kill": func(y *youngLog) *disktest.FS { return y.folder.Kill() },
		"a power cut and a start": func(y *youngLog) *disktest.FS {
			folder := y.folder.Crash(nil)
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
