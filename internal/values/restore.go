package values

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/vault"
	"tidewatch.example/tidewatch/internal/values/erasure"
)

// A Backup is what this device has signed in one of its backups.
type Backup struct {
	opfile.Custody
	Erased []value.Handle
	// IsLatest says that the file has every operation that the device holds.
	IsLatest bool
}

// Restore takes back the settings and the erasures of the device's own backup. Call ReviewAll first.
//
// A setting that the owner has given this folder stays. Any other becomes the greatest that a restored backup has had, so the order of imports does not matter.
func (k *Keeper) Restore(ctx context.Context, b Backup) error {
	k.sweeping.Lock()
	defer k.sweeping.Unlock()
	k.mu.Lock()
	k.sources.Restored.raise(b.Custody)
	err := k.applySources()
	k.mu.Unlock()
	signal(k.sweepDue) // The next sweep may be due sooner.
	return errors.Join(err, k.eraseAgain(ctx, b))
}

// applySources puts changed sources in force, and saves them. The caller holds k.sweeping and k.mu.
func (k *Keeper) applySources() error {
	settings := k.sources.settings()
	k.EraseAfter, k.QuotaBytes = settings.EraseAfter, settings.QuotaBytes
	if err := remember(k.folder, k.state()); err != nil {
		return fmt.Errorf("saving the settings for values: %w", err)
	}
	return nil
}

// RestartWaits is for a folder that was copied, since its waits were measured by another machine's uptime.
// The copy may be an old backup, so its length of the wait counts only as restored. Given is this run's choice, or zero.
func (k *Keeper) RestartWaits(given time.Duration) {
	k.sweeping.Lock()
	defer k.sweeping.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	k.countdown = erasure.Countdown{}
	k.hasEndedWait = true
	k.sources.distrustWait(given)
	_ = k.applySources() // If that fails, the first sweep saves the settings.
}

// DoubtAboutWait says so if a backup's short wait is not in force, and is otherwise empty.
func (k *Keeper) DoubtAboutWait() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	restored := k.sources.Restored.EraseAfter
	if k.sources.Chosen.EraseAfter != 0 || restored == 0 || restored >= k.EraseAfter {
		return ""
	}
	return fmt.Sprintf("the backup's --erase-after of %v may have been raised since, so this folder waits %v until serve or sync is given that flag", restored, k.EraseAfter)
}

func (s *Settings) raise(c opfile.Custody) {
	s.EraseAfter, s.QuotaBytes = max(s.EraseAfter, c.EraseAfter, time.Second), max(s.QuotaBytes, c.QuotaBytes)
}

// NotePredecessor remembers the settings and the erasures in another key's backup that has filled the folder, since the owner may put that key in next.
func (k *Keeper) NotePredecessor(writer op.Key, b Backup) error {
	k.sweeping.Lock()
	defer k.sweeping.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.sources.Predecessor != writer {
		k.sources.Predecessor, k.sources.Left = writer, Settings{}
	}
	k.sources.Left.raise(b.Custody)
	left, err := vault.OpenErased(k.folder, writer)
	return errors.Join(err, left.Add(b.Erased), remember(k.folder, k.state()))
}

// inheritErasures takes over the list that NotePredecessor has left for this key, but for what is here again.
func (k *Keeper) inheritErasures() error {
	left, err := vault.OpenErased(k.folder, k.self)
	return errors.Join(err, k.erased.Add(slices.DeleteFunc(slices.Collect(left.All), k.vault.Has)))
}

// wait is EraseAfter, for a caller that holds no lock.
func (k *Keeper) wait() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.EraseAfter
}
