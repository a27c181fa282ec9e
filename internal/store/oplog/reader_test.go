package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// longLog has more blocks than one read of a scan.
func longLog(t *testing.T) (*history, *Log) {
	h, options := newHistory(1, 30), tiny
	options.CheckpointOps = 0
	l := mustOpen(t, disktest.New(), options)
	t.Cleanup(func() { check(t, l.Close()) })
	for h.len() < 2500 {
		h.stage(t, l, 100)
		check(t, h.sync(l))
	}
	return h, l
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
