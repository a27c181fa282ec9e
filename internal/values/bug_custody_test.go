package values

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAValueIsMendedOrUnsharedOnceItsKeepersCopyIsDamaged(t *testing.T) {
	knownbug.Expect(t, "damaged-copy-counts-as-shared")
	inNetwork(t, func(t *testing.T, n *network) {
		author, hub, h := n.share()
		hub.disk.Flip(strings.TrimPrefix(h.String(), "tv1."), int64(len(photo)/2), 0)
		hub = n.restart(hub, hub.disk, author)
		n.connect(author, hub, nil)
		time.Sleep(2 * verifiedFor)
		isShared := author.Status(t.Context()).Unshared == 0 // This comes first, since reading the copy finds the damage.
		if isShared && !bytes.Equal(hub.Contents(h), photo) {
			t.Error("the value counts as shared, and its only keeper cannot read it")
		}
	})
}

func TestBugWithNoUptimeAWrongClockAndALiarEraseNoOthersValueEarly(t *testing.T) {
	knownbug.Expect(t, "browser-erases-others-value-early")
	const year = 365 * 24 * time.Hour
	inNetwork(t, func(t *testing.T, n *network) {
		author, liar := n.add(), n.add()
		n.hasNoUptime, n.cacheBytes = true, 64<<20
		browser, details := n.add(), []byte("asthma")
		h := author.name(must(author.Put("north", details)), "north")
		n.connect(author, browser, nil)
		browser.expectWithin(time.Minute, h, details)
		var claimed time.Duration
		n.connect(liar, browser, func(m *message) bool {
			if m.kind == kindTime {
				claimed += year
				m.number += uint64(claimed.Milliseconds())
			}
			return true
		})
		n.deleteRow(h)
		time.Sleep(2 * sweepGap)
		browser.mu.Lock()
		browser.countdown.Cohorts[0].Began.CalendarMs -= year.Milliseconds()
		browser.mu.Unlock()
		if time.Sleep(browser.EraseAfter / 2); !browser.vault.Has(h) {
			t.Error("the value is erased early")
		}
		if time.Sleep(browser.EraseAfter); browser.vault.Has(h) {
			t.Error("the value is not erased")
		}
	})
}
