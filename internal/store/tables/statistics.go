package tables

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// SQLite's planner needs statistics to choose among the app's indexes. They are gathered
// again whenever a table has had as many rows put in or taken out as it then had. That
// reads only the start of each index, so its cost does not grow with the table.

// leastAnalyzed is the number of rows below which any plan will do.
const leastAnalyzed = 1000

// noteRows records that a table has one row more, or one fewer.
func (l *layout) noteRows(change int) {
	l.Rows += change
	l.Churn++
}

// analyze brings the statistics up to date. It must be called between steps.
func (f *fold) analyze() {
	script := ""
	for _, t := range f.tables {
		if l := t.layout; l.Churn > max(l.Analyzed, leastAnalyzed) {
			script += fmt.Sprintf("ANALYZE main.%s; ", sandbox.Quote(t.Name))
			l.Churn, l.Analyzed = 0, l.Rows
		}
	}
	if script != "" {
		// Other connections read the statistics only when they find that the schema has changed.
		f.db.script(fmt.Sprintf("PRAGMA analysis_limit=%d; %s CREATE VIEW main._tw_touch AS SELECT 1; DROP VIEW main._tw_touch", limit.AnalyzedRows, script))
	}
}
