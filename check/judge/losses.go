package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
)

// judgeEarlierWrites holds a replica whose disk was restored, emptied or damaged to the writes that it had answered before.
// A partition, a peer that is down, a liar and a read that says that it is not synced excuse nothing. Only an owner who
// accepts a stopped folder, before it could ask any peer, has chosen to read without those writes.
func (e *epoch) judgeEarlierWrites() {
	isFirst, isLossAccepted := true, false
	for _, ev := range e.events {
		switch {
		case e.number == 0 || ev.Kind == record.Word && ev.Name == record.Unasked:
			return
		case ev.Kind == record.Word:
			isLossAccepted = true
		case ev.Kind != record.Read || ev.Stale || !answered(ev):
		case e.suspect:
			e.judgeReceipts(ev, isLossAccepted)
		case isFirst: // Later reads are held to this one.
			isFirst = false
			lacks := e.lackedHistory(e.keptElsewhere(ev), ev.Position)
			e.j.count("first reads after a restore or a repair, held to earlier writes", 1)
			e.hold(record.OwnWrites, len(lacks) == 0, ev, "it answered without writes of its own that another replica has: %v", lacks)
		}
	}
}

// keptElsewhere is the writes that the replica's present key had answered before this epoch, and that another replica
// has held from then until a read.
func (e *epoch) keptElsewhere(read *record.Event) (writes []string) {
	for _, ev := range e.j.records[e.replica] {
		switch {
		case ev.Kind == record.Fault && ev.Name == record.NewKey && ev.End < read.Begin:
			writes = nil
		case (ev.Kind == record.Write || ev.Kind == record.Command) && ev.Epoch < e.number && e.j.ops[ev.Op] != nil:
			writes = append(writes, ev.Op)
		}
	}
	keepers := slices.DeleteFunc(slices.Concat(e.j.epochs...), func(o *epoch) bool { return o.replica == e.replica || o.end < read.End })
	return slices.DeleteFunc(writes, func(id string) bool {
		return !slices.ContainsFunc(keepers, func(o *epoch) bool { return o.position[id] != 0 && o.position[id] <= o.shown.before(e.begin+skew) })
	})
}

// judgeReceipts judges a read of a damaged log, whose positions may change at any moment, by each client's count of its writes.
// Until the owner has accepted a loss, the read must have all that the disk had, whether or not another replica does.
func (e *epoch) judgeReceipts(read *record.Event, isLossAccepted bool) {
	mayBeCancelled := slices.ContainsFunc(e.j.revokedKeys[e.replica], func(span *record.Event) bool { return span.Begin < read.End && e.begin < span.End })
	if read.Rows == nil || mayBeCancelled {
		return
	}
	if e.owed == nil || isLossAccepted {
		owed := e.headsBeforeDamage()
		if isLossAccepted {
			owed = e.keptElsewhere(read)
		}
		m := e.j.view(e.j.past(owed...))
		if m == nil {
			return
		}
		e.owed = e.countsOfWrites(m.Rows(app.Diary))
	}
	e.j.count("reads of a damaged log, held to earlier writes", 1)
	counts := e.countsOfWrites(read.Rows)
	for client, owed := range e.owed {
		e.hold(record.OwnWrites, counts[client] >= owed, read, "with its log damaged, it shows %d of the %d writes in the receipt %s", counts[client], owed, client)
	}
}

// countsOfWrites gives the last column of each of the replica's receipts among some rows, by its table and key.
func (e *epoch) countsOfWrites(rows []string) map[string]int {
	counts := map[string]int{}
	for _, row := range rows {
		values := strings.Split(row, ",")
		isReceipt := values[0] == fmt.Sprint(app.Receipts) || values[0] == fmt.Sprint(app.GroupReceipts)
		if isReceipt && strings.HasPrefix(values[2], fmt.Sprintf(`"%d.`, e.replica)) {
			counts[strings.Join(values[:3], ",")], _ = strconv.Atoi(values[len(values)-1])
		}
	}
	return counts
}

// headsBeforeDamage is those of the last disk before this epoch.
func (e *epoch) headsBeforeDamage() (heads []string) {
	for _, ev := range e.j.epochs[e.replica][e.number-1].events {
		if ev.Kind == record.Disk {
			heads = ev.Heads
		}
	}
	return heads
}

// missesDestroyedWork reports whether a disk lacks an operation which it had just before its log was damaged, and still knows that.
func (e *epoch) missesDestroyedWork(disk *record.Event, held set) bool {
	for _, damaged := range e.j.epochs[e.replica][:e.number] {
		if !damaged.suspect || hasForgottenLoss(e.j.records[e.replica], damaged.begin, disk.Begin) {
			continue
		}
		for id := range e.j.past(damaged.headsBeforeDamage()...) {
			if !held[id] {
				return true
			}
		}
	}
	return false
}

// hasForgottenLoss reports whether, between two moments, a replica has given up its lost work or been emptied, and has had no backup put back since.
func hasForgottenLoss(events []record.Event, from, to int64) bool {
	forgot, restored := from, from
	for _, ev := range events {
		switch at := cmp.Or(ev.Begin, ev.End); {
		case at >= to:
		case ev.Kind == record.Word && ev.Name == record.GivenUp, ev.Kind == record.Fault && ev.Name == record.EmptyDisk:
			forgot = max(forgot, at)
		case isRestore(ev):
			restored = max(restored, at)
		}
	}
	return forgot > restored
}
