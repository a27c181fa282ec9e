//go:build unix

package released_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/released"
)

func (r *replica) haltAlerts() (text string) {
	for _, a := range must(r.Status()).Alerts {
		if a.Kind == "halted_group" {
			text += a.Message + " " + a.Command
		}
	}
	return text
}

func (r *replica) answers() string {
	rows, err := r.Query(r.t.Context(), `SELECT id, state FROM answers ORDER BY id`)
	return fmt.Sprint(rows.Rows, err)
}

func TestAFolderWithProceduresOpensWholeAndSaysWhatToMend(t *testing.T) {
	const (
		waiting  = `[["vera1" "confirmed"] ["vera2" "confirmed"] ["vera3" "pending"]] <nil>`
		answered = `[["vera1" "confirmed"] ["vera2" "confirmed"] ["vera3" "confirmed"]] <nil>`
	)
	remedies := map[string]struct{ advice, migration string }{
		"sound":   {},
		"unique":  {"drop the policy FOR UPDATE OF it", `DROP POLICY pick ON beds;`},
		"renamed": {"need the table stops", `ALTER TABLE halts RENAME TO stops;`},
	}
	forEachArchive(t, []string{"*-procedures-*"}, func(t *testing.T, f *fixture) {
		remedy := remedies[t.Name()[strings.LastIndex(t.Name(), "-")+1:]]
		for _, d := range f.Devices {
			r := checkAlone(t, d, stampAsOriginal(f.folders[d.Name].unpack(t)))
			r.checkVerifies()
			must(0, r.Close())
		}
		all := f.openAll(t, "")
		f.link(all)
		hub, vera := all["hub"], all["vera"]
		if remedy.advice != "" {
			for _, r := range all {
				acceptance.Eventually(t, "each device says what to do", func() bool {
					return strings.Contains(r.haltAlerts(), remedy.advice) && strings.Contains(r.haltAlerts(), "tidewatch migrate") && r.answers() == waiting
				})
			}
			must(hub.Do(t.Context(), tidewatch.Action{Schema: remedy.migration}))
		}
		acceptance.Eventually(t, "the pending call is answered", func() bool { return vera.answers() == answered && hub.answers() == answered })
		acceptance.Eventually(t, "no group is halted", func() bool { return hub.haltAlerts()+all["desk"].haltAlerts() == "" })
		if report := must(hub.VerifyDecisions(t.Context(), "north", nil)); !report.OK || report.Decisions != 6 {
			t.Errorf("the replay gives %+v", report)
		}
		if remedy.advice == "" { // The founder's own file still migrates, and leaves the triggers that stop a device on the release.
			own := strings.Replace(released.BedsSchema, "(id TEXT PRIMARY KEY)", "(id TEXT PRIMARY KEY, body TEXT)", 1) + released.BookingSchema
			acceptance.Await(t, vera.DB, must(hub.Do(t.Context(), tidewatch.Action{Schema: own})))
			acceptance.WantCode(t, tidewatch.ErrConstraint, func() error { _, err := hub.Exec(t.Context(), `UPDATE beds SET guest = NULL`); return err }())
			acceptance.WantRows(t, "[[7]]", must(vera.Query(t.Context(), `SELECT count(*) FROM sqlite_master WHERE name GLOB 'guard_*' OR name GLOB 'keep_*' OR name GLOB 'freeze_*'`)))
		}
	})
}

func TestAReleasesProcedureThatHasRecountedStillReplays(t *testing.T) {
	forEachArchive(t, []string{"*-recounting"}, func(t *testing.T, f *fixture) {
		hub := checkAlone(t, f.Devices[0], stampAsOriginal(f.folders["hub"].unpack(t)))
		if report := must(hub.VerifyDecisions(t.Context(), "north", nil)); !report.OK || report.Decisions != 2 {
			t.Errorf("the replay gives %+v", report)
		}
	})
}
