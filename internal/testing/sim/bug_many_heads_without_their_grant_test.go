package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// This is the first case of TestAHeadWhoseGrantWasLeftOutIsTaken, with 600 writes in place of one.
func TestBugManyWritesWhoseGrantWasLeftOutTakeMinutes(t *testing.T) {
	knownbug.Expect(t, "many-heads-without-their-grant")
	w, reader, sender := readerAndSender()
	defer w.close()
	coordinator := w.enrol("coordinator", 1)[0]
	kept := coordinator.Next(ledgertest.Shelter(group, "kept"))
	restored := *coordinator
	reports := func(a *ledgertest.Author, count int) (ops []op.Verified) {
		for range count {
			ops = append(ops, a.Next(ledgertest.Report(group, "kept", 1)))
		}
		return ops
	}
	lost := reports(coordinator, 5)
	revocation := w.founder.Revoke(coordinator, kept)
	again, regrant := w.founder.Enrol(coordinator.Signer, "coordinator", group)
	restored.Uses = again.Uses
	volunteer, grant := restored.Enrol(ledgertest.Signer("volunteer"), "volunteer", group)
	writes := reports(volunteer, 600)
	reader.start(slices.Concat(w.base, []op.Verified{kept}, lost, []op.Verified{revocation, regrant})...)
	sender.start(slices.Concat(w.base, []op.Verified{kept, revocation, regrant, grant}, writes)...)

	w.join(reader, sender)
	var waited time.Duration
	for ; waited < 10*time.Minute && reader.history.Find(writes[len(writes)-1].Op().ID) == 0; waited += time.Second {
		w.Run(time.Second)
	}
	if waited > 30*time.Second {
		t.Errorf("the reader waited %v for the writes: %v", waited, w.err)
	}
}
