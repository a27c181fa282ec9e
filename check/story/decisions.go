package story

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

var decisionStories = []Story{
	{"under load: callers' answers stand while deciders and witnesses fail and are replaced", []int{197}, decisionsUnderLoad},
}

// An office is a group whose devices all link to the founder. Its lead appoints a decider and a witness.
type office struct {
	*switchboard
	founder, lead    *device // the lead is the one that made the last appointment
	decider, witness *device
	callers          []*device
	desks            int // how many devices have been enrolled to decide or witness
}

func (o *office) restart(d *device, flags ...string) {
	d.kill()
	d.launch(append(flags, "--peer", o.founder.Listen)...)
	o.connect(d)
}

// newDesk starts a device that can be appointed, and whose disk can be rolled back.
func (o *office) newDesk() *device { return o.newDeskOf(o.lead) }

func (o *office) newDeskOf(lead *device) *device {
	o.desks++
	d := o.device(fmt.Sprint("desk ", o.desks))
	d.moveToImage()
	lead.grant(d, "volunteer", "north")
	d.run("import", o.file("import.ops", lead.fetch("POST /v1/export?for="+d.key, nil)))
	o.restart(d)
	d.awaitStatus("synced", "true")
	return d
}

func appointment(decider, witness *device) object {
	return object{"group": "north", "decider": decider.key, "witness": witness.key}
}

func (o *office) appoint(decider, witness *device) {
	o.lead.await("SELECT 1", "[[1]]")
	o.lead.call("POST /v1/appointments", appointment(decider, witness))
	o.decider, o.witness = decider, witness
}

func (o *office) forceAppointment(decider, witness *device) {
	request := appointment(decider, witness)
	request["force"] = true
	o.lead.await("SELECT 1", "[[1]]")
	o.lead.call("POST /v1/appointments", request)
	o.decider, o.witness = decider, witness
}

func (d *device) setPaused(paused bool) { d.call("POST /v1/network", object{"paused": paused}) }

// awaitAnswers waits until calls that have yet to be made have been answered.
func (o *office) awaitAnswers() {
	enough := o.answered.Load() + 30
	err := attempt(func() {
		o.eventually(func() { require(o.failure() != nil || o.answered.Load() >= enough, "no answers") })
	})
	must(o.failure())
	require(err == nil, "no call is answered. The lead has the alerts %s", o.lead.status().text("alerts"))
}

// rollBack takes a device's disk back unnoticed, to before some answers. Its only peer is then a caller that has been away
// since before the snapshot, so it seems to be in sync, and may decide turns again. The two then meet the others.
func (o *office) rollBack(d *device) {
	away := o.founder.enrol(fmt.Sprint("a caller of ", d.name), "volunteer", "north")
	o.connect(away)
	d.take(away)
	d.kill()
	rollBack := d.snapshot()
	o.restart(d)
	o.awaitAnswers()
	rollBack()
	d.launch("--peer", away.Listen)
	o.connect(d)
	for range 12 {
		id, request := o.draft(away.name)
		o.note(id, away.call("POST /v1/calls", request).text("state"), away.name, time.Now())
	}
	o.look(d.name)
	d.link(o.founder)
	away.link(o.founder)
	time.Sleep(2 * time.Second)
	o.look(d.name)
	o.look(away.name)
}

func (o *office) restore(d *device) {
	d.kill()
	restore := d.snapshot()
	o.restart(d)
	o.awaitAnswers()
	restore()
	o.restart(d, "--restored")
}

// faults gives each fault by its name. Once its function has returned, calls must be answered again.
func (o *office) faults() map[string]func() {
	hold := func() { time.Sleep(time.Second) }
	pause := func(d *device, meanwhile func()) {
		must(d.SignalByName("STOP"))
		defer d.SignalByName("CONT")
		meanwhile()
	}
	cutOff := func(d *device, meanwhile func()) {
		d.setPaused(true)
		meanwhile()
		d.setPaused(false)
	}
	newDecider := func() { o.appoint(o.newDesk(), o.witness) }
	newWitness := func() { o.appoint(o.decider, o.newDesk()) }
	return map[string]func(){
		"the decider is killed":                 func() { o.restart(o.decider) },
		"the witness is killed":                 func() { o.restart(o.witness) },
		"both are killed, with the callers":     func() { o.restartAll(append([]*device{o.decider, o.witness}, o.callers...)) },
		"the decider is paused":                 func() { pause(o.decider, hold) },
		"the witness is cut off":                func() { cutOff(o.witness, hold) },
		"the decider is restored":               func() { o.restore(o.decider) },
		"the witness is restored":               func() { o.restore(o.witness) },
		"the decider is rolled back":            func() { o.rollBack(o.decider); newDecider() },
		"the witness is rolled back":            func() { o.rollBack(o.witness); newWitness() },
		"the two change places":                 func() { o.appoint(o.witness, o.decider) },
		"a paused decider is replaced":          func() { pause(o.decider, func() { newDecider(); o.awaitAnswers() }) },
		"a witness that is cut off is replaced": func() { cutOff(o.witness, func() { newWitness(); o.awaitAnswers() }) },
		"a decider with unwitnessed decisions is lost": func() {
			pause(o.witness, func() { hold(); o.decider.kill() })
			newDecider()
		},
		"the lead is killed in a handover": func() {
			next, api := o.newDesk(), o.lead.API
			request := appointment(next, o.witness)
			go api.Fetch(o.ctx, "POST /v1/appointments", request)
			time.Sleep(time.Duration(rand.IntN(150)) * time.Millisecond)
			o.restart(o.lead)
			o.appoint(next, o.witness)
		},
		"the lead, cut off from both, cannot replace them": func() {
			request := appointment(o.newDesk(), o.newDesk())
			cutOff(o.lead, func() { o.lead.refuses("409 constraint", "POST /v1/appointments", request) })
		},
	}
}

func (o *office) restartAll(devices []*device) {
	for _, d := range devices {
		d.kill()
	}
	for _, d := range devices {
		o.restart(d)
	}
}

func decisionsUnderLoad(s *stage) { runOffice(s, (*office).faults) }

// runOffice has callers race while each of some faults strikes, and then judges their answers.
func runOffice(s *stage, listFaults func(*office) map[string]func()) {
	o := &office{switchboard: newSwitchboard(s)}
	defer func() {
		s.end()
		o.clients.Wait()
		s.keepRecord("calls.json", o.calls)
	}()
	o.founder = s.found(counters)
	o.lead = o.founder.enrol("lead", "lead", "north")
	o.restart(o.lead)
	o.lead.awaitStatus("synced", "true")
	for n := range 3 {
		caller := o.founder.enrol(fmt.Sprint("caller ", n), "volunteer", "north")
		o.restart(caller)
		o.callers = append(o.callers, caller)
		for range 2 {
			o.repeat(func() { o.ask(caller.name) })
		}
		o.repeat(func() { o.look(caller.name); time.Sleep(200 * time.Millisecond) })
	}
	o.appoint(o.newDesk(), o.newDesk())
	o.awaitAnswers()
	faults := listFaults(o)
	for _, name := range shuffled(rand.New(rand.NewPCG(s.Seed, 0)), slices.Sorted(maps.Keys(faults))) {
		must(wrap(name, attempt(func() {
			faults[name]()
			o.awaitAnswers()
		})))
	}
	o.stopping.Store(true)
	o.clients.Wait()
	must(o.failure())
	undoings := 0
	for _, d := range append(o.callers, o.lead, o.decider, o.witness) {
		d.await("SELECT count(*) FROM answers WHERE state IN ('pending', 'undone')", "[[0]]")
		s.eventually(func() { require(o.look(d.name) >= o.answersToShow(), "%s lacks answers", d.name) })
		undoings = o.judge(d)
	}
	report := o.lead.call("POST /v1/decisions/verify", object{"group": "north"})
	require(report.text("result", "ok") == "true", "the decisions do not replay: %v", report)
	fmt.Printf("        %d calls were answered, by %d desks, and %d were undone\n", o.answered.Load(), o.desks, undoings)
}
