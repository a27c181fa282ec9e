package groups_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These are the runs of TestRandomRunsWithGroups, with drops too. After each step, and over and over while a device comes
// back, every replica's claims to be synced or acknowledged are checked against what its peers held.
func TestEveryClaimHoldsInRandomRunsWithGroups(t *testing.T) {
	for seed := *firstRun; seed < *firstRun+*runs; seed++ {
		fakeclock.Run(t, fmt.Sprint(seed), func(t *testing.T) {
			fakeclock.Parallel(t)
			r := newRandomRun(t, seed)
			r.claims = &claims{randomRun: r, owed: map[[2]*randomDevice][]randomWrite{}, lost: map[*randomDevice][]tidewatch.ID{}}
			for range 60 {
				r.step()
				r.claims.step()
			}
			r.finish()
			r.claims.checkAll()
			t.Logf("judged: %d synced, %d acked_by", r.claims.judgedSynced, r.claims.judgedAcks)
		})
	}
}

// claims judges a randomRun. Its methods that the run calls do nothing if it is nil.
type claims struct {
	*randomRun
	// owed has, for a reader and a peer, the writes that the peer held before the two could last have linked.
	owed map[[2]*randomDevice][]randomWrite
	// lost has the writes that a device held in a folder that was replaced, or in a group that it dropped.
	lost map[*randomDevice][]tidewatch.ID

	judgedSynced, judgedAcks int
}

func (c *claims) all() []*randomDevice { return append([]*randomDevice{c.hub}, c.devices...) }

func (c *claims) heldBy(d *randomDevice) []randomWrite {
	return slices.DeleteFunc(slices.Clone(c.writes), func(w randomWrite) bool { return !c.holds(d, w.op) })
}

// step gives the checks something to judge: the founder's writes are never revoked. Now and then it drops a group.
func (c *claims) step() {
	d := pick(c.randomRun, c.devices)
	switch choice := c.random.IntN(4); {
	case choice == 0:
		c.write(c.hub)
	case choice == 1 && len(d.options.Follow) > 0 && !d.paused:
		c.drop(d, pick(c.randomRun, randomGroups))
	}
	c.checkAll()
}

func (c *claims) drop(d *randomDevice, group string) {
	held := c.heldBy(d)
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
	defer cancel()
	err := d.DropGroup(ctx, group)
	c.note(d, "drop "+group, tidewatch.Result{}, err)
	if err != nil {
		return
	}
	d.restored = true
	for _, w := range held {
		if w.group == group {
			c.lost[d] = append(c.lost[d], w.op)
		}
	}
	for _, peer := range c.all() { // What it has dropped, nobody can have from it.
		link := [2]*randomDevice{peer, d}
		c.owed[link] = slices.DeleteFunc(c.owed[link], func(w randomWrite) bool { return w.group == group })
	}
}

// beforeRestore notes what a device is about to lose with its folder. It is off the network.
func (c *claims) beforeRestore(d *randomDevice) {
	if c == nil {
		return
	}
	must(0, d.Pause())
	time.Sleep(50 * time.Millisecond) // for a save that is under way
	for _, w := range c.heldBy(d) {
		c.lost[d] = append(c.lost[d], w.op)
	}
}

// beforeLinking notes what the others hold, once they have all noticed that a device is away.
func (c *claims) beforeLinking(d *randomDevice) {
	if c == nil {
		return
	}
	for _, other := range c.all() {
		if other == d {
			continue
		}
		Eventually(c.t, "the link is gone", func() bool { return !slices.Contains(linkedKeys(other), d.Key()) })
		c.owed[[2]*randomDevice{d, other}], c.owed[[2]*randomDevice{other, d}] = c.heldBy(other), nil
	}
}

// watch checks a device that has just come back as often as it can, until it is synced or for a little.
func (c *claims) watch(d *randomDevice) {
	if c == nil {
		return
	}
	for until := time.Now().Add(500 * time.Millisecond); time.Now().Before(until) && !c.checkSynced(d); {
		time.Sleep(time.Millisecond)
	}
}

func linkedKeys(d *randomDevice) (keys []tidewatch.Key) {
	for _, p := range must(d.Status()).Peers {
		keys = append(keys, p.Key)
	}
	return keys
}

func (c *claims) checkAll() {
	for _, d := range c.all() {
		c.checkSynced(d)
	}
	for _, w := range c.writes {
		o, _ := w.author.Op(c.t.Context(), w.op)
		for _, d := range c.all() {
			if slices.Contains(o.AckedBy, d.Key()) {
				c.checkAck(d, w)
			}
		}
	}
}

func (c *claims) checkAck(d *randomDevice, w randomWrite) {
	c.judgedAcks++
	if !c.holds(d, w.op) && !slices.Contains(c.lost[d], w.op) {
		c.t.Errorf("%s is said to have saved %s, and has not", d.Key().Short(), w.op.Short())
	}
}

// checkSynced demands, for each partition that an answer calls synced, a linked peer that may have it, and all that
// this peer held there before they linked. A write that may have been cancelled is passed over, since it need not be sent.
func (c *claims) checkSynced(d *randomDevice) (isSynced bool) {
	linked, known := linkedKeys(d), must(d.Status()).Partitions
	answer := c.read(d, `SELECT 1`)
	if !answer.Synced {
		return false
	}
	lacked := slices.DeleteFunc(slices.Clone(c.writes), func(w randomWrite) bool { return c.holds(d, w.op) || c.isInDispute(w) })
	linked = append(linked, linkedKeys(d)...)
	for _, group := range append([]string{""}, randomGroups...) {
		// A hub says nothing of a group that an absent device has opened.
		isKnown := slices.ContainsFunc(known, func(p tidewatch.Partition) bool { return p.Group != nil && *p.Group == group })
		isCovered := group == "" || slices.Contains(answer.Groups, group) || slices.Contains(answer.Groups, "*") && isKnown
		if !isCovered || slices.Contains(answer.UnsyncedGroups, group) {
			continue
		}
		couldVouch := func(peer *randomDevice) bool {
			mayFollow := group == "" || len(peer.options.Follow) == 0 || peer.options.Follow[0] == group || c.hasWritten(peer, group)
			mayRead := group == "" || peer == c.hub || slices.Contains(peer.scopes, group) || slices.Contains(peer.scopes, "*")
			isOwed := func(w randomWrite) bool {
				return w.group == group && slices.Contains(c.owed[[2]*randomDevice{d, peer}], w)
			}
			return slices.Contains(linked, peer.Key()) && mayFollow && mayRead && !slices.ContainsFunc(lacked, isOwed)
		}
		isExisting := slices.ContainsFunc(c.writes, func(w randomWrite) bool { return w.group == group })
		c.judgedSynced++
		if isExisting && !slices.ContainsFunc(c.all(), couldVouch) {
			c.t.Errorf("%s is synced in %q, with the peers %.12v, and lacks %d writes", d.Key().Short(), group, linked, len(lacked))
		}
	}
	return true
}

// hasWritten reports whether a device may be syncing a group for the sake of its own writes there.
func (c *claims) hasWritten(d *randomDevice, group string) bool {
	return d.hasActed || slices.ContainsFunc(c.writes, func(w randomWrite) bool { return w.author == d && w.group == group })
}

// isInDispute reports whether a policy has barred a write, or its author or a granter above it has been revoked, at any time.
func (c *claims) isInDispute(w randomWrite) bool {
	line := []*randomDevice{w.author}
	for i := 0; i < len(line); i++ {
		for _, granter := range line[i].granters {
			if !slices.Contains(line, granter) {
				line = append(line, granter)
			}
		}
	}
	isBarred := w.group != "" && slices.Contains(c.barredDigits, w.id%10)
	return isBarred || slices.ContainsFunc(line, func(d *randomDevice) bool { return d.wasRevoked })
}
