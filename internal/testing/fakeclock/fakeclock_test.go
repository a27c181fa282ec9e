package fakeclock

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

// IsOn goes by a detail of package time, so a release of Go could break it.
func TestIsOnTellsTheClocksApart(t *testing.T) {
	if IsOn() {
		t.Error("the real clock passes for a fake one")
	}
	synctest.Test(t, func(t *testing.T) {
		if !IsOn() {
			t.Error("the fake clock passes for the real one")
		}
	})
}

func TestAStreamDeliversWhatWasWrittenBeforeItClosed(t *testing.T) {
	for name, c := range map[string]struct {
		hindrance
		bytes int
		takes time.Duration
	}{
		"freely":   {hindrance{}, 8 << 10, 0},
		"slowly":   {hindrance{perSecond: 2 << 10}, 8 << 10, 4 * time.Second},
		"stalling": {hindrance{stallsAfter: 100}, 100, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dialler, listener := newStream(c.hindrance)
				listener.Write(make([]byte, 8<<10))
				listener.Close()
				began := time.Now()
				if got, err := io.ReadAll(dialler); len(got) != c.bytes || err != nil || time.Since(began) != c.takes {
					t.Errorf("%d bytes came in %v, then %v; want %d in %v", len(got), time.Since(began), err, c.bytes, c.takes)
				}
				if _, err := dialler.Write([]byte{1}); err == nil {
					t.Error("a closed stream takes a write")
				}
			})
		})
	}
}
