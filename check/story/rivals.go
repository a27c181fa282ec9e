package story

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// In these stories the faults of an office are people: thieves, and two superiors who disagree.
var rivalStories = []Story{
	{"under load: a stolen caller's calls are undone once, while deciders fail", []int{197}, func(s *stage) { runOffice(s, (*office).stolenCallers) }},
	{"under load: thieves among the deciders change no earlier answer", []int{197}, func(s *stage) { runOffice(s, (*office).stolenDesks) }},
	{"under load: two superiors appoint at once, together and apart", []int{197}, func(s *stage) { runOffice(s, (*office).rivalLeads) }},
}

// newCaller starts a device that makes no call until it is told to.
func (o *office) newCaller(name string) *device {
	d := o.founder.enrol(name, "volunteer", "north")
	o.restart(d)
	d.awaitStatus("synced", "true")
	return d
}

// callAtOnce makes some calls side by side, and waits half a second for each answer.
func (o *office) callAtOnce(d *device, count int) {
	var calls sync.WaitGroup
	errs := make([]error, count)
	for n := range count {
		calls.Go(func() {
			errs[n] = attempt(func() {
				id, request := o.draft(d.name)
				asked := time.Now()
				o.note(id, d.call("POST /v1/calls", request).text("state"), d.name, asked)
			})
		})
	}
	calls.Wait()
	for _, err := range errs {
		must(err)
	}
}

// robCaller has a new caller make calls, and returns what revokes it. Its last calls are still on their way then.
func (o *office) robCaller(name string) (thief *device, revoke func() string) {
	thief = o.newCaller(name)
	for range 6 {
		o.callAtOnce(thief, 4)
	}
	return thief, func() string {
		for range 4 {
			_, request := o.draft(thief.name)
			request["wait_ms"] = 1
			thief.call("POST /v1/calls", request)
		}
		o.setStolen(thief, true)
		defer thief.kill()
		return o.founder.revoke(thief, "")
	}
}

func (o *office) stolenCallers() map[string]func() {
	moment := func() { time.Sleep(time.Duration(rand.IntN(60)) * time.Millisecond) }
	withdraw := func(thief *device, revocation string) {
		o.setStolen(thief, false)
		o.founder.call("DELETE /v1/revocations/"+revocation, nil)
	}
	faults := map[string]func(){}
	for name, play := range map[string]func(thief *device, revoke func() string){
		"nothing else happens":  func(_ *device, revoke func() string) { revoke() },
		"the decider is killed": func(_ *device, revoke func() string) { revoke(); moment(); o.restart(o.decider) },
		"the decider is down":   func(_ *device, revoke func() string) { o.decider.kill(); revoke(); o.restart(o.decider) },
		"the decider is restored to before the undoing": func(_ *device, revoke func() string) {
			o.decider.kill()
			restore := o.decider.snapshot()
			o.restart(o.decider)
			revoke()
			o.awaitAnswers()
			restore()
			o.restart(o.decider, "--restored")
		},
		"the decider is lost with unwitnessed undoings": func(_ *device, revoke func() string) {
			o.witness.setPaused(true)
			revoke()
			time.Sleep(time.Second)
			o.decider.kill()
			o.witness.setPaused(false)
			o.appoint(o.newDesk(), o.witness)
		},
		"the decider is replaced": func(_ *device, revoke func() string) {
			next := o.newDesk()
			revoke()
			moment()
			o.appoint(next, o.witness)
		},
		"the witness is restored and replaced": func(_ *device, revoke func() string) {
			revoke()
			o.restore(o.witness)
			o.appoint(o.decider, o.newDesk())
		},
		"the revocation is withdrawn at once": func(thief *device, revoke func() string) {
			revocation := revoke()
			moment()
			withdraw(thief, revocation)
		},
		"the revocation is withdrawn, and made again after a handover": func(thief *device, revoke func() string) {
			revocation := revoke()
			o.awaitAnswers()
			withdraw(thief, revocation)
			o.appoint(o.newDesk(), o.witness)
			o.awaitAnswers()
			o.setStolen(thief, true)
			o.founder.revoke(thief, "")
		},
	} {
		thief := fmt.Sprint("thief ", len(faults))
		faults["a caller is stolen, and "+name] = func() { play(o.robCaller(thief)) }
	}
	return faults
}

// beforeTheft stops trusting answers, and returns a time by which the founder had received every decision that was answered until then.
func (o *office) beforeTheft() time.Time {
	o.trustFrom(time.Now().Add(longestStory))
	o.mu.Lock()
	answered := o.answersToShow()
	o.mu.Unlock()
	o.founder.await(fmt.Sprintf("SELECT count(*) >= %d FROM answers WHERE state <> 'pending'", answered), "[[1]]")
	time.Sleep(time.Second)
	defer time.Sleep(time.Second)
	return time.Now()
}

// expel revokes a thief's work since a time, and trusts answers again once every caller has heard.
func (o *office) expel(thief *device, since time.Time) {
	revocation := o.founder.call("POST /v1/revocations", object{"key": thief.key, "since": since.UTC().Format(time.RFC3339Nano), "change_answers": true}).text("op")
	thief.kill()
	for _, d := range append([]*device{o.lead}, o.callers...) {
		d.call(query, object{"sql": "SELECT 1", "after": revocation})
	}
}

// revokeDesk cancels all the work of a device that has signed for decisions. That is refused without a flag.
func (o *office) revokeDesk(d *device) {
	o.founder.refuses("409 constraint", "POST /v1/revocations", object{"key": d.key, "keep_none": true})
	o.founder.call("POST /v1/revocations", object{"key": d.key, "keep_none": true, "change_answers": true})
}

func (o *office) stolenDesks() map[string]func() {
	return map[string]func(){
		"a volunteer writes decisions": func() {
			for _, sql := range []string{
				"INSERT INTO decisions VALUES ('north', 1000000, 'forged', author(), 'forged', 'deliver', '{}', 'confirmed', NULL)",
				"INSERT INTO witnessed VALUES ('north', 'forged', 1000000)",
				"INSERT INTO terms VALUES ('north', 1000, 'forged', author(), author(), author(), 0)",
				"INSERT INTO stops VALUES ('north', 'forged', author())",
			} {
				o.callers[0].refuses("403 forbidden", execute, transaction(sql))
			}
		},
		// The group must halt before it has told anyone of a decision that rests on the forged stock.
		"another holder of the role forges a decision": func() {
			thief := o.newDesk()
			grant := o.lead.grant(thief, "decider", "north")
			thief.call(query, object{"sql": "SELECT 1", "after": grant})
			o.forgeDelivery(thief)
			o.lead.awaitAlert("halted_group")
			o.restart(o.decider)
			o.revokeDesk(thief)
			thief.kill()
		},
		"the decider is stolen, and forges a decision": func() {
			since, thief := o.beforeTheft(), o.decider
			o.forgeDelivery(thief)
			o.lead.await("SELECT count(*) FROM decisions WHERE batch = 'forged'", "[[1]]")
			report := o.lead.call("POST /v1/decisions/verify", object{"group": "north"})
			require(report.text("result", "ok") == "false", "the replay does not find a forged decision: %v", report)
			o.expel(thief, since)
			o.forceAppointment(o.newDesk(), o.witness) // The cut has cancelled decisions that the witness has signed for.
			o.trustFrom(time.Now())
		},
		"the witness is stolen, and forges a decision": func() {
			since, thief := o.beforeTheft(), o.witness
			o.forgeDelivery(thief)
			time.Sleep(time.Second)
			o.expel(thief, since)
			o.appoint(o.decider, o.newDesk())
			o.trustFrom(time.Now())
		},
		"the witness is revoked with all its work": func() {
			o.revokeDesk(o.witness)
			o.appoint(o.decider, o.newDesk())
		},
	}
}

// A camp is a lead with the two desks that it wants, and a caller.
type camp struct {
	lead, decider, witness, caller *device
	err                            error // of its last appointment
}

func (c *camp) appoint() {
	_, c.err = c.lead.try("POST /v1/appointments", appointment(c.decider, c.witness))
}

func (o *office) rivalLeads() map[string]func() {
	leads := []*device{o.lead, o.founder.enrol("second lead", "lead", "north")}
	o.restart(leads[1])
	leads[1].awaitStatus("synced", "true")
	callers := []*device{o.callers[0], o.newCaller("a caller of the second lead")}
	faults := map[string]func(){}
	for name, away := range map[string]func() []*device{
		"together":                           nil,
		"together, again":                    nil,
		"apart, and one has both desks":      func() []*device { return []*device{o.decider, o.witness} },
		"apart, and one has the decider":     func() []*device { return []*device{o.decider} },
		"apart, and one has the witness":     func() []*device { return []*device{o.witness} },
		"apart, and the other has the desks": func() []*device { return nil },
	} {
		faults["two leads appoint "+name] = func() {
			var camps []*camp
			for i, lead := range leads {
				camps = append(camps, &camp{lead: lead, decider: o.newDeskOf(lead), witness: o.newDeskOf(lead), caller: callers[i]})
			}
			var island []*device
			if away != nil {
				island = append(away(), camps[1].decider, camps[1].witness, camps[1].caller)
				o.maroon(leads[1], island)
			}
			var both sync.WaitGroup
			both.Go(camps[0].appoint)
			both.Go(camps[1].appoint)
			both.Wait()
			require(away == nil || camps[0].err != nil || camps[1].err != nil, "two leads who are apart have both appointed")
			for range 4 {
				o.callAtOnce(camps[1].caller, 4)
			}
			if away != nil {
				o.look(camps[1].caller.name)
				leads[1].link(o.founder)
				o.restartAll(island)
			}
			o.reconcile(camps)
		}
	}
	return faults
}

// maroon leaves some devices linked to a lead, and that lead to no other device.
func (o *office) maroon(lead *device, island []*device) {
	lead.awaitStatus("synced", "true")
	lead.kill()
	lead.launch()
	o.connect(lead)
	for _, d := range island {
		d.kill()
		d.launch("--peer", lead.Listen)
		o.connect(d)
	}
	for _, d := range append(island, lead) {
		d.await("SELECT 1", "[[1]]")
	}
}

// reconcile has the leads appoint in turn until one succeeds, with no force. It then stops the desks that have no office.
func (o *office) reconcile(camps []*camp) {
	time.Sleep(time.Second)
	// A lead whose handover was cut short goes first.
	slices.SortStableFunc(camps, func(a, b *camp) int { return countOf(a.err == nil) - countOf(b.err == nil) })
	idle := []*device{o.decider, o.witness}
	for i, c := range camps {
		if c.appoint(); c.err == nil {
			o.lead, o.decider, o.witness = c.lead, c.decider, c.witness
			o.awaitAnswers()
			for _, d := range append(idle, camps[1-i].decider, camps[1-i].witness) {
				o.look(d.name)
				d.kill()
			}
			return
		}
	}
	must(fmt.Errorf("neither lead can appoint: %w; %w", camps[0].err, camps[1].err))
}

func countOf(is bool) int {
	if is {
		return 1
	}
	return 0
}
