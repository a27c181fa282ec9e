package judge

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
)

// giveUp is how long, in microseconds, a replica waits for its peers after a start. It is the protocol's StartPatience.
const giveUp = 4_500_000

// judgeStarts checks the first reads and the first writes after each start.
func (e *epoch) judgeStarts() {
	var start *record.Event
	synced := false
	wrote := map[string]bool{} // by partition
	for _, ev := range e.events {
		if ev.Kind == record.Start {
			start = ev
			synced = false
			clear(wrote)
		}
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
		case !ev.Synced:
			ok := waited || e.caughtUpAndLostPeers(start, ev)
			e.hold(record.CatchesUp, ok, ev, "it answered unsynced %d ms after its start", (ev.End-start.End)/1000)
		default:
			synced = true
			e.judgeCatchUp(start, ev)
		}
	}
}

// judgeCatchUp demands of a synced read whatever its peers had shown before the start.
func (e *epoch) judgeCatchUp(start, read *record.Event) {
	known, ok := e.knownToPeers(start, read)
	if !ok {
		return
	}
	lacks := e.lackedHistory(known, read.Position)
	e.hold(record.CatchesUp, len(lacks) == 0, read, "it answered as synced at position %d, without %d operations that all its peers had", read.Position, len(lacks))
}

// caughtUpAndLostPeers reports whether an early read has to be unsynced, because the replica had caught up and then lost its
// peers before any client had read. Such a read must have all that a synced one must.
func (e *epoch) caughtUpAndLostPeers(start, read *record.Event) bool {
	if !e.j.lostEveryPeer(e.replica, start.End, read.End) {
		return false
	}
	e.j.count("early unsynced reads, after every peer was lost", 1)
	known, _ := e.knownToPeers(start, read) // Nothing is excused, even if a peer has lied or lost its log.
	return len(e.lackedHistory(known, read.Position)) == 0
}

// lostEveryPeer reports whether a replica can have been synced after one moment, and can have had nobody to be synced with at a
// later one. Some peer that follows its groups must have been stopped in between. So must each other, unless that one was running
// and had yet to catch up itself. A peer that was down all along excuses nothing, since the replica has to wait for it.
func (j *judge) lostEveryPeer(replica int, from, to int64) bool {
	lost := false
	for peer, events := range j.records {
		inOtherGroup := j.world.Partitioned && app.Org(peer) != app.Org(replica)
		if peer == replica || inOtherGroup {
			continue
		}
		stopped := slices.ContainsFunc(events, func(ev record.Event) bool { return ev.Kind == record.Stop && from < ev.End && ev.End < to })
		if !stopped && !isCatchingUp(events, to) {
			return false
		}
		lost = lost || stopped
	}
	return lost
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
