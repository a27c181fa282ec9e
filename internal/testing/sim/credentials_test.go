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
func strangers(w *world) (devices [2]*node, grants [2]op.Verified) {
	for i, coordinator := range w.enrol("coordinator", 2) {
		var author *ledgertest.Author
		author, grants[i] = coordinator.Enrol(ledgertest.Signer("newcomer", i), "volunteer", group)
		devices[i] = w.newNode(author)
	}
	return devices, grants
}

func TestDevicesThatLinkedWhileOneWasEmptyShowCredentialsOnceItIsFilled(t *testing.T) {
	w := newWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	devices, grants := strangers(w)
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

// The medic's grant is of a role that the south's coordinator has not heard of.
func TestCredentialsForARoleThatIsNotKnownYetCountOnceItIs(t *testing.T) {
	w := newGroupWorld(1, simnet.Path{Delay: 50 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	north, south := w.enrolIn("north", "coordinator", 1)[0], w.enrolIn("south", "coordinator", 1)[0]
	migration := w.founder.Next(op.Schema{Text: "CREATE ROLE medic GRANTED BY coordinator ALLOWANCE 1 MB"})
	medic, grant := north.Enrol(ledgertest.Signer("medic"), "medic", "north", migration)
	write := south.Next(rootShelter("south", "hall"), w.base[len(w.base)-1])

	stale, newcomer := w.newNode(south), w.newNode(medic)
	stale.start(slices.Concat(w.base, []op.Verified{write})...)
	newcomer.start(slices.Concat(w.base, []op.Verified{migration, grant})...)
	w.join(stale, newcomer)
	w.Run(convergeWithin)
	if w.err != nil || newcomer.history.Find(write.Op().ID) == 0 {
		t.Errorf("the medic has not been let in: %v", w.err)
	}
}
