package local

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
)

// A fault is something that goes wrong for a while.
type fault struct {
	name  string
	takes reach
	needs func(*run) error
	// inject begins the fault, and returns what ends it.
	inject func(*injection) (undo func() error, err error)
}

// reach is what a fault has to itself while it lasts.
type reach int

const (
	oneReplica reach = iota
	oneSmallDisk
	oneImage
	allReplicas
	theNetwork
)

// An injection is one fault at one victim.
type injection struct {
	*run
	*agent.Agent
	ctx  context.Context
	rng  *rand.Rand
	disk *disk
	note string
}

var faults = []fault{
	{"kill", oneReplica, nil, func(s *injection) (func() error, error) {
		s.Crash()
		return s.restart, nil
	}},
	{"stop", oneReplica, nil, func(s *injection) (func() error, error) {
		s.Shutdown()
		return s.restart, nil
	}},
	{record.Pause, oneReplica, nil, func(s *injection) (func() error, error) {
		return func() error { return s.Process().SignalByName("CONT") }, s.Process().SignalByName("STOP")
	}},
	{"partition", theNetwork, nil, func(s *injection) (func() error, error) { return s.partition(false) }},
	{"one-way partition", theNetwork, nil, func(s *injection) (func() error, error) { return s.partition(true) }},
	{"slow network", theNetwork, nil, func(s *injection) (func() error, error) {
		if s.Discovery {
			s.note = fmt.Sprint("by losing ", congestedLoss, "% of packets")
			return s.healLAN, s.lan.filter(nil, congestedLoss)
		}
		s.net.slow(200 * time.Millisecond)
		return func() error {
			s.net.slow(-200 * time.Millisecond)
			return nil
		}, nil
	}},
	{record.DiskFull, oneSmallDisk, (*run).canMount, func(s *injection) (func() error, error) {
		wait(s.ctx, agent.Convergence, s.Serving)
		return s.disk.makeRoom, s.disk.fill()
	}},
	{"slow disk", oneReplica, (*run).canTrace, func(s *injection) (func() error, error) {
		undo, err := traceFsync(s.Process().Pid, "delay_enter=400000")
		return func() error { return s.crashUnder(undo, s.rng.IntN(2) == 0) }, err
	}},
	{record.FailingSync, oneReplica, (*run).canTrace, func(s *injection) (func() error, error) {
		undo, err := traceFsync(s.Process().Pid, "error=EIO")
		time.Sleep(50 * time.Millisecond) // for a call that had begun
		return func() error { return s.crashUnder(undo, true) }, err
	}},
	{"kill all", allReplicas, nil, func(s *injection) (func() error, error) {
		s.all(func(a *agent.Agent) { a.Crash() })
		return s.restartAll, nil
	}},
	{"damaged tables", oneReplica, nil, (*injection).damageTables},
	{"damaged log", oneReplica, nil, (*injection).damageLog},
	{record.OldDisk, oneReplica, nil, func(s *injection) (func() error, error) {
		return s.replaceDisk(replica.Folder{Dir: s.disk.backup}.CopyTo)
	}},
	{record.EmptyDisk, oneReplica, nil, func(s *injection) (func() error, error) {
		return s.replaceDisk(func(string) error { return s.WriteKey() })
	}},
	{"torn writes", oneReplica, (*run).canTrace, (*injection).tearWrites},
	{"power cut", oneImage, (*run).canCutPower, (*injection).cutPower},
	{"damaged journal", oneReplica, nil, (*injection).damageJournal},
	{record.Starved, oneReplica, nil, (*injection).starve},
}

// FaultNames lists the kinds of fault.
func FaultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

// starve lets the replica run for about a tenth of the time, so that it falls behind without losing its links.
func (s *injection) starve() (undo func() error, err error) {
	const turn = 20 * time.Millisecond
	process := s.Process()
	hungry, feed := context.WithCancel(s.ctx)
	fed := make(chan error, 1)
	go func() {
		var err error
		for ; err == nil && hungry.Err() == nil; time.Sleep(turn) {
			err = process.SignalByName("STOP")
			time.Sleep(10 * turn)
			err = errors.Join(err, process.SignalByName("CONT"))
		}
		fed <- err
	}()
	return func() error {
		feed()
		return <-fed
	}, nil
}

func (s *injection) restart() error { return s.Start(s.ctx) }

// restartAll starts the replicas together, over links that are slow enough for their dials to cross.
func (s *injection) restartAll() error {
	s.net.slow(50 * time.Millisecond)
	defer s.net.slow(-50 * time.Millisecond)
	err := s.each(func(a *agent.Agent) error { return a.Start(s.ctx) })
	pause(s.ctx, time.Second)
	return err
}

// halt stops the replica, cleanly or not, since the two leave different files.
func (s *injection) halt() {
	if s.rng.IntN(2) == 0 {
		s.Shutdown()
	} else {
		s.Crash()
	}
}

// crashUnder ends a meddling with the disk, if need be with a crash.
func (s *injection) crashUnder(undo func(), crash bool) error {
	if !crash {
		undo()
		return nil
	}
	s.Crash()
	undo()
	return s.restart()
}

func (s *injection) partition(oneWay bool) (undo func() error, err error) {
	side := s.rng.Perm(s.Replicas)[:1+s.rng.IntN(s.Replicas-1)]
	s.note = fmt.Sprint("from ", side)
	blocked := func(from, to int) bool {
		return slices.Contains(side, from) != slices.Contains(side, to) && (!oneWay || slices.Contains(side, from))
	}
	if s.Discovery {
		return s.healLAN, s.lan.filter(blocked, usualLoss)
	}
	s.net.change(func() { s.net.blocked = blocked })
	return func() error {
		s.net.heal(s.rng.IntN(2) == 0)
		return nil
	}, nil
}

func (s *injection) healLAN() error { return s.lan.filter(nil, usualLoss) }

func (s *injection) replaceDisk(fill func(dir string) error) (func() error, error) {
	s.LoseDisk()
	if err := errors.Join(os.RemoveAll(s.disk.folder), fill(s.disk.folder)); err != nil {
		return nil, err
	}
	// It comes back while the round's other faults are still in force, or after them.
	if s.rng.IntN(2) == 0 {
		return nil, s.restart()
	}
	return s.restart, nil
}

// damageTables spoils or removes a file that the replica can rebuild from its log. Nothing may be lost.
func (s *injection) damageTables() (undo func() error, err error) {
	s.halt()
	indexes, _ := filepath.Glob(filepath.Join(s.disk.folder, "ops.*"))
	indexes = slices.DeleteFunc(indexes, func(path string) bool {
		info, err := os.Stat(path)
		return err != nil || info.Size() == 0 || filepath.Base(path) == "ops.log"
	})
	path := filepath.Join(s.disk.folder, "tables.db")
	pick := s.rng.IntN(1000)
	if _, err := os.Stat(path); (s.rng.IntN(3) == 0 || err != nil) && len(indexes) > 0 {
		path = indexes[pick%len(indexes)]
	}
	if s.rng.IntN(4) == 0 {
		s.note = "removed " + filepath.Base(path)
		os.Remove(path)
	} else if s.note, err = damage(path, s.rng); err != nil {
		return nil, err
	}
	return s.repair, s.restart()
}

// cutPower kills the replica, and takes from its disk all that was not fsynced.
func (s *injection) cutPower() (undo func() error, err error) {
	if err := s.disk.flush(); err != nil {
		return nil, err
	}
	wait(s.ctx, s.Hold, s.Serving)
	pause(s.ctx, time.Duration(s.rng.Float64()*2*float64(s.Hold)))
	s.Stop()
	logSize := func() int64 {
		data, _ := os.ReadFile(filepath.Join(s.disk.folder, "ops.log"))
		return int64(len(bytes.TrimRight(data, "\x00")))
	}
	before := logSize()
	if err := s.disk.cutPower(); err != nil {
		return nil, err
	}
	s.note = fmt.Sprint("took ", before-logSize(), " bytes from ops.log")
	s.Crash()
	return s.restart, nil
}

// damageJournal spoils or removes one of two copies of the folder's own facts. Nothing may be lost, not even a request's id.
func (s *injection) damageJournal() (undo func() error, err error) {
	s.halt()
	names := []string{"journal.facts", "journal.facts.copy", "journal.times", "journal.times.copy"}
	path := filepath.Join(s.disk.folder, names[s.rng.IntN(len(names))])
	if s.rng.IntN(4) == 0 {
		s.note = "removed " + filepath.Base(path)
		os.Remove(path)
	} else if s.note, err = damage(path, s.rng); err != nil {
		return nil, err
	}
	return s.repair, s.restart()
}

func (s *injection) damageLog() (undo func() error, err error) {
	s.halt()
	s.NewEpoch(true)
	if s.note, err = damage(filepath.Join(s.disk.folder, "ops.log"), s.rng); err != nil {
		return nil, err
	}
	return func() error {
		defer s.NewEpoch(false)
		return s.repair()
	}, s.restart()
}

// repair has the replica look for the damage, unless it has found it, and waits until it is whole.
func (s *injection) repair() error {
	ctx, cancel := context.WithTimeout(s.ctx, 2*agent.Convergence)
	defer cancel()
	for err := s.Verify(ctx); err != nil && s.ctx.Err() == nil; err = s.Verify(ctx) {
		pause(ctx, 100*time.Millisecond)
		if ctx.Err() != nil {
			s.Record.Add(record.Event{Kind: record.Died, Detail: "it was not repaired within 60 s: " + err.Error()})
			return errGone
		}
	}
	return nil
}

func (r *run) canMount() error {
	if !r.disks[1].own {
		return errors.New("mounting a small file system needs root")
	}
	return nil
}

func (r *run) canCutPower() error {
	if !r.disks[0].own {
		return errors.New("mounting an image needs root, mkfs.ext4 and a loop device")
	}
	return nil
}

func (r *run) canTrace() error {
	undo, err := traceFsync(r.agents[0].Process().Pid, "delay_enter=1")
	if err == nil {
		undo()
	}
	return err
}

func (r *run) possibleFaults() (possible []fault, err error) {
	for _, name := range r.Faults {
		if !slices.Contains(FaultNames(), name) {
			return nil, fmt.Errorf("no fault is called %q; there are %q", name, FaultNames())
		}
	}
	for _, f := range faults {
		if r.Faults != nil && !slices.Contains(r.Faults, f.name) {
			continue
		}
		if f.needs != nil {
			if err := f.needs(r); err != nil {
				r.logf("NOT TESTED: %s: %v", f.name, err)
				continue
			}
		}
		possible = append(possible, f)
	}
	return possible, nil
}
