package local

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/record"
)

// errGone ends the faults, because a replica will not come back. The record says why.
var errGone = errors.New("a replica is gone")

// injectFaults injects each fault alone, and then mixtures of them until the time is up.
func (r *run) injectFaults(ctx context.Context, faults []fault) error {
	end := time.Now().Add(r.Duration)
	if r.Mutation != nil && r.Mutation.act != nil {
		pause(ctx, r.Hold)
		if err := r.Mutation.act(ctx, r); err != nil {
			return err
		}
	}
	var err error
	if r.Released == "" { // Otherwise the first old disks are those of the released build.
		err = r.backUp(ctx)
	}
	for i := 0; err == nil && ctx.Err() == nil && len(faults) > 0; i++ {
		mixed := i >= len(faults)
		if mixed && !time.Now().Before(end) {
			break
		}
		mix := []fault{faults[i%len(faults)]}
		if mixed {
			mix = r.addToMix(mix, faults)
		}
		err = r.round(ctx, mix, mixed)
		if err == nil {
			err = r.each(func(a *agent.Agent) error { return r.renewKeyIfForked(ctx, a) })
		}
		if err == nil && i%10 == 9 {
			r.quiesce(ctx, "")
			err = r.backUp(ctx)
		}
	}
	if err != nil && r.someoneDied() {
		r.logf("no more faults: %v", err)
		return nil
	}
	if err == nil {
		pause(ctx, time.Until(end))
	}
	return err
}

// largestMix is how many faults may come together.
const largestMix = 4

// addToMix adds one fault, and then each further one with even odds.
func (r *run) addToMix(mix, faults []fault) []fault {
	for {
		mix = append(mix, faults[r.rng.IntN(len(faults))])
		if len(mix) == largestMix || r.rng.IntN(2) != 0 {
			return mix
		}
	}
}

func (r *run) someoneDied() bool {
	return slices.ContainsFunc(r.agents, func(a *agent.Agent) bool {
		events, _ := record.Load(a.Out)
		return slices.ContainsFunc(events, func(e record.Event) bool { return e.Kind == record.Died })
	})
}

// backUp copies each folder, with its replica stopped, to be the old disk later.
func (r *run) backUp(ctx context.Context) error {
	if r.Faults != nil && !slices.Contains(r.Faults, record.OldDisk) {
		return nil
	}
	r.logf("backups")
	for _, a := range r.agents {
		if err := r.backUpOne(ctx, a); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) backUpOne(ctx context.Context, a *agent.Agent) error {
	a.Crash()
	a.Record.Add(record.Event{Kind: record.Fault, Name: "kill"})
	backup := r.disks[a.Index].backup
	a.NoteBackup(r.agents)
	return errors.Join(os.RemoveAll(backup), a.Folder.CopyTo(backup), a.Start(ctx))
}

// round injects some faults together, each at its own victim, and then ends them all.
func (r *run) round(ctx context.Context, mix []fault, mayLast bool) error {
	hold := time.Duration((0.3 + 1.4*r.rng.Float64()) * float64(r.Hold))
	if mayLast && r.rng.IntN(6) == 0 {
		hold += 10 * time.Second // beyond the replicas' own timeouts
	}
	if slices.ContainsFunc(mix, func(f fault) bool { return f.takes == allReplicas }) {
		r.quiesce(ctx, "")
	}
	var begun, ended sync.WaitGroup
	over := make(chan struct{})
	errs := make([]error, len(mix))
	claims := claims{free: r.rng.Perm(r.Replicas)}
	for i, f := range mix {
		victim, ok := claims.claim(f.takes)
		s := &injection{run: r, Agent: r.agents[victim], ctx: ctx, disk: r.disks[victim], rng: rand.New(rand.NewPCG(r.rng.Uint64(), 0))}
		if ok {
			begun.Add(1)
			ended.Go(func() { errs[i] = s.inject(f, begun.Done, over) })
		}
	}
	begun.Wait()
	pause(ctx, hold)
	close(over)
	ended.Wait()
	pause(ctx, time.Duration(r.rng.Float64()*float64(r.Hold)))
	return errors.Join(errs...)
}

func (s *injection) inject(f fault, begun func(), over <-chan struct{}) error {
	undo, err := f.inject(s)
	event := record.Event{Kind: record.Fault, Name: f.name, Begin: s.Record.Now(), Detail: s.note}
	begun()
	if f.takes != allReplicas && f.takes != theNetwork {
		s.note = fmt.Sprint("at replica ", s.Index, " ", s.note)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", f.name, s.note, err)
	}
	s.logf("%s %s", f.name, s.note)
	<-over
	s.Record.Add(event)
	if undo == nil {
		return nil
	}
	return undo()
}

// claims keeps the faults of one round off each other's victims.
type claims struct {
	free            []int
	network, struck bool
}

func (c *claims) claim(r reach) (victim int, ok bool) {
	switch r {
	case theNetwork:
		ok = !c.network
		c.network = true
	case allReplicas:
		ok = !c.struck
		if ok {
			c.free = nil
			c.struck = true
		}
	default:
		// One replica is spared, so that the database always has a good copy.
		i := slices.IndexFunc(c.free, func(i int) bool { return r == oneReplica || isSmall(i) == (r == oneSmallDisk) })
		ok = i >= 0 && len(c.free) > 1
		if ok {
			victim = c.free[i]
			c.free = slices.Delete(c.free, i, i+1)
			c.struck = true
		}
	}
	return victim, ok
}
