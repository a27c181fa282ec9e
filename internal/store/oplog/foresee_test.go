package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// longLog has entries that are worth foreseeing, and more blocks than one read of a scan.
func longLog(t *testing.T) (*history, *Log) {
	h, options := newHistory(1, 30), tiny
	options.CheckpointOps = 0
	l := mustOpen(t, disktest.New(), options)
	t.Cleanup(func() { check(t, l.Close()) })
	for h.len() < foreseenAge+300 {
		h.stage(t, l, 100)
		check(t, h.sync(l))
	}
	return h, l
}

func TestWhatIsForeseenChangesNoAnswer(t *testing.T) {
	t.Parallel()
	h, l := longLog(t)
	for p := Pos(2); p < 200; p++ {
		parents, f := []Pos{p, p + 1, h.len()}, new(Foresight)
		equal(t, "Foresee", p, l.Snapshot().Foresee(nil, parents, f), []op.ID{h.op(p).ID, h.op(p + 1).ID, h.op(h.len()).ID})
		equal(t, "the first foreseen", p, f[0].pos, p)
		for _, c := range f {
			if c.pos != 0 {
				want := *l.Snapshot().entry(c.pos, new(entry))
				l.Recall(f)
				equal(t, "entry", c.pos, *l.entry(c.pos, nil), want)
			}
		}
	}
}

func TestReadingAheadChangesNoAnswer(t *testing.T) {
	t.Parallel()
	h, l := longLog(t)
	next := Pos(7)
	for p, e := range l.Entries(next, h.len()+5) {
		equal(t, "Entries' position", "", p, next)
		equal(t, "Entries", p, e, l.Entry(p))
		next++
		at := []Pos{p, h.len() + 1 - p}[p/50%2] // forwards, and by turns backwards
		want, err := l.Read(at)
		check(t, err)
		got, err := l.Peek(nil, at)
		check(t, err)
		equal(t, "Peek", at, got, want)
	}
	equal(t, "Entries' end", "", next, h.len()+1)
}
