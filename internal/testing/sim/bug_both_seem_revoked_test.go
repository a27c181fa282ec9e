package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// Each device was revoked by a thief, and reinstated by that thief's revocation, whose cut the other device lacks.
func TestBugTwoReinstatedDevicesThatCannotJudgeEachOtherNeverSync(t *testing.T) {
	knownbug.Expect(t, "both-seem-revoked")
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	thieves, leads, volunteers := w.enrol("coordinator", 2), w.enrol("lead", 2), w.enrol("volunteer", 2)
	var news [2][]op.Verified
	for i, thief := range thieves {
		owner := *thief
		kept := owner.Next(ledgertest.Shelter(group, fmt.Sprint("kept", i)))
		w.base = append(w.base, thief.Revoke(volunteers[i]))
		news[i] = []op.Verified{kept, leads[i].Revoke(thief, kept)}
	}
	a, b := w.newNode(volunteers[0]), w.newNode(volunteers[1])
	a.start(slices.Concat(w.base, news[0])...)
	b.start(slices.Concat(w.base, news[1])...)
	w.join(a, b)
	w.Run(5 * time.Minute)
	if w.err != nil || a.history.Find(news[1][1].Op().ID) == 0 || b.history.Find(news[0][1].Op().ID) == 0 {
		t.Errorf("a device has not heard that the other is reinstated: %v", w.err)
	}
}
