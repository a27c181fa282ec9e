package judge

import (
	"cmp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
)

// giveUp is how long, in microseconds, a replica waits for its peers after a start. It is the protocol's StartPatience.
const giveUp = 4_500_000

// saysRestored is in the refusal of a replica that waits because its disk is old or empty.
const saysRestored = "has been restored"

// judgeStarts checks the first reads and the first writes after each start.
func (e *epoch) judgeStarts() {
	var start *record.Event
	synced := false
	isOld := e.beganWithARestore() // and has not answered since. Such a replica never gives up
	wrote := map[string]bool{}     // by partition
	// A restored replica can end its wait, and be stopped before it has answered. Its next start is then an ordinary one. So its
	// first answer is held to oldAt: its first start, or the last after which it has said that it is restored.
	var oldAt *record.Event
	for _, ev := range e.events {
		if ev.Kind == record.Start {
			start, oldAt = ev, cmp.Or(oldAt, ev)
			synced = false
			clear(wrote)
		}
		if ev.Kind == record.Read && strings.Contains(ev.Name, saysRestored) {
			oldAt = start
		}
		// The owner's word to a stopped replica makes its next start an ordinary one, which may give up on its peers.
		isOld = isOld && (ev.Kind != record.Word || ev.Name != record.Unasked)
		if start == nil || !answered(ev) || ev.Begin < start.End {
			continue
		}
		waited := ev.End-start.End >= giveUp
		switch {
		case ev.Kind == record.Write:
			op := e.j.ops[ev.Op]
			isNew := op != nil && e.j.sent[ev.Op] > start.End
			if isNew && !waited && !wrote[op.Partition] {
				wrote[op.Partition] = true
				e.judgeFirstWrite(start, ev)
			}
		case ev.Kind != record.Read || ev.Stale || synced:
		case !ev.Synced && !waited:
			isOld = false
			e.judgeEarlyRead(start, ev)
		case ev.Synced:
			synced, isOld = true, false
			e.judgeCatchUp(start, ev)
		case isOld:
			isOld = false
			e.judgeCatchUp(oldAt, ev)
		}
	}
}

// judgeCatchUp demands of a synced read, and of the first read of a restored replica, whatever its peers had shown before the start.
func (e *epoch) judgeCatchUp(start, read *record.Event) {
	known, ok := e.knownToPeers(start, read)
	if !ok {
		return
	}
	lacks := e.lackedHistory(known, read.Position)
	e.hold(record.CatchesUp, len(lacks) == 0, read, "it answered at position %d with synced %v, without %d operations that all its peers had", read.Position, read.Synced, len(lacks))
}

// judgeEarlyRead demands as much of an unsynced read that comes before the replica may give up on its peers. It may be
// unsynced because a peer is still delivering, or has gone. A lie or a damaged log excuses nothing.
// Only what the check has destroyed with every disk that had it is excused, since the emptied peer may have answered.
func (e *epoch) judgeEarlyRead(start, read *record.Event) {
	e.j.count("unsynced reads before a replica may give up", 1)
	known, _ := e.knownToPeers(start, read)
	known = slices.DeleteFunc(known, func(id string) bool { return e.wasDestroyed(id, start, read) })
	lacks := e.lackedHistory(known, read.Position)
	e.hold(record.CatchesUp, len(lacks) == 0, read, "it answered unsynced %d ms after its start, without %d operations that all its peers had", (read.End-start.End)/1000, len(lacks))
	e.hold(record.CatchesUp, e.j.mayHaveHeardPeers(e.replica, start, read.End), read, "it answered unsynced %d ms after its start, before its peers can have answered", (read.End-start.End)/1000)
}

// wasDestroyed reports whether every disk of a peer's that had an operation between a start and a read was replaced before the read.
func (e *epoch) wasDestroyed(id string, start, read *record.Event) bool {
	for replica, epochs := range e.j.epochs {
		for i, o := range epochs {
			isHolder := replica != e.replica && o.position[id] != 0 && o.end > start.End-skew && o.begin < read.End
			if isHolder && (o.end >= read.End || !epochs[i+1].beganWithARestore()) {
				return false
			}
		}
	}
	return true
}

// mayHaveHeardPeers reports whether a replica's peers can all have answered it between its start and a later moment.
// One that was down all along cannot. If the replica was given only some of the addresses, any one peer will do.
func (j *judge) mayHaveHeardPeers(replica int, start *record.Event, by int64) bool {
	knowsAll, isAnyUp := start.Count >= len(j.records)-1, false
	for peer, events := range j.records {
		inOtherGroup := j.world.Partitioned && app.Org(peer) != app.Org(replica)
		switch {
		case peer == replica:
		case !wasDown(events, start.End, by):
			isAnyUp = true
		case knowsAll && !inOtherGroup:
			return false
		}
	}
	return isAnyUp
}

// wasDown reports whether a replica was not running at any time between two moments.
func wasDown(events []record.Event, from, to int64) bool {
	var started, stopped int64
	for _, ev := range events {
		switch {
		case ev.Kind == record.Start && ev.End < to:
			started = max(started, ev.End)
		case ev.Kind == record.Stop && ev.End < from:
			stopped = max(stopped, ev.End)
		}
	}
	return stopped >= started
}

// beganWithARestore reports whether the epoch began with an old or an empty disk.
func (e *epoch) beganWithARestore() bool {
	return slices.ContainsFunc(e.j.records[e.replica], func(f record.Event) bool {
		at := cmp.Or(f.Begin, f.End)
		return isRestore(f) && e.begin <= at && at < e.end
	})
}

func isRestore(e record.Event) bool {
	return e.Kind == record.Fault && (e.Name == record.OldDisk || e.Name == record.EmptyDisk)
}

// isCatchingUp reports whether a replica was running at a time, and had answered no read since its start, other than stale ones.
func isCatchingUp(events []record.Event, at int64) bool {
	var started, stopped, served int64
	for _, ev := range events {
		switch {
		case ev.End >= at:
		case ev.Kind == record.Start:
			started = max(started, ev.End)
		case ev.Kind == record.Stop:
			stopped = max(stopped, ev.End)
		case ev.Kind == record.Read && answered(&ev) && !ev.Stale:
			served = max(served, ev.Begin)
		}
	}
	return started > stopped && started > served
}

// judgeFirstWrite demands that a replica which has not given up on its peers holds its own earlier writes
// before it makes another, even a stale one. Otherwise it would fork its key.
func (e *epoch) judgeFirstWrite(start, write *record.Event) {
	known, ok := e.knownToPeers(start, write)
	if !ok || e.position[write.Op] == 0 {
		return
	}
	op := e.j.ops[write.Op]
	earlier := slices.DeleteFunc(known, func(id string) bool {
		other := e.j.ops[id]
		return other == nil || other.Author != op.Author || other.Partition != op.Partition
	})
	lacks := e.lackedHistory(earlier, e.where(write.Op))
	e.hold(record.CatchesUp, len(lacks) == 0, write, "it made the write %s without %d of its own that all its peers had", write.Op, len(lacks))
}

// lackedHistory is those of some operations that the log lacks up to a position. It leaves out leftovers, which peers do not offer.
func (e *epoch) lackedHistory(ops []string, position int) []string {
	lacks := slices.DeleteFunc(ops, func(id string) bool { return e.where(id) <= position })
	if len(lacks) == 0 {
		return nil
	}
	m := e.j.view(e.j.past(slices.Concat(e.log[:min(position, len(e.log))], lacks)...))
	return slices.DeleteFunc(lacks, func(id string) bool { return m != nil && !m.InHistory(e.j.ops[id].ID) })
}

// knownToPeers is the operations that the replica follows, and that every other replica which follows them had shown before
// a start. It reports false if the replica cannot be held to those, because a peer has lied or lost its log by the time of the answer.
func (e *epoch) knownToPeers(start, answer *record.Event) (known []string, ok bool) {
	ok = !slices.ContainsFunc(e.j.records[e.replica], func(f record.Event) bool {
		lies := f.Name == record.FalseLevel || f.Name == record.FalseTips && answer.Kind == record.Write
		return f.Kind == record.Fault && lies && f.Begin <= start.End && start.End < f.End
	})
	holders, followers := map[string]int{}, map[string]int{} // by operation, and by partition
	for replica, epochs := range e.j.epochs {
		if replica == e.replica {
			continue
		}
		other := epochs[slices.IndexFunc(epochs, func(o *epoch) bool { return o.end > start.End-skew })]
		ok = ok && !other.suspect && other.end >= answer.End
		if other.suspect {
			continue
		}
		followers[""]++
		followers[app.Org(replica)]++
		for _, id := range other.log[:min(other.shown.before(start.End-skew), len(other.log))] {
			holders[id]++
		}
	}
	for id, n := range holders {
		if op := e.j.ops[id]; op != nil && e.j.world.Follows(e.replica, op.Partition) && n == followers[op.Partition] {
			known = append(known, id)
		}
	}
	return known, ok
}
