package volume_test

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/volume"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// contents returns "" for a missing file.
func contents(folder disk.FS, name string) string {
	data, err := disk.ReadFile(folder, name)
	if errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return string(must(data, err))
}

func TestACrashLeavesEachFileOldOrNew(t *testing.T) {
	names := []string{"a", "b", "c"}
	for seed := range uint64(200) {
		rng, store := rand.New(rand.NewPCG(seed, 0)), disktest.New()
		saved, inDoubt := map[string]string{}, map[string]string{}
		for run := range 8 {
			calls := rng.IntN(80)
			store.SetHook(func(disktest.Call) error {
				if calls--; calls < 0 {
					return errors.New("the power has failed")
				}
				return nil
			})
			for v, err := volume.Mount(store); err == nil; {
				folder, name, text := v.Dir("/replica"), names[rng.IntN(len(names))], ""
				if rng.IntN(4) == 0 {
					err = errors.Join(folder.Remove(name), folder.Sync())
				} else {
					text = fmt.Sprint(rng.Uint64())
					err = disk.WriteFile(folder, name, []byte(text))
				}
				if inDoubt[name] = text; err == nil {
					saved[name] = text
				}
			}
			store = store.Crash(rng)
			store.FailAt(rng.IntN(20), errors.New("the power has failed again"))
			volume.Mount(store)
			store = store.Crash(rng)
			folder := must(volume.Mount(store)).Dir("/replica")
			for _, name := range names {
				got := contents(folder, name)
				if got != saved[name] && got != inDoubt[name] {
					t.Fatalf("seed %d, run %d: %s has %q, want %q or %q", seed, run, name, got, saved[name], inDoubt[name])
				}
				saved[name], inDoubt[name] = got, got
			}
			if stored, named := len(must(store.List())), len(must(folder.List())); stored != named+2 {
				t.Fatalf("seed %d, run %d: %d files are stored for %d names", seed, run, stored, named)
			}
		}
	}
}

func TestEitherCopyOfTheTableWillDoAndWithNeitherNothingIsDeleted(t *testing.T) {
	store := disktest.New()
	must(0, disk.WriteFile(must(volume.Mount(store)).Dir("/replica"), "key", []byte("secret")))
	for _, name := range []string{"names-a", "names-b"} {
		store = store.Kill()
		store.Flip(name, 5, 0)
		if got := contents(must(volume.Mount(store)).Dir("/replica"), "key"); got != "secret" {
			t.Fatalf("with %s damaged, the file has %q", name, got)
		}
	}
	store = store.Kill()
	store.Flip("names-a", 5, 0)
	store.Flip("names-b", 5, 0)
	if _, err := volume.Mount(store); err == nil || len(must(store.List())) != 3 {
		t.Errorf("with both damaged, Mount gave %v and left %v", err, must(store.List()))
	}
}

func TestAFolderIsRemovedOnAFullDiskAndItsNeighbourStays(t *testing.T) {
	store := disktest.New()
	v := must(volume.Mount(store))
	for _, dir := range []string{"/r", "/r/scratch", "/r/scratch/deeper", "/r/scratch2"} {
		must(0, disk.WriteFile(v.Dir(dir), "file", []byte(dir)))
	}
	full := store.Used()
	store.SetLimit(full)
	must(0, v.RemoveDir("/r/scratch"))
	if v.HasDir("/r/scratch") || !v.HasDir("/r/scratch2") || len(must(v.Dir("/r").List())) != 1 || store.Used() >= full {
		t.Errorf("the store has %v", must(store.List()))
	}
}

// An exclusiveStore opens a file only once at a time, as a browser does.
type exclusiveStore struct {
	volume.Store
	open map[string]bool
}

type exclusiveFile struct {
	disk.File
	store exclusiveStore
	name  string
}

func (s exclusiveStore) Open(name string) (disk.File, error) {
	if s.open[name] {
		return nil, disk.ErrLocked
	}
	s.open[name] = true
	return exclusiveFile{must(s.Store.Open(name)), s, name}, nil
}

func (f exclusiveFile) Close() error {
	delete(f.store.open, f.name)
	return f.File.Close()
}

func TestAFileIsClosedWithItsLastUser(t *testing.T) {
	store := exclusiveStore{disktest.New(), map[string]bool{}}
	folder := must(volume.Mount(store)).Dir("/replica")
	atRest := len(store.open)
	first, second := must(folder.Open("value")), must(folder.Open("value"))
	must(0, errors.Join(first.Close(), first.Close()))
	if len(store.open) != atRest+1 {
		t.Fatalf("with one user left, the open files are %v", store.open)
	}
	must(second.WriteAt([]byte("photo"), 0))
	must(0, second.Close())
	if got := contents(folder, "value"); got != "photo" || len(store.open) != atRest {
		t.Errorf("with no user left, the file has %q, and the open files are %v", got, store.open)
	}
}
