// Package erasure decides when a value that no row names has waited long enough to be erased. It has no clock and does no I/O.
//
// A wrong clock must not hasten an erasure, so the calendar alone counts for nothing. What counts is running
// time, which a replica measures with its monotonic clock. But an app that runs for minutes a day would then keep a value
// for years. So a peer's running time counts too, between two readings that this replica took during the wait, as far as
// both the calendar and the machine's uptime agree. Neither a wrong clock nor a lying peer can move the uptime.
// A browser has no uptime, so there the clock of the page's site takes its place. The page already trusts that site for its code.
package erasure

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

const (
	// cohortsInWait bounds the cohorts that begin during one wait. So a wait begins late by at most that share of its length.
	cohortsInWait = 100
	// mostWitnesses bounds the peers that a cohort remembers.
	mostWitnesses = 32
)

// A Moment is what a replica's clocks read.
type Moment struct {
	// Running is how long the replica has run in all. A crash may take some of it back.
	Running time.Duration
	// CalendarMs is the time of day in Unix milliseconds, which may be wrong.
	CalendarMs int64
	// Uptime is how long ago the machine was switched on, counting its sleep. It is zero if unknown.
	Uptime time.Duration
}

// A Countdown has the values that wait to be erased. Its JSON is all of its state.
type Countdown struct {
	// Cohorts are in the order in which they began. None is empty, and no value is in two.
	Cohorts []*cohort
	// Uptime is the machine's, as of the last Update.
	Uptime time.Duration
}

// A cohort is the values whose waits began together.
type cohort struct {
	Began     Moment
	Witnesses map[op.Key]readings
	Values    map[value.Handle]bool
	// SwitchedOn is how long the machine is known to have been on since the wait began.
	SwitchedOn time.Duration
	// Site has the times of a browser's site, since 1970. It is zero until the site has answered during the wait.
	Site readings `json:",omitzero"`
}

// readings are a peer's running time as a cohort first heard it, and as it last did.
type readings struct{ First, Last time.Duration }

func (r readings) span() time.Duration { return r.Last - r.First }

func (c *cohort) byCalendar(now Moment) time.Duration {
	return time.UnixMilli(now.CalendarMs).Sub(time.UnixMilli(c.Began.CalendarMs))
}

// countUptime adds the least time that can have passed since the last call, whether or not the machine has restarted.
func (c *Countdown) countUptime(uptime time.Duration) {
	passed := uptime - c.Uptime
	if hasRestarted := passed < 0; hasRestarted {
		passed = uptime
	}
	for _, each := range c.Cohorts {
		each.SwitchedOn += passed
	}
	c.Uptime = uptime
}

// Update takes in which held values no row names now. Each is true in unnamed if that is sure, and false if the replica may lack
// rows. Update ends the wait of every other value, and begins one for the sure ones that have none. It reports whether it has begun or ended a wait.
func (c *Countdown) Update(now Moment, wait time.Duration, unnamed map[value.Handle]bool) (changed bool) {
	c.countUptime(now.Uptime)
	fresh := maps.Clone(unnamed)
	maps.DeleteFunc(fresh, func(_ value.Handle, isSure bool) bool { return !isSure })
	c.Cohorts = slices.DeleteFunc(c.Cohorts, func(each *cohort) bool {
		for h := range each.Values {
			if _, isUnnamed := unnamed[h]; !isUnnamed {
				delete(each.Values, h)
				changed = true
			}
			delete(fresh, h)
		}
		return len(each.Values) == 0
	})
	if len(fresh) == 0 {
		return changed
	}
	if n := len(c.Cohorts); n > 0 {
		if last := c.Cohorts[n-1]; max(now.Running-last.Began.Running, last.byCalendar(now).Abs()) < wait/cohortsInWait {
			return changed
		}
	}
	c.Cohorts = append(c.Cohorts, &cohort{Began: now, Witnesses: map[op.Key]readings{}, Values: fresh})
	return true
}

// Has reports whether a value has a wait.
func (c *Countdown) Has(h value.Handle) bool {
	return slices.ContainsFunc(c.Cohorts, func(each *cohort) bool { return each.Values[h] })
}

// List gives the values that have a wait.
func (c *Countdown) List() (waiting []value.Handle) {
	for _, each := range c.Cohorts {
		waiting = slices.AppendSeq(waiting, maps.Keys(each.Values))
	}
	return waiting
}

// End ends the wait of a value that a row has come to name, and reports whether there was one.
func (c *Countdown) End(h value.Handle) bool {
	for i, each := range c.Cohorts {
		if !each.Values[h] {
			continue
		}
		if delete(each.Values, h); len(each.Values) == 0 {
			c.Cohorts = slices.Delete(c.Cohorts, i, i+1)
		}
		return true
	}
	return false
}

// Hear takes in a peer's running time.
func (c *Countdown) Hear(peer op.Key, running time.Duration) {
	for _, each := range c.Cohorts {
		r, isKnown := each.Witnesses[peer]
		if !isKnown && len(each.Witnesses) == mostWitnesses {
			bySpan := func(a, b op.Key) int { return cmp.Compare(each.Witnesses[a].span(), each.Witnesses[b].span()) }
			delete(each.Witnesses, slices.MinFunc(slices.Collect(maps.Keys(each.Witnesses)), bySpan))
		}
		if !isKnown {
			r.First = running
		}
		r.Last = running
		each.Witnesses[peer] = r
	}
}

// HearSite takes in the time of the site from which a browser has loaded the replica.
func (c *Countdown) HearSite(now time.Time) {
	for _, each := range c.Cohorts {
		each.Site.Last = now.Sub(time.Unix(0, 0))
		each.Site.First = cmp.Or(each.Site.First, each.Site.Last)
	}
}

// Due lists the surely unnamed values that have waited long enough. A peer's time counts only for a value whose
// group is synced, since a replica that has slept may have yet to hear of a revocation that names the value again.
func (c *Countdown) Due(now Moment, wait time.Duration, unnamed map[value.Handle]bool, isSynced func(value.Handle) bool) (due []value.Handle) {
	for _, each := range c.Cohorts {
		var witnessed time.Duration
		for _, r := range each.Witnesses {
			witnessed = max(witnessed, r.span())
		}
		if now.Uptime > 0 {
			witnessed = min(witnessed, each.SwitchedOn)
		} else {
			witnessed = min(witnessed, each.Site.span())
		}
		hasRun, isWitnessed := now.Running-each.Began.Running >= wait, min(witnessed, each.byCalendar(now)) >= wait
		for h := range each.Values {
			if unnamed[h] && (hasRun || isWitnessed && isSynced(h)) {
				due = append(due, h)
			}
		}
	}
	return due
}
