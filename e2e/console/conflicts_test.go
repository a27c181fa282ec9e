package console_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
)

func TestConflictsAreSettled(t *testing.T) {
	page := browser.New(t)
	hq := found(t, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE stock (item TEXT PRIMARY KEY, quantity COUNTER, shelf INTEGER UNIQUE);
		CREATE POLICY members ON stock USING (has_role('member'));`)
	vera := serve(t, t.TempDir(), tidewatch.Options{DB: must(hq.Status()).DB, Offline: true})
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "member", Scope: "*"}))
	hq.exec(`INSERT INTO stock VALUES ('watr', 5, NULL)`)
	carry(hq, vera)
	vera.exec(`INSERT INTO stock VALUES ('cots', 40, 1), ('soap', 7, 2), ('rice', 1, 3)`)
	vera.exec(`UPDATE stock SET quantity = quantity + 100 WHERE item = 'watr'`)
	hq.exec(`DELETE FROM stock`)
	hq.exec(`INSERT INTO stock VALUES ('water', 5, NULL), ('cots', 40, 1), ('soap', 7, 2), ('tins', 1, 3)`)
	carry(vera, hq)
	idOf := func(item string) string {
		return must(hq.Query(t.Context(), `SELECT id FROM tidewatch_conflicts WHERE key ->> 0 = ?`, item)).Rows[0][0].Text()
	}
	// Several conflicts have buttons of one name.
	press := func(decision, item string) {
		page.Eval(`document.querySelector(%s).click()`, fmt.Sprintf(`[data-key="%s %s"]`, decision, idOf(item)))
	}

	page.Open(hq.link()).Press("Conflicts")
	page.See("stranded", "quantity = 100", "entered again", "hidden")
	page.Look("conflicts")
	press("apply", "watr")
	page.Press("Apply")
	page.See("stock has no row")
	page.Enter("The row's primary key, as JSON", `["water"]`)
	page.Press("Apply")
	page.SeeNo("stranded")
	page.Press("Restore")
	page.Enter("Other values for its columns, as JSON", `{"shelf": 4}`)
	page.Press("Apply")
	page.SeeNo("hidden")
	press("apply", "cots")
	page.Press("Settle it")
	page.See("soap")
	page.SeeNo("cots")
	page.Until("has only the soap left to dismiss", func() bool {
		return page.Eval(`document.querySelectorAll('[data-key^="dismiss "]').length`) == "1"
	})
	page.Press("Dismiss")
	page.Press("Settle it")
	page.See("There are no conflicts.")

	const want = `[["cots" 40] ["rice" 1] ["soap" 14] ["tins" 1] ["water" 105]]`
	if got := fmt.Sprint(must(hq.Query(t.Context(), `SELECT item, quantity FROM stock ORDER BY item`)).Rows); got != want {
		t.Errorf("the stock is %s, want %s", got, want)
	}
}
