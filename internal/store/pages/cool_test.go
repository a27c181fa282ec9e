package pages

import (
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestColdPagesLeaveMemoryAndChangeNoAnswer(t *testing.T) {
	fs, rng := disktest.New(), rand.New(rand.NewPCG(1, 2))
	s := open(t, fs)
	s.warmth.budget = 16
	commit(t, s, "%s", fill(8000)).Release()
	save(t, s)
	reader := connect(t, s)
	snap := s.Publish()
	saved := ask(t, reader, snap, digest)
	answers := map[*Snapshot]string{snap: saved}
	for i := range 300 {
		snap = commit(t, s, `UPDATE t SET v = %d WHERE k IN (1, %d)`, i, rng.IntN(8000))
		if n := s.Buffered() / Size; n > s.warmth.most {
			t.Fatalf("%d pages are in memory", n)
		}
		if i%33 != 2 {
			snap.Release()
			continue
		}
		want, err := text(s.Writer().Conn, digest)
		must(t, err)
		answers[snap] = want
	}
	if s.versions.replaced.len() < 4*s.warmth.most {
		t.Fatalf("only %d pages changed", s.versions.replaced.len())
	}
	afterCrash := func() string {
		again := open(t, fs.Crash(rng))
		return ask(t, connect(t, again), again.Publish(), digest)
	}
	if got := afterCrash(); got != saved {
		t.Errorf("a crash before the checkpoint leaves %q, want %q", got, saved)
	}
	save(t, s)
	if got := afterCrash(); got != answers[snap] {
		t.Errorf("a crash after it leaves %q, want %q", got, answers[snap])
	}
	for snap, want := range answers {
		if got := ask(t, reader, snap, digest); got != want {
			t.Errorf("epoch %d has %q, want %q", snap.epoch, got, want)
		}
		snap.Release()
	}
	reader.Detach()
	checkNoLeak(t, s, fs)
}
