package transfer_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAFileBeyondTheAllowancePassesItsTrial(t *testing.T) {
	knownbug.Expect(t, "csv-trial-ignores-allowance")
	clerk, _ := EnrolClerk(t, Found(t, `CREATE ROLE clerk GRANTED BY founder ALLOWANCE 1 MB;
		CREATE TABLE t (id TEXT PRIMARY KEY); CREATE POLICY p ON t USING (has_role('clerk'))`))
	file := []string{"id"}
	for i := range 15_000 {
		file = append(file, fmt.Sprintf("x%0100d", i))
	}
	report, err := clerk.ImportCSV(t.Context(), strings.NewReader(strings.Join(file, "\n")), tidewatch.CSVOptions{Table: "t", DryRun: true})
	if err == nil && report.Failed == 0 {
		t.Errorf("all %d rows pass, and take 1.5 MB", report.Rows)
	}
}
