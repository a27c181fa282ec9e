package members_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// Builds up to caf34bae copied a lost device's rows to its replacement. Each file in testdata/copies is a history that
// caf34bae made in that way: one handover, or two if the name ends in -2. This build can make no such history, so never edit those files.

// An oldHandover is such a history, opened by this build with the founder's key.
type oldHandover struct {
	*lostPhone
	successor tidewatch.Key
	unsent    [][]byte // the exports of devices that were offline
}

func openOldHandover(t *testing.T, name string) *oldHandover {
	var recorded struct {
		DB              tidewatch.ID
		Founder         string
		Lost, Successor tidewatch.Key
		Writes          []tidewatch.ID
		Export          []byte
		Unsent          [][]byte
	}
	must(0, json.Unmarshal(must(os.ReadFile("testdata/copies/"+name+".json")), &recorded))
	c, dir := &County{T: t, Id: recorded.DB}, t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "key"), []byte(recorded.Founder), 0o600))
	c.Hub = c.Open(dir, tidewatch.Options{})
	h := &oldHandover{&lostPhone{c, recorded.Lost, recorded.Writes}, recorded.Successor, recorded.Unsent}
	h.receive(recorded.Export)
	must(0, c.Hub.AcceptOldDisk(t.Context()))
	must(0, c.Hub.Ready(t.Context()))
	must(c.Hub.Do(t.Context(), tidewatch.Action{Schema: "RULES 4"}))
	return h
}

func (h *oldHandover) receive(export []byte) {
	must(h.Hub.Import(h.T.Context(), bytes.NewReader(export), 0, nil))
}

func (l *lostPhone) settleAll(want int, decision tidewatch.Decision) {
	l.T.Helper()
	listed := must(l.Hub.Query(l.T.Context(), `SELECT id, kind, recounts FROM tidewatch_conflicts`)).Rows
	if len(listed) != want {
		l.T.Fatalf("the conflicts are %v, and not %d", listed, want)
	}
	for _, row := range listed {
		must(l.Hub.Settle(l.T.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: decision}))
	}
	Play(l.T, l.Hub, `SELECT * FROM tidewatch_conflicts => []`)
}

func (h *oldHandover) recutAndSettle(kept int, decision tidewatch.Decision) {
	h.recut(kept)
	for _, row := range must(h.Hub.Query(h.T.Context(), `SELECT id FROM tidewatch_conflicts`)).Rows {
		must(h.Hub.Settle(h.T.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: decision}))
	}
}

func (h *oldHandover) wantShelters(want string) {
	h.T.Helper()
	WantRows(h.T, want, must(h.Hub.Query(h.T.Context(), `SELECT coalesce(shelter, 0) FROM shifts WHERE who = ? ORDER BY id`, h.successor)))
}

// The first write is honest, and the second is a thief's.
func TestAThiefsValueThatAHandoverHasCopiedIsAConflictUntilItIsCorrected(t *testing.T) {
	for _, story := range []struct{ stolen, recounts, query string }{
		{"update", `{"hours":9}`, `SELECT hours FROM shifts => [[9]]`},
		{"insert", `{}`, `SELECT hours FROM shifts => [[9]]`},
		{"child", `{}`, `SELECT * FROM notes => []`},
		{"addition", `{"hours":9}`, `SELECT hours FROM totals => [[9]]`},
	} {
		for handovers := 1; handovers <= 2; handovers++ {
			c, ctx := openOldHandover(t, fmt.Sprint(story.stolen, "-", handovers)), t.Context()
			Play(t, c.Hub, `SELECT * FROM tidewatch_conflicts => []`)
			c.recut(1)
			listed := must(c.Hub.Query(ctx, `SELECT id, kind, recounts FROM tidewatch_conflicts`)).Rows
			if len(listed) != 1 || listed[0][1].Text() != "copied" || listed[0][2].Text() != story.recounts {
				t.Fatalf("after %s, the conflicts are %v", story.stolen, listed)
			}
			_, err := c.Hub.Settle(ctx, tidewatch.Settlement{Conflict: listed[0][0].Text(), Decision: tidewatch.Apply})
			if story.recounts == `{}` {
				WantCode(t, tidewatch.ErrConstraint, err)
				Play(t, c.Hub, "DELETE FROM notes\nDELETE FROM shifts WHERE id = 'friday'")
			} else if err != nil {
				t.Fatal(err)
			}
			Play(t, c.Hub, story.query+"\nSELECT * FROM tidewatch_conflicts => []")
		}
	}
}

func TestACopiedValueThatIsDismissedOrWrittenOverIsNoConflict(t *testing.T) {
	h := openOldHandover(t, "two-rows")
	h.recut(1)
	Play(t, h.Hub, "UPDATE shifts SET hours = 7 WHERE id = 'monday'")
	h.settleAll(1, tidewatch.Dismiss)
	Play(t, h.Hub, "SELECT hours FROM shifts ORDER BY id => [[99] [7]]")
}

// The total is 4, to which a thief has added 100 and then 1,000.
func TestACopyIsListedAgainWheneverTheCutMoves(t *testing.T) {
	h := openOldHandover(t, "total")
	for lastKept, want := range []string{"[[4]]", "[[104]]", "[[1104]]"} {
		h.recutAndSettle(2, tidewatch.Apply)
		h.recutAndSettle(lastKept+1, tidewatch.Apply)
		Play(t, h.Hub, "SELECT hours FROM totals => "+want+"\nSELECT * FROM tidewatch_conflicts => []")
	}
	h.recutAndSettle(2, tidewatch.Dismiss)
	Play(t, h.Hub, "SELECT * FROM tidewatch_conflicts => []")
	h.recutAndSettle(1, tidewatch.Apply)
	Play(t, h.Hub, "SELECT hours FROM totals => [[4]]")
}

func TestWhatAnEarlierBuildListedDismissedOrCorrectedKeepsItsMeaning(t *testing.T) {
	for _, story := range []struct {
		name, hours string
		listed      int
	}{{"total-listed", `[[1104]]`, 1}, {"total-dismissed", `[[1104]]`, 0}, {"total-corrected", `[[4]]`, 0}} {
		h := openOldHandover(t, story.name)
		h.wantHours(h.successor, story.hours)
		h.settleAll(story.listed, tidewatch.Dismiss)
		h.recutAndSettle(1, tidewatch.Apply)
		h.wantHours(h.successor, `[[4]]`)
	}
}

func TestACorrectedCopyKeepsWhatTheNewPhoneHasAddedMeanwhile(t *testing.T) {
	h := openOldHandover(t, "total")
	h.recutAndSettle(1, tidewatch.Apply)
	h.receive(h.unsent[0])
	Play(t, h.Hub, "SELECT hours FROM totals => [[34]]\nSELECT * FROM tidewatch_conflicts => []")
}

func TestARowThatIsEnteredAfreshForAnotherOwnerIsNoCopy(t *testing.T) {
	h := openOldHandover(t, "entered-afresh")
	must(h.Hub.Revoke(t.Context(), h.keeping(1)))
	Play(t, h.Hub, "SELECT * FROM tidewatch_conflicts => []")
}

func TestADismissalOfACopyCoversNoLaterCorrection(t *testing.T) {
	for kept, want := range map[int]string{2: `[[104]]`, 3: `[[1104]]`} {
		h := openOldHandover(t, "total-dismissed")
		h.recutAndSettle(1, tidewatch.Apply)
		h.recutAndSettle(kept, tidewatch.Apply)
		h.wantHours(h.successor, want)
	}
}

func TestACopyIsListedOnceADeleteArrivesThatWasOnItsWay(t *testing.T) {
	h := openOldHandover(t, "unsent-delete")
	h.receive(h.unsent[0])
	Play(t, h.Hub, `SELECT count(*) FROM tidewatch_conflicts WHERE kind = 'copied' AND recounts = '{}' => [[1]]`)
}

func TestACopyIsListedWhileADeleteThatItsHandoverTookForCancelledIsLive(t *testing.T) {
	for _, name := range []string{"cancelled-delete", "cancelled-delete-in-group"} {
		h := openOldHandover(t, name)
		for range 2 {
			h.recut(2)
			Play(t, h.Hub, `SELECT * FROM tidewatch_conflicts => []`)
			h.recut(3)
			Play(t, h.Hub, `SELECT count(*) FROM tidewatch_conflicts WHERE kind = 'copied' AND recounts = '{}' => [[1]]`)
		}
		h.settleAll(1, tidewatch.Dismiss)
	}
}

// The phone took a shift at shelter 1, moved that to shelter 2, and claimed a free shift. The owner shares a cell with the shelter.
func TestACellThatAHandoverRewroteFollowsTheCut(t *testing.T) {
	for _, name := range []string{"cell-1", "cell-2"} {
		h := openOldHandover(t, name)
		for _, step := range []struct {
			kept, conflicts int
			shelters        string
		}{{3, 0, `[[2] [0]]`}, {2, 1, `[[2]]`}, {1, 1, `[[1]]`}, {3, 2, `[[2] [0]]`}} {
			h.recut(step.kept)
			h.settleAll(step.conflicts, tidewatch.Apply)
			h.wantShelters(step.shelters)
		}
	}
}

func TestAnEditThatAHandoverHasBeatenIsListed(t *testing.T) {
	h := openOldHandover(t, "unsent-edits")
	h.receive(h.unsent[0])
	h.settleAll(1, tidewatch.Dismiss)
	h.wantShelters(`[[2] [0]]`)
	h.receive(h.unsent[1])
	h.settleAll(1, tidewatch.Apply)
	h.wantShelters(`[[4] [0]]`)
}

func TestARewrittenCellThatIsWrittenOverIsNoConflict(t *testing.T) {
	h := openOldHandover(t, "cell-1")
	h.recut(1)
	Play(t, h.Hub, "UPDATE shifts SET shelter = 5\nSELECT * FROM tidewatch_conflicts => []")
	h.wantShelters(`[[5] [5]]`)
}

// The phone's third write deleted the shelter of its shift.
func TestANullThatAHandoverOnlyReadIsListedOnceTheParentIsBack(t *testing.T) {
	for _, name := range []string{"null-in-row", "null-in-cell"} {
		h := openOldHandover(t, name)
		h.settleAll(0, tidewatch.Apply)
		h.recut(2)
		h.settleAll(1, tidewatch.Apply)
		Play(t, h.Hub, `SELECT count(shelter) FROM shifts => [[1]]`)
		h.recut(3)
		Play(t, h.Hub, `SELECT count(shelter) FROM shifts => [[0]]`)
	}
}

// A role, a table, a column and a policy are named replaceable. A view looks its table's column author up in tidewatch_grants.
func TestAnEarlierSchemaKeepsItsNamesAndItsSuccessorCanHaveAnHeir(t *testing.T) {
	h := openOldHandover(t, "new-words")
	Play(t, h.Hub, `SELECT count(*), count(role) FROM granters => [[1 0]]
		ALTER ROLE replaceable REPLACEABLE`)
	wantOwn(h.County, replaceKeepingAll(h.County, h.successor), `UPDATE replaceable SET author = 'the heir'
		SELECT author FROM replaceable WHERE replaceable = author() => [["the heir"]]`)
}

func TestACorrectedCopyOfACopyIsListedWhenTheCutWidens(t *testing.T) {
	h := openOldHandover(t, "total-2")
	h.recutAndSettle(1, tidewatch.Apply)
	h.wantHours(h.successor, `[[4]]`)
	h.recutAndSettle(3, tidewatch.Apply)
	h.wantHours(h.successor, `[[1104]]`)
}
