package sim

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// A founder withdraws two revocations, one just after the other, and then writes. Its only peer saves
// all that, and stays linked. The write must come to be acknowledged.
func TestAnAcknowledgementThatCrossesARevivalStillCounts(t *testing.T) {
	for name, gap := range map[string]time.Duration{"control": time.Second, "in quick succession": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			for lead := time.Duration(0); lead < time.Second; lead += 100 * time.Millisecond {
				writeAfterRevivals(t, lead, gap)
			}
		})
	}
}

// Lead is how long before the withdrawals the founder last wrote, which sets when the peer sends its credit.
func writeAfterRevivals(t *testing.T, lead, gap time.Duration) {
	w := newWorld(1, simnet.Path{Delay: 5 * time.Millisecond}, simnet.FieldLine)
	defer w.close()
	w.costs = LaptopCosts
	members := w.enrol("coordinator", 3)
	var revocations []op.Verified
	for _, a := range members[1:] {
		revocation := w.founder.Revoke(a)
		w.base = append(w.base, a.Next(ledgertest.Shelter(group, a.Key().Short())), revocation)
		revocations = append(revocations, revocation)
	}
	writer, peer := w.newNode(w.founder), w.newNode(members[0])
	writer.start(w.base...)
	peer.start(w.base...)
	w.join(writer, peer)
	w.Run(10 * time.Second)

	writer.write(w.founder.Signer, ledgertest.Shelter(group, "an earlier write"), nil)
	w.Run(lead)

	var written oplog.Pos
	everAcked := false
	writer.afterStep = func(n *node) {
		everAcked = everAcked || written != 0 && slices.Contains(n.engine.AckedBy(n.history.IndexOf(written)), peer.author.Key())
	}
	for _, revocation := range revocations {
		writer.write(w.founder.Signer, op.Withdrawal{Revocation: revocation.Op().ID}, nil)
		w.Run(gap)
	}
	writer.write(w.founder.Signer, ledgertest.Shelter(group, "the last write"), func(p oplog.Pos) { written = p })
	w.Run(10 * time.Minute)
	if w.err != nil || written == 0 || peer.log.Find(writer.log.ID(written)) == 0 {
		t.Fatalf("the write did not reach the peer: %v", w.err)
	}
	if !everAcked {
		t.Errorf("with a lead of %v, the peer has had the write on its disk for ten minutes, and the writer has never counted it as acknowledged: its mark is %d of %d",
			lead, writer.engine.Peers()[0].Acked, writer.history.Len())
	}
}
