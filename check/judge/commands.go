package judge

import (
	"net/http"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// listed is where the lists of a dry run stop.
const listed = 1000

// A command is one that was answered, with its dry run if it had one.
type command struct{ answer, dryRun *record.Event }

// commands gives the epoch's commands by their operations.
func (e *epoch) commands() map[string]command {
	commands := map[string]command{}
	dryRuns := map[string]*record.Event{}
	for _, ev := range e.events {
		if ev.Kind == record.DryRun {
			dryRuns[ev.Name] = ev
		} else if ev.Kind == record.Command && answered(ev) {
			commands[ev.Op] = command{ev, dryRuns[ev.Name]}
		}
	}
	return commands
}

// judgeEffect holds a command to what it was asked to do, and to its dry run, as the model takes it in.
func (e *epoch) judgeEffect(m *model.Model, o command, cancelledBefore int) {
	// wrong counts those of ids that are not as live as they should be.
	wrong := func(ids []string, live bool) int {
		return len(slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
			op := e.j.ops[id]
			return op != nil && m.Has(op.ID) && m.Live(op.ID) == live
		}))
	}
	if ev := o.answer; len(ev.Kept)+len(ev.Cancelled) > 0 {
		lost := wrong(ev.Kept, true)
		left := wrong(ev.Cancelled, false)
		e.hold(record.Revoked, lost+left == 0, ev, "%s cancels %d operations that it was to keep, and keeps %d that it was to cancel", ev.Op, lost, left)
	}
	net := m.Cancelled() - cancelledBefore
	if ev := o.dryRun; ev != nil {
		ok := ev.Count-ev.Revived == net && len(ev.Cancelled) == min(ev.Count, listed) && len(ev.Kept) == min(ev.Revived, listed)
		e.hold(record.DryRuns, ok && wrong(ev.Kept, true)+wrong(ev.Cancelled, false) == 0, ev,
			"the dry run of %s cancels %d and revives %d, and lists %d and %d; it comes to %+d cancelled, or to other operations",
			o.answer.Op, ev.Count, ev.Revived, len(ev.Cancelled), len(ev.Kept), net)
	}
}

// judgeCommands checks that each command became one operation, and that dry runs became none.
func (j *judge) judgeCommands() {
	first, given, subjects := map[string]string{}, set{}, set{}
	for replica, e := range j.all(record.Command) {
		for _, key := range e.Keys {
			subjects[key] = true
		}
		if !answered(e) {
			continue
		}
		if op, again := first[e.Name]; again {
			j.hold(record.Once, op == e.Op, replica, e.End, "command %s was answered with %s and with %s", e.Name, op, e.Op)
		}
		first[e.Name], given[e.Op] = e.Op, true
	}
	for replica, e := range j.all(record.DryRun) {
		j.hold(record.DryRuns, e.Op == "", replica, e.End, "a dry run wrote %s", e.Op)
	}
	isSubject := func(g wire.Ref) bool {
		op := j.ops[short(g.Op)]
		return op != nil && g.Place < uint64(len(op.Grants)) && subjects[op.Grants[g.Place].Key.String()]
	}
	for id, op := range j.ops {
		if slices.ContainsFunc(op.Revokes, isSubject) || op.Kind == wire.Withdrawal && given[short(op.Withdraws)] {
			j.hold(record.Once, given[id], j.world.Replica(op.Author), 0, "%s revokes or withdraws, and no command was answered with it", id)
		}
	}
}

func (j *judge) judgeScenarios() {
	for replica, e := range j.all(record.Scenario) {
		j.count("scenarios: "+e.Name, 1)
		j.hold(record.ValidTaken, e.Detail == "", replica, e.End, "the scenario %q stopped: %s", e.Name, e.Detail)
	}
	for replica, e := range j.all(record.Ticket) {
		var granted []string
		for _, op := range j.ops {
			for _, g := range op.Grants {
				if slices.Contains(e.Keys, g.Key.String()) {
					granted = append(granted, short(op.ID))
				}
			}
		}
		j.hold(record.Tickets, len(granted) == 1 && e.Count == 1, replica, e.End, "one ticket let in %d devices, and made the grants %v", e.Count, granted)
	}
	for replica, e := range j.all(record.Verdict) {
		j.hold(record.Promise(e.Name), e.Detail == "", replica, e.End, "%s", e.Detail)
	}
	for replica, e := range j.all(record.Excluded) {
		j.judgeRevokedReplica(replica, e)
	}
	for replica, e := range j.all(record.Flood) {
		j.judgeFlood(replica, e)
	}
}

// judgeFlood demands that a replica goes on taking its clients' writes during a flood: it saves each, or rightly refuses it, within 30 s.
// A write with "after" may time out, since it waits for another replica's. The libSQL client gives up by itself.
func (j *judge) judgeFlood(replica int, flood *record.Event) {
	isSettled := func(e *record.Event) bool { return answered(e) || e.Status/100 == 4 }
	for _, r := range j.requests {
		first := r.attempts[0]
		sentDuring := r.Replica == replica && first.Begin > flood.Begin && first.Begin < flood.End
		if !sentDuring || first.After != "" || r.Client == app.LibSQLClient {
			continue
		}
		i := slices.IndexFunc(r.attempts, isSettled)
		last := r.attempts[len(r.attempts)-1]
		loadEndedFirst := i < 0 && last.Status == 0 && last.End-first.Begin < convergence
		if loadEndedFirst {
			continue
		}
		if !j.hold(record.Recovers, i >= 0, replica, first.Begin, "during %s, request %s was not taken: %d", flood.Name, first.Name, first.Status) {
			continue
		}
		took := r.attempts[i].End - first.Begin
		j.hold(record.Recovers, took <= convergence, replica, first.Begin, "during %s, request %s took %d ms", flood.Name, first.Name, took/1000)
		j.most("milliseconds for a write, at most, in the scenario: "+flood.Name, int(took/1000))
	}
}

// judgeRevokedReplica demands that a replica whose key all know to be revoked writes nothing, and is told nothing new.
func (j *judge) judgeRevokedReplica(replica int, while *record.Event) {
	for _, r := range j.requests {
		if e := r.attempts[0]; r.Replica == replica && e.Begin > while.Begin && e.End < while.End {
			j.hold(record.Revoked, !answered(e), replica, e.End, "its key was revoked, and it saved %s", e.Op)
		}
	}
	i := slices.IndexFunc(j.records[replica], func(e record.Event) bool {
		return e.Kind == record.Line && e.End < while.End && j.sent[e.Op] > while.Begin
	})
	j.hold(record.MembersOnly, i < 0, replica, while.End, "its key was revoked, and it went on reading: see %s", j.records[replica][max(i, 0)].Op)
}

// forbiddenRightly reports whether a write was refused while its replica's key may have been revoked or suspended.
func (j *judge) forbiddenRightly(replica int, write *record.Event) bool {
	return write.Status == http.StatusForbidden && slices.ContainsFunc(j.revokedKeys[replica], func(e *record.Event) bool {
		return write.End > e.Begin && write.Begin < e.End
	})
}
