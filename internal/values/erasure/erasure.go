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
	// mostWitnesses bounds the peers that a timer remembers.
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
	// Claims has a timer for each claimant that has put off the erasures which are now due in a group. See PutOff.
	Claims map[string]map[op.Key]*timer `json:",omitempty"`
	// Uptime is the machine's, as of the last Update.
	Uptime time.Duration
}

// A cohort is the values whose waits began together.
type cohort struct {
	timer
	Values map[value.Handle]bool
}

// A timer measures one wait.
type timer struct {
	Began     Moment
	Witnesses map[op.Key]readings
	// SwitchedOn is how long the machine is known to have been on since the wait began.
	SwitchedOn time.Duration
	// Site has the times of a browser's site, since 1970. It is zero until the site has answered during the wait.
	Site readings `json:",omitzero"`
}

// readings are a peer's running time as a timer first heard it, and as it last did.
type readings struct{ First, Last time.Duration }

func (r readings) span() time.Duration { return r.Last - r.First }

func newTimer(now Moment) timer { return timer{Began: now, Witnesses: map[op.Key]readings{}} }

func (t *timer) byCalendar(now Moment) time.Duration {
	return time.UnixMilli(now.CalendarMs).Sub(time.UnixMilli(t.Began.CalendarMs))
}

// hasRun reports whether the replica itself has run for the length of the wait.
func (t *timer) hasRun(now Moment, wait time.Duration) bool {
	return now.Running-t.Began.Running >= wait
}

// isWitnessed reports whether a peer has, as far as the replica's own clocks bear that out.
func (t *timer) isWitnessed(now Moment, wait time.Duration) bool {
	var witnessed time.Duration
	for _, r := range t.Witnesses {
		witnessed = max(witnessed, r.span())
	}
	bound := t.SwitchedOn
	if now.Uptime == 0 {
		bound = t.Site.span()
	}
	return min(witnessed, bound, t.byCalendar(now)) >= wait
}

// timers yields those of the cohorts and of the claims.
func (c *Countdown) timers(yield func(*timer) bool) {
	for _, each := range c.Cohorts {
		if !yield(&each.timer) {
			return
		}
	}
	for _, byClaimant := range c.Claims {
		for _, each := range byClaimant {
			if !yield(each) {
				return
			}
		}
	}
}

// countUptime adds the least time that can have passed since the last call, whether or not the machine has restarted.
func (c *Countdown) countUptime(uptime time.Duration) {
	passed := uptime - c.Uptime
	if hasRestarted := passed < 0; hasRestarted {
		passed = uptime
	}
	for each := range c.timers {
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
	c.Cohorts = append(c.Cohorts, &cohort{newTimer(now), fresh})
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
	for each := range c.timers {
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
	for each := range c.timers {
		each.Site.Last = now.Sub(time.Unix(0, 0))
		each.Site.First = cmp.Or(each.Site.First, each.Site.Last)
	}
}

// Due lists the values that have waited long enough. The caller erases a value only if it is surely unnamed and its group is synced,
// since a replica may have yet to hear of a revocation that names the value again.
func (c *Countdown) Due(now Moment, wait time.Duration, takesPeersTime func(value.Handle) bool) (due []value.Handle) {
	for _, each := range c.Cohorts {
		hasRun, isWitnessed := each.hasRun(now, wait), each.isWitnessed(now, wait)
		if !hasRun && !isWitnessed {
			continue
		}
		for h := range each.Values {
			if hasRun || takesPeersTime(h) {
				due = append(due, h)
			}
		}
	}
	return due
}

// PutOff reports whether the due values of a synced group must stay, because some claimants say that the replica lacks operations there.
// It also reports whether it has begun a wait.
//
// A claim may be true, so it holds up erasure. It may be a lie, so it does that for one wait, which runs from the claimant's first claim
// even if that is withdrawn and made again. Each claimant has a wait of its own, so a liar does not use up an honest member's.
func (c *Countdown) PutOff(now Moment, wait time.Duration, group string, claimants []op.Key, takesPeersTime bool) (isPutOff, changed bool) {
	for _, claimant := range claimants {
		if c.Claims == nil {
			c.Claims = map[string]map[op.Key]*timer{}
		}
		if c.Claims[group] == nil {
			c.Claims[group] = map[op.Key]*timer{}
		}
		if c.Claims[group][claimant] == nil {
			c.Claims[group][claimant], changed = new(newTimer(now)), true
		}
		t := c.Claims[group][claimant]
		isSpent := t.hasRun(now, wait) || takesPeersTime && t.isWitnessed(now, wait)
		isPutOff = isPutOff || !isSpent
	}
	return isPutOff, changed
}

// EndClaims forgets the claims in each group that has no due value left, so that a claimant has a whole wait for the next erasure there.
// It reports whether there were any.
func (c *Countdown) EndClaims(hasDue func(group string) bool) (changed bool) {
	before := len(c.Claims)
	maps.DeleteFunc(c.Claims, func(group string, _ map[op.Key]*timer) bool { return !hasDue(group) })
	return len(c.Claims) < before
}
