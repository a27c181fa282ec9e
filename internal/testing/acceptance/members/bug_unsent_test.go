package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The phone has made 40 writes while it was offline, and its link takes seconds to carry the first of them.
func TestBugUnsentIsMoreThanThePhoneHasWritten(t *testing.T) {
	knownbug.Expect(t, "unsent-too-high")
	fakeclock.Run(t, "on a slow link", func(t *testing.T) {
		c := acceptance.NewCounty(t)
		phone, dir := c.Enrol("volunteer", "north")
		must(0, phone.Close())
		phone = c.Open(dir, tidewatch.Options{Offline: true})
		for range 40 {
			must(phone.Exec(t.Context(), `REPLACE INTO reports (org, shelter) VALUES ('north', 'gym')`))
		}
		must(0, phone.Close())
		phone = c.Open(dir, tidewatch.Options{})
		must(0, c.Hub.AddPeer(acceptance.SlowLink(t, must(phone.Status()).Addrs[0], 1000)))
		awaitContact(t, c.Hub, phone.Key(), `unsent >= 40`, `[[1]]`)
		wantContact(t, c.Hub, phone.Key(), `unsent`, `[[40]]`)
	})
}
