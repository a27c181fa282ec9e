package judge

import (
	"cmp"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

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
		if e.Name == record.RevokedKey || e.Name == record.SuspendedKey {
			j.revokedKeys[replica] = append(j.revokedKeys[replica], e)
		}
	}
	for id, op := range j.ops {
		if r := j.requests[app.Receipt(op.Op)]; r != nil {
			r.ops = append(r.ops, op)
			j.sent[id] = r.attempts[0].Begin
			// This client's answer does not name the operation. From here on it is judged as if it had.
			if r.Client == app.LibSQLClient && answered(r.attempts[0]) {
				r.attempts[0].Op = id
			}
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
			j.hold(record.NothingBad, len(r.ops) == 0 && !slices.ContainsFunc(r.attempts, answered), r.Replica, last.End, "request %s breaks a rule, and was taken", id)
		}
		if !slices.ContainsFunc(r.attempts, func(e *record.Event) bool { return !definite(e) }) {
			j.hold(record.Refused, len(r.ops) == 0, r.Replica, last.End, "request %s got %d, and was saved", id, last.Status)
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
	clashed := e.Status == http.StatusConflict && (t.MayClash || j.lacksTie(r.Replica, t, e.Detail))
	if !t.Refused && !clashed && !j.forbiddenRightly(r.Replica, e) {
		j.hold(record.ValidTaken, e.Status/100 != 4, r.Replica, e.End, "request %s is allowed, and got %d", e.Name, e.Status)
	}
	op := j.ops[e.Op]
	if !answered(e) || op == nil && j.epochs[r.Replica][e.Epoch].suspect {
		return
	}
	j.count("writes answered", 1)
	ok := op != nil && j.world.Replica(op.Author) == r.Replica && app.Receipt(op.Op) == e.Name
	if ok && t.Triggers && e.Count > 1 {
		// The answer counts the receipt and the radio, and not what the trigger wrote.
		ok = len(op.Changes) == e.Count+1 && slices.ContainsFunc(op.Changes, talliesOne)
		j.hold(record.SQLRules, ok, r.Replica, e.End, "the operation %s lacks what its trigger wrote", e.Op)
	} else if ok && t.WritesTwice {
		ok = 2*len(op.Changes)-1 == e.Count
	} else if ok {
		ok = len(op.Changes) == e.Count
	}
	if ok && t.Adds != 0 && len(op.Changes) > 1 {
		ok = slices.ContainsFunc(op.Changes, func(c wire.Change) bool {
			return c.Table == app.Shelters && slices.Equal(c.Sets, []wire.Set{{Column: app.Occupancy, Add: true, Value: t.Adds}})
		})
	}
	const evidence = "request %s was answered with %q and %d rows, and no disk holds that as its transaction"
	j.hold(record.Saved, ok, r.Replica, e.End, evidence, e.Name, e.Op, e.Count)
	if r.Client == app.LibSQLClient {
		j.hold(record.LibSQL, ok, r.Replica, e.End, evidence, e.Name, e.Op, e.Count)
	}
}

func talliesOne(c wire.Change) bool {
	return c.Table == app.Tallies && len(c.Sets) == 1 && c.Sets[0].Value == int64(1)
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
		j.hold(record.Once, ok, r.Replica, r.attempts[len(r.attempts)-1].End, "request %s became %d operations, or got two answers", r.Request, len(r.ops))
	}
}

func (j *judge) judgeFaults() {
	for replica, e := range j.all(record.Died) {
		j.hold(record.Recovers, false, replica, e.End, "%s", e.Detail)
	}
	for replica, e := range j.all(record.Start) {
		j.hold(record.Recovers, true, replica, e.End, "")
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
		j.count("faults: "+fault.Name, 1)
		switch fault.Name {
		case record.DiskFull:
			j.judgeFullDisk(replica, fault)
		case record.FailingSync:
			j.judgeFailingSync(replica, fault)
		}
	}
}

// waitsForAnAbsentPeer reports whether a read was put off by a replica that had answered none since its start, during
// a partition or while a peer was down or paused. A restored replica has to wait for its peers, whether or not its disk is full.
func (j *judge) waitsForAnAbsentPeer(replica int, read *record.Event) bool {
	if read.Stale || !strings.Contains(read.Name, "is a copy or has been restored") || !isCatchingUp(j.records[replica], read.Begin) {
		return false
	}
	// The replica's word that it was restored is not enough.
	if !slices.ContainsFunc(j.records[replica], func(e record.Event) bool { return isRestore(e) && e.Begin < read.End }) {
		return false
	}
	for victim, f := range j.all(record.Fault) {
		keepsAway := strings.HasSuffix(f.Name, "partition") || f.Name == record.Pause && victim != replica
		if keepsAway && f.Begin < read.End && read.Begin < f.End {
			return true
		}
	}
	return slices.ContainsFunc(j.records, func(peer []record.Event) bool { return wasDown(peer, read.Begin, read.End) })
}

// noticing is how long, in microseconds, a replica may take to learn that it cannot save.
const noticing = 1_000_000

func (j *judge) judgeFullDisk(replica int, fault *record.Event) {
	failing := int64(math.MaxInt64) // since when no write has been saved
	for _, e := range j.records[replica] {
		if e.Begin < fault.Begin || e.End > fault.End || e.After != "" {
			continue
		}
		switch e.Kind {
		case record.Read:
			j.hold(record.FullDisk, answered(&e) || j.waitsForAnAbsentPeer(replica, &e), replica, e.End, "with the disk full, a read got %d: %s", e.Status, e.Name)
			if e.Begin-noticing > failing {
				j.hold(record.FullDisk, !e.Synced, replica, e.End, "it says that it is synced, and has not saved for %d ms", (e.Begin-failing)/1000)
			}
		case record.Write:
			j.hold(record.FullDisk, e.Status != http.StatusInternalServerError, replica, e.End, "with the disk full, a write got %s", e.Detail)
			if e.Status == http.StatusInsufficientStorage {
				j.count("writes answered disk_full", 1)
				failing = min(failing, e.End)
			} else if answered(&e) && j.sent[e.Op] > failing {
				failing = math.MaxInt64
			}
		}
	}
}

// judgeFailingSync demands that nothing new is answered, shown or acknowledged while every fsync fails.
func (j *judge) judgeFailingSync(replica int, fault *record.Event) {
	unsynced := func(e *record.Event) bool { return e.End < fault.End && j.sent[e.Op] > fault.Begin }
	for _, e := range j.records[replica] {
		if e.Begin > fault.Begin && e.End < fault.End && e.Kind == record.Write {
			j.hold(record.Saved, !unsynced(&e), replica, e.End, "%s was answered while every fsync failed", e.Op)
		} else if e.Kind == record.Line && unsynced(&e) {
			j.hold(record.NeverBack, false, replica, e.End, "%s was shown while every fsync failed", e.Op)
		}
	}
	for _, ack := range j.all(record.Ack) {
		if ack.Peer == replica && unsynced(ack) {
			j.hold(record.Acknowledged, false, replica, ack.End, "%s was acknowledged while every fsync failed", ack.Op)
		}
	}
}

func (j *judge) judgeLies() {
	valid := set{short(j.world.DB): true, short(j.world.Founding[1].ID()): true, short(j.world.Raise): true}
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
		j.hold(cmp.Or(e.Promise, record.NothingBad), j.ops[e.Op] == nil, replica, e.End, "%s was stored: %s", e.Op, e.Name)
	}
	// accountedFor reports whether an operation was declared valid, or is of a kind that honest replicas make.
	accountedFor := func(id string, op *model.Op) bool {
		byGuest := op.Kind == wire.Merge && guests[op.Author.String()]
		return valid[id] || j.world.Replica(op.Author) >= 0 || byGuest || op.Kind == wire.Proof
	}
	for replica, e := range j.all(record.Line) {
		op := j.ops[e.Op]
		if forged[e.Op] != "" || op != nil && !accountedFor(e.Op, op) {
			j.hold(record.NothingBad, false, replica, e.End, "%s was shown, and is not valid: %s", e.Op, forged[e.Op])
		}
	}
	for replica, e := range j.all(record.Lie) {
		j.count("attacks", 1)
		if e.Heard {
			j.count("attacks whose valid operations were shown: "+e.Delivery, 1)
		}
		if e.Required {
			j.hold(cmp.Or(e.Promise, record.ValidTaken), e.Heard, replica, e.End, "%s, %s: %s", e.Name, e.Delivery, e.Detail)
		}
	}
	for replica, e := range j.all(record.Stranger) {
		j.hold(cmp.Or(e.Promise, record.MembersOnly), !e.Heard, replica, e.End, "a key was told what it may not read: %s", e.Name)
	}
}

// judgeLeftovers demands that cancelled operations which were imported at one replica are never live there, and reach no other.
// It looks no further than the first fault, since a replica that loses the revocation may rightly pass them on.
func (j *judge) judgeLeftovers() {
	firstFault := int64(math.MaxInt64)
	for _, e := range j.all(record.Fault) {
		firstFault = min(firstFault, cmp.Or(e.Begin, e.End))
	}
	importer := map[string]int{}
	for replica, e := range j.all(record.Leftovers) {
		for _, id := range e.Cancelled {
			if e.Required {
				importer[id] = replica
			}
		}
	}
	for replica, e := range j.all(record.Line) {
		if at, ok := importer[e.Op]; ok && e.End < firstFault {
			contained := replica == at && e.Name == "cancelled"
			j.hold(record.Suspension, contained, replica, e.End, "%s is shown as %s, and was imported as a leftover at replica %d", e.Op, e.Name, at)
		}
	}
}
