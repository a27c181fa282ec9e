package vault

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var label = Label{Group: "north", Author: op.Key{1}, Sponsor: op.Key{2}}

func newValue() (value.Handle, []byte) {
	contents := bytes.Repeat([]byte("a photo"), 15_000)
	h, manifest := value.New(label.Group, contents)
	return h, append(manifest, contents...)
}

func store(v *Vault, h value.Handle, body []byte) error {
	w, err := v.Resume(h, label)
	if err != nil {
		return err
	}
	_, err = w.Write(body[w.Offset():])
	return errors.Join(err, w.Close())
}

func expectWhole(t *testing.T, folder disk.FS, h value.Handle, body []byte) {
	t.Helper()
	v := must(Open(folder))
	if got, err := v.Read(h, 0, len(body)); !bytes.Equal(got, body) || v.Entries()[h].Label != label {
		t.Fatalf("the value is not whole (%v), or has the label %v", err, v.Entries()[h])
	}
}

func TestACrashLeavesAWholeValueOrOneThatResumes(t *testing.T) {
	h, body := newValue()
	folder, rng := disktest.New(), rand.New(rand.NewPCG(1, 1))
	folder.SetHook(func(disktest.Call) error {
		for i := range 20 {
			after := folder.Crash(rng)
			if i == 0 {
				after = folder.Kill()
			}
			if v := must(Open(after)); !v.Has(h) {
				must(0, store(v, h, body))
			}
			expectWhole(t, after.Crash(nil), h, body)
		}
		return nil
	})
	must(0, store(must(Open(folder)), h, body))
	expectWhole(t, folder.Crash(nil), h, body)
}

func TestAValueIsDurableOnceARetrySucceeds(t *testing.T) {
	h, body := newValue()
	for call := 1; ; call++ {
		folder := disktest.New()
		v := must(Open(folder))
		folder.FailAt(call, disk.ErrFull)
		if store(v, h, body) == nil {
			return
		} else if v.Has(h) {
			t.Fatalf("the value counts as saved, though call %d failed", call)
		}
		must(0, store(v, h, body))
		expectWhole(t, folder.Crash(nil), h, body)
	}
}

func TestDamageIsFoundAndWhatPrecedesItIsKept(t *testing.T) {
	h, body := newValue()
	for at := 0; at < len(body); at += 1 + at/3 {
		folder := disktest.New()
		v := must(Open(folder))
		must(0, store(v, h, body))
		folder.Flip(fileName(h, true), int64(labelBytes+at), 0)
		if _, err := v.Read(h, h.ManifestBytes(), len(body)); !errors.Is(err, value.ErrMismatch) || v.Has(h) {
			t.Fatalf("damage at %d gave %v", at, err)
		}
		w := must(v.Resume(h, label))
		if sound, _ := h.Segment(at); w.Offset() != sound {
			t.Fatalf("after damage at %d, the value resumes at %d", at, w.Offset())
		}
	}
}
