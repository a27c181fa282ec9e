package values_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAWipeKeepsAWriteThatCameAfterItsKeeperHadConfirmed(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, `CREATE TABLE notes (org TEXT, body TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY own ON notes USING (has_role('volunteer', org));`)
	c.hub.restart(tidewatch.Options{NoDialling: true, NoDiscovery: true})
	c.Hub = c.hub.DB
	phone := c.enrol("north", 0)
	must(0, phone.Pause())
	write := phone.exec(`INSERT INTO people (org, id) VALUES ('north', 'ana')`)

	// The wipe waits as long as it can for this member, whose long write is on a slow link.
	slow, leaver := c.enrol("south", 0), c.enrol("*", 0)
	slow.restart(tidewatch.Options{Offline: true})
	slow.exec(`INSERT INTO notes VALUES ('south', ?, 'long')`, acceptance.Noise(200_000))
	slow.restart(tidewatch.Options{NoDialling: true, NoDiscovery: true})
	leaver.restart(tidewatch.Options{NoDialling: true, NoDiscovery: true})
	acceptance.Link(leaver.DB, c.Hub)
	must(0, leaver.AddPeer(acceptance.SlowLink(t, must(slow.Status()).Addrs[0], 4000)))
	time.Sleep(3 * time.Second)

	addr, wiped := must(leaver.Status()).Addrs[0], make(chan error, 1)
	go func() { wiped <- leaver.Wipe(t.Context(), tidewatch.Wipe{}) }()
	time.Sleep(time.Second)
	must(0, c.hub.Close())
	must(0, phone.Resume())
	must(0, phone.AddPeer(addr))
	isAcknowledged := false
	c.eventually("the write is acknowledged, or the wipe is over", func() bool {
		isAcknowledged = must(phone.Status()).Unacknowledged == 0 && second(leaver.Op(t.Context(), *write.Op)) == nil
		return isAcknowledged || len(wiped) > 0
	})
	must(0, phone.Close())
	err := <-wiped
	if !isAcknowledged {
		t.Skip("the wipe was over before the write came:", err)
	}
	if !errors.Is(err, tidewatch.ErrConstraint) {
		t.Fatalf("the wipe gives %v, though no keeper has a write that the device has acknowledged", err)
	}

	must(0, slow.Close())
	c.hub.DB = c.Open(c.hub.dir, tidewatch.Options{Peers: []string{addr}})
	leaver.wipeTo()
	must(c.hub.Op(t.Context(), *write.Op))
}
