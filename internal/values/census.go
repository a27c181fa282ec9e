package values

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

const (
	// peersGap is the pause between two looks at who is linked, and at what each may read.
	peersGap = 500 * time.Millisecond
	// After a review or a sweep, the next waits restFactor times as long as that took. A review waits between leastRest and mostRest.
	restFactor          = 20
	leastRest, mostRest = 20 * time.Millisecond, 2 * time.Second
	// So long after a change, the rows are asked about the values that are on their way, so that a delete ends a transfer.
	movingGap = time.Second
)

// Run fetches, serves and erases values until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	defer k.helpers.Wait()
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { k.keepSweeping(ctx) })
	running.Go(func() { k.keepReviewing(ctx) })
	for k.reviewPeers(ctx, &running); sleep(ctx, peersGap); {
		k.reviewPeers(ctx, &running)
		k.sweepIfLevel()
	}
}

func (k *Keeper) keepReviewing(ctx context.Context) {
	var movingDue <-chan time.Time
	for {
		var asked []value.Handle
		select {
		case <-ctx.Done():
			return
		case <-k.nudged:
			if movingDue == nil {
				movingDue = time.After(movingGap)
			}
		case <-movingDue:
			asked, movingDue = k.listMoving(), nil
		}
		began := time.Now()
		if _, err := k.review(ctx, asked...); err != nil && ctx.Err() == nil {
			k.logger.Warn("cannot look for values in the rows; will try again", "error", err)
			sleep(ctx, mostRest)
			k.Nudge()
		}
		sleep(ctx, min(max(leastRest, restFactor*time.Since(began)), mostRest))
	}
}

// listMoving lists some of the values that have been coming since the last call, or that wait for a peer to take them.
func (k *Keeper) listMoving() []value.Handle {
	unshared := k.listUnshared(false)
	k.mu.Lock()
	defer k.mu.Unlock()
	defer clear(k.pulled)
	return slices.AppendSeq(unshared[:min(len(unshared), sweptAtOnce)], maps.Keys(k.pulled))
}

// sleep reports false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// review takes a census of some values and of the newly written ones, and seeks those that are named and missing.
func (k *Keeper) review(ctx context.Context, asked ...value.Handle) (Census, error) {
	if err := k.reviewing.Acquire(ctx, 1); err != nil {
		return Census{}, err
	}
	defer k.reviewing.Release(1)
	return k.takeCensus(ctx, asked...)
}

// findNaming fails with ErrUnnamed unless a row names a value. Its caller may have read a row that is newer than the last census.
func (k *Keeper) findNaming(ctx context.Context, h value.Handle) error {
	if _, isNamed := k.naming(h); isNamed {
		return nil
	}
	if err := k.reviewing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.reviewing.Release(1)
	// A census holds up saves, so those who wait for many new values share one.
	if _, isNamed := k.naming(h); isNamed {
		return nil
	}
	census, err := k.takeCensus(ctx, h)
	if _, isNamed := census.Named[h]; err == nil && !isNamed {
		return ErrUnnamed
	}
	return err
}

// takeCensus is review for a caller that holds k.reviewing.
func (k *Keeper) takeCensus(ctx context.Context, asked ...value.Handle) (Census, error) {
	census, err := k.host.Census(ctx, asked, k.naming)
	if census.IsRejudged {
		signal(k.sweepDue)
		for _, s := range *k.sessions.Load() {
			s.restartAudit()
		}
	}
	if err != nil {
		return census, err
	}
	k.reviewClearance()
	for _, s := range *k.sessions.Load() {
		s.currentPeer() // A request gives away its handle, so it must go by rights that are as new as the census.
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	maps.Copy(k.named, census.Named)
	maps.Copy(k.written, census.Written)
	counted := cmp.Or(k.countedUpTo, census.Position)
	k.countedUpTo = census.Position
	for _, h := range census.Covered {
		_, isNamed := census.Named[h]
		// A row may have come and gone since the last census.
		if (isNamed || census.LastWritten[h] > counted) && k.countdown.End(h) {
			k.hasEndedWait = true
		}
		if isNamed {
			if e, _ := k.vault.Entry(h); k.shared[h] && e.Keeper == (op.Key{}) {
				k.setKeeper(h, op.Key{}) // An earlier build did not note who had taken the value, and that device may be gone.
			}
			if err := k.erased.Strike(h); err != nil {
				k.logger.Warn("cannot save that a row names an erased value again", "error", err)
			}
			continue
		}
		if _, wasNamed := k.named[h]; wasNamed && k.shared[h] {
			k.forgetWords(h) // The peers may erase the value.
		}
		delete(k.named, h)
		if w := k.wants[h]; w != nil && !w.isClaimed && !w.isTaken() {
			k.endWant(w)
		}
	}
	k.seekMissing(census.Covered)
	return census, nil
}
