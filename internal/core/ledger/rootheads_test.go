package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A stolen coordinator has its puppets suspended in the root, where nobody else writes. Each proof is a head.
func TestAVolunteerPaysOnceForAThiefsProofsInTheRoot(t *testing.T) {
	const puppets, writes = 1200, 20
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, signer("founder"))
	founder := ledgertest.Founder(signer("founder"), genesis)
	_, enrolment := founder.Enrol(signer("volunteer"), "volunteer", "north")
	thief, stolen := founder.Enrol(signer("thief"), "coordinator", "south")
	r := ledgertest.New(t, genesis, enrolment, stolen)
	var proofs []op.Verified
	for i := range puppets {
		puppet, made := thief.Enrol(signer("puppet", i), "observer", "south")
		r.Stage(made)
		var branches []op.SignedHeader
		for branch := range limit.KeyBranches + 1 {
			puppet.Time = int64(branch) << 20
			branches = append(branches, with(puppet).Next(op.Merge{}).Op().SignedHeader())
		}
		proofs = append(proofs, must(op.Verify(must(op.NewProof(puppet.Uses[0], made.Op().Header(), branches)))))
	}
	r.Save()
	report := op.Rows{{Table: 1, Verb: op.Update, Key: []op.Value{op.Text("north"), op.Text("gym")}, Sets: []op.Set{{Column: 2, Add: true, Value: op.Int(1)}}}}
	spent := func() uint64 { return r.Roster().SpendingOf(signer("volunteer").Key())[0].Spent }
	r.Do(signer("volunteer"), report)
	usual := spent()

	// The thief holds some proofs back, so that the root's heads differ at each write.
	r.Add(proofs[writes:]...)
	for _, proof := range proofs[:writes] {
		r.Add(proof)
		r.Do(signer("volunteer"), report)
	}
	if extra := spent() - (1+writes)*usual; extra > 2*puppets {
		t.Errorf("%d proofs have cost the volunteer %d bytes in %d writes", puppets, extra, writes)
	}
	last := r.Pos(r.Do(signer("volunteer"), report))
	if unseen := r.Desk().Unseen(last, r.Heads(), []ledger.Pos{last}); unseen.Len() > 0 {
		t.Errorf("its last write does not descend from %d operations", unseen.Len())
	}
}
