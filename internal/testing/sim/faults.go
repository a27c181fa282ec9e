package sim

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

func (c *chaos) fault() {
	n, w := c.anyHonest(), c.world
	if !n.Up() || n.Paused() {
		return
	}
	kind := pick(w, []string{"power loss", "kill", "death in a save", "pause", "partition", "one-way partition",
		"cut", "starved", "failed write", "full disk", "old disk", "empty disk"})
	switch kind {
	case "power loss":
		c.restart(n, n.fs.Crash(w.Rand), true, simnet.DeadAfter)
	case "kill":
		c.restart(n, n.fs.Kill(), true, 0)
	case "death in a save":
		c.dieInSave(n)
	case "one-way partition":
		// TCP loses nothing, so what cannot get through waits, and the other way flows.
		stall := w.UpTo(simnet.DeadAfter)
		for _, l := range n.Links() {
			l.Stall(stall)
		}
	case "pause":
		n.Pause()
		w.After(w.UpTo(8*time.Second), n.Resume)
	case "starved":
		const starved = 300
		if usual := n.Slowdown; usual < starved {
			n.SetSlowdown(starved)
			w.After(w.UpTo(8*time.Second), func() { n.SetSlowdown(usual) })
		}
	case "partition":
		c.partition(2 + w.Rand.IntN(2))
		w.After(w.UpTo(12*time.Second), func() { c.partition(1) })
	case "cut":
		if len(n.Links()) > 0 {
			pick(w, n.Links()).Break(simnet.DeadAfter)
		}
	case "failed write", "full disk":
		if n.shows {
			return // its tables would need the product's repair loop
		}
		n.failing = true
		if fs := n.fs; kind == "failed write" {
			fs.FailAt(1+w.Rand.IntN(4), disktest.ErrInjected)
		} else {
			fs.SetLimit(fs.Used() + 1)
			w.After(w.UpTo(5*time.Second), func() { fs.SetLimit(0) })
		}
	case "old disk", "empty disk":
		if !c.loseDisk(n, kind == "old disk") {
			return
		}
	}
	c.faults[kind]++
}

// dieInSave ends n at one of its next calls to the disk, such as between a write
// and its fsync. The save runs on, but nobody sees what it does from then.
func (c *chaos) dieInSave(n *node) {
	fs, calls, killed := n.fs, 1+c.Rand.IntN(6), c.Rand.IntN(2) == 0
	atSync := c.Rand.IntN(2) == 0
	if atSync {
		calls = 1
	}
	fs.SetHook(func(call disktest.Call) error {
		if call.Kind == disktest.Read || atSync && call.Kind != disktest.Sync {
			return nil
		}
		calls--
		if calls != 0 || n.fs != fs {
			return nil
		}
		left := fs.Kill()
		n.dying = true
		if !killed {
			left = fs.Crash(c.Rand)
		}
		c.After(0, func() { c.restart(n, left, true, simnet.DeadAfter) })
		return nil
	})
}

// loseDisk puts back a backup, or nothing. The device then writes at once, and
// so forks its chain. The last time that it may do so can get it suspended.
func (c *chaos) loseDisk(n *node, backup bool) bool {
	if backup && c.backups[n] == nil {
		c.backups[n] = n.fs.Crash(nil)
		return false
	}
	if n == c.core[0] || c.restores[n] >= limit.KeyBranches {
		return false
	}
	c.restores[n]++
	c.carriage.forget(n)
	disk := disktest.New()
	if backup {
		disk = c.backups[n].Crash(nil)
	}
	c.restart(n, disk, false, simnet.DeadAfter)
	return true
}

// restoreOften picks on one device. It is restored again and
// again, each time to one backup or to nothing but its key, and writes all the while.
func (c *chaos) restoreOften(end time.Time) {
	n := pick(c.world, c.core[1:])
	backup := n.fs.Crash(nil)
	c.Poisson(8, end, func() { c.write(n, n.author.Signer, c.rowsFor(n), nil) })
	c.Poisson(0.8, end, func() {
		if !n.Up() || n.Paused() {
			return
		}
		disk := disktest.New()
		switch c.Rand.IntN(6) {
		case 0:
			backup = n.fs.Crash(nil)
			return
		case 1, 2, 3, 4:
			disk = backup.Crash(nil)
		}
		c.faults["restored again"]++
		n.stop(disk, 0)
		c.start(n, false)
		c.write(n, n.author.Signer, c.rowsFor(n), nil)
	})
}

func (c *chaos) restart(n *node, disk *disktest.FS, sameDisk bool, notice time.Duration) {
	n.stop(disk, notice)
	c.After(c.UpTo(4*time.Second), func() {
		switch c.start(n, sameDisk); {
		case c.healed || !n.Up():
		case sameDisk && c.Rand.IntN(4) == 0:
			// What a killed process wrote and never synced is on show now, and must last.
			c.faults["power loss at start"]++
			c.restart(n, n.fs.Crash(c.Rand), true, simnet.DeadAfter)
		default:
			c.write(n, n.author.Signer, c.rowsFor(n), nil)
		}
	})
}

func (c *chaos) partition(sides int) {
	c.Partition(func(*simnet.Host) int { return c.Rand.IntN(sides) })
}

// churn makes a link between two honest replicas, or ends one that it made.
func (c *chaos) churn() {
	c.faults["churn"]++
	if len(c.passing) > 0 && c.Rand.IntN(2) == 0 {
		c.Part(c.passing[0][0].Host, c.passing[0][1].Host)
		c.passing = c.passing[1:]
		return
	}
	a, b := c.anyHonest(), c.anyHonest()
	if !slices.Contains(a.Peers(), b.Host) {
		c.join(a, b)
		c.passing = append(c.passing, [2]*node{a, b})
	}
}

// backlog has one replica import thousands of operations by thousands of members, as if it
// had been among them for a while. Each descends from some of those just before it.
func (c *chaos) backlog() {
	c.faults["backlog"]++
	var authors []ledgertest.Author
	for _, a := range c.absent[:2000] {
		authors = append(authors, *a)
	}
	c.absent = c.absent[len(authors):]
	ops := []op.Verified{c.base[len(c.base)-1]}
	for range 3000 + c.Rand.IntN(9000) {
		var parents []op.Verified
		for range c.Rand.IntN(8) {
			parents = append(parents, ops[len(ops)-1-c.Rand.IntN(min(len(ops), 50))])
		}
		v := authors[c.Rand.IntN(len(authors))].Next(c.rows(), parents...)
		ops = append(ops, v)
		c.heavyBytes += len(v.Op().Rest())
	}
	pick(c.world, c.core).importOps(ops)
}
