package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/disk/disktest"
)

func TestEveryLookupMatchesTheModel(t *testing.T) {
	for seed := range uint64(6) {
		h, folder, options := newHistory(seed, 2+5*int(seed)), disktest.New(), tiny
		if options.Inline = seed%3 != 0; seed == 5 {
			options = Options{}
		}
		l := mustOpen(t, folder, options)
		digests := map[Pos]Digest{0: {}}
		for step := range 70 {
			h.stage(t, l, h.rng.IntN(25))
			if step%10 == 0 {
				h.compare(t, l)
			}
			switch h.rng.IntN(10) {
			case 0, 1:
				l.Rollback()
			case 2:
				check(t, l.Close())
				l = mustOpen(t, folder, options)
			case 3:
				l.awaitCheckpoint()
				folder = folder.Kill()
				l = mustOpen(t, folder, options)
			default:
				digests[l.Len()] = l.Digest(l.Len())
				check(t, h.sync(l))
			}
			equal(t, "Damage", step, l.Damage(), nil)
			if h.items = h.items[:l.Saved()]; step%10 == 5 {
				h.compare(t, l)
			}
		}
		for p, want := range digests {
			equal(t, "Digest", p, l.Digest(p), want)
		}
		check(t, l.Close())
	}
}
