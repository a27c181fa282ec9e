package judge

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// An epoch is a span in which one replica's log only grows.
type epoch struct {
	j               *judge
	replica, number int
	begin, end      int64
	suspect         bool
	events          []*record.Event

	log      []string       // the operation at each position, less 1, as far as the stream told
	position map[string]int // the reverse
	shown    timeline       // the positions that reads and streams had reached
	owed     map[string]int // see judgeReceipts
	written  timeline       // the positions of the writes that had been answered
}

func (j *judge) split(replica int, events []record.Event) []*epoch {
	epochs := []*epoch{{j: j, replica: replica, begin: math.MinInt64 / 2, end: math.MaxInt64}}
	for i, e := range events {
		if e.Kind == record.Epoch {
			epochs[len(epochs)-1].end = e.End
			epochs = append(epochs, &epoch{j: j, replica: replica, number: e.Epoch, begin: e.End, end: math.MaxInt64, suspect: e.Suspect})
		}
		epochs[e.Epoch].events = append(epochs[e.Epoch].events, &events[i])
	}
	return epochs
}

func (e *epoch) hold(p record.Promise, ok bool, at *record.Event, format string, args ...any) bool {
	return e.j.hold(p, ok, e.replica, at.End, format, args...)
}

// A timeline says how far something had got by each time.
type timeline []struct {
	time     int64
	position int
}

func (t *timeline) add(time int64, position int) {
	*t = append(*t, timeline{{time, position}}...)
}

func (t timeline) sort() {
	sort.Slice(t, func(a, b int) bool { return t[a].time < t[b].time })
	for i := 1; i < len(t); i++ {
		t[i].position = max(t[i].position, t[i-1].position)
	}
}

func (t timeline) before(time int64) int {
	if i := sort.Search(len(t), func(i int) bool { return t[i].time >= time }); i > 0 {
		return t[i-1].position
	}
	return 0
}

func answered(e *record.Event) bool { return e.Status == http.StatusOK }

// observes reports whether an event tells the replica's state at a position.
func observes(e *record.Event) bool {
	return e.Kind == record.Live || e.Kind == record.Status || (e.Kind == record.Read || e.Kind == record.Final) && answered(e)
}

// where is an operation's position, or the least that it can be.
func (e *epoch) where(op string) int { return cmp.Or(e.position[op], len(e.log)+1) }

func (e *epoch) readLog() {
	e.position = map[string]int{}
	if e.suspect {
		return
	}
	for _, ev := range e.events {
		if ev.Kind != record.Line || ev.Count != 0 {
			continue
		}
		if ev.Position <= len(e.log) {
			e.hold(record.NeverBack, e.log[ev.Position-1] == ev.Op, ev, "position %d was %s, and is now %s", ev.Position, e.log[ev.Position-1], ev.Op)
		} else if !e.hold(record.Causal, ev.Position == len(e.log)+1 && e.position[ev.Op] == 0, ev,
			"after position %d the change stream gives %s at %d (before: %d)", len(e.log), ev.Op, ev.Position, e.position[ev.Op]) {
			break
		} else {
			e.log = append(e.log, ev.Op)
			e.position[ev.Op] = ev.Position
		}
	}
	for _, ev := range e.events {
		if observes(ev) || ev.Kind == record.Line {
			e.shown.add(ev.End, ev.Position)
		} else if (ev.Kind == record.Write || ev.Kind == record.Command) && ev.Op != "" {
			e.written.add(ev.End, e.where(ev.Op))
		}
	}
	e.shown.sort()
	e.written.sort()
}

func (e *epoch) judge() {
	lastLive := 0
	views := map[string]*growingView{} // by partition
	for _, ev := range e.events {
		readsPresent := ev.Kind != record.Status && observes(ev)
		readsPast := ev.Kind == record.Past && answered(ev)
		if readsPresent || readsPast {
			e.hold(record.Constraints, ev.Detail == "", ev, "%s", ev.Detail)
		}
		switch {
		case readsPast && ev.From == "" && !ev.Whole:
			e.judgeOwnPast(views, ev)
		case readsPast:
			e.judgePast(ev)
		case e.suspect:
			if observes(ev) {
				e.j.count("reads not held to the model: the log was damaged", 1)
			}
		case ev.Kind == record.Live && ev.Count > 0:
			e.hold(record.LiveQueries, ev.Position >= lastLive, ev, "a live query went from position %d to %d", lastLive, ev.Position)
		case readsPresent:
			e.judgeMonotonic(ev)
		case ev.Kind == record.Disk:
			e.judgeDisk(ev)
		}
		if ev.Kind == record.Live {
			lastLive = ev.Position
		}
	}
	e.judgeEarlierWrites()
	if !e.suspect {
		e.replay()
		e.judgeStarts()
	}
}

// judgeOwnPast judges a read at, and from, one of the replica's own writes.
func (e *epoch) judgeOwnPast(views map[string]*growingView, ev *record.Event) {
	op := e.j.ops[ev.Op]
	if op == nil {
		return // It was lost with its only disk.
	}
	if views[op.Partition] == nil {
		views[op.Partition] = &growingView{}
	}
	if m := views[op.Partition].at(e.j, ev.Op); m != nil {
		e.sameRows(record.PastViews, m, app.Diary, ev)
	}
}

func (e *epoch) judgePast(ev *record.Event) {
	at := e.j.past(ev.Op)
	from, tables := at, app.Diary
	if ev.Whole {
		tables = len(app.Tables)
	}
	if ev.From == record.Present {
		if ev.Position > len(e.log) { // the disk was replaced before the stream got there
			return
		}
		from = e.j.past(e.log[:ev.Position]...)
	} else if ev.From != "" {
		from = e.j.past(ev.From)
	}
	if m := e.j.viewFrom(at, from); m != nil {
		e.sameRows(record.PastViews, m, tables, ev)
	}
}

func (e *epoch) judgeMonotonic(ev *record.Event) {
	shown := e.shown.before(ev.Begin)
	written := e.written.before(ev.Begin)
	e.hold(record.NeverBack, ev.Position >= shown, ev, "a %s is at position %d, after %d had been shown", ev.Kind, ev.Position, shown)
	e.hold(record.OwnWrites, ev.Position >= written, ev, "a %s is at position %d, after a write at %d was answered", ev.Kind, ev.Position, written)
	if ev.After != "" {
		e.hold(record.Causal, ev.Position >= e.where(ev.After), ev, "a read after %s is at position %d, without it", ev.After, ev.Position)
	}
}

// massInvalidation is the number of verdict changes from which a replica may apply them speculatively.
const massInvalidation = 4096

// replay steps the model through the log, and holds to it all that was seen at each position.
func (e *epoch) replay() {
	seen := map[int][]*record.Event{}
	for _, ev := range e.events {
		if observes(ev) {
			seen[ev.Position] = append(seen[ev.Position], ev)
		}
	}
	m := model.New(e.j.world)
	own := map[string]*ownPast{} // by partition
	commands := e.commands()
	for i, id := range e.log {
		op := e.j.ops[id]
		if !e.j.hold(record.NeverBack, op != nil, e.replica, 0, "%s was shown at position %d, and no disk held it afterwards", id, i+1) || !fitsModel(op) {
			break
		}
		if !e.j.hold(record.Causal, !slices.ContainsFunc(op.Parents, func(p wire.ID) bool { return !m.Has(p) }), e.replica, 0,
			"%s was shown at position %d, before one of its parents", id, i+1) {
			break
		}
		cancelled := m.Cancelled()
		isForeign := e.j.isForeign(id, e.replica)
		if isForeign {
			op = withoutChanges(op)
		}
		m.Add(op)
		if net := m.Cancelled() - cancelled; max(net, -net) >= massInvalidation {
			e.j.count("changes of 4,096 verdicts or more, at any replica", 1)
		}
		if command, ok := commands[id]; ok {
			e.judgeEffect(m, command, cancelled)
		}
		if e.j.world.Partitioned {
			follows := e.j.world.Follows(e.replica, op.Partition)
			e.j.hold(record.Groups, follows || isForeign, e.replica, 0, "it shows %s, which is in the group %q", id, op.Partition)
		}
		if own[op.Partition] == nil {
			own[op.Partition] = &ownPast{epoch: e, marked: set{}}
		}
		own[op.Partition].judge(m, op)
		for _, ev := range seen[i+1] {
			e.judgeState(m, ev)
		}
		delete(seen, i+1)
	}
	for _, events := range seen {
		e.j.count("reads not judged: the disk was replaced before the stream got there", len(events))
	}
}

func (e *epoch) judgeState(m *model.Model, ev *record.Event) {
	switch ev.Kind {
	case record.Read:
		if ev.Whole {
			e.sameRows(record.SameTables, m, len(app.Tables), ev)
		} else {
			e.sameRows(record.SameTables, m, app.Diary, ev)
		}
	case record.Live:
		e.sameRows(record.LiveQueries, m, app.Diary, ev)
	case record.Status:
		hash := m.Hash().String()
		var want []string
		for _, head := range m.Heads() {
			want = append(want, short(head))
		}
		// The heads are only those of what the replica follows.
		want = slices.DeleteFunc(want, func(id string) bool { return e.j.isForeign(id, e.replica) })
		slices.Sort(want)
		e.hold(record.SameHash, (ev.Name == hash || ev.Name == "" && ev.Detail == record.Rebuilding) && slices.Equal(slices.Sorted(slices.Values(ev.Heads)), want), ev,
			"at position %d the hash is %.12s and the heads %v, not %.12s and %v", ev.Position, ev.Name, ev.Heads, hash, want)
		e.hold(record.Revoked, ev.Count == m.Cancelled(), ev, "at position %d it counts %d cancelled operations, not %d", ev.Position, ev.Count, m.Cancelled())
	case record.Final:
		e.sameRows(record.SameTables, m, len(app.Tables), ev)
		e.hold(record.LiveQueries, uint32(ev.Count) == m.Digest(app.Diary), ev, "the live query never came to the final rows")
		e.judgeStatuses(m, ev)
	}
}

func (e *epoch) sameRows(p record.Promise, m *model.Model, tables int, ev *record.Event) {
	ok := ev.Digest == m.Digest(tables)
	var missing, extra []string
	if !ok && ev.Rows != nil {
		want := m.Rows(tables)
		extra = slices.DeleteFunc(slices.Clone(ev.Rows), func(row string) bool { return slices.Contains(want, row) })
		missing = slices.DeleteFunc(want, func(row string) bool { return slices.Contains(ev.Rows, row) })
	}
	e.hold(p, ok, ev, "the rows of a %s at position %d differ from the model's: missing %v, extra %v", ev.Kind, ev.Position, missing, extra)
}

// judgeStatuses checks the change stream's last word on each operation.
func (e *epoch) judgeStatuses(m *model.Model, final *record.Event) {
	status := map[string]string{}
	for _, ev := range e.events {
		if ev.Kind == record.Line {
			status[ev.Op] = ev.Name
		}
	}
	for _, id := range e.log[:final.Position] {
		if live := m.Live(e.j.ops[id].ID); !live || status[id] != "live" {
			e.hold(record.Revoked, !live && status[id] == "cancelled", final, "the change stream leaves %s %s", id, status[id])
		}
	}
}

// An ownPast follows the ancestors of the replica's latest write in one partition.
type ownPast struct {
	*epoch
	marked  set
	latest  string
	covered int // the model's revivals up to here need no more checking
}

// judge holds a write that was made in this epoch to what its client may have seen.
func (o *ownPast) judge(m *model.Model, op *model.Op) {
	r := o.j.requests[app.Receipt(op.Op)]
	if r == nil || r.Replica != o.replica || r.attempts[0].Epoch != o.number {
		return
	}
	id := short(op.ID)
	first := r.attempts[0]
	if met := o.j.mark(o.marked, id); o.latest != "" && !met[o.latest] {
		o.marked = o.j.past(id)
		o.covered = 0
	}
	o.latest = id
	// lacks reports whether the write should descend from an operation, and does not. It need not descend
	// from one that was cancelled at some time since the given position, or that is in a group if it is in the root.
	lacks := func(other *model.Op, since int) bool {
		liveSince := m.LiveSince(other.ID)
		canName := other.Partition == "" || other.Partition == op.Partition
		return canName && liveSince > 0 && liveSince <= since && !o.marked[short(other.ID)]
	}
	floor := max(o.shown.before(first.Begin), o.written.before(first.Begin))
	var lacking []string
	for ; o.covered < len(m.Revivals) && m.Revivals[o.covered].Held <= floor; o.covered++ {
		if shown := m.Revivals[o.covered].Op; lacks(shown, floor) {
			lacking = append(lacking, short(shown.ID))
		}
	}
	o.hold(record.Causal, lacking == nil, first, "the write %s does not descend from %.200s, which had been shown", id, fmt.Sprint(lacking))
	if after := o.j.ops[first.After]; after != nil && len(r.attempts) == 1 {
		ok := m.Has(after.ID) && !lacks(after, o.where(first.After))
		o.hold(record.Causal, ok, first, "the write %s does not descend from %s, which it was to come after", id, first.After)
	}
	i := slices.IndexFunc(m.Beaten(op.ID), func(by wire.ID) bool { return o.marked[short(by)] })
	o.hold(record.OwnWrites, i < 0, first, "the write %s loses to one that it had seen", id)
}

// judgeDisk holds what the folder had after a crash to all that had been said of it.
func (e *epoch) judgeDisk(disk *record.Event) {
	held := e.j.past(disk.Heads...)
	e.j.count("disks read after a crash", 1)
	e.hold(record.NothingBad, disk.Detail == "", disk, "%s", disk.Detail)
	if disk.Refused {
		e.j.count("disks that miss something which damage had destroyed", 1)
		e.hold(record.Recovers, e.missesDestroyedWork(disk, held), disk, "the folder refuses an export, though it has all that it had before the damage")
	}
	shown := e.shown.before(disk.End)
	lost := slices.IndexFunc(e.log[:min(shown, len(e.log))], func(id string) bool { return !held[id] })
	e.hold(record.NeverBack, lost < 0 && disk.Count >= shown, disk, "position %d had been shown; the disk holds %d, and lacks the one at %d", shown, disk.Count, lost+1)

	var missing []string
	for _, ev := range e.events {
		isWrite := ev.Kind == record.Write || ev.Kind == record.Authority || ev.Kind == record.Command
		answeredBefore := ev.Op != "" && ev.End < disk.End
		if isWrite && answeredBefore && !held[ev.Op] {
			missing = append(missing, ev.Op)
		}
	}
	e.hold(record.Saved, missing == nil, disk, "the disk lacks %d writes that were answered: %v", len(missing), missing)

	missing = nil
	for _, ack := range e.j.all(record.Ack) {
		// An operation from before this epoch may have been acknowledged by the disk that is gone.
		ofThisEpoch := e.j.sent[ack.Op] > e.begin
		acknowledgedBefore := ack.Peer == e.replica && ack.End < disk.End-skew
		if ofThisEpoch && acknowledgedBefore && !held[ack.Op] {
			missing = append(missing, ack.Op)
		}
	}
	e.hold(record.Acknowledged, missing == nil, disk, "the disk lacks %d writes that it had acknowledged: %v", len(missing), missing)
}
