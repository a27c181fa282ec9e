package values

import (
	"bytes"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// overdue has a device with a value whose wait has ended while it was not synced.
func (n *network) overdue() (*device, value.Handle) {
	d := n.add()
	d.isCutOff.Store(true)
	h := must(d.Put("north", photo[:99]))
	time.Sleep(3 * d.EraseAfter)
	if got := d.Unerased().Overdue["north"]; got != 1 || !d.vault.Has(h) {
		n.t.Fatalf("a device that is not synced has %v, of which %d are overdue", d.vault.Entries(), got)
	}
	return d, h
}

func TestAShortLinkIsEnoughForAnOverdueErasure(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		hub, h := n.overdue()
		time.Sleep(sweepGap / 3)
		n.connect(n.add(), hub, nil)
		hub.isCutOff.Store(false)
		time.Sleep(2 * time.Second)
		if hub.vault.Has(h) || len(hub.Unerased().Overdue) > 0 {
			t.Errorf("the value is not erased, or is still called overdue: %v", hub.Unerased())
		}
	})
}

func TestAClaimPutsOffAnErasureByOneWaitFromWhenItIsFirstMade(t *testing.T) {
	liar := op.Key{99}
	for name, meanwhile := range map[string]func(*network, *device) *device{
		"it stands": func(_ *network, d *device) *device { return d },
		"it is withdrawn while no peer is linked": func(_ *network, d *device) *device {
			d.isCutOff.Store(true)
			d.hearClaims()
			time.Sleep(2 * sweepGap)
			d.hearClaims(liar)
			d.isCutOff.Store(false)
			return d
		},
		"the device restarts": func(n *network, d *device) *device {
			d.stop()
			d = n.restart(d, d.disk)
			d.hearClaims(liar)
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			inNetwork(t, func(t *testing.T, n *network) {
				d, h := n.overdue()
				began := time.Now()
				d.hearClaims(liar)
				d.isCutOff.Store(false)
				time.Sleep(d.EraseAfter / 2)
				d = meanwhile(n, d)
				if time.Sleep(time.Until(began.Add(d.EraseAfter))); !d.vault.Has(h) {
					t.Fatal("the value is erased while the claim is fresh")
				}
				if time.Sleep(3 * sweepGap); d.vault.Has(h) {
					t.Error("the claim has put the erasure off by more than a wait")
				}
			})
		})
	}
}

func TestALiarDoesNotUseUpTheWaitOfALaterClaim(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		d, h := n.overdue()
		liar, honest := op.Key{99}, op.Key{98}
		d.hearClaims(liar)
		d.isCutOff.Store(false)
		time.Sleep(d.EraseAfter - sweepGap)
		d.hearClaims(liar, honest)
		if time.Sleep(d.EraseAfter / 2); !d.vault.Has(h) {
			t.Fatal("the value is erased while the honest claim is fresh")
		}
		d.hearClaims(liar)
		if time.Sleep(2 * sweepGap); d.vault.Has(h) {
			t.Fatal("the liar has got a second wait")
		}
		later := must(d.Put("north", photo[:99]))
		d.hearClaims(honest)
		if time.Sleep(2*d.EraseAfter - sweepGap); !d.vault.Has(later) {
			t.Error("a claim about one erasure has used up the wait for the next")
		}
	})
}

func TestALiarDoesNotStopTheErasureInAGroupThatWasLeft(t *testing.T) {
	inNetwork(t, func(t *testing.T, n *network) {
		_, leaver, h := n.share()
		n.haveLeft = true
		leaver = n.restart(leaver, leaver.disk)
		n.connect(n.add(), leaver, func(m *message) bool {
			if m.kind == kindAudited {
				m.data = bytes.Repeat([]byte{byte(keeps)}, len(m.data))
			}
			return m.kind != kindGet
		})
		n.haveLeft = false
		n.connect(leaver, n.add(), nil)
		n.deleteRow(h)
		if time.Sleep(leaver.EraseAfter); !leaver.vault.Has(h) {
			t.Fatal("another author's value is erased early")
		}
		if time.Sleep(leaver.EraseAfter / 2); leaver.vault.Has(h) {
			t.Error("another author's value is not erased")
		}
	})
}
