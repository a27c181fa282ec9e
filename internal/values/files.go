package values

import (
	"context"
	"errors"
	"fmt"
	"io"

	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// Export adds values to an export whose operations have been written. It adds those that are here,
// and that gives accepts. A value that no row names is described with a Written of zero.
func (k *Keeper) Export(ctx context.Context, to io.Writer, gives func(Naming) bool) error {
	if err := k.ReviewAll(ctx); err != nil {
		return err
	}
	out := opfile.ValueWriter{To: to}
	for h, e := range k.vault.Entries() {
		n, _ := k.naming(h)
		if !e.IsWhole || !gives(n) {
			continue
		}
		body, err := k.read(h, 0, h.BodyBytes())
		if err == nil {
			err = out.Write(h, body)
		}
		if err != nil && !errors.Is(err, vault.ErrAbsent) {
			return err
		}
	}
	return out.Close()
}

// Import stores a value from a file, and reports whether that was new. It fails with ErrUnnamed for a value that no row
// names, so an old backup brings nothing back that has been erased. The quotas hold too. Call ReviewAll before the first.
func (k *Keeper) Import(ctx context.Context, h value.Handle, body []byte) (isNew bool, err error) {
	w, err := k.demand(h)
	if w == nil {
		return false, err
	}
	defer k.endDemand(w)
	for {
		k.mu.Lock()
		hasEnded, isFree := k.wants[h] != w, !w.isClaimed
		if isFree && !hasEnded {
			w.isClaimed = true
		}
		k.mu.Unlock()
		if hasEnded {
			return false, nil
		} else if isFree {
			break
		} else if !sleep(ctx, leastRest) { // A peer is being asked.
			return false, ctx.Err()
		}
	}
	defer k.release(w)
	if err := k.store(h, w.label, body); err != nil {
		return false, fmt.Errorf("the value %s: %w", h, err)
	}
	return true, nil
}

// Verify reads every value. It lists those that are damaged, which are then fetched again, and the device's own that are missing.
func (k *Keeper) Verify(ctx context.Context) (checked int, problems []string, err error) {
	if err := k.ReviewAll(ctx); err != nil {
		return 0, nil, err
	}
	k.mu.Lock()
	for h, n := range k.named {
		if !k.vault.Has(h) && n.Author == k.self {
			problems = append(problems, fmt.Sprintf("this device lacks its own value %s; sync, or import a backup", h))
		}
	}
	k.mu.Unlock()
	for h, e := range k.vault.Entries() {
		if ctx.Err() != nil {
			break
		}
		if _, err := k.read(h, 0, h.BodyBytes()); err == nil {
			checked++
			if _, isNamed := k.naming(h); !isNamed && hasLostGroup(h, e) {
				problems = append(problems, fmt.Sprintf("the value %s has a damaged label, so it is never erased; "+
					"follow its group to mend it, or remove its file if its row was deleted", h))
			}
		} else if !errors.Is(err, vault.ErrAbsent) {
			problems = append(problems, err.Error())
		}
	}
	return checked, problems, ctx.Err()
}
