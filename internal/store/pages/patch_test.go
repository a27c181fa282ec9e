package pages

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func randomPage(rng *rand.Rand) *page {
	p := new(page)
	for i := range p {
		p[i] = byte(rng.Uint32())
	}
	return p
}

func patchOf(t *testing.T, d *differ, base, want *page) []byte {
	t.Helper()
	patch, fits := d.appendPatch(nil, base, want, 2*Size)
	got := *base
	if _, err := applyPatch(&got, patch); err != nil || !fits || got != *want {
		t.Fatalf("the patch %x does not give the page: %v", patch, err)
	}
	return patch
}

func TestPatchesAreAsShortAsTheChange(t *testing.T) {
	base := randomPage(rand.New(rand.NewPCG(1, 1)))
	for _, tc := range []struct {
		name   string
		change func(p []byte)
		most   int
	}{
		{"nothing", func([]byte) {}, 0},
		{"the first and last bytes", func(p []byte) { p[0]++; p[Size-1]++ }, 8},
		{"a cell pointer inserted", func(p []byte) { copy(p[22:200], p[20:]) }, 10},
		{"a cell moved", func(p []byte) { copy(p[1001:1300], p[3002:]) }, 10},
		{"a defragmented page", func(p []byte) { copy(p[301:], p[200:3000]) }, 10},
	} {
		changed := *base
		tc.change(changed[:])
		if patch := patchOf(t, new(differ), base, &changed); len(patch) > tc.most {
			t.Errorf("%s takes %d bytes, want at most %d", tc.name, len(patch), tc.most)
		}
	}
}

func TestRandomChangesArePatched(t *testing.T) {
	rng, d := rand.New(rand.NewPCG(1, 2)), new(differ)
	for range 2000 {
		base := randomPage(rng)
		changed := *base
		for range rng.IntN(20) {
			to := changed[rng.IntN(Size):]
			to = to[:min(len(to), 1+rng.IntN(1<<rng.IntN(10)))]
			copy(to, [][]byte{base[rng.IntN(Size):], randomPage(rng)[:], make([]byte, Size)}[rng.IntN(3)])
		}
		patch := patchOf(t, d, base, &changed)
		if short, fits := d.appendPatch(nil, base, &changed, len(patch)/2); fits && len(short) > len(patch)/2 {
			t.Fatalf("a patch of %d bytes was said to fit in %d", len(short), len(patch)/2)
		}
	}
}

// FuzzPatch holds that no patch panics, and that the differ finds a way to whatever one gives.
func FuzzPatch(f *testing.F) {
	f.Add([]byte{9*kinds + keep, 1*kinds + literal, 7, 20*kinds + move, 0xff, 0x0e})
	base := randomPage(rand.New(rand.NewPCG(1, 3)))
	f.Fuzz(func(t *testing.T, patch []byte) {
		changed := *base
		if _, err := applyPatch(&changed, patch); err == nil {
			patchOf(t, new(differ), base, &changed)
		}
	})
}

func TestScatteredRowsCostFarLessThanAPageEach(t *testing.T) {
	const rows, rounds, perRound = 40_000, 60, 40
	fs, rng := disktest.New(), rand.New(rand.NewPCG(1, 4))
	s := open(t, fs)
	s.warmth.budget = 16
	commit(t, s, "%s", fill(rows)).Release()
	save(t, s)
	writes := 0
	fs.SetHook(func(call disktest.Call) error {
		if call.Kind == disktest.Write {
			writes++
		}
		return nil
	})
	for range rounds {
		keys := slices.Repeat([]any{0}, perRound)
		for i := range keys {
			keys[i] = rng.IntN(rows)
		}
		commit(t, s, `UPDATE t SET v = v+1 WHERE k IN (0`+string(bytes.Repeat([]byte(", %d"), perRound))+`)`, keys...).Release()
	}
	var h history
	snap := s.Publish()
	must(t, h.checkpoint(t, s, snap))
	snap.Release()
	if each := writes * Size / (rounds * perRound); each > Size/16 {
		t.Errorf("each row cost %d bytes", each)
	}
	fs.SetHook(nil)
	h.check(t, fs.Crash(nil), "the end")
	checkNoLeak(t, s, fs)
}
