package bitmap

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEveryVersionMatchesAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	draw := func() []Pos {
		ps := make([]Pos, rng.IntN(8))
		for i := range ps {
			ps[i] = Pos(rng.IntN(6)*chunkSize + rng.IntN(3)*(chunkSize/2-1) + rng.IntN(2))
		}
		return ps
	}
	sets, models := []Set{{}}, []map[Pos]bool{{}}
	for range 2000 {
		from, add, remove := rng.IntN(len(sets)), draw(), draw()
		model := maps.Clone(models[from])
		for _, p := range add {
			model[p] = true
		}
		for _, p := range remove {
			delete(model, p)
		}
		sets, models = append(sets, sets[from].With(add, remove)), append(models, model)
	}
	only := func(a, b map[Pos]bool) []Pos {
		return slices.DeleteFunc(slices.Sorted(maps.Keys(a)), func(p Pos) bool { return b[p] })
	}
	for i, s := range sets {
		want := only(models[i], nil)
		if got := slices.Collect(s.All()); !slices.Equal(got, want) || s.Len() != len(want) {
			t.Fatalf("set %d is %v with Len %d, want %v", i, got, s.Len(), want)
		}
		for _, p := range draw() {
			if s.Has(p) != models[i][p] {
				t.Fatalf("set %d: Has(%d) is wrong", i, p)
			}
		}
		j := rng.IntN(len(sets))
		added, removed := Diff(sets[j], s)
		if !slices.Equal(added, only(models[i], models[j])) || !slices.Equal(removed, only(models[j], models[i])) {
			t.Fatalf("Diff(%d, %d) = %v, %v", j, i, added, removed)
		}
		b, _ := s.AppendBinary(nil)
		if back, err := Decode(b, 1<<32); err != nil || !slices.Equal(slices.Collect(back.All()), want) || back.Len() != len(want) {
			t.Fatalf("set %d does not survive encoding: %v", i, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	b, _ := Set{}.With([]Pos{1, 2, 70_000}, nil).AppendBinary(nil)
	f.Add(b)
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := Decode(b, 1<<32); err == nil {
			if again, _ := s.AppendBinary(nil); !bytes.Equal(again, b) {
				t.Fatalf("%x re-encodes as %x", b, again)
			}
		}
	})
}
