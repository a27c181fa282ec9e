package console_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The row editor sends every number as text, and counts on the column's type to convert it. A column with no type, or ANY in
// a STRICT table, converts nothing. So an edited number becomes text, and a row whose key is a REAL or has 16 digits cannot be found.
func TestBugTheEditorSendsNumbersAsText(t *testing.T) {
	knownbug.Expect(t, "editor-sends-numbers-as-text")
	for name, c := range map[string]struct{ table, key string }{
		"control":         {`(id INTEGER, name TEXT, cots INTEGER, PRIMARY KEY (id, name))`, "9007199254740993"},
		"an untyped cell": {`(id INTEGER, name TEXT, cots, PRIMARY KEY (id, name))`, "1"},
		"an untyped key":  {`(id, name TEXT, cots INTEGER, PRIMARY KEY (id, name))`, "9007199254740993"},
	} {
		t.Run(name, func(t *testing.T) {
			page := browser.New(t)
			r := found(t, `CREATE TABLE halls `+c.table)
			r.exec(`INSERT INTO halls VALUES (` + c.key + `, 'School gym', 500)`)
			page.Open(r.link()).See("School gym")
			page.Press("Edit")
			page.Enter("cots", "7")
			page.Press("Save")
			page.Until("closes the editor, or says why not", func() bool { return !page.Shows("Edit a row") || page.Shows("That row is gone") })
			if page.Shows("That row is gone") {
				t.Error("the page says that another device has deleted the row")
			}
			if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT cots, cots > 100 FROM halls`)).Rows); got != "[[7 0]]" {
				t.Errorf("after 500 was changed to 7, cots and cots > 100 are %s", got)
			}
		})
	}
}
