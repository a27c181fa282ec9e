package story

import "fmt"

// In these stories a device inherits a lost key's identity.
var heirStories = []Story{
	{"an heir's heir owns every row, wherever the cuts are moved", []int{84, 87, 94, 154}, lineOfHeirs},
	{"a granter hands on an identity only with a replaceable role, in its own scope", []int{80, 82, 194}, posingGranter},
}

const shifts = `
CREATE ROLE lead GRANTED BY founder;
CREATE ROLE helper GRANTED BY lead REPLACEABLE;
CREATE ROLE voter GRANTED BY lead;
CREATE TABLE shifts (org TEXT, who TEXT, day INTEGER, hours COUNTER, PRIMARY KEY (org, who, day));
CREATE TABLE votes (org TEXT, who TEXT, choice TEXT, PRIMARY KEY (org, who));
CREATE POLICY own ON shifts USING (has_role('helper', org) AND who = author());
CREATE POLICY own ON votes USING (has_role('voter', org) AND who = author());`

func startShift(group string, day int) string {
	return fmt.Sprintf("INSERT INTO shifts VALUES ('%s', author(), %d, 1)", group, day)
}

// bequeath replaces a device, keeping its work through an operation, and starts its heir with no link.
func (d *device) bequeath(lost *device, keepThrough, name string) *device {
	heir := d.device(name)
	request := object{"key": lost.key, "keep_through": keepThrough, "addrs": []string{d.Listen}}
	heir.run("join", d.call("POST /v1/replacements", request).text("ticket"))
	heir.start()
	return heir
}

func lineOfHeirs(s *stage) {
	const (
		own     = "SELECT day, hours FROM shifts WHERE who = author() ORDER BY day"
		addHour = "UPDATE shifts SET hours = hours + %d WHERE who = author()"
	)
	founder := s.found(shifts)
	lead := founder.enrol("lead", "lead", "north")
	lost, other := lead.enrol("lost", "helper", "north"), lead.enrol("other", "helper", "north")
	first := lost.write(startShift("north", 1))
	lead.take(lost)
	// The lost phone makes these before it is lost, and they turn up only after two replacements.
	lost.write(fmt.Sprintf(addHour, 10))
	late := lost.write(startShift("north", 2))

	heir := lead.bequeath(lost, first, "heir")
	heir.expect(own, "[[1 1]]")
	kept := heir.write(fmt.Sprintf(addHour, 100))
	heir.write("DELETE FROM shifts WHERE who = author()")
	lead.take(heir)
	last := lead.bequeath(heir, kept, "last heir")
	last.expect(own, "[[1 101]]")
	last.write(fmt.Sprintf(addHour, 1000))

	lead.take(lost)
	lead.run("recut", lost.key, "--keep-through", late, "--yes")
	meet(lead, last)
	last.expect(own, "[[1 1111] [2 1]]")
	last.write(fmt.Sprintf(addHour, 10000))
	lead.run("recut", lost.key, "--keep-through", first, "--yes")
	meet(lead, last, other)
	last.expect(own, "[[1 11101]]")
	other.rejects("UPDATE shifts SET hours = hours + 1")
	founder.take(lead)
	s.agree(founder)
}

func posingGranter(s *stage) {
	founder := s.found(shifts)
	thief := founder.enrol("thief", "lead", "north")
	victim := founder.enrol("victim", "helper", "south")
	founder.grant(victim, "helper", "north")
	founder.grant(victim, "voter", "north")
	victim.take(founder)
	victim.write(startShift("north", 1), startShift("south", 1), "INSERT INTO votes VALUES ('north', author(), 'yes')")
	meet(founder, victim, thief)

	puppet := s.device("puppet")
	posing := func(role, scope string) object {
		return object{"key": puppet.key, "role": role, "scope": scope, "replaces": victim.key}
	}
	thief.refuses("403 forbidden", "POST /v1/grants", posing("voter", "north"))
	thief.refuses("403 forbidden", "POST /v1/grants", posing("helper", "south"))
	asItself := object{"key": puppet.key, "role": "voter", "scope": "north"}
	thief.refuses("403 forbidden", "POST /v1/grants", object{"grants": []object{posing("helper", "north"), asItself}})
	thief.call("POST /v1/grants", asItself)
	grant := thief.call("POST /v1/grants", posing("helper", "north")).text("op")
	puppet.startWith(thief.export())
	puppet.run("accept", grant)
	puppet.write("UPDATE shifts SET hours = hours + 8 WHERE org = 'north'")
	puppet.rejects("UPDATE shifts SET hours = hours + 8 WHERE org = 'south'")
	puppet.rejects("UPDATE votes SET choice = 'no'")

	const everything = "SELECT org, hours, (SELECT choice FROM votes) FROM shifts ORDER BY org"
	founder.take(puppet)
	founder.expect(everything, "[[north 9 yes] [south 1 yes]]")
	founder.run("revoke", thief.key, "--keep-none", "--yes")
	founder.expect(everything, "[[north 1 yes] [south 1 yes]]")
	s.agree(founder)
}
