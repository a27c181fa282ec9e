package values

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/values/erasure"
)

const (
	// There are at least sweepsInWait sweeps in one wait for an erasure, and one each sweepGap if they are cheap.
	sweepsInWait = 10
	sweepGap     = time.Minute
	// A sweep reviews so many values at a time, so that it holds up no other review for long.
	sweptAtOnce = 4096
	// saveGap bounds the running time that a crash takes back.
	saveGap = 10 * time.Minute
	// timePatience is how long SweepOnce waits for a peer's running time.
	timePatience = 2 * time.Second
)

func (k *Keeper) keepSweeping(ctx context.Context) {
	due := time.NewTimer(min(time.Second, k.wait()/sweepsInWait)) // A short command is over by then.
	for {
		select {
		case <-ctx.Done():
			k.sweeping.Lock()
			defer k.sweeping.Unlock()
			_ = k.save() // What is lost only delays an erasure.
			return
		case <-k.sweepDue:
		case <-due.C:
		}
		began := time.Now()
		if _, err := k.sweep(ctx); err != nil && ctx.Err() == nil {
			k.logger.Warn("cannot review the values; will try again", "error", err)
		}
		// Sweeps come sooner after a start, since a phone may run for only a few seconds.
		rest := min(restFactor*time.Since(began), k.wait()/sweepsInWait, began.Sub(k.started))
		due.Reset(min(k.wait()/sweepsInWait, max(sweepGap, restFactor*rest), time.Since(k.started)+rest+time.Second))
		sleep(ctx, rest)
	}
}

// SweepOnce begins the waits that are new, hears a peer's running time, and erases what is due. Later calls do nothing.
// It is for the end of a sync, since a device that runs only for that long would never reach a sweep.
func (k *Keeper) SweepOnce(ctx context.Context) {
	if k.hasSweptOnce.Swap(true) {
		return
	}
	k.awaitRevisit(ctx)
	isWaiting, err := k.sweep(ctx)
	if isWaiting {
		heard := k.timesHeard.Load()
		k.remindPeers(true)
		for asked := time.Now(); k.timesHeard.Load() == heard && time.Since(asked) < timePatience && sleep(ctx, leastRest); {
		}
		_, err = k.sweep(ctx)
	}
	if err != nil && ctx.Err() == nil {
		k.logger.Warn("cannot review the values; will try again", "error", err)
	}
}

// remindPeers has each session resume its audit, and may have it ask for its peer's running time.
func (k *Keeper) remindPeers(asksTime bool) {
	for _, s := range *k.sessions.Load() {
		s.remind(asksTime)
	}
}

// sweep looks for every value in the rows, and erases those that have been unnamed for long enough. It reports whether any value has a wait.
func (k *Keeper) sweep(ctx context.Context) (isWaiting bool, err error) {
	consulted := k.consult(ctx) // This waits for the peers, so it comes before the lock.
	k.sweeping.Lock()
	defer k.sweeping.Unlock()
	k.tidyFiles()
	k.lapseWords()
	s, err := k.look(ctx)
	if err != nil {
		return false, err
	}
	s.consulted = consulted
	s.isSeenUnnamed, err = k.revisit(ctx, s)
	if ctx.Err() != nil { // Any other failure only ends the waits in left groups.
		return false, ctx.Err()
	}
	if err := k.endRejudgedWaits(ctx); err != nil {
		return false, err
	}
	unnamed, hasChanged := k.countDown(s)
	chosen, haveClaimsChanged := k.chooseErasures(s, unnamed)
	hasChanged = hasChanged || haveClaimsChanged || len(chosen) > 0
	isWaiting = len(unnamed) > len(chosen)
	err = errors.Join(err, k.erase(ctx, chosen, false))
	k.remindPeers(isWaiting)
	if isWaiting && len(*k.sessions.Load()) > 0 {
		hasChanged = k.askSite() || hasChanged
	}
	if hasChanged || time.Since(k.savedAt) > min(saveGap, k.EraseAfter/sweepsInWait) {
		err = errors.Join(err, k.save())
	}
	return isWaiting, err
}

// look takes a census of every value. It reads each group's standing before the census as well as after, so that the standing holds for the census.
func (k *Keeper) look(ctx context.Context) (sight, error) {
	s := sight{held: k.vault.Entries(), standings: map[string]Standing{}, isLevel: map[string]bool{}, claimants: map[string][]op.Key{}}
	for _, e := range s.held {
		if _, isKnown := s.standings[e.Group]; isKnown {
			continue
		}
		standing := k.host.Standing(e.Group)
		if standing == Left {
			s.claimants[e.Group] = k.host.Claimants(e.Group)
		}
		s.standings[e.Group], s.isLevel[e.Group] = standing, k.isLevel(e.Group, standing)
	}
	if err := k.ReviewAll(ctx); err != nil {
		return s, err
	}
	for group, before := range s.standings {
		after := k.host.Standing(group)
		s.standings[group] = min(before, after)
		// The link may have ended during the census, as a phone's does.
		s.isLevel[group] = s.isLevel[group] && (after == before || before == Synced && after == Whole)
	}
	return s, nil
}

func (k *Keeper) isLevel(group string, standing Standing) bool {
	return standing == Synced || standing == Left && k.host.IsLevelIn(group)
}

// sweepIfLevel calls for a sweep once the replica is synced in a group where an erasure waits for that. The link may last only seconds.
func (k *Keeper) sweepIfLevel() {
	unlevel := k.unlevel.Load()
	if unlevel == nil {
		return
	}
	sessions := slices.Collect(maps.Values(*k.sessions.Load()))
	for _, group := range *unlevel {
		hasReader := slices.ContainsFunc(sessions, func(s *session) bool { return s.peer.Load().mayRead(group) })
		if hasReader && k.isLevel(group, k.host.Standing(group)) && k.unlevel.CompareAndSwap(unlevel, nil) {
			signal(k.sweepDue)
			return
		}
	}
}

// endRejudgedWaits ends the wait of each value that may now be unnamed for another reason than at the last sweep.
func (k *Keeper) endRejudgedWaits(ctx context.Context) error {
	if err := k.reviewing.Acquire(ctx, 1); err != nil {
		return err
	}
	defer k.reviewing.Release(1)
	k.mu.Lock()
	since, waiting := k.judgedUpTo, k.countdown.List()
	k.mu.Unlock()
	rejudged, now, err := k.host.Rejudged(ctx, since, k.listByGroup(waiting))
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.judgedUpTo = now
	for _, h := range rejudged {
		k.hasEndedWait = k.countdown.End(h) || k.hasEndedWait
	}
	return nil
}

// listByGroup sorts some held values by the groups in their labels.
func (k *Keeper) listByGroup(handles []value.Handle) map[string][]value.Handle {
	byGroup := map[string][]value.Handle{}
	for _, h := range handles {
		e, _ := k.vault.Entry(h)
		byGroup[e.Group] = append(byGroup[e.Group], h)
	}
	return byGroup
}

// ReviewAll looks for every value in the rows, unless the rows are as at the last call.
func (k *Keeper) ReviewAll(ctx context.Context) error {
	census, err := k.review(ctx)
	if err != nil || census.Edition == k.sweptAt.Load() {
		return err
	}
	for some := range slices.Chunk(census.Mentioned, sweptAtOnce) {
		if _, err := k.review(ctx, some...); err != nil {
			return err
		}
	}
	k.sweptAt.Store(census.Edition)
	return nil
}

func (k *Keeper) now() erasure.Moment {
	return erasure.Moment{Running: k.ranBefore + time.Since(k.started), CalendarMs: time.Now().UnixMilli(), Uptime: k.uptime()}
}

func (k *Keeper) hearTime(peer op.Key, running time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.countdown.Hear(peer, running)
	k.timesHeard.Add(1)
}

// askSite has the waits take in the time of a browser's site, and reports whether there was an answer.
func (k *Keeper) askSite() bool {
	now := k.siteTime()
	if now.IsZero() {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.countdown.HearSite(now)
	return true
}
