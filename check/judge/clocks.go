package judge

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

var lastingClock = regexp.MustCompile(`(\w+) \[\\?"(\w+)\\?" \\?"(\w+)\\?"\]: under rules 1, a write that follows these clocks`)

// followsClaimedTime reports whether a refusal is the documented one of rules 1, for a write that could keep a liar's time for good.
// A liar's anchor in the row that it names must claim more than the anchored write's time, and that claim must have been ahead at the request.
func (j *judge) followsClaimedTime(refusal *record.Event) bool {
	named := lastingClock.FindStringSubmatch(refusal.Detail)
	if named == nil || j.world.Founding[0].Rules != 1 {
		return false
	}
	now := j.clockAt(refusal.Begin)
	isClaim := func(a wire.Anchor) bool { return a.Excess > 1 && a.Time+a.Excess > now }
	for _, op := range j.ops {
		for _, c := range op.Changes {
			if isOfRow(c, named[1], named[2:]) && j.world.Replica(op.Author) < 0 && slices.ContainsFunc(c.Anchors, isClaim) {
				return true
			}
		}
	}
	return false
}

// clockAt is the latest that the replicas' clocks can have said, in milliseconds, at a moment of the record.
func (j *judge) clockAt(moment int64) uint64 {
	latest := int64(math.MaxInt64)
	for id, sent := range j.sent {
		if time := int64(j.ops[id].Time); time > 0 {
			latest = min(latest, time+(moment-sent)/1000)
		}
	}
	return uint64(latest)
}

func isOfRow(c wire.Change, table string, key []string) bool {
	return int(c.Table) < len(app.Tables) && app.Tables[c.Table].Name == table && fmt.Sprint(c.Key) == fmt.Sprint(key)
}
