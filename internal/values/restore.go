package values

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/opfile"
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
	settings := k.sources.settings()
	k.EraseAfter, k.QuotaBytes = settings.EraseAfter, settings.QuotaBytes
	err := remember(k.folder, k.state())
	k.mu.Unlock()
	if err != nil {
		err = fmt.Errorf("saving the settings for values: %w", err)
	}
	signal(k.rejudged) // The next sweep may be due sooner.
	return errors.Join(err, k.eraseAgain(ctx, b))
}

func (s *Settings) raise(c opfile.Custody) {
	s.EraseAfter, s.QuotaBytes = max(s.EraseAfter, c.EraseAfter, time.Second), max(s.QuotaBytes, c.QuotaBytes)
}

// NotePredecessor remembers the settings in another key's backup that has filled the folder, since the owner may put that key in next.
func (k *Keeper) NotePredecessor(writer op.Key, c opfile.Custody) error {
	k.sweeping.Lock()
	defer k.sweeping.Unlock()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.sources.Predecessor != writer {
		k.sources.Predecessor, k.sources.Left = writer, Settings{}
	}
	k.sources.Left.raise(c)
	return remember(k.folder, k.state())
}

// wait is EraseAfter, for a caller that holds no lock.
func (k *Keeper) wait() time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.EraseAfter
}
