package crypt_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/store/crypt"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func randomBytes(rng *rand.Rand, n int) []byte {
	b := make([]byte, n)
	for i := range b {
		b[i] = byte(1 + rng.IntN(255))
	}
	return b
}

func TestAFileActsAsAPlainOneDoes(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 1))
		plain, encrypted := must(disktest.New().Open("f")), must(crypt.Wrap(disktest.New(), crypt.Key{}).Open("f"))
		span := 40 << (seed % 15)
		for step := range 30 {
			at, b := int64(rng.IntN(span)), randomBytes(rng, rng.IntN(span)>>rng.IntN(8))
			if rng.IntN(3) == 0 {
				must(0, errors.Join(plain.Truncate(at), encrypted.Truncate(at)))
			} else if must(plain.WriteAt(b, at)) != must(encrypted.WriteAt(b, at)) {
				t.Fatalf("seed %d, step %d: a write was short", seed, step)
			}
			at = int64(rng.IntN(span) >> rng.IntN(8))
			want, got := make([]byte, span), make([]byte, span)
			wantN, wantErr := plain.ReadAt(want, at)
			n, err := encrypted.ReadAt(got, at)
			if !bytes.Equal(got[:n], want[:wantN]) || err != wantErr || must(plain.Size()) != must(encrypted.Size()) {
				t.Fatalf("seed %d, step %d: read %d bytes (%v), unlike the plain file's %d (%v)", seed, step, n, err, wantN, wantErr)
			}
		}
	}
}

// An append rewrites the sector that has the end of what is saved.
func TestAPowerCutKeepsWhatWasSynced(t *testing.T) {
	for seed := range uint64(1000) {
		rng, stored := rand.New(rand.NewPCG(seed, 2)), disktest.New()
		var saved []byte
		for range 4 {
			file, more := must(crypt.Wrap(stored, crypt.Key{}).Open("log")), randomBytes(rng, rng.IntN(900))
			must(file.WriteAt(more, int64(len(saved))))
			must(0, errors.Join(file.Sync(), stored.Sync()))
			saved = append(saved, more...)
			stored.FailAt(rng.IntN(4), disktest.ErrInjected)
			_, _ = file.WriteAt(randomBytes(rng, rng.IntN(2000)), int64(len(saved)))
			stored = stored.Crash(rng)
			if !bytes.HasPrefix(must(disk.ReadFile(crypt.Wrap(stored, crypt.Key{}), "log")), saved) {
				t.Fatalf("seed %d: saved bytes were lost", seed)
			}
		}
	}
}

var (
	secret   = []byte("correct horse")
	contents = bytes.Repeat([]byte("Ana has diabetes. "), 100)
	aValue   = strings.Repeat("5", 64) + "." + strings.Repeat("6", 16) + ".1"
)

// afterEachCrash calls check with what a kill and a power cut would leave at each call that act makes.
func afterEachCrash(top, sub *disktest.FS, act func() error, check func(top, sub *disktest.FS)) {
	rng := rand.New(rand.NewPCG(1, 3))
	hook := func(disktest.Call) error {
		check(top.Kill(), sub.Kill())
		for range 4 {
			check(top.Crash(rng), sub.Crash(rng))
		}
		return nil
	}
	top.SetHook(hook)
	sub.SetHook(hook)
	must(0, act())
}

func usedFolder() (top, sub *disktest.FS) {
	top, sub = disktest.New(), disktest.New()
	must(0, errors.Join(disk.WriteFile(top, "key", contents), disk.WriteFile(top, "ops.log", contents), disk.WriteFile(sub, aValue, contents)))
	return top, sub
}

func expectEncrypted(t *testing.T, top, sub disk.FS) {
	t.Helper()
	opened := must(crypt.Open(top))
	for name, plain := range map[string]disk.FS{"key": top, "ops.log": top, aValue: sub} {
		if !bytes.Equal(must(disk.ReadFile(crypt.Like(opened, plain), name)), contents) {
			t.Fatalf("%s has changed", name)
		}
		for _, stored := range must(plain.List()) {
			if bytes.Contains(must(disk.ReadFile(plain, stored)), []byte("diabetes")) {
				t.Fatalf("%s can be read", stored)
			}
		}
	}
}

func TestACrashLeavesAFolderWhollyPlainOrWhollyEncrypted(t *testing.T) {
	top, sub := usedFolder()
	outcomes := map[bool]int{}
	afterEachCrash(top, sub, func() error { return crypt.Encrypt(secret, top, sub) }, func(top, sub *disktest.FS) {
		outcomes[crypt.IsEncrypted(top)]++
		tidiedTop, tidiedSub := top.Kill(), sub.Kill()
		if err := crypt.Tidy(tidiedTop, tidiedSub); err != nil || crypt.HasDrafts(tidiedTop, tidiedSub) {
			t.Fatalf("tidying with no secret gives %v, and leaves %v", err, must(tidiedTop.List()))
		}
		if crypt.IsEncrypted(top) {
			must(0, crypt.Unlock(secret, true, top, sub))
		} else {
			must(0, crypt.Encrypt(secret, top, sub))
		}
		expectEncrypted(t, top.Crash(nil), sub.Crash(nil))
	})
	if len(outcomes) != 2 {
		t.Errorf("the crashes fell on one side of the commit: %v", outcomes)
	}
}

func TestAFailureWhileEncryptingNeverShowsAMixedFolder(t *testing.T) {
	for call := 1; ; call++ {
		top, sub := usedFolder()
		top.FailAt(call, disk.ErrFull)
		before := top.Calls()
		_ = crypt.Encrypt(secret, top, sub)
		if top.Calls()-before < call {
			return
		}
		if folder, err := crypt.Open(top); errors.Is(err, crypt.ErrNeedsSecret) {
			must(0, crypt.Unlock(secret, true, top, sub))
			expectEncrypted(t, top, sub)
		} else if !bytes.Equal(must(disk.ReadFile(folder, "key")), contents) {
			t.Fatalf("after a failure at call %d, the key has changed", call)
		}
	}
}

func TestAfterACrashExactlyOneSecretWorks(t *testing.T) {
	top, sub := usedFolder()
	must(0, crypt.Encrypt(secret, top, sub))
	fresh := []byte("battery staple")
	afterEachCrash(top, sub, func() error { return crypt.ChangeSecret(top, secret, fresh) }, func(top, sub *disktest.FS) {
		crypt.Forget(top)
		withOld, withFresh := crypt.Unlock(secret, true, top, sub), crypt.Unlock(fresh, true, top, sub)
		if (withOld == nil) == (withFresh == nil) || !errors.Is(errors.Join(withOld, withFresh), crypt.ErrWrongSecret) {
			t.Fatalf("the old secret gives %v, and the new one %v", withOld, withFresh)
		}
		expectEncrypted(t, top, sub)
	})
	after := top.Crash(nil)
	must(0, after.Remove("encryption"))
	if err := crypt.Unlock(secret, true, after); !errors.Is(err, crypt.ErrWrongSecret) {
		t.Errorf("with the second key file, the old secret gives %v", err)
	}
}

func TestDamageToAKeyFileIsNotTakenForAWrongSecret(t *testing.T) {
	top, sub := usedFolder()
	must(0, crypt.Encrypt(secret, top, sub))
	for at := range int64(len(must(disk.ReadFile(top, "encryption")))) {
		for _, name := range []string{"encryption", "encryption.copy"} { // Each Unlock mends the file.
			top.Flip(name, at, 0)
			must(0, crypt.Unlock(secret, true, top, sub))
		}
		both := top.Kill()
		both.Flip("encryption", at, 0)
		both.Flip("encryption.copy", at, 0)
		if err := crypt.Unlock(secret, true, both); err == nil || !strings.Contains(err.Error(), "damaged") {
			t.Fatalf("with byte %d of both files damaged: %v", at, err)
		}
	}
}

func TestAFolderWithAForeignFileIsLeftAlone(t *testing.T) {
	for _, name := range []string{"thesis.txt", "key.txt", "key.bak", "tables.csv", "ops.backup", "journal.md", "encryption.txt", "origin.csv", aValue[:64] + ".jpg"} {
		top, sub := usedFolder()
		must(0, disk.WriteFile(top, name, contents))
		if err := crypt.Encrypt(secret, top, sub); !errors.Is(err, crypt.ErrForeignFile) || len(must(top.List()))+len(must(sub.List())) != 4 {
			t.Errorf("got %v, and the files %v and %v", err, must(top.List()), must(sub.List()))
		}
	}
}

// overlay copies one folder's files over another's, as a backup does that deletes nothing.
func overlay(to, from disk.FS) {
	for _, name := range must(from.List()) {
		must(0, disk.WriteFile(to, name, must(disk.ReadFile(from, name))))
	}
}

func TestDraftsThatABackupHasKeptReplaceNothing(t *testing.T) {
	top, sub := usedFolder()
	afterEachCrash(top, sub, func() error { return crypt.Encrypt(secret, top, sub) }, func(top, sub *disktest.FS) {
		backupTop, backupSub := top.Kill(), sub.Kill()
		if !crypt.IsEncrypted(top) {
			must(0, crypt.Encrypt(secret, top, sub))
		}
		must(0, crypt.Unlock(secret, true, top, sub))
		const later = "what was written after the encryption"
		must(0, disk.WriteFile(must(crypt.Open(top)), "ops.log", []byte(later)))
		overlay(backupTop, top)
		overlay(backupSub, sub)
		must(0, crypt.Unlock(secret, true, backupTop, backupSub))
		backup := must(crypt.Open(backupTop))
		if string(must(disk.ReadFile(backup, "ops.log"))) != later || !bytes.Equal(must(disk.ReadFile(backup, "key")), contents) {
			t.Fatal("unlocking the backup has changed its files")
		}
	})
}

func TestAnEncryptionThatD1b82ab3LeftUnfinishedIsFinished(t *testing.T) {
	top, sub := usedFolder()
	must(0, crypt.Encrypt(secret, top, sub))
	must(0, errors.Join(top.Rename("ops.log", "ops.log~encrypted"), disk.WriteFile(top, "ops.log", contents)))
	must(0, errors.Join(crypt.Tidy(top, sub), crypt.Unlock(secret, true, top, sub)))
	expectEncrypted(t, top, sub)
}

func TestAFailedChangeOfSecretLeavesTheOldOne(t *testing.T) {
	for call := 1; ; call++ {
		top, sub := usedFolder()
		must(0, crypt.Encrypt(secret, top, sub))
		top.FailAt(call, disk.ErrFull)
		before, working := top.Calls(), []byte("battery staple")
		if crypt.ChangeSecret(top, secret, working) != nil {
			working = secret
		}
		if top.Calls()-before < call {
			return
		}
		if err := errors.Join(crypt.Unlock(working, true, top.Kill()), crypt.Unlock(working, true, top.Crash(nil))); err != nil {
			t.Errorf("after a failure at call %d, %q gives %v", call, working, err)
		}
	}
}

func BenchmarkFile(b *testing.B) {
	plain := must(disk.Dir(b.TempDir()))
	for _, size := range []int{200, 4096, 1 << 20} {
		for i, folder := range []disk.FS{plain, crypt.Wrap(plain, crypt.Key{})} {
			name := fmt.Sprint(size, []string{"-plain", "-encrypted"}[i])
			file, buffer := must(folder.Open(name)), bytes.Repeat([]byte{1}, size)
			b.Run("write/"+name, func(b *testing.B) {
				for n := 0; b.Loop(); n++ {
					must(file.WriteAt(buffer, int64(n*size%(64<<20))))
				}
			})
			b.Run("read/"+name, func(b *testing.B) {
				for b.Loop() {
					must(io.ReadFull(io.NewSectionReader(file, 0, int64(size)), buffer))
				}
			})
		}
	}
}
