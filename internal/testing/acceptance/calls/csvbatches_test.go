package calls_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// An import tries hundreds of rows together. A row that fails must not take its neighbours with it.
func TestALargeImportNamesJustTheLinesThatFail(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER CHECK (n >= 0))`)
	faulty := map[int]string{251: "k251,-1", 252: "k252,many", 600: "k250,1", 601: "k599,1"}
	file := "id,n\n"
	for line := 2; line <= 900; line++ {
		file += cmp.Or(faulty[line], fmt.Sprintf("k%d,1", line)) + "\n"
	}
	report, _ := db.ImportCSV(t.Context(), strings.NewReader(file), tidewatch.CSVOptions{Table: "t"})
	var lines []int
	for _, problem := range report.Problems {
		lines = append(lines, problem.Line)
	}
	if report.Rows != 899 || !slices.Equal(lines, slices.Sorted(maps.Keys(faulty))) {
		t.Errorf("the report is %+v", report)
	}
	WantRows(t, "[[0]]", must(db.Query(t.Context(), `SELECT count(*) FROM t`)))
}
