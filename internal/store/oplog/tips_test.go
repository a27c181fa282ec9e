package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestTheFirstWritesAfterAStartReadNothing(t *testing.T) {
	const authors, rounds = 50, 7
	h, folder := newHistory(1, authors), disktest.New()
	l := mustOpen(t, folder, tiny)
	writeRounds := func(count Pos) {
		for p, end := h.len()+1, h.len()+count*authors; p <= end; p++ {
			it := h.add(h.signers[p%authors], max(p, authors)-authors, nil, row(1))
			l.Append(it.v, it.parents, it.mark, nil)
		}
	}
	writeRounds(rounds)
	check(t, h.sync(l))
	check(t, l.Close())
	l = mustOpen(t, folder, tiny)

	reads := 0
	folder.SetHook(func(disktest.Call) error {
		reads++
		return nil
	})
	writeRounds(2)
	folder.SetHook(nil)
	if reads > authors/5 { // The genesis is a parent too, and the device's own records spell their parents' ids.
		t.Errorf("%d writes took %d reads", 2*authors, reads)
	}
	check(t, h.sync(l))
	h.compare(t, l)
}
