package members_test

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAPolicyThatARetiredFounderSendsCancelsNothingAndIsReported(t *testing.T) {
	c := newCouncil(t, examples.Flood)
	held := signedBy(c.third, must(c.hq.Propose(t.Context(), smallerReports)).File)
	c.reportCrowd()
	before := must(c.hq.Query(t.Context(), `SELECT occupancy FROM shelters`)).Rows[0][0]
	c.do(replacing(c.third.Key(), op.GenerateSigner().Key()))
	c.receive(must(op.Verify(must(op.Parse(held)))))
	WantRows(t, `[[1]]`, must(c.hq.Query(t.Context(), `SELECT occupancy = ? AND occupancy > 0 FROM shelters`, before)))
	Within(t, Convergence, "the alert is raised", func() bool {
		return slices.ContainsFunc(must(c.hq.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "disarmed_policy" })
	})
}
