package node

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A steward grants a lead, who grants a clerk. The hub is shown both grants, and its log gets neither.
func TestAKeeperWhoseGrantNeverCameFallsWithItsGranters(t *testing.T) {
	t.Parallel()
	hub := foundWith(t, `CREATE ROLE steward GRANTED BY founder; CREATE ROLE lead GRANTED BY steward; CREATE ROLE clerk GRANTED BY lead;
		CREATE TABLE notes (org TEXT PRIMARY KEY) PARTITION BY (org);`)
	steward, other := hub.enrolByFile("steward", "*"), hub.enrolByFile("steward", "*")
	clerk := steward.enrolByFile("lead", "*").enrolByFile("clerk", "*")
	var credentials []op.Verified
	clerk.mu.Lock()
	for _, encoded := range clerk.history.Credentials()[0] {
		credentials = append(credentials, must(op.Verify(must(op.Parse(encoded)))))
	}
	clerk.mu.Unlock()
	hub.mu.Lock()
	hub.registrar.Meet(clerk.key, credentials)
	hub.mu.Unlock()
	isListed := func() bool {
		hub.mu.Lock()
		defer hub.mu.Unlock()
		return slices.Contains(hub.floor.Keepers(), clerk.key)
	}

	must(hub.Do(hub.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: other.key, KeepNone: true}}))
	must(0, hub.Close())
	if hub = startHost(t, hub.fs, Config{Signer: hub.replica.Signer, Offline: true}); !isListed() {
		t.Fatal("the keeper is dropped while its grant may still come")
	}
	must(hub.Do(hub.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: steward.key, KeepNone: true}}))
	hub.eventually("the keeper is dropped", func() bool { return !isListed() })
}
