package access_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRules1AFollowerThatHearsOnlyTheRootShutsOutARevokedKey(t *testing.T) {
	knownbug.Expect(t, "rules-1-revoked-key-reads")
	c := newCounty(t, 1)
	c.spread()
	c.revoke("lead", c.grant)
	c.relayRoot()
	c.wantReads(c.fellow, false)
}

// An inviter refuses a ticket to a key that it knows was revoked.
func TestBugUnderRules1AnotherGroupsInviterKnowsOfARevokedKey(t *testing.T) {
	knownbug.Expect(t, "rules-1-ticket-readmits")
	c := newCounty(t, 1)
	c.revoke("lead", c.grant)
	c.spread()
	if !c.outsider.Readers.WasRevoked(c.volunteer) {
		t.Error("it takes the key for a new one")
	}
}
