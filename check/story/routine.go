package story

import (
	"fmt"
	"strings"
	"time"
)

var routineStories = []Story{
	{"under load: answers stand through migrations, departures, and desks that are restored and replaced", []int{197}, func(s *stage) { runOffice(s, (*office).routine) }},
}

// routine has what owners do in the ordinary course of things, none of which may change an answer.
func (o *office) routine() map[string]func() {
	schema := counters
	migrate := func(edit func(string) string) {
		schema = edit(schema)
		o.founder.run("migrate", o.file("schema.sql", []byte(schema)), "--yes")
	}
	// replaceRestored starts a desk on an old disk with no peer, so that it is still waiting when it is replaced. It then meets the others.
	replaceRestored := func(d *device, replace func()) {
		d.kill()
		restore := d.snapshot()
		o.restart(d)
		o.awaitAnswers()
		restore()
		d.launch("--restored")
		o.connect(d)
		replace()
		o.awaitAnswers()
		d.link(o.founder)
		time.Sleep(time.Second)
		o.look(d.name)
	}
	leave := func(d *device) { o.founder.call("POST /v1/revocations", object{"key": d.key, "keep_all": true}) }
	return map[string]func(){
		"a procedure is added": func() {
			migrate(func(s string) string {
				return s + "\nCREATE PROCEDURE look (n INTEGER) FOR volunteer BEGIN SELECT RAISE(ABORT, 'no') WHERE :n > 0; END;"
			})
		},
		"a procedure is reworded": func() { migrate(func(s string) string { return strings.Replace(s, "'taken'", "'given'", 1) }) },
		"a procedure is opened to another role": func() {
			migrate(func(s string) string {
				return strings.Replace(s, "claim (n INTEGER) FOR volunteer", "claim (n INTEGER) FOR volunteer, decider", 1)
			})
		},
		"a decided table gains a column, and the decider is killed": func() {
			migrate(func(s string) string {
				s = strings.Replace(s, "call TEXT NOT NULL,", "call TEXT NOT NULL, note TEXT,", 1)
				return strings.Replace(s, "INSERT INTO holders VALUES", "INSERT INTO holders (org, task, call) VALUES", 1)
			})
			o.restart(o.decider)
		},
		"the decider is topped up": func() { o.lead.run("top-up", o.decider.key, "--role", "decider") },
		"the lead leaves, and its successor replaces the decider": func() {
			leave(o.lead)
			o.awaitAnswers()
			o.lead = o.founder.enrol("next lead", "lead", "north")
			o.restart(o.lead)
			o.lead.awaitStatus("synced", "true")
			o.appoint(o.newDesk(), o.newDesk())
		},
		"the decider is relieved, and then leaves": func() {
			former := o.decider
			o.appoint(o.newDesk(), o.witness)
			o.awaitAnswers()
			leave(former)
		},
		"the witness is relieved, and then leaves": func() {
			former := o.witness
			o.appoint(o.decider, o.newDesk())
			o.awaitAnswers()
			leave(former)
		},
		"a restored decider is replaced": func() { replaceRestored(o.decider, func() { o.appoint(o.newDesk(), o.witness) }) },
		"a restored witness is replaced": func() { replaceRestored(o.witness, func() { o.appoint(o.decider, o.newDesk()) }) },
		"the decider gets an empty disk": func() { o.emptyDisk(o.decider) },
		"the witness gets an empty disk": func() { o.emptyDisk(o.witness) },
		"the decider is copied, and both run": func() {
			o.decider.kill()
			twin := o.device(fmt.Sprint("twin of ", o.decider.name))
			twin.key = o.decider.key
			must(o.decider.folder.CopyTo(twin.folder.Dir + ".copy"))
			twin.folder.Dir += ".copy"
			o.restart(o.decider)
			twin.launch("--peer", o.callers[0].Listen, "--accept-old-disk")
			time.Sleep(2 * time.Second)
			twin.kill()
			o.appoint(o.newDesk(), o.witness)
		},
	}
}

func (o *office) emptyDisk(d *device) {
	d.wipe()
	o.restart(d)
}
