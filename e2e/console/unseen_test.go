package console_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/e2e/internal/browser"
)

const cotsSchema = `CREATE ROLE member GRANTED BY founder;
	CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER, place TEXT, note TEXT COLLATE NOCASE);
	CREATE POLICY members ON supplies USING (has_role('member'));`

const addCots = `INSERT INTO supplies VALUES ('cots', 40, 'hall', 'wet')`

func (r *replica) wantRows(sql, want string) {
	r.t.Helper()
	if got := fmt.Sprint(must(r.Query(r.t.Context(), sql)).Rows); got != want {
		r.t.Errorf("%s gives %s, want %s", sql, got, want)
	}
}

func TestTheEditorReplacesOnlyValuesThatItHasShown(t *testing.T) {
	page := browser.New(t)
	r := found(t, cotsSchema)
	r.exec(addCots)
	page.Open(r.link()).Press("Edit")
	page.Enter("note", "dry")
	page.Enter("quantity", "4")
	r.exec(`UPDATE supplies SET note = 'WET', place = 'gym', quantity = quantity + 1`)
	page.Press("Save")
	page.See("note is now “WET”. Yours is not saved yet")
	r.wantRows(`SELECT quantity, place, note FROM supplies`, `[[41 "gym" "WET"]]`)
	page.Press("Save")
	page.See("cots 45 gym dry")

	page.Press("Edit")
	page.Choose("How to change quantity", "recount to")
	page.Enter("quantity", "7")
	r.exec(`UPDATE supplies SET quantity = quantity + 100`)
	page.Press("Save")
	page.See("quantity is now 145")
	r.exec(`DELETE FROM supplies`)
	page.Press("Save")
	page.See("That row is gone")
}

func TestADialogAsksBeforeAStrayClickDiscardsWhatWasTyped(t *testing.T) {
	page := browser.New(t)
	r := found(t, cotsSchema)
	r.exec(addCots)
	page.Open(r.link()).Press("Edit")
	page.Enter("note", "dry")
	page.Eval(`document.querySelector("dialog").dispatchEvent(new MouseEvent("mousedown"))`)
	page.Press("Keep writing")
	page.See("Edit a row")
	browser.Run(page, chromedp.KeyEvent("\x1b"))
	page.Press("Discard it")
	page.See("cots 40 hall wet")
}

func TestTheSQLBoxReportsEachWriteAndRunsADoubleClickOnce(t *testing.T) {
	page := browser.New(t)
	r := found(t, cotsSchema)
	r.exec(addCots)
	awaitReports := func(count int) {
		page.Until(fmt.Sprint("has reports of writes: ", count), func() bool {
			return page.Eval(`!document.querySelector("form[aria-busy=true]") && document.querySelectorAll(".output .good").length === %v`, count) == "true"
		})
	}
	page.Open(r.link()).Press("SQL")
	page.Enter("Statements", "UPDATE supplies SET quantity = quantity + 1")
	page.DoubleTap("Run")
	awaitReports(1)
	r.wantRows(`SELECT quantity FROM supplies`, "[[41]]")
	page.Press("Run")
	awaitReports(2)
	r.wantRows(`SELECT quantity FROM supplies`, "[[42]]")
}

func TestARecountAsksAgainIfItsNumberHasChanged(t *testing.T) {
	page := browser.New(t)
	hq := found(t, cotsSchema)
	vera := serve(t, t.TempDir(), tidewatch.Options{DB: must(hq.Status()).DB, Offline: true})
	must(hq.Grant(t.Context(), tidewatch.Grant{Key: vera.Key(), Role: "member", Scope: "*"}))
	carry(hq, vera)
	hq.exec(addCots)
	vera.exec(addCots)
	carry(vera, hq)
	page.Open(hq.link()).Press("Conflicts")
	page.Press("It was a total")
	page.See("quantity = 40")
	hq.exec(`UPDATE supplies SET quantity = quantity + 100`)
	page.Press("Settle it")
	page.See("has just changed", "quantity = 140")
	hq.wantRows(`SELECT quantity FROM supplies`, "[[180]]")
	page.Press("Settle it")
	page.See("There are no conflicts.")
	hq.wantRows(`SELECT quantity FROM supplies`, "[[140]]")
}

// carry takes operations from one replica to another, by file.
func carry(from, to *replica) {
	var file bytes.Buffer
	must(0, from.Export(from.t.Context(), &file, tidewatch.Holdings{}))
	must(to.Import(to.t.Context(), &file, 0, nil))
}

func TestTheEditorDeletesOnlyARowThatItHasShown(t *testing.T) {
	page := browser.New(t)
	r := found(t, cotsSchema)
	r.exec(addCots)
	page.Open(r.link()).Press("Edit")
	page.Press("Delete")
	r.exec(`UPDATE supplies SET quantity = quantity + 60`)
	page.Press("Delete it on every device")
	page.See("quantity is now 100. It is not deleted yet")
	r.wantRows(`SELECT quantity FROM supplies`, `[[100]]`)
	page.Press("Delete it on every device")
	page.SeeNo("Delete this row?")
	r.wantRows(`SELECT quantity FROM supplies`, `[]`)
}
