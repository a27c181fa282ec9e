package stories

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// A folder is a disk, and what has really happened to it. A backup is a copy of both.
type folder struct {
	disk      *disktest.FS
	narrowing set
	truth     truth
}

type device struct {
	id int
	folder
	backup *folder
	room   atomic.Int32
	given  set // the devices whose addresses it is started with
	*run       // nil while the device is off
}

// These say what a disk can still save.
const (
	roomForAll = iota
	roomForFloor
	noRoom
)

// A run lasts from a start to a stop.
type run struct {
	node      *node.Node
	started   time.Time
	view      view // at the judge's last look
	diskCalls int  // likewise
	facts     runFacts

	// fuse counts the calls of the disk that are left before a crash, which leaves the wreck.
	fuse  atomic.Int32
	wreck atomic.Pointer[disktest.FS]
}

// A view is what a device's status shows.
type view struct {
	answers          bool
	reason           string
	held             set
	followed, synced set
	hashes           [partitions]op.ID
}

func (d *device) wants() set    { return granted[d.id] & d.narrowing }
func (d *device) isHub() bool   { return d.wants() == everything }
func (d *device) hasRoom() bool { return d.room.Load() == roomForAll }
func (d *device) isUp() bool    { return d.run != nil && d.wreck.Load() == nil }

// start begins a run with the switches of a configuration. The judge sees the folder before any peer does.
func (w *world) start(d *device, c node.Config) {
	r, port := &run{started: time.Now()}, w.network.newPort(d.id)
	r.facts.isAccepted, r.facts.knowsNoPeer = c.AcceptOldDisk, d.truth.hasLostPeers && d.given == 0
	isStanding := c.AcceptOldDisk && d.truth.wasAccepted
	w.watchDisk(d, r)
	c.Folder, c.Signer, c.DB, c.Carrier, c.Logger = d.disk, signers[d.id], w.beginning.db, port, slog.New(slog.DiscardHandler)
	if w.isNarrated {
		c.Logger = slog.New(slog.NewTextHandler(os.Stdout, nil)).With("device", deviceNames[d.id])
	}
	if d.narrowing != everything {
		c.Follow = groupsOf(d.narrowing)
	}
	for peer := range d.given.all() {
		c.Peers = append(c.Peers, addressOf(peer).String())
	}
	var err error
	if r.node, err = node.Start(c); err != nil {
		if w.narrate("the start fails: %v", err); d.hasRoom() {
			w.find(failsToStart, d, root)
		}
		return
	}
	if d.run = r; isStanding { // The options may count as left over, so the owner gives the words anew.
		words := coverage.Accepts
		if c.GiveUpLostWork {
			words |= coverage.GivesUp
		}
		_ = node.GoOn(context.Background(), r.node, words) // A full disk cannot save them.
	}
	w.noteLeft(d)
	w.observe()
	w.network.setPort(d.id, port)
}

// watchDisk has a device's disk refuse what it has no room for, and crash when the run's fuse ends.
func (w *world) watchDisk(d *device, r *run) {
	fs, dice := d.disk, rand.New(rand.NewPCG(w.dice.Uint64(), 0))
	fs.SetHook(func(c disktest.Call) error {
		if c.Kind != disktest.Read && r.fuse.Add(-1) == 0 {
			w.network.setPort(d.id, nil)
			r.wreck.Store(wreckOf(fs, dice))
		}
		if c.Kind == disktest.Write && d.room.Load() == noRoom {
			return disk.ErrFull
		}
		return nil
	})
}

// wreckOf is what a kill or a power cut leaves of a disk.
func wreckOf(fs *disktest.FS, dice *rand.Rand) *disktest.FS {
	if dice.IntN(3) == 0 {
		return fs.Kill()
	}
	return fs.Crash(dice)
}

// stop ends a device's run, if it has one. What the node does after a crash reaches no disk and no peer.
func (w *world) stop(d *device) {
	if d.run == nil {
		return
	}
	w.network.setPort(d.id, nil)
	d.fuse.Store(0)
	d.node.Close()
	if wreck := d.wreck.Load(); wreck != nil {
		d.disk = wreck
		d.setRoom(d.room.Load())
	} else {
		w.noteCleanStop(d)
	}
	d.run = nil
}

func (d *device) setRoom(room int32) {
	d.room.Store(room)
	if d.disk.SetLimit(0); room != roomForAll {
		d.disk.SetLimit(max(d.disk.Used(), 1))
	}
}

// look reads a device's status. As Open does, it restarts a node that has stopped to be repaired.
func (w *world) look(d *device) (v view) {
	s, err := d.node.Status()
	for errors.Is(err, node.ErrStopped) {
		d.node = must(d.node.Restart())
		s, err = d.node.Status()
	}
	must(0, err)
	v.answers, v.reason, v.followed = s.Ready, s.Reason, 1<<root
	var isKnown bool
	if v.held, isKnown = w.pastOf(s.Heads); !isKnown {
		w.inspect(d)
		v.held, _ = w.pastOf(s.Heads)
	}
	for _, part := range s.Partitions {
		p := root
		if part.Group != nil {
			p = slices.Index(partitionNames[:], *part.Group)
		}
		if v.followed, v.hashes[p] = v.followed|1<<p, part.StateHash; part.Synced {
			v.synced |= 1 << p
		}
	}
	return v
}

// nothing is holdings for which an export has everything, and yet is no backup that could be refused.
var nothing = apitype.Holdings{Heads: []op.ID{{1}}}

// inspect exports all that a device has, and adds that to the history. It returns what the file has, and calls whole.
func (w *world) inspect(d *device) (said testimony) {
	var file bytes.Buffer
	if d.node.Export(context.Background(), &file, nothing) != nil {
		return said
	}
	r := opfile.NewReader(&file)
	for o, err := r.Next(); err != io.EOF; o, err = r.Next() {
		w.add(must(o, err))
		said.has |= w.setOf(o.ID)
	}
	for _, part := range r.Head().Statement.Parts {
		if part.IsWhole && part.Follows {
			said.whole |= 1 << slices.Index(partitionNames[:], part.Partition)
		}
	}
	return said
}

// decay inverts a bit in the log of a device that is off. The journal first gives up its copies, or it would mend that.
func (d *device) decay(dice *rand.Rand) {
	const logFile = "ops.log"
	journal, log := must(local.Open(d.disk, local.Options{})), must(d.disk.Open(logFile))
	journal.Guard(log)
	end := journal.Extent().End
	must(0, errors.Join(journal.Flush(), journal.Close(), log.Close(), disktest.AgeJournal(d.disk)))
	const header = 64
	if end > header {
		d.disk.Flip(logFile, end-1-dice.Int64N(min(end-header, pick[int64](dice, 300, 1000, end))), dice.UintN(8))
	}
}

// remove deletes the files whose names meet a condition.
func (d *device) remove(meets func(name string) bool) {
	for _, name := range must(d.disk.List()) {
		if meets(name) {
			must(0, d.disk.Remove(name))
		}
	}
	must(0, d.disk.Sync())
}
