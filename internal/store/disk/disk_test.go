package disk_test

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBothFoldersBehaveAlike(t *testing.T) {
	onDisk, err := disk.Dir(filepath.Join(t.TempDir(), "a", "b"))
	check(t, err)
	for _, folder := range []disk.FS{onDisk, disktest.New()} {
		if _, err := disk.ReadFile(folder, "none"); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("reading a missing file: %v", err)
		}
		check(t, folder.Remove("none"))
		check(t, disk.WriteFile(folder, "x", []byte("hello")))
		f, err := folder.Open("x")
		check(t, err)
		check(t, f.Truncate(2))
		_, err = f.WriteAt([]byte("!"), 4)
		check(t, errors.Join(err, f.Sync(), f.Close(), folder.Rename("x", "y")))
		got, err := disk.ReadFile(folder, "y")
		check(t, err)
		if names, _ := folder.List(); string(got) != "he\x00\x00!" || !slices.Equal(names, []string{"y"}) {
			t.Fatalf("%T holds %q in %q", folder, got, names)
		}
	}
}

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	before, after := strings.Repeat("a", 3000), strings.Repeat("b", 2000)
	folder, rng := disktest.New(), rand.New(rand.NewPCG(1, 1))
	expect := func(allowed ...string) {
		for range 50 {
			if got, _ := disk.ReadFile(folder.Crash(rng), "x"); !slices.Contains(allowed, string(got)) {
				t.Fatalf("a crash left %q", got)
			}
		}
	}
	check(t, disk.WriteFile(folder, "x", []byte(before)))
	folder.SetHook(func(disktest.Call) error { expect(before, after); return nil })
	check(t, disk.WriteFile(folder, "x", []byte(after)))
	expect(after)
	folder.SetLimit(folder.Used() + 10)
	if err := disk.WriteFile(folder, "x", []byte(before)); !disk.IsFull(err) {
		t.Fatalf("writing to a full disk: %v", err)
	}
	expect(after)
}

func TestAFailedSyncLosesTheWritesForGood(t *testing.T) {
	folder := disktest.New()
	f, err := folder.Open("x")
	check(t, errors.Join(err, folder.Sync()))
	_, err = f.WriteAt([]byte("hello"), 0)
	check(t, err)
	folder.FailAt(1, disktest.ErrInjected)
	if f.Sync() == nil {
		t.Fatal("the failure was not injected")
	}
	check(t, f.Sync())
	killed, _ := disk.ReadFile(folder.Kill(), "x")
	crashed, _ := disk.ReadFile(folder.Crash(nil), "x")
	if string(killed) != "hello" || string(crashed) == "hello" {
		t.Fatalf("a kill left %q, and a crash %q", killed, crashed)
	}
}

func TestLock(t *testing.T) {
	path := t.TempDir()
	first, err := disk.Lock(path)
	check(t, err)
	if _, err := disk.Lock(path); !errors.Is(err, disk.ErrLocked) {
		t.Fatalf("locking twice: %v", err)
	}
	check(t, first.Close())
	second, err := disk.Lock(path)
	check(t, err)
	check(t, second.Close())
}
