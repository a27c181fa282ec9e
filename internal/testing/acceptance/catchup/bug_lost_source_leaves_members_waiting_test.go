package catchup_test

import (
	"context"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The only whole copy is lost during a first download, so the two devices hold all that there still is.
func TestBugMembersWhoseOnlySourceIsLostNeverAnswer(t *testing.T) {
	knownbug.Expect(t, "lost-source-leaves-members-waiting")
	c, aDir, bDir := newHub(t, clerksNotes), t.TempDir(), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(aDir)), "clerk", "*")
	c.Grant(must(tidewatch.DeviceKey(bDir)), "clerk", "*")
	addBulk(c)
	a := halfFill(c, aDir)
	must(0, c.Hub.Close())
	c.Open(bDir, tidewatch.Options{Peers: must(a.Status()).Addrs})
	ctx, cancel := context.WithTimeout(t.Context(), 6*limit.CatchUpPatience)
	defer cancel()
	if a.Ready(ctx) != nil {
		t.Errorf("it does not answer: %s", must(a.Status()).Reason)
	}
}
