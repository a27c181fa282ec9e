package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// raiseMarksStory has the founders raise the rules, on a device where a key has four branches, and so mark
// those. This device has a fifth, which an honest write has built on. It must be able to go on writing.
func raiseMarksStory(t *testing.T, raise string) {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	lead, leadGrant := founder.Enrol(ledgertest.Signer("lead"), "lead", "north")
	forker, forkerGrant := founder.Enrol(ledgertest.Signer("forker"), "volunteer", "north")
	r := ledgertest.New(t, genesis, leadGrant, forkerGrant)
	enrol := op.Grants{{Key: ledgertest.Signer("newcomer").Key(), Role: "volunteer", Scope: "north"}}

	var marks []op.Mark
	for i := range int64(5) {
		branch := *forker
		branch.Partition, branch.Time = "north", i
		v := branch.Next(op.Merge{})
		r.Add(v)
		if i == 0 {
			r.Do(lead.Signer, enrol)
		} else {
			marks = append(marks, v.Op().Mark())
		}
	}
	r.Add(founder.Next(op.Schema{Text: raise, Marks: marks}))
	if _, err := r.Write(lead.Signer, r.Now, enrol); err != nil {
		t.Errorf("after %s the lead cannot write in its group: %v", raise, err)
	}
}

func TestBugAnOldBuildWritesOnAfterARaiseWithMarks(t *testing.T) {
	knownbug.Expect(t, "raise-marks")
	t.Run("control: a number that this build has", func(t *testing.T) { raiseMarksStory(t, "RULES 1") })
	t.Run("a number that it lacks", func(t *testing.T) { raiseMarksStory(t, "RULES 4000") })
}
