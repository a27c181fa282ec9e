package judge

import (
	"maps"
	"net/http"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// A request is a transaction, with the attempts at it and what came of them.
type request struct {
	app.Request
	attempts []*record.Event
	ops      []*model.Op
}

func (j *judge) gatherRequests() {
	j.requests = map[string]*request{}
	j.sent = map[string]int64{}
	for _, e := range j.all(record.Write) {
		if j.requests[e.Name] == nil {
			parsed, _ := app.ParseRequest(e.Name)
			j.requests[e.Name] = &request{Request: parsed}
		}
		j.requests[e.Name].attempts = append(j.requests[e.Name].attempts, e)
	}
	j.revokedKeys = map[int][]*record.Event{}
	for replica, e := range j.all(record.Fault) {
		if e.Name == record.RevokedKey {
			j.revokedKeys[replica] = append(j.revokedKeys[replica], e)
		}
	}
	for id, op := range j.ops {
		if r := j.requests[app.Receipt(op.Op)]; r != nil {
			r.ops = append(r.ops, op)
			j.sent[id] = r.attempts[0].Begin
		}
	}
}

// definite reports whether an answer says that nothing was saved.
func definite(e *record.Event) bool {
	return e.Status/100 == 4 || e.Status == http.StatusServiceUnavailable
}

func (j *judge) judgeRequests() {
	for _, id := range slices.Sorted(maps.Keys(j.requests)) {
		r := j.requests[id]
		t := j.world.Transaction(r.Request)
		last := r.attempts[len(r.attempts)-1]
		if t.Refused {
			j.hold(NothingBad, len(r.ops) == 0 && !slices.ContainsFunc(r.attempts, answered), r.Replica, last.End, "request %s breaks a rule, and was taken", id)
		}
		if !slices.ContainsFunc(r.attempts, func(e *record.Event) bool { return !definite(e) }) {
			j.hold(Refused, len(r.ops) == 0, r.Replica, last.End, "request %s got %d, and was saved", id, last.Status)
		}
		for _, e := range r.attempts {
			j.judgeAnswer(r, t, e)
		}
		// A replica forgets its requests with its disk.
		if last.Epoch == r.attempts[0].Epoch && !j.epochs[r.Replica][last.Epoch].suspect {
			j.judgeRetries(r)
		}
	}
}

func (j *judge) judgeAnswer(r *request, t app.Transaction, e *record.Event) {
	if !t.Refused && !(t.MayClash && e.Status == http.StatusConflict) && !j.forbiddenRightly(r.Replica, e) {
		j.hold(ValidTaken, e.Status/100 != 4, r.Replica, e.End, "request %s is allowed, and got %d", e.Name, e.Status)
	}
	op := j.ops[e.Op]
	if !answered(e) || op == nil && j.epochs[r.Replica][e.Epoch].suspect {
		return
	}
	j.count("writes answered", 1)
	ok := op != nil && op.Author == j.world.Replicas[r.Replica].ID() && app.Receipt(op.Op) == e.Name && len(op.Changes) == e.Count
	if ok && t.Adds != 0 && len(op.Changes) > 1 {
		ok = slices.ContainsFunc(op.Changes, func(c wire.Change) bool {
			return c.Table == app.Shelters && slices.Equal(c.Sets, []wire.Set{{Column: app.Occupancy, Add: true, Value: t.Adds}})
		})
	}
	j.hold(Saved, ok, r.Replica, e.End, "request %s was answered with %q and %d rows, and no disk holds that as its transaction", e.Name, e.Op, e.Count)
}

func (j *judge) judgeRetries(r *request) {
	first := slices.IndexFunc(r.attempts, answered)
	ok := len(r.ops) <= 1
	if first >= 0 {
		ok = ok && !slices.ContainsFunc(r.attempts[first:], func(e *record.Event) bool {
			return e.Status/100 == 4 || answered(e) && e.Op != r.attempts[first].Op
		})
	}
	if len(r.attempts) > 1 || !ok {
		j.hold(Once, ok, r.Replica, r.attempts[len(r.attempts)-1].End, "request %s became %d operations, or got two answers", r.Request, len(r.ops))
	}
}

func (j *judge) judgeFaults() {
	for replica, e := range j.all(record.Died) {
		j.hold(Recovers, false, replica, e.End, "%s", e.Detail)
	}
	for replica, e := range j.all(record.Start) {
		j.hold(Recovers, true, replica, e.End, "")
	}
	for _, e := range j.all(record.Boot) {
		if e.Count > 0 {
			j.count("faults: the recorder was killed with its replica", 1)
		}
	}
	for range j.all(record.Ack) {
		j.count("acknowledgements", 1)
	}
	for replica, fault := range j.all(record.Fault) {
		switch j.count("faults: "+fault.Name, 1); fault.Name {
		case record.FullDisk:
			j.judgeFullDisk(replica, fault)
		case record.FailingSync:
			j.judgeFailingSync(replica, fault)
		}
	}
}

func (j *judge) judgeFullDisk(replica int, fault *record.Event) {
	for _, e := range j.records[replica] {
		if e.Begin < fault.Begin || e.End > fault.End || e.After != "" {
			continue
		}
		switch e.Kind {
		case record.Read:
			j.hold(FullDisk, answered(&e), replica, e.End, "with the disk full, a read got %d: %s", e.Status, e.Name)
		case record.Write:
			j.hold(FullDisk, e.Status != http.StatusInternalServerError, replica, e.End, "with the disk full, a write got %s", e.Detail)
			if e.Status == http.StatusInsufficientStorage {
				j.count("writes answered disk_full", 1)
			}
		}
	}
}

// judgeFailingSync demands that nothing new is answered, shown or acknowledged while every fsync fails.
func (j *judge) judgeFailingSync(replica int, fault *record.Event) {
	unsynced := func(e *record.Event) bool { return e.End < fault.End && j.sent[e.Op] > fault.Begin }
	for _, e := range j.records[replica] {
		if e.Begin > fault.Begin && e.End < fault.End && e.Kind == record.Write {
			j.hold(Saved, !unsynced(&e), replica, e.End, "%s was answered while every fsync failed", e.Op)
		} else if e.Kind == record.Line && unsynced(&e) {
			j.hold(NeverBack, false, replica, e.End, "%s was shown while every fsync failed", e.Op)
		}
	}
	for _, ack := range j.all(record.Ack) {
		if ack.Peer == replica && unsynced(ack) {
			j.hold(Acknowledged, false, replica, ack.End, "%s was acknowledged while every fsync failed", ack.Op)
		}
	}
}

func (j *judge) judgeLies() {
	valid := set{short(j.world.DB): true, short(j.world.Founding[1].ID()): true}
	forged := map[string]string{}
	for _, e := range j.all(record.Valid) {
		for _, id := range e.Kept {
			valid[id] = true
		}
	}
	guests := set{} // which are honest replicas, and may write merges
	for _, e := range j.all(record.Ticket) {
		for _, key := range e.Keys {
			guests[key] = true
		}
	}
	for replica, e := range j.all(record.Forged) {
		forged[e.Op] = e.Name
		j.count("forged or invalid operations", 1)
		j.hold(NothingBad, j.ops[e.Op] == nil, replica, e.End, "%s was stored: %s", e.Op, e.Name)
	}
	for replica, e := range j.all(record.Line) {
		if op := j.ops[e.Op]; forged[e.Op] != "" || op != nil && !valid[e.Op] && j.world.Replica(op.Author) < 0 && !(op.Kind == wire.Merge && guests[op.Author.String()]) {
			j.hold(NothingBad, false, replica, e.End, "%s was shown, and is not valid: %s", e.Op, forged[e.Op])
		}
	}
	for replica, e := range j.all(record.Lie) {
		j.count("attacks", 1)
		if e.Heard {
			j.count("attacks whose valid operations were shown: "+e.Delivery, 1)
		}
		if e.Required {
			j.hold(ValidTaken, e.Heard, replica, e.End, "%s, %s: %s", e.Name, e.Delivery, e.Detail)
		}
	}
	for replica, e := range j.all(record.Stranger) {
		j.hold(MembersOnly, !e.Heard, replica, e.End, "a key with no grant was let read")
	}
}

// convergence is the promised time, in microseconds.
const convergence = 30_000_000

func (j *judge) judgeEnd() {
	for replica, e := range j.all(record.Quiesce) {
		j.hold(Converges, e.Synced && e.End-e.Begin <= convergence, replica, e.Begin, "the replicas did not agree within 30 s of a break in the faults and writes %s", e.Name)
		if e.Name != "" {
			j.most("milliseconds to agree, at most, in the scenario: "+e.Name, int(e.End-e.Begin)/1000)
		}
	}
	var quiet int64
	for _, e := range j.all(record.Quiet) {
		quiet = max(quiet, e.Begin)
	}
	var ends []ending
	var heads []string
	for replica, epochs := range j.epochs {
		end := epochs[len(epochs)-1].ending()
		if !j.hold(Converges, end.quiet != nil && end.final != nil && end.disk != nil, replica, quiet, "its record stops before the end") {
			return
		}
		j.hold(Recovers, end.quiet.Detail == "", replica, end.quiet.End, "%s", end.quiet.Detail)
		j.hold(Recovers, end.final.Name == "", replica, end.final.End, "%s", end.final.Name)
		ends = append(ends, end)
		heads = append(heads, end.disk.Heads...)
	}
	all := j.past(heads...)
	slowest := int64(0)
	j.finalSet = all
	for replica, end := range ends {
		i := slices.IndexFunc(end.statuses, func(e *record.Event) bool { return e.Position == len(all) })
		if j.hold(Converges, i >= 0 && end.final.Position == len(all), replica, end.final.End, "it ends with %d of %d operations", end.final.Position, len(all)) {
			took := end.statuses[i].End - quiet
			j.hold(Converges, took <= convergence, replica, end.statuses[i].End, "it converged after %d ms", took/1000)
			slowest = max(slowest, took)
		}
	}
	j.count("milliseconds to converge", int(slowest/1000))
	for id := range all {
		if op := j.ops[id]; op != nil && op.Kind == wire.Schema {
			j.count("schema changes", 1)
		}
	}
	j.count("operations lost with their only disk", len(j.ops)-len(all))
	if m := j.view(all); m != nil {
		j.judgeRevocations(m)
	}
}

// An ending is the last event of each kind.
type ending struct {
	quiet, final, disk *record.Event
	statuses           []*record.Event
}

func (e *epoch) ending() (end ending) {
	for _, ev := range e.events {
		switch ev.Kind {
		case record.Quiet:
			end.quiet = ev
		case record.Final:
			end.final, end.disk = ev, nil
		case record.Disk:
			end.disk = ev
		case record.Status:
			end.statuses = append(end.statuses, ev)
		}
	}
	return end
}

// judgeRevocations checks that each revocation and withdrawal did what it was asked to.
func (j *judge) judgeRevocations(m *model.Model) {
	for replica, e := range j.all(record.Authority) {
		op := j.ops[e.Op]
		if op == nil || op.Kind == wire.Grants || !m.Has(op.ID) {
			continue
		}
		j.count("revocations and withdrawals", 1)
		if !m.Stands(op.ID) {
			continue
		}
		for _, id := range slices.Concat(e.Kept, e.Cancelled) {
			if target := j.ops[id]; target != nil && m.Has(target.ID) {
				live := m.Live(target.ID)
				j.hold(Revoked, live == slices.Contains(e.Kept, id), replica, e.End, "after %s, %s is live: %v", e.Op, id, live)
			}
		}
	}
}
