package values

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/values/erasure"
)

const (
	// peersGap is the pause between two looks at who is linked, and at what each may read.
	peersGap = 500 * time.Millisecond
	// After a review, the next of its kind waits restFactor times as long as that took, and at least leastRest.
	restFactor = 20
	leastRest  = 100 * time.Millisecond
	// A sweep is a thorough review, which may erase. There are at least so many in one wait, and one each sweepGap if they are cheap.
	sweepsInWait = 10
	sweepGap     = time.Minute
	// While values are coming, a census is due this often, so that the transfer of a deleted row's value stops.
	pullingCensusGap = 2 * time.Second
	// saveGap bounds the running time that a crash takes back.
	saveGap = 10 * time.Minute
)

// Run fetches, serves and erases values until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() {
		for k.reviewPeers(ctx, &running); sleep(ctx, peersGap); {
			k.reviewPeers(ctx, &running)
		}
	})
	sweep := time.NewTimer(min(time.Second, k.EraseAfter/sweepsInWait)) // A short command is over by then.
	for ctx.Err() == nil {
		isSweep := false
		select {
		case <-ctx.Done():
			continue
		case <-k.nudged:
		case <-sweep.C:
			isSweep = true
		}
		began := time.Now()
		if err := k.review(ctx, isSweep); err != nil && ctx.Err() == nil {
			k.logger.Warn("cannot review the values; will try again", "error", err)
		}
		rest := restFactor * time.Since(began)
		if isSweep {
			// Sweeps come sooner after a start, since a phone may run for only a few seconds.
			sweep.Reset(min(k.EraseAfter/sweepsInWait, max(sweepGap, restFactor*rest), time.Since(k.started)+rest+time.Second))
		} else {
			sleep(ctx, min(max(leastRest, rest), sweepGap))
		}
	}
	running.Wait()
	k.reviewing.Lock()
	defer k.reviewing.Unlock()
	_ = k.saveCountdown() // What is lost only delays an erasure.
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

// review takes a census, and acts on it.
func (k *Keeper) review(ctx context.Context, isSweep bool) error {
	k.reviewing.Lock()
	defer k.reviewing.Unlock()
	// A group's standing is read before the census as well as after, so that it holds for the census.
	standings := map[string]Standing{}
	if isSweep {
		k.isSweeping.Store(true)
		defer k.isSweeping.Store(false)
		for _, e := range k.vault.Entries() {
			if _, isKnown := standings[e.Group]; !isKnown {
				standings[e.Group] = k.host.Standing(e.Group)
			}
		}
	}
	depth := Additions
	if isSweep {
		depth = Conflicts
	} else if k.isPulling.Load() && time.Since(k.countedAt) > pullingCensusGap {
		depth = Removals
	}
	began := time.Now()
	named, err := k.host.Census(ctx, depth)
	if err != nil {
		return err
	} else if named != nil {
		k.countedAt = time.Now()
		k.isPulling.Store(false)
		if !isSweep {
			k.isCensusSlow.Store(time.Since(began) > leastRest)
		}
	}
	for group, before := range standings {
		standings[group] = min(before, k.host.Standing(group))
	}
	if named == nil && !isSweep {
		return nil
	}

	k.mu.Lock()
	if named != nil {
		k.named = named
		k.plan()
	}
	unnamed := map[value.Handle]bool{}
	held := k.vault.Entries()
	for h, e := range held {
		if n, isNamed := k.named[h]; !isNamed {
			unnamed[h] = isSweep && (standings[e.Group] >= Whole || standings[e.Group] == Left && k.disowned[h])
		} else if e.Author == (op.Key{}) && e.IsWhole {
			_ = k.vault.Relabel(h, n.label()) // This mends a damaged label.
		}
	}
	now := k.now()
	hasChanged := k.countdown.Update(now, k.EraseAfter, unnamed)
	due := k.countdown.Due(now, k.EraseAfter, unnamed, func(h value.Handle) bool { return standings[held[h].Group] == Synced })
	if len(due) > 0 {
		err = k.remove(due...)
		k.plan()
	}
	isWaiting := len(k.countdown.Cohorts) > 0
	k.mu.Unlock()

	if len(due) > 0 {
		k.logger.Info("erased values that no row names", "count", len(due))
		k.host.Changed()
	}
	for _, s := range *k.sessions.Load() {
		if isSweep {
			s.remind(isWaiting)
		}
	}
	if hasChanged || time.Since(k.savedAt) > min(saveGap, k.EraseAfter/sweepsInWait) {
		err = errors.Join(err, k.saveCountdown())
	}
	return err
}

func (k *Keeper) now() erasure.Moment {
	return erasure.Moment{Running: k.ranBefore + time.Since(k.started), CalendarMs: time.Now().UnixMilli()}
}

// countdownFile has a SHA-256, and then the JSON of a savedCountdown.
const countdownFile = "erasure"

type savedCountdown struct {
	Settings  Settings
	Running   time.Duration
	Countdown erasure.Countdown
}

// loadCountdown starts every wait afresh if the file is missing or damaged.
func (k *Keeper) loadCountdown() {
	var saved savedCountdown
	b, _ := disk.ReadFile(k.folder, countdownFile)
	if len(b) > sha256.Size && sha256.Sum256(b[sha256.Size:]) == [sha256.Size]byte(b) && json.Unmarshal(b[sha256.Size:], &saved) == nil {
		k.ranBefore, k.countdown = saved.Running, saved.Countdown
	}
	k.EraseAfter = cmp.Or(k.EraseAfter, saved.Settings.EraseAfter, defaultEraseAfter)
	k.QuotaBytes = cmp.Or(k.QuotaBytes, saved.Settings.QuotaBytes, defaultQuota)
	k.CacheBytes = cmp.Or(k.CacheBytes, saved.Settings.CacheBytes)
}

// saveCountdown leaves the save due if it fails. The caller holds k.reviewing.
func (k *Keeper) saveCountdown() error {
	k.savedAt = time.Time{}
	k.mu.Lock()
	text, err := json.Marshal(savedCountdown{k.Settings, k.now().Running, k.countdown})
	k.mu.Unlock()
	if sum := sha256.Sum256(text); err == nil {
		err = disk.WriteFile(k.folder, countdownFile, append(sum[:], text...))
	}
	if err != nil {
		return fmt.Errorf("saving which values wait to be erased: %w", err)
	}
	k.savedAt = time.Now()
	return nil
}
