package transfer_test

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAFileBeyondTheAllowanceFailsItsTrialAtAboutTheRightLine(t *testing.T) {
	t.Parallel()
	const parents = `CREATE TABLE site (id TEXT PRIMARY KEY); `
	for name, table := range map[string]string{
		"plain":            `CREATE TABLE t (id TEXT PRIMARY KEY, site TEXT);`,
		"with a parent":    parents + `CREATE TABLE t (id TEXT PRIMARY KEY, site TEXT REFERENCES site);`,
		"tried one by one": parents + `CREATE TABLE t (id TEXT PRIMARY KEY ON CONFLICT IGNORE, site TEXT REFERENCES site);`,
	} {
		founder := Found(t, `CREATE ROLE clerk GRANTED BY founder ALLOWANCE 1 MB; `+table+` CREATE POLICY p ON t USING (has_role('clerk'))`)
		if strings.HasPrefix(table, parents) {
			Play(t, founder, `INSERT INTO site VALUES ('hall')`)
		}
		clerk, _ := EnrolClerk(t, founder)
		lines := []string{"id,site"}
		for i := range 15_000 {
			lines = append(lines, fmt.Sprintf("x%050d,hall", i))
		}
		importLines := func(lines []string, isDry bool) (tidewatch.CSVReport, error) {
			return clerk.ImportCSV(t.Context(), strings.NewReader(strings.Join(lines, "\n")), tidewatch.CSVOptions{Table: "t", DryRun: isDry})
		}
		var line int
		for _, isDry := range []bool{true, false} {
			report, err := importLines(lines, isDry)
			found := regexp.MustCompile(`before line (\d+)`).FindStringSubmatch(fmt.Sprint(err))
			if !errors.Is(err, tidewatch.ErrAllowanceSpent) || report.Saved > 0 || found == nil {
				t.Fatalf("%s: %d rows are saved, with the error %v", name, report.Saved, err)
			}
			line, _ = strconv.Atoi(found[1])
		}
		if _, err := importLines(lines[:line-1], false); err != nil {
			t.Errorf("%s: the rows before line %d gave %v", name, line, err)
		}
		if _, err := clerk.Exec(t.Context(), `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)
			INSERT INTO t SELECT printf('y%050d', i), 'hall' FROM n`); !errors.Is(err, tidewatch.ErrAllowanceSpent) {
			t.Errorf("%s: 300 rows beyond line %d gave %v", name, line, err)
		}
	}
}
