package pages

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// image reads every page of a snapshot.
func image(snap *Snapshot) ([]byte, error) {
	b := make([]byte, snap.size)
	for n := range len(b) / Size {
		if err := snap.read((*page)(b[n*Size:]), uint32(n), cacheAll); err != nil {
			return nil, err
		}
	}
	return b, nil
}

func reopen(fs disk.FS) ([]byte, error) {
	s, err := Open(fs, name)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	return image(s.Publish())
}

// A history is what a crash may leave: the last checkpoint that succeeded, or
// any that was begun since.
type history [][]byte

func (h *history) checkpoint(t *testing.T, s *Store, snap *Snapshot) error {
	want, err := image(snap)
	must(t, err)
	*h = append(*h, want)
	if err = s.Checkpoint(snap); err == nil {
		*h = history{want}
	}
	return err
}

func (h history) check(t *testing.T, fs disk.FS, when any) {
	t.Helper()
	got, err := reopen(fs)
	if err != nil || !slices.ContainsFunc(h, func(want []byte) bool { return bytes.Equal(got, want) }) {
		t.Fatalf("a crash at %v left none of the checkpoints: %v", when, err)
	}
}

// work changes a store and saves it, with the writer a step ahead of each
// checkpoint, spilling, and writing patches ahead. It returns how many checkpoints failed.
func work(t *testing.T, s *Store, h *history, rounds int) (failed int) {
	rng := rand.New(rand.NewPCG(1, 2))
	s.writer.file.spillBytes, s.warmth.budget = 10*Size, 4
	for range rounds {
		snap := commit(t, s, "%s", churn(rng))
		commit(t, s, "%s", churn(rng)).Release()
		if h.checkpoint(t, s, snap) != nil {
			failed++
		}
		snap.Release()
	}
	return failed
}

func TestPowerLossAtEveryCall(t *testing.T) {
	t.Parallel()
	fs, rng, h := disktest.New(), rand.New(rand.NewPCG(3, 4)), history{{}}
	fs.SetHook(func(call disktest.Call) error {
		if call.Kind != disktest.Read {
			h.check(t, fs.Crash(nil), call)
			h.check(t, fs.Kill(), call)
			for range 4 {
				h.check(t, fs.Crash(rng), call)
			}
		}
		return nil
	})
	s := open(t, fs)
	commit(t, s, "%s", fill(400)).Release()
	if work(t, s, &h, 6) > 0 {
		t.Fatal("a checkpoint failed")
	}
	h.check(t, fs.Crash(nil), "the end")
}

// A process that is killed before its root is synced must not, once restarted,
// write over what the root before that one points at.
func TestKillThenPowerLoss(t *testing.T) {
	fs, h := disktest.New(), history{{}}
	s := open(t, fs)
	commit(t, s, "%s", fill(400)).Release()
	work(t, s, &h, 1)
	var killed *disktest.FS
	var atKill history
	fs.SetHook(func(call disktest.Call) error {
		if call.Kind == disktest.Sync {
			killed, atKill = fs.Kill(), slices.Clone(h)
		}
		return nil
	})
	work(t, s, &h, 1)

	s, rng := open(t, killed), rand.New(rand.NewPCG(5, 6))
	killed.SetHook(func(call disktest.Call) error {
		if call.Kind != disktest.Read {
			for range 10 {
				atKill.check(t, killed.Crash(rng), call)
			}
		}
		return nil
	})
	work(t, s, &atKill, 1)
}

func TestFailureAtEveryCall(t *testing.T) {
	t.Parallel()
	for n, hit := 1, true; hit; n++ {
		fs, rng, h := disktest.New(), rand.New(rand.NewPCG(7, uint64(n))), history{{}}
		s := open(t, fs)
		commit(t, s, "%s", fill(200)).Release()
		calls := 0
		fs.SetHook(func(call disktest.Call) error {
			if call.Kind == disktest.Read {
				return nil
			}
			calls++
			if calls == n {
				return disktest.ErrInjected
			} else if calls > n {
				h.check(t, fs.Crash(rng), fmt.Sprint(call, " after call ", n, " failed"))
			}
			return nil
		})
		work(t, s, &h, 2)
		hit = calls >= n
		if failed := work(t, s, &h, 2); hit && failed > 0 {
			t.Fatalf("checkpoints still fail after call %d did", n)
		}
		fs.SetHook(nil)
		save(t, s)
		checkNoLeak(t, s, fs)
	}
}

func TestAFullDiskKeepsPagesInMemory(t *testing.T) {
	fs, h := disktest.New(), history{{}}
	s := open(t, fs)
	commit(t, s, "%s", fill(200)).Release()
	work(t, s, &h, 1)
	fs.SetLimit(fs.Used())
	snap := commit(t, s, `UPDATE t SET v = 1, pad = zeroblob(3000)`)
	if err := h.checkpoint(t, s, snap); !disk.IsFull(err) || s.Buffered() < 100*Size {
		t.Fatalf("Checkpoint: %v, with %d bytes dirty", err, s.Buffered())
	}
	if got := ask(t, connect(t, s), snap, `PRAGMA integrity_check`); got != "ok" {
		t.Error(got)
	}
	h.check(t, fs.Kill(), "a full disk")
	fs.SetLimit(0)
	must(t, h.checkpoint(t, s, snap))
	h.check(t, fs.Crash(nil), "the end")
	checkNoLeak(t, s, fs)
}

func TestAMapOfSeveralPages(t *testing.T) {
	t.Parallel()
	fs, h := disktest.New(), history{{}}
	s := open(t, fs)
	commit(t, s, "%s; UPDATE t SET pad = zeroblob(%d)", fill(3*placesPerPage), Size-100).Release()
	save(t, s)
	s = open(t, fs.Crash(nil))
	fs = s.durable.dir.(*disktest.FS)
	before := slices.Clone(s.durable.maps)
	must(t, h.checkpoint(t, s, commit(t, s, `UPDATE t SET v = 1 WHERE k = 1`)))
	h.check(t, fs.Crash(nil), "the end")
	if len(before) < 3 || before[0] == s.durable.maps[0] || before[1] != s.durable.maps[1] {
		t.Errorf("the map went from %v to %v: only what changed should be written", before, s.durable.maps)
	}
}

func TestDamageIsNeverRead(t *testing.T) {
	t.Parallel()
	fs := disktest.New()
	s := open(t, fs)
	var h history
	for _, sql := range []string{fill(200), `UPDATE t SET v = 1`} {
		snap := commit(t, s, "%s", sql)
		b, err := image(snap)
		must(t, errors.Join(err, s.Checkpoint(snap)))
		h = append(h, b)
	}
	damaged := 0
	for offset := int64(0); offset < fs.Used(); offset += Size/2 + 1 {
		flipped := fs.Crash(nil)
		flipped.Flip(name, offset, 3)
		if _, err := reopen(flipped); errors.Is(err, ErrDamaged) {
			damaged++
		} else {
			h.check(t, flipped, offset)
		}
	}
	if damaged < len(h[1])/Size {
		t.Errorf("only %d flips were noticed", damaged)
	}

	s = open(t, fs.Crash(nil))
	must(t, s.slots.file.Truncate(0))
	if err := s.writer.Cause(s.Writer().Exec(digest)); !errors.Is(err, ErrDamaged) || !errors.Is(s.Err(), ErrDamaged) {
		t.Errorf("reading a lost page: %v; Err: %v", err, s.Err())
	}
	must(t, disk.WriteFile(fs, name, []byte("not a database")))
	if _, err := reopen(fs); !errors.Is(err, ErrDamaged) {
		t.Errorf("opening another kind of file: %v", err)
	}
	must(t, errors.Join(Remove(fs, name), Remove(fs, name)))
	history{{}}.check(t, fs, "Remove")
}

// FuzzOpen gives Open roots with right checksums and anything else in them.
func FuzzOpen(f *testing.F) {
	fs := disktest.New()
	s := open(f, fs)
	commit(f, s, "%s", fill(50)).Release()
	save(f, s)
	good, err := readRoot(s.slots.file)
	must(f, err)
	f.Add(good.Bytes, good.Chunks, good.Top[:])
	f.Fuzz(func(t *testing.T, size int64, chunks uint32, top []byte) {
		r := root{Sequence: 2, Bytes: size, Chunks: chunks}
		copy(r.Top[:], top)
		fs := fs.Crash(nil)
		file, err := fs.Open(name)
		must(t, err)
		_, err = file.WriteAt(r.encode(), r.offset())
		must(t, err)
		if s, err := Open(fs, name); err == nil {
			s.Close()
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

func TestAQuerySortsOnAFullDisk(t *testing.T) {
	fs := disktest.New()
	s := open(t, fs)
	snap := commit(t, s, "%s", fill(200))
	defer snap.Release()
	fs.SetLimit(fs.Used() + 1)
	const sorting = `SELECT count(DISTINCT randomblob(300)) FROM t AS a, t AS b`
	if got := ask(t, connect(t, s), snap, sorting); got != "40000" {
		t.Error(got)
	}
}
