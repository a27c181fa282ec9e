package console_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The row editor saves "and add 4", and the answer is lost on its way back. The page says that the replica does not
// answer, and the user presses Save again. That must not add 4 again: the SQL box keeps its request id for this reason.
func TestBugTheEditorAddsToACounterTwice(t *testing.T) {
	knownbug.Expect(t, "editor-adds-twice")
	page := browser.New(t)
	r := found(t, `CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER)`)
	r.exec(`INSERT INTO supplies VALUES ('cots', 40)`)
	page.Open(r.link()).See("cots")
	page.Eval(`((real, lost) => window.fetch = async (path, init) => {
		const response = await real(path, init);
		if (path !== "/v1/execute" || lost) return response;
		lost = true;
		throw new TypeError("Failed to fetch");
	})(fetch, false)`)
	page.Press("Edit")
	page.Enter("quantity", "4")
	page.Press("Save")
	page.See("does not answer")
	page.Press("Save")
	page.SeeNo("Edit a row")
	if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT quantity FROM supplies`)).Rows); got != "[[44]]" {
		t.Errorf("40 and 4 more are %s", got)
	}
}
