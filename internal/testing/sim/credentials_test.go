package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// strangers returns two devices, and for each a grant that the other does not hold.
func strangers(w *world, role string, after ...op.Verified) (devices [2]*node, grants [2]op.Verified) {
	for i, coordinator := range w.enrol("coordinator", 2) {
		var author *ledgertest.Author
		author, grants[i] = coordinator.Enrol(ledgertest.Signer("newcomer", i), role, group, after...)
		devices[i] = w.newNode(author)
	}
	return devices, grants
}

func TestDevicesThatLinkedWhileOneWasEmptyShowCredentialsOnceItIsFilled(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	devices, grants := strangers(w, "volunteer")
	filled, empty := devices[0], devices[1]
	filled.start(slices.Concat(w.base, grants[:1])...)
	empty.start()
	w.join(empty, filled)
	w.Run(5 * time.Second)
	empty.importOps(slices.Concat(w.base, grants[1:]))
	w.Run(convergeWithin)
	if w.err != nil || filled.history.Find(grants[1].Op().ID) == 0 || empty.history.Find(grants[0].Op().ID) == 0 {
		t.Errorf("they have not converged: %v", w.err)
	}
}
