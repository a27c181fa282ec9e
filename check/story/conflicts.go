package story

import (
	"fmt"
	"strings"
)

// In these stories a key has several lives, or a write is left for a person to settle.
var conflictStories = []Story{
	{"a shelter that is opened again gets none of the old one's supplies", []int{69, 146, 148}, reopenedShelter},
	{"a row with a counter keeps its key", []int{147}, keyOfACounter},
	{"two coordinators apply one stranded delivery", []int{148, 149}, strandedDelivery},
	{"a delivery that a thief stranded goes home when the thief is revoked", []int{84, 149}, strandedByAThief},
	{"a row that lost a UNIQUE value is restored with its children", []int{70, 71, 148, 150}, lostBed},
	{"a count that was saved back is listed, and recounted", []int{60, 148, 151}, savedBack},
	{"a total that was entered twice is listed, and recounted", []int{67, 148, 151}, enteredAgain},
}

const (
	settle       = "POST /v1/settlements"
	allConflicts = "SELECT kind, table_name FROM tidewatch_conflicts ORDER BY kind, table_name"
)

// conflict is the id of the device's one conflict in a table, which must be of some kind.
func (d *device) conflict(kind, table string) string {
	ids := strings.Fields(strings.Trim(d.rows(fmt.Sprintf("SELECT id FROM tidewatch_conflicts WHERE kind = '%s' AND table_name = '%s'", kind, table)), "[]"))
	require(len(ids) == 1, "%s lists the conflicts %s, and not one %s in %s", d.name, d.rows(allConflicts), kind, table)
	return ids[0]
}

// openHall starts a founder and two coordinators, who all know of a hall with 10 of water.
func (s *stage) openHall() (founder, ann, bob *device) {
	founder = s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 0)", "INSERT INTO supplies VALUES ('hall', 'water', 10)")
	return founder, founder.enrol("ann", "coordinator", "north"), founder.enrol("bob", "coordinator", "north")
}

func reopenedShelter(s *stage) {
	founder, ann, bob := s.openHall()
	ann.write("DELETE FROM shelters")
	ann.write("INSERT INTO shelters VALUES ('hall', 'New hall', 0)", "INSERT INTO supplies VALUES ('hall', 'bottles', 5), ('hall', 'water', 1)")
	bob.write("INSERT INTO supplies VALUES ('hall', 'bottles', 400)")
	bob.write("UPDATE supplies SET quantity = quantity + 100 WHERE item = 'water'")
	bob.write("UPDATE shelters SET name = 'Old hall', people = people + 30")
	s.agree(founder, ann, bob)
	founder.expect(allSupplies, "[[hall bottles 5] [hall water 1]]")
	founder.expect(allShelters, "[[hall New hall 0]]")
	founder.expect(allConflicts, "[[stranded shelters] [stranded supplies] [stranded supplies]]")
}

func keyOfACounter(s *stage) {
	founder, ann, bob := s.openHall()
	ann.rejects("UPDATE supplies SET item = 'bottles'")
	for _, d := range []*device{ann, bob} {
		d.write("DELETE FROM supplies", "INSERT INTO supplies VALUES ('hall', 'bottles', 0)", "UPDATE supplies SET quantity = recount(10)")
	}
	s.agree(founder, ann, bob)
	founder.expect(allSupplies, "[[hall bottles 10]]")
}

func strandedDelivery(s *stage) {
	founder, ann, bob := s.openHall()
	vera := founder.enrol("vera", "volunteer", "north")
	ann.write("DELETE FROM supplies", "INSERT INTO supplies VALUES ('hall', 'bottles', 0)", "UPDATE supplies SET quantity = recount(10)")
	vera.write("UPDATE supplies SET quantity = quantity + 100")
	meet(founder, ann, bob, vera)
	founder.expect(allSupplies, "[[hall bottles 10]]")
	request := object{"conflict": founder.conflict("stranded", "supplies"), "decision": "apply", "row": []string{"hall", "bottles"}, "request_id": "settle"}
	op := ann.call(settle, request).text("op")
	ann.restart()
	require(ann.call(settle, request).text("op") == op, "the retry of a settlement is another operation")
	bob.call(settle, request)
	s.agree(founder, ann, bob, vera)
	founder.expect(allSupplies, "[[hall bottles 110]]")
	founder.expect(allConflicts, "[]")
	founder.refuses("404 not_found", settle, request)
	revocation := founder.revoke(vera, "")
	founder.expect(allSupplies, "[[hall bottles 10]]")
	founder.call("DELETE /v1/revocations/"+revocation, nil)
	s.agree(founder, ann, bob)
	founder.expect(allSupplies, "[[hall bottles 110]]")
}

func strandedByAThief(s *stage) {
	founder, thief, bob := s.openHall()
	thief.write("DELETE FROM supplies")
	bob.write("UPDATE supplies SET quantity = quantity + 100")
	bob.write("INSERT INTO supplies VALUES ('hall', 'bottles', 1)")
	meet(founder, thief, bob)
	bob.call(settle, object{"conflict": bob.conflict("stranded", "supplies"), "decision": "apply", "row": []string{"hall", "bottles"}})
	founder.take(bob)
	founder.expect(allSupplies, "[[hall bottles 101]]")
	founder.revoke(thief, "")
	s.agree(founder, bob)
	founder.expect(allSupplies, "[[hall bottles 1] [hall water 110]]")
	founder.expect(allConflicts, "[]")
}

func lostBed(s *stage) {
	first, second := s.foundWithTwo(`
		CREATE TABLE evacuees (name TEXT PRIMARY KEY, bed INTEGER UNIQUE, meals COUNTER);
		CREATE TABLE medication (who TEXT REFERENCES evacuees ON DELETE CASCADE, drug TEXT, doses COUNTER, PRIMARY KEY (who, drug));`, 1)
	for name, d := range map[string]*device{"ann": first, "bob": second} {
		d.write("INSERT INTO evacuees VALUES ('"+name+"', 7, 2)", "INSERT INTO medication VALUES ('"+name+"', 'insulin', 3)")
	}
	meet(first, second)
	first.expect("SELECT count(*) FROM medication", "[[1]]")
	conflict := first.conflict("hidden", "evacuees")
	first.refuses("409 constraint", settle, object{"conflict": conflict, "decision": "apply"})
	for _, d := range []*device{first, second} {
		d.call(settle, object{"conflict": conflict, "decision": "apply", "set": object{"bed": 8}})
	}
	s.agree(first, second)
	first.expect("SELECT name, meals, doses FROM evacuees JOIN medication ON who = name ORDER BY name", "[[ann 2 3] [bob 2 3]]")
	first.expect("SELECT bed FROM evacuees ORDER BY bed", "[[7] [8]]")
	first.expect(allConflicts, "[]")
}

func savedBack(s *stage) {
	founder, ann, bob := s.openHall()
	bob.write("UPDATE supplies SET quantity = quantity + 4")
	ann.write("REPLACE INTO supplies VALUES ('hall', 'water', 10)")
	meet(founder, ann, bob)
	founder.expect(allSupplies, "[[hall water 14]]")
	bob.write("UPDATE supplies SET quantity = quantity + 1")
	meet(founder, ann, bob)
	for _, d := range []*device{ann, bob} {
		d.call(settle, object{"conflict": d.conflict("saved_back", "supplies"), "decision": "apply"})
	}
	s.agree(founder, ann, bob)
	founder.expect(allSupplies, "[[hall water 11]]")
	founder.expect(allConflicts, "[]")
}

func enteredAgain(s *stage) {
	founder, ann, bob := s.openHall()
	ann.write("INSERT INTO supplies VALUES ('hall', 'cots', 390)")
	bob.write("INSERT INTO supplies VALUES ('hall', 'cots', 400)")
	meet(founder, ann, bob)
	const cots = "SELECT quantity FROM supplies WHERE item = 'cots'"
	founder.expect(cots, "[[790]]")
	founder.call(settle, object{"conflict": founder.conflict("entered_again", "supplies"), "decision": "apply"})
	bob.write("INSERT INTO supplies VALUES ('hall', 'rice', 2)")
	ann.write("INSERT INTO supplies VALUES ('hall', 'rice', 3)")
	meet(founder, ann, bob)
	founder.call(settle, object{"conflict": founder.conflict("entered_again", "supplies"), "decision": "dismiss"})
	s.agree(founder, ann, bob)
	founder.expect(allSupplies, "[[hall cots 400] [hall rice 5] [hall water 10]]")
	founder.expect(allConflicts, "[]")
}
