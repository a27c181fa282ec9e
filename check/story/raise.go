package story

import "slices"

// In these stories a database begins under rules 1, and its founder raises them.
var raiseStories = []Story{
	{"a raise changes no row, and a phone that has not heard goes on writing", []int{74, 145}, raiseWithAPhoneAway},
	{"a group's grants from rules 1 are renewed in the root", []int{130, 145, 159, 160}, renewedGroup},
}

func (d *device) raise() { d.call("POST /v1/schema", object{"schema": "RULES 2"}) }

func raiseWithAPhoneAway(s *stage) {
	founder := s.foundUnderRules1(relief)
	founder.write("INSERT INTO shelters VALUES ('hall', 'Hall', 3), ('gym', 'Gym', 1)", "INSERT INTO supplies VALUES ('hall', 'water', 10), ('gym', 'cots', 2)")
	phone := founder.enrol("phone", "coordinator", "north")
	phone.write("DELETE FROM shelters WHERE id = 'gym'")
	phone.write("INSERT INTO shelters VALUES ('gym', 'New gym', 5)", "INSERT INTO supplies VALUES ('gym', 'cots', 7)")
	founder.take(phone)
	rows := func() []string {
		return []string{founder.rows(allShelters), founder.rows(allSupplies), founder.rows(allConflicts)}
	}
	before := rows()
	founder.raise()
	require(slices.Equal(rows(), before), "the raise has changed %v into %v", before, rows())

	founder.write("UPDATE supplies SET quantity = quantity + 100", deliver("rice"))
	phone.write("UPDATE supplies SET quantity = quantity + 20", deliver("rice"), deliver("tents"))
	s.agree(founder, phone)
	founder.expect(allSupplies, "[[gym cots 127] [hall rice 2] [hall tents 1] [hall water 130]]")
	phone.write("UPDATE supplies SET quantity = quantity + 1")
	founder.write("DELETE FROM shelters WHERE id = 'gym'")
	founder.write("INSERT INTO shelters VALUES ('gym', 'Third gym', 0)", "INSERT INTO supplies VALUES ('gym', 'cots', 9)")
	s.agree(founder, phone)
	founder.expect(allSupplies, "[[gym cots 9] [hall rice 3] [hall tents 2] [hall water 131]]")
}

func renewedGroup(s *stage) {
	founder := s.foundUnderRules1(groups)
	north, south := founder.enrol("north lead", "lead", "north"), founder.enrol("south lead", "lead", "south")
	vera, thief := north.enrol("vera", "member", "north"), north.enrol("thief", "member", "north")
	vera.write(task("north", "before"))
	north.revoke(thief, "")
	for _, d := range []*device{north, south} {
		d.link(founder)
	}
	vera.link(north)
	founder.await(allTasks, "[[north before]]")
	founder.raise()
	founder.write("INSERT INTO sites VALUES ('raised')")
	vera.await("SELECT id FROM sites", "[[raised]]")
	s.eventually(func() { north.call("POST /v1/top-ups", object{"group": "north"}) })
	require(north.call("POST /v1/top-ups", object{"group": "north"})["op"] == nil, "a second renewal has written something")
	founder.await("SELECT count(*) FROM tidewatch_grants WHERE status = 'live' AND role = 'member'", "[[2]]")
	founder.expectLiveGrants(thief, "[]")

	// A device of another group now lets her read the root, and not the thief.
	vera.call("DELETE /v1/peers/"+north.key, nil)
	vera.link(south)
	thief.link(south)
	south.write("INSERT INTO sites VALUES ('renewed')")
	vera.await("SELECT count(*) FROM sites", "[[2]]")
	thief.expect("SELECT count(*) FROM sites", "[[0]]")

	// One revocation ends both her grants, and keeps her work.
	vera.write(task("north", "after"))
	north.take(vera)
	north.call(revoke, object{"key": vera.key, "keep_all": true})
	founder.await("SELECT count(*) FROM tidewatch_grants WHERE status = 'live' AND role = 'member'", "[[0]]")
	founder.take(north)
	founder.expect(allTasks, "[[north after] [north before]]")
	s.agree(founder)
}
