package field_test

import (
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// slowOneQuery makes the page's next live query endless, and notes each time at which that is opened.
const slowOneQuery = `((real, slow) => {
	window.opened = [];
	window.fetch = (url, init) => {
		if (!String(url).includes("/v1/streams/")) return real(url, init);
		const edit = JSON.parse(init.body);
		for (const { query } of edit.open) {
			if (!query || (slow ??= query.sql) !== query.sql) continue;
			query.sql = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
			delete query.params;
			opened.push(performance.now());
		}
		return real(url, { ...init, body: JSON.stringify(edit) });
	};
})(fetch)`

// A run of 10 s earns a rest of 40 s, so the second should begin 50 s after the first.
func TestBugUseQueryRunsATimedOutQueryAgainWithoutItsRest(t *testing.T) {
	knownbug.Expect(t, "use-query-spins-after-timeout")
	w := foundHamlet(t)
	vera, dir := w.enrol(w.hq, "coordinator", "north", "Vera Lind")
	tab := w.pickUp(browser.New(t), vera, dir)
	tab.Eval(slowOneQuery)
	tab.Press("People")
	tab.Until("the query is opened again, or has rested", func() bool {
		return tab.Eval(`opened.length > 1 || performance.now() - opened[0] > 25000`) == "true"
	})
	if tab.Eval(`opened[1] - opened[0] < 50000`) == "true" {
		t.Errorf("a query that ran for 10 s was opened again %s ms after its start", tab.Eval(`Math.round(opened[1] - opened[0])`))
	}
}
