package values

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/vault"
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
	due := time.NewTimer(min(time.Second, k.EraseAfter/sweepsInWait)) // A short command is over by then.
	for {
		select {
		case <-ctx.Done():
			k.sweeping.Lock()
			defer k.sweeping.Unlock()
			_ = k.saveCountdown() // What is lost only delays an erasure.
			return
		case <-k.rejudged:
		case <-due.C:
		}
		began := time.Now()
		if _, err := k.sweep(ctx); err != nil && ctx.Err() == nil {
			k.logger.Warn("cannot review the values; will try again", "error", err)
		}
		rest := min(restFactor*time.Since(began), k.EraseAfter/sweepsInWait)
		// Sweeps come sooner after a start, since a phone may run for only a few seconds.
		due.Reset(min(k.EraseAfter/sweepsInWait, max(sweepGap, restFactor*rest), time.Since(k.started)+rest+time.Second))
		sleep(ctx, rest)
	}
}

// SweepOnce begins the waits that are new, hears a peer's running time, and erases what is due. Later calls do nothing.
// It is for the end of a sync, since a device that runs only for that long would never reach a sweep.
func (k *Keeper) SweepOnce(ctx context.Context) {
	if k.hasSweptOnce.Swap(true) {
		return
	}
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

// remindPeers has each session make its offers again, and may have it ask for its peer's running time.
func (k *Keeper) remindPeers(asksTime bool) {
	for _, s := range *k.sessions.Load() {
		s.remind(asksTime)
	}
}

// sweep looks for every value in the rows, and erases those that have been unnamed for long enough. It reports whether any value has a wait.
func (k *Keeper) sweep(ctx context.Context) (isWaiting bool, err error) {
	k.sweeping.Lock()
	defer k.sweeping.Unlock()
	// A group's standing is read before the census as well as after, so that it holds for the census.
	held, standings := k.vault.Entries(), map[string]Standing{}
	for _, e := range held {
		if _, isKnown := standings[e.Group]; !isKnown {
			standings[e.Group] = k.host.Standing(e.Group)
		}
	}
	if err := k.ReviewAll(ctx); err != nil {
		return false, err
	}
	for group, before := range standings {
		standings[group] = min(before, k.host.Standing(group))
	}
	due, hasChanged, isWaiting := k.countDown(held, standings)
	err = k.erase(ctx, due)
	k.remindPeers(isWaiting)
	if hasChanged || time.Since(k.savedAt) > min(saveGap, k.EraseAfter/sweepsInWait) {
		err = errors.Join(err, k.saveCountdown())
	}
	return isWaiting, err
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

// countDown begins and ends the waits of the held values, and lists those that are due to be erased.
func (k *Keeper) countDown(held map[value.Handle]vault.Entry, standings map[string]Standing) (due []value.Handle, hasChanged, isWaiting bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.leftBehind = nil
	unnamed := map[value.Handle]bool{}
	for h, e := range held {
		switch n, isNamed := k.named[h]; {
		case isNamed && e.Author == (op.Key{}) && e.IsWhole:
			_ = k.vault.Relabel(h, k.labelOf(h, n)) // This mends a damaged label.
		case isNamed:
		case hasLostGroup(h, e): // It may be a last copy, in a group whose rows are not here.
		case standings[e.Group] != Left:
			unnamed[h] = standings[e.Group] >= Whole
		case e.Author == k.self: // Only the device's own rows can condemn its own value, since a peer can lie.
			k.leftBehind = append(k.leftBehind, h)
		default:
			k.leftBehind = append(k.leftBehind, h)
			unnamed[h] = k.disowned[h] || !e.IsWhole // Nobody can be handed a part.
		}
	}
	now := k.now()
	hasChanged = k.countdown.Update(now, k.EraseAfter, unnamed) || k.hasEndedWait
	k.hasEndedWait = false
	due = k.countdown.Due(now, k.EraseAfter, unnamed, func(h value.Handle) bool {
		standing := standings[held[h].Group]
		return standing == Synced || standing == Left
	})
	return due, hasChanged, len(k.countdown.Cohorts) > 0
}

// hasLostGroup reports whether a whole value's label is damaged, so that its group is unknown.
func hasLostGroup(h value.Handle, e vault.Entry) bool { return e.IsWhole && !h.IsOf(e.Group) }

// erase deletes some values, unless a row has come to name them during the sweep. It then gives out the quotas afresh.
func (k *Keeper) erase(ctx context.Context, due []value.Handle) error {
	census, err := k.review(ctx, due...)
	if err != nil {
		return err
	}
	due = slices.DeleteFunc(due, func(h value.Handle) bool {
		_, isNamed := census.Named[h]
		return isNamed
	})
	k.mu.Lock()
	err = k.remove(due...)
	k.recount()
	k.mu.Unlock()
	if len(due) > 0 {
		k.logger.Info("erased values that no row names", "count", len(due))
		k.host.Changed()
	}
	return err
}

func (k *Keeper) now() erasure.Moment {
	return erasure.Moment{Running: k.ranBefore + time.Since(k.started), CalendarMs: time.Now().UnixMilli(), Uptime: k.uptime()}
}

// countdownFile has a SHA-256, and then the JSON of a savedCountdown.
const countdownFile = "erasure"

type savedCountdown struct {
	Settings  Settings
	Running   time.Duration
	Countdown erasure.Countdown
}

// loadCountdown starts every wait afresh if the file is missing or damaged. It saves new settings at once, so that a crash cannot undo them.
func (k *Keeper) loadCountdown() {
	var saved savedCountdown
	b, _ := disk.ReadFile(k.folder, countdownFile)
	if len(b) > sha256.Size && sha256.Sum256(b[sha256.Size:]) == [sha256.Size]byte(b) && json.Unmarshal(b[sha256.Size:], &saved) == nil {
		k.ranBefore, k.countdown = saved.Running, saved.Countdown
	}
	k.EraseAfter = cmp.Or(k.EraseAfter, saved.Settings.EraseAfter, defaultEraseAfter)
	k.QuotaBytes = cmp.Or(k.QuotaBytes, saved.Settings.QuotaBytes, defaultQuota)
	k.CacheBytes = cmp.Or(k.CacheBytes, saved.Settings.CacheBytes)
	if k.Settings != saved.Settings {
		_ = k.saveCountdown() // If that fails, the first sweep tries again.
	}
}

// saveCountdown leaves the save due if it fails.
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
