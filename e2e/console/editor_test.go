package console_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/e2e/internal/browser"
)

// loseAnAnswer makes the page's next write succeed, and seem to have had no answer.
func loseAnAnswer(page *browser.Tab) {
	page.Eval(`((real, lost) => window.fetch = async (url, init) => {
		const response = await real(url, init);
		if (url.pathname !== "/v1/execute" || lost) return response;
		lost = true;
		throw new TypeError("Failed to fetch");
	})(fetch, false)`)
}

// The row editor saves "and add 4", and the answer is lost on its way back. The page says that the replica does not
// answer, and the user presses Save again. That must not add 4 again.
func TestTheEditorSavesAnAdditionOnceAfterALostAnswer(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER)`)
	r.exec(`INSERT INTO supplies VALUES ('cots', 40)`)
	page.Open(r.link()).See("cots")
	loseAnAnswer(page)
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

// As above, but the user fills in another field before the second Save.
func TestTheEditorDoesNotRepeatAnAdditionWithOtherValues(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER, place TEXT)`)
	r.exec(`INSERT INTO supplies VALUES ('cots', 40, 'hall')`)
	page.Open(r.link()).See("cots")
	loseAnAnswer(page)
	page.Press("Edit")
	page.Enter("quantity", "4")
	page.Press("Save")
	page.See("does not answer")
	page.Enter("place", "gym")
	page.Press("Save")
	page.Until("closes the editor, or says why not", func() bool { return !page.Shows("Edit a row") || page.Shows("may have been saved") })
	if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT quantity FROM supplies`)).Rows); got != "[[44]]" {
		t.Fatalf("40 and 4 more are %s", got)
	}
	page.Enter("place", "hall")
	page.Press("Save")
	page.SeeNo("Edit a row")
}

// A column with no type converts nothing, so the editor has to send its numbers as numbers, and a key digit for digit.
func TestTheEditorKeepsNumbersInUntypedColumns(t *testing.T) {
	for name, c := range map[string]struct{ table, key string }{
		"control":             {`(id INTEGER, name TEXT, cots INTEGER, PRIMARY KEY (id, name))`, "9007199254740993"},
		"an untyped cell":     {`(id INTEGER, name TEXT, cots, PRIMARY KEY (id, name))`, "1"},
		"an untyped REAL key": {`(id, name TEXT, cots INTEGER, PRIMARY KEY (id, name))`, "0.1"},
		"an untyped key":      {`(id, name TEXT, cots INTEGER, PRIMARY KEY (id, name))`, "9007199254740993"},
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

func TestTheEditorTellsAWholeRealFromAnInteger(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE readings (id INTEGER PRIMARY KEY, level, mark, flow)`)
	r.exec(`INSERT INTO readings VALUES (1, 2.0, 2, 2)`)
	page.Open(r.link()).See("1 2.0 2 2")
	page.Press("Edit")
	page.Enter("level", "3")
	page.Enter("mark", "3.0")
	page.Enter("flow", "9007199254740993")
	page.Press("Save")
	page.See("1 3 3.0 9007199254740993")
}

// runSQL runs a statement in the SQL box, and waits for the page to say something.
func runSQL(page *browser.Tab, statement, said string) {
	page.Enter("Statements", statement)
	page.Press("Run")
	page.See(said)
}

// The page cannot tell a retry from a new write with the same text, so it must not give a plain "Saved".
func TestTheSQLBoxWritesAgainWhatLostItsAnswerBeforeAnotherWrite(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY, closed INTEGER)`)
	r.exec(`INSERT INTO shelters VALUES (1, 0)`)
	page.Open(r.link()).Press("SQL")
	loseAnAnswer(page)
	runSQL(page, "UPDATE shelters SET closed = 1", "does not answer")
	runSQL(page, "UPDATE shelters SET closed = 0", "Saved: 1 row")
	runSQL(page, "UPDATE shelters SET closed = 1", "nothing more was written now")
	page.SeeNo("Saved: 1 row")
	runSQL(page, "UPDATE shelters SET closed = 1", "Saved: 1 row")
	if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT closed FROM shelters`)).Rows); got != "[[1]]" {
		t.Errorf("the page says that the shelter is closed, and the table has %s", got)
	}
}

// The page cannot know of the write in between, so it must say that it took the statement for a retry.
func TestTheSQLBoxSaysWhenItRepeatsAnEarlierTry(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY, closed INTEGER)`)
	r.exec(`INSERT INTO shelters VALUES (1, 0)`)
	page.Open(r.link()).Press("SQL")
	loseAnAnswer(page)
	runSQL(page, "UPDATE shelters SET closed = 1", "does not answer")
	r.exec(`UPDATE shelters SET closed = 0`)
	runSQL(page, "UPDATE shelters SET closed = 1", "nothing more was written now")
	runSQL(page, "UPDATE shelters SET closed = 1", "Saved: 1 row")
	if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT closed FROM shelters`)).Rows); got != "[[1]]" {
		t.Errorf("the page says that the shelter is closed, and the table has %s", got)
	}
}

func TestTheSQLBoxSavesARetryOnceWhateverRanInBetween(t *testing.T) {
	const add = "UPDATE supplies SET quantity = quantity + 5"
	page := browser.New(t)
	r := found(t, `CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER, note TEXT)`)
	r.exec(`INSERT INTO supplies (item, quantity) VALUES ('cots', 0)`)
	page.Open(r.link()).Press("SQL")
	loseAnAnswer(page)
	runSQL(page, add, "does not answer")
	runSQL(page, "UPDATE supplies SET note = 'folding'", "Saved: 1 row")
	runSQL(page, "DELETE FROM supplies WHERE item = 'none'", "No row was written")
	runSQL(page, add, "as operation")
	if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT quantity FROM supplies`)).Rows); got != "[[5]]" {
		t.Errorf("5 were added to 0, and the table has %s", got)
	}
}

func TestTheEditorKeepsLineBreaksAndReadsExponents(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE halls (name TEXT PRIMARY KEY, note, cots COUNTER)`)
	r.exec(`INSERT INTO halls VALUES ('School gym', 'gate' || char(13, 10) || 'code', 0)`)
	page.Open(r.link()).See("School gym")
	page.Press("Edit")
	page.Eval(`document.querySelector("dialog [aria-label=note]").value += "!"`)
	page.Enter("cots", "1e3")
	page.Press("Save")
	page.SeeNo("Edit a row")
	if got := fmt.Sprint(must(r.Query(t.Context(), `SELECT length(note), cots FROM halls`)).Rows); got != "[[11 1000]]" {
		t.Errorf("the note's length and the count are %s", got)
	}
}

func TestTheEditorSavesNoOtherNumberThanWasTyped(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE halls (name TEXT PRIMARY KEY, size INTEGER, cots COUNTER)`)
	r.exec(`INSERT INTO halls VALUES ('School gym', 1, 2)`)
	page.Open(r.link()).See("School gym")
	page.Press("Edit")
	page.Choose("How to change cots", "recount to")
	page.Enter("cots", "99999999999999999999")
	page.Press("Save")
	page.See("halls.cots is", "cannot hold")
	page.Enter("cots", "3")
	page.Enter("size", "9007199254740993.0")
	page.Press("Save")
	page.See("size cannot hold 9007199254740993.0 exactly")
	r.wantRows(`SELECT size, cots FROM halls`, `[[1 2]]`)
}

func TestTheEditorKeepsTheEndOfEachLineThatIsLeftAlone(t *testing.T) {
	const replace = `((field) => {
		field.focus();
		field.setSelectionRange(%v, %v);
		document.execCommand("insertText", false, %s);
	})(document.querySelector("dialog [aria-label=note]"))`
	page := browser.New(t)
	r := found(t, `CREATE TABLE halls (name TEXT PRIMARY KEY, note TEXT)`)
	r.exec(`INSERT INTO halls VALUES ('School gym', ?)`, "a\r\n\r\nb\nc\r\nd\ne")
	page.Open(r.link()).See("School gym")
	page.Press("Edit")
	page.Eval(replace, 5, 7, "")
	page.Eval(replace, 0, 0, "new\n")
	page.Press("Save")
	page.SeeNo("Edit a row")
	const want = "new\r\na\r\n\r\nb\nd\ne"
	if rows := must(r.Query(t.Context(), `SELECT note = ?, hex(note) FROM halls`, want)).Rows; fmt.Sprint(rows[0][0]) != "1" {
		t.Errorf("the note is %v, and not %X", rows[0][1], want)
	}
}

func TestTheEditorRecountsBesideOtherEditsAndTheSQLBoxDoesNot(t *testing.T) {
	page := browser.New(t)
	r := found(t, `CREATE TABLE supplies (item TEXT PRIMARY KEY, quantity COUNTER, place TEXT, note TEXT)`)
	r.exec(`INSERT INTO supplies VALUES ('cots', 40, 'hall', '')`)
	page.Open(r.link()).See("cots")
	page.Press("Edit")
	page.Choose("How to change quantity", "recount to")
	page.Enter("quantity", "35")
	page.Enter("place", "gym")
	page.Enter("note", "folding")
	r.exec(`UPDATE supplies SET quantity = quantity + 4`)
	page.Press("Save")
	page.See("quantity is now 44")
	r.wantRows(`SELECT * FROM supplies`, `[["cots" 44 "hall" ""]]`)
	page.Press("Save")
	page.See("cots 35 gym folding")
	page.Press("SQL")
	runSQL(page, "UPDATE supplies SET quantity = 40, place = 'barn', note = 'wet'", "holds 35")
	runSQL(page, "UPDATE supplies SET quantity = 35, place = 'barn', note = 'wet'", "is no recount")
}

func TestCloseAsksBeforeItDiscardsADraft(t *testing.T) {
	page := browser.New(t)
	r := found(t, cotsSchema)
	r.exec(addCots)
	page.Open(r.link()).See("cots")
	page.Press("Edit")
	page.Enter("place", "gym")
	page.Press("Close")
	page.Press("Keep writing")
	page.Press("Save")
	page.SeeNo("Edit a row")
	r.wantRows(`SELECT place FROM supplies`, `[["gym"]]`)
}
