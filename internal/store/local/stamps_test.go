package local

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// Some of what a cut takes comes back, at another position, and some never does.
func TestStampsKeepTheirPositionsThroughAnyCuts(t *testing.T) {
	for seed := range uint64(40) {
		rng, folder := rand.New(rand.NewPCG(seed, 3)), disktest.New()
		must(0, disk.WriteFile(folder, logName, nil))
		j, _ := openWithLog(folder)
		var log, cut []Stamp
		check := func(log []Stamp) {
			position, before := rng.IntN(len(log)+1), Stamp{}
			if position > 0 {
				before = log[position-1]
			}
			got, isExact, err := j.StampsAfter(uint64(position), before, len(log)-position)
			if err != nil || !isExact || !slices.Equal(got, log[position:]) {
				t.Fatalf("seed %d: after position %d the stamps are %x (exact: %t, %v), want %x", seed, position, got, isExact, err, log[position:])
			}
		}
		for step := range 60 {
			switch choice := rng.IntN(10); {
			case choice < 2:
				kept := rng.IntN(len(log) + 1)
				must(0, j.Rewind(Rewind{Length: uint64(kept)}))
				check(log) // as when a crash has the cut made again
				cut, log = append(cut, log[kept:]...), log[:kept]
			case choice < 3:
				must(0, j.Close())
				j, _ = openWithLog(folder)
			default:
				s := StampOf(op.Key{1}, op.ID{1, byte(step)})
				if len(cut) > 0 && rng.IntN(2) == 0 {
					s, cut = cut[0], cut[1:]
				}
				log = append(log, s)
				must(0, j.Save(Save{Extent: Extent{Length: uint64(len(log)), End: 1}, Arrivals: appendStamp(nil, int64(step), s)}))
			}
			check(log)
		}
	}
}
