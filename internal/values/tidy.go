package values

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
)

// This file looks after the files that no transfer will come to: copies that a read has failed on, labels that lack their group, and useless parts.

// tidyFiles is the first step of a sweep.
func (k *Keeper) tidyFiles() {
	k.reviewClearance()
	for h, e := range k.vault.Entries() {
		switch {
		case e.IsDamaged:
			k.reread(h)
		case e.IsWhole && hasLostGroup(h, e) && e.Author != op.Key{}:
			k.findGroup(h)
		case !e.IsWhole && !k.isCleared(h):
			k.dropPart(h)
		}
	}
}

// reread makes a damaged copy whole again if its file is sound after all. No peer may have the value, and the device may not seek it.
func (k *Keeper) reread(h value.Handle) {
	if e, _ := k.vault.Entry(h); !e.IsDamaged {
		return
	}
	k.mu.Lock()
	e, _ := k.vault.Entry(h)
	w := k.wants[h]
	if !e.IsDamaged || e.IsCached || !isSound(h, e.Label) || w != nil && w.isClaimed {
		k.mu.Unlock()
		return
	}
	if w == nil {
		w = k.addWant(h, e.Label)
	}
	w.isClaimed = true
	k.mu.Unlock()
	_ = k.store(h, e.Label) // The copy stays damaged if this fails.
	k.release(w)
}

// findGroup mends the label of a value that was imported before the replica had heard of the value's group.
func (k *Keeper) findGroup(h value.Handle) {
	group, isKnown := k.host.GroupOf(h)
	k.mu.Lock()
	defer k.mu.Unlock()
	if e, _ := k.vault.Entry(h); isKnown && e.IsWhole {
		e.Group = group
		_ = k.vault.Relabel(h, e.Label) // The next start tries again.
	}
}

// dropPart deletes what has come of a value that the device may no longer fetch.
func (k *Keeper) dropPart(h value.Handle) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if e, _ := k.vault.Entry(h); e.WasWhole() || k.wants[h] != nil {
		return
	}
	if err := k.remove(h); err != nil {
		k.logger.Warn("cannot delete a part of a value", "error", err)
	}
	k.recount()
}
