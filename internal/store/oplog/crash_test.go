package oplog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// expectIntact opens what a crash left, which must be h up to one of lengths,
// and must then be durable and take more.
func expectIntact(t *testing.T, folder *disktest.FS, h *history, lengths ...Pos) {
	t.Helper()
	expectIntactWith(t, tiny, folder, h, lengths...)
}

func expectIntactWith(t *testing.T, options Options, folder *disktest.FS, h *history, lengths ...Pos) {
	t.Helper()
	l := mustOpen(t, folder, options)
	if l.Damage() != nil {
		t.Fatalf("a crash was taken for damage: %v", l.Damage())
	}
	if l.Len() != lengths[0] && l.Len() != lengths[len(lengths)-1] {
		t.Fatalf("the log has %d operations, want one of %v", l.Len(), lengths)
	}
	again := mustOpen(t, folder.Crash(nil), options)
	equal(t, "the digest after another crash", "", again.Digest(again.Len()), l.Digest(l.Len()))
	h = h.prefix(l.Len())
	h.grow(t, l, 1)
	h.compare(t, mustOpen(t, folder.Crash(h.rng), options))
}

// atEveryWrite calls crash before every call that changes the folder.
func atEveryWrite(folder *disktest.FS, crash func()) {
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind != disktest.Read {
			crash()
		}
		return nil
	})
}

// inParts spreads even a short log, and its index, over several files.
func inParts(options Options) Options {
	options.partBytes = 3000
	return options
}

// withLap gives the journal another size. In the smallest, most saves fsync the log too and many are checkpoints. In a roomy one, none is.
func withLap(options Options, bytes int64) Options {
	options.Journal.LapBytes = bytes
	return options
}

const smallestLap, roomyLap = 9 << 10, 256 << 10

func TestACrashAtEveryPointWithAJournalOfAnySize(t *testing.T) {
	long.Test(t)
	for _, bytes := range []int64{smallestLap, roomyLap} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) { crashAtEveryPoint(t, withLap(tiny, bytes)) })
	}
}

func TestAFailureAtEveryPointWithAJournalOfAnySize(t *testing.T) {
	long.Test(t)
	for _, bytes := range []int64{smallestLap, roomyLap} {
		t.Run(fmt.Sprint(bytes), func(t *testing.T) { failAtEveryPoint(t, withLap(tiny, bytes)) })
	}
}

func TestACrashAtEveryPoint(t *testing.T) { crashAtEveryPoint(t, tiny) }

func TestACrashAtEveryPointOfALogInParts(t *testing.T) {
	long.Test(t)
	crashAtEveryPoint(t, inParts(tiny))
}

func crashAtEveryPoint(t *testing.T, options Options) {
	t.Parallel()
	h, folder, rng := newHistory(1, 6), disktest.New(), rand.New(rand.NewPCG(1, 2))
	var saved Pos
	atEveryWrite(folder, func() {
		expectIntactWith(t, options, folder.Crash(nil), h, saved, h.len())
		expectIntactWith(t, options, folder.Crash(rng), h, saved, h.len())
		expectIntactWith(t, options, folder.Kill(), h, saved, h.len())
	})
	for range 2 {
		l := mustOpen(t, folder, options)
		for range 6 {
			h.grow(t, l, 1)
			saved = h.len()
			expectIntactWith(t, options, folder.Crash(nil), h, saved)
		}
		check(t, l.Close())
	}
}

func TestACrashWhileRecoveringFromATornSync(t *testing.T) {
	t.Parallel()
	h, folder, rng := newHistory(2, 6), disktest.New(), rand.New(rand.NewPCG(1, 2))
	l := mustOpen(t, folder, tiny)
	h.grow(t, l, 5)
	saved := h.len()
	h.stage(t, l, 40)
	var torn []*disktest.FS
	folder.SetHook(func(c disktest.Call) error {
		for i := 0; c.Kind == disktest.Sync && (c.Name == logFile || c.Name == local.RecentFile) && i < 8; i++ {
			torn = append(torn, folder.Crash(rng))
		}
		return nil
	})
	check(t, h.sync(l))
	for _, folder := range torn {
		atEveryWrite(folder, func() { expectIntact(t, folder.Crash(rng), h, saved, h.len()) })
		mustOpen(t, folder, tiny)
	}
}

// Each call fails in turn, alone or with the next two, and the log goes on.
func TestAFailureAtEveryPoint(t *testing.T) { failAtEveryPoint(t, tiny) }

func TestAFailureAtEveryPointOfALogInParts(t *testing.T) { failAtEveryPoint(t, inParts(tiny)) }

func failAtEveryPoint(t *testing.T, options Options) {
	t.Parallel()
	for _, burst := range []int{1, 3} {
		for n, failed := 1, true; failed; n++ {
			h, folder := newHistory(3, 6), disktest.New()
			l, calls := mustOpen(t, folder, options), 0
			failed = false
			folder.SetHook(func(c disktest.Call) error {
				if c.Kind == disktest.Read {
					return nil
				}
				calls++
				if calls < n || calls >= n+burst {
					return nil
				}
				failed = true
				return disktest.ErrInjected
			})
			for range 8 {
				h.stage(t, l, 1+h.rng.IntN(20))
				if err := h.sync(l); err == nil {
					expectLen(t, options, folder.Crash(h.rng), h.len())
				} else if !errors.Is(err, disktest.ErrInjected) {
					t.Fatal(err)
				}
			}
			folder.SetHook(nil)
			h.grow(t, l, 4)
			h.compare(t, l)
			// The caches too must have reached the disk, or a large log would be rebuilt.
			after := folder.Crash(nil)
			old, err := disk.ReadFile(after, checkpointFile)
			check(t, err)
			c, err := decodeCheckpoint(old)
			check(t, err)
			journal := func() (*local.Journal, error) { return local.Open(after, options.Journal) }
			resumed, err := recoverLog(after, options.withDefaults(), journal, c, true)
			check(t, err)
			equal(t, "Len", n, resumed.Len(), h.len())
		}
	}
}

func expectLen(t *testing.T, options Options, folder *disktest.FS, want Pos) {
	t.Helper()
	l := mustOpen(t, folder, options)
	equal(t, "Damage", "", l.Damage(), nil)
	equal(t, "Len", "after a crash", l.Len(), want)
}

// The frames read back from the page cache, but will never reach the disk.
func TestAKillJustAfterAFailedFsync(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(4, 6), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.grow(t, l, 3)
	h.stage(t, l, 10)
	hasFailed := false
	folder.SetHook(func(c disktest.Call) error {
		if hasFailed {
			folder.SetHook(nil)
			expectIntact(t, folder.Kill(), h, l.Saved(), h.len())
			return nil
		}
		if c.Kind == disktest.Sync {
			hasFailed = true
			return disktest.ErrInjected
		}
		return nil
	})
	if h.sync(l) == nil {
		t.Fatal("a failed fsync was reported as saved")
	}
	expectIntact(t, folder.Kill(), h, h.len())
}

// Frames of a failed Sync must not be read as the end of a later, torn one.
func TestFramesOfAFailedSyncNeverReturn(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(5, 6), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.grow(t, l, 1)
	saved := h.len()
	stageAlike := func() { // the same sizes each time, and a frame each
		for range 4 {
			it := h.add(signer(9+int(h.len())), 0, []Pos{h.len()}, row(1500))
			l.Append(it.v, it.parents, Mark{}, nil)
			h.signers = append(h.signers, signer(8+int(h.len())))
		}
	}
	stageAlike()
	folder.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Truncate || c.Kind == disktest.Sync {
			return disktest.ErrInjected
		}
		return nil
	})
	if h.sync(l) == nil {
		t.Fatal("the failure was not injected")
	}
	stageAlike()
	folder.SetHook(func(c disktest.Call) error {
		switch c.Kind {
		case disktest.Write:
			return disktest.ErrInjected // after writing half
		case disktest.Truncate:
			if killed := mustOpen(t, folder.Kill(), tiny); killed.Len() > saved && killed.ID(saved+1) == h.op(saved+1).ID {
				t.Fatal("the log joined the halves of two batches")
			}
		}
		return nil
	})
	if h.sync(l) == nil {
		t.Fatal("the failure was not injected")
	}
}

func TestAFullDisk(t *testing.T) {
	t.Parallel()
	for room := int64(0); room < 12_000; room += 997 {
		h, folder := newHistory(6, 6), disktest.New()
		l := mustOpen(t, folder, tiny)
		h.grow(t, l, 5)
		folder.SetLimit(folder.Used() + room)
		var err error
		for err == nil {
			h.stage(t, l, 5)
			err = h.sync(l)
		}
		if !disk.IsFull(err) {
			t.Fatal(err)
		}
		h.compare(t, l)
		folder = folder.Crash(h.rng)
		check(t, folder.Remove(indexFile))
		folder.SetLimit(folder.Used())
		l = mustOpen(t, folder, tiny)
		h.compare(t, l)
		folder.SetLimit(0)
		h.grow(t, l, 5)
		expectIntact(t, folder.Crash(h.rng), h, h.len())
	}
}

// A full copy-on-write disk refuses to overwrite and to truncate. The log opens all
// the same, and makes sure of its last Sync before another follows it.
func TestOpensOnADiskThatRefusesEveryChange(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(7, 6), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.grow(t, l, 3)
	h.stage(t, l, 10)
	var killed *disktest.FS
	hasFailed := false
	folder.SetHook(func(c disktest.Call) error {
		if hasFailed && killed == nil {
			killed = folder.Kill() // the last frames read back, and are not on the disk
		}
		if c.Kind == disktest.Sync {
			hasFailed = true
			return disktest.ErrInjected
		}
		return nil
	})
	if h.sync(l) == nil {
		t.Fatal("the failure was not injected")
	}
	// Neither has a receipt. In one the last Sync has failed, and in the other it has succeeded.
	failed := h.prefix(h.len())
	folder.SetHook(nil)
	h.grow(t, l, 1)
	for left, whole := range map[*disktest.FS]*history{killed: failed, folder.Crash(nil): h} {
		left.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Write || c.Kind == disktest.Truncate {
				return disk.ErrFull
			}
			return nil
		})
		l = mustOpen(t, left, tiny)
		whole.compare(t, l)
		expectLen(t, tiny, left.Crash(nil), whole.len())
		whole.stage(t, l, 1)
		if err := whole.sync(l); !disk.IsFull(err) {
			t.Fatal(err)
		}
		left.SetHook(nil)
		whole.grow(t, l, 1)
		expectIntact(t, left.Crash(nil), whole, whole.len())
	}
}

func TestALogOfAnotherVersionIsLeftAlone(t *testing.T) {
	t.Parallel()
	folder, future := disktest.New(), append(appendChecksum([]byte("tidewatch log A\n"), 0, 0), "more"...)
	check(t, disk.WriteFile(folder, logFile, future))
	if _, err := Open(folder, tiny); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Fatalf("Open returned %v", err)
	}
	after, _ := disk.ReadFile(folder, logFile)
	equal(t, "the file", "", after, future)
}
