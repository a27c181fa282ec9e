package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestARevocationEndsATopUpThatWasMadeMeanwhile(t *testing.T) {
	c, ctx := newCouncil(t, examples.Flood), t.Context()
	stolen := c.enrol("volunteer", "a").Key()
	revoker, granter := c.enrol("lead", "a"), c.enrol("coordinator", "a")
	must(revoker.Revoke(ctx, tidewatch.Revocation{Key: stolen, KeepNone: true}))
	must(granter.Do(ctx, tidewatch.Action{TopUp: &stolen}))
	c.grant(stolen, "volunteer", "a")
	Carry(t, granter, c.hq)
	Carry(t, revoker, c.hq)
	WantRows(t, `[[3 3]]`, must(c.hq.Query(ctx, `SELECT count(*), sum(status = 'revoked') FROM tidewatch_grants WHERE key = ?`, stolen)))
}
