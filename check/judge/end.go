package judge

import (
	"slices"

	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// convergence is the promised time, in microseconds.
const convergence = 30_000_000

// judgeEnd holds the replicas to the union of what their disks have at the end.
func (j *judge) judgeEnd() {
	for replica, e := range j.all(record.Quiesce) {
		inTime := e.Synced && e.End-e.Begin <= convergence
		j.hold(record.Converges, inTime, replica, e.Begin, "the replicas did not agree within 30 s of a break in the faults and writes %s", e.Name)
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
		complete := end.quiet != nil && end.final != nil && end.disk != nil
		if !j.hold(record.Converges, complete, replica, quiet, "its record stops before the end") {
			return
		}
		j.hold(record.Recovers, end.quiet.Detail == "", replica, end.quiet.End, "%s", end.quiet.Detail)
		j.hold(record.Recovers, end.final.Name == "", replica, end.final.End, "%s", end.final.Name)
		ends = append(ends, end)
		for _, head := range end.disk.Heads {
			// A replica need not pass on what it does not follow.
			if !j.isForeign(head, replica) {
				heads = append(heads, head)
			}
		}
	}
	j.finalSet = j.past(heads...)
	j.count("operations lost with their only disk", len(j.ops)-len(j.finalSet))
	m := j.view(j.finalSet)
	if !j.hold(record.Converges, m != nil, 0, quiet, "the disks hold operations that the model cannot place") {
		return
	}
	for _, end := range ends {
		end.judgeConvergence(j.followedView(m, end.replica), quiet)
	}
	j.judgeRevocations(m)
	j.judgeSuspensions(m)
}

// followedView is the model of those final operations that a replica follows. A cancelled operation in the root
// whose only live descendants are in another group is not in that history.
func (j *judge) followedView(whole *model.Model, replica int) *model.Model {
	if !j.world.Partitioned {
		return whole
	}
	followed := set{}
	for id := range j.finalSet {
		if j.world.Follows(replica, j.ops[id].Partition) {
			followed[id] = true
		}
	}
	return j.view(followed)
}

// An ending is the last event of each kind in a replica's last epoch.
type ending struct {
	*epoch
	quiet, final, disk *record.Event
	statuses           []*record.Event
}

func (e *epoch) ending() ending {
	end := ending{epoch: e}
	for _, ev := range e.events {
		switch ev.Kind {
		case record.Quiet:
			end.quiet = ev
		case record.Final:
			end.final = ev
			end.disk = nil
		case record.Disk:
			end.disk = ev
		case record.Status:
			end.statuses = append(end.statuses, ev)
		}
	}
	return end
}

// judgeConvergence demands that a replica shows the history of each partition that it follows. It may lack leftovers.
func (e ending) judgeConvergence(m *model.Model, quiet int64) {
	needed, lacking := 0, 0
	for id := range e.j.finalSet {
		op := e.j.ops[id]
		if !m.InHistory(op.ID) {
			continue
		}
		needed = max(needed, e.where(id))
		if e.where(id) > e.final.Position {
			lacking++
		}
	}
	i := slices.IndexFunc(e.statuses, func(status *record.Event) bool { return status.Position >= needed })
	if !e.hold(record.Converges, i >= 0 && lacking == 0, e.final, "it ends without %d of the %d operations", lacking, len(e.j.finalSet)) {
		return
	}
	took := e.statuses[i].End - quiet
	e.hold(record.Converges, took <= convergence, e.statuses[i], "it converged after %d ms", took/1000)
	e.j.most("milliseconds to converge", int(took/1000))
	last := e.statuses[len(e.statuses)-1]
	e.hold(record.Converges, last.Name == m.Hash().String(), last, "it ends with the hash %.12s, and all the operations give %.12s", last.Name, m.Hash())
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
				j.hold(record.Revoked, live == slices.Contains(e.Kept, id), replica, e.End, "after %s, %s is live: %v", e.Op, id, live)
			}
		}
	}
}

// A chain is one key's operations in one partition.
type chain struct {
	author    wire.ID
	partition string
}

// judgeSuspensions demands that every proof is sound, that no revoker names too many branches,
// and that no live work is left of a chain with five branches in the history.
func (j *judge) judgeSuspensions(m *model.Model) {
	continued, proven := map[wire.ID]bool{}, map[chain]bool{}
	var history []*model.Op
	for id := range j.finalSet {
		op := j.ops[id]
		if m.InHistory(op.ID) {
			history = append(history, op)
			continued[op.Prev] = true
		}
		switch op.Kind {
		case wire.Revocation, wire.Withdrawal:
			j.hold(record.Suspension, !m.NamesTooManyBranches(op.ID), 0, 0, "the operation %s names too many branches of a key", id)
		case wire.Schema:
			j.count("schema changes", 1)
		case wire.Proof:
			key := m.Grant(op.Suspends).Key
			proven[chain{key, op.Partition}] = true
			j.judgeProof(op, key)
		}
	}
	branches, hasLiveWork := map[chain]int{}, map[chain]bool{}
	for _, op := range history {
		c := chain{op.Author, op.Partition}
		hasLiveWork[c] = hasLiveWork[c] || m.Live(op.ID)
		if !continued[op.ID] {
			branches[c]++
		}
	}
	for c, n := range branches {
		j.most("branches of one key in the history, at most", n)
		if n > wire.KeyBranches && hasLiveWork[c] {
			j.hold(record.Suspension, proven[c], 0, 0, "the key %.12s has %d branches, and is not suspended", c.author, n)
		}
	}
}

func (j *judge) judgeProof(proof *model.Op, key wire.ID) {
	j.count("keys suspended", 1)
	if j.world.Replica(key) >= 0 {
		j.count("keys suspended: replicas' own", 1)
	}
	foreign := slices.ContainsFunc(proof.Evidence, func(h wire.SignedHeader) bool {
		inDatabase := h.DB == j.world.DB || h.ID() == j.world.DB
		return h.Author != key || !inDatabase || h.Partition != proof.Partition
	})
	sound := !foreign && proof.ProvenBranches() > wire.KeyBranches && proof.WellSigned() && proof.Author == wire.ProofAuthor(proof.Suspends)
	j.hold(record.Suspension, sound, 0, 0, "the proof %s does not show five branches of the key %.12s", short(proof.ID), key)
}
