package values

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/vault"
)

// ErrLost fails an export that lacks a value for which the device answers.
var ErrLost = errors.New("this would be no whole backup")

// An Export says which values go into a file.
type Export struct {
	// Gives chooses among the values, by the write that names each, or else by the first. It is nil for a backup, which has them all.
	Gives func(value.Handle, Naming) bool
	// MayRead says which values the file's reader is cleared for. It does not bear on a backup.
	MayRead func(value.Handle) bool
	// IsConfidential is the owner's word that the file may have confidential values.
	IsConfidential bool
	// WithoutLost lets the export succeed though the device has lost values.
	WithoutLost bool
	// Seal signs a backup's settings and its list of erased values.
	Seal opfile.Seal
}

// Missing lists the values that the rows name, and that the device should have and lacks.
func (k *Keeper) Missing(ctx context.Context) (map[value.Handle]Naming, error) {
	for h := range k.vault.Entries() {
		k.reread(h)
	}
	err := k.ReviewAll(ctx)
	k.mu.Lock()
	defer k.mu.Unlock()
	missing := map[value.Handle]Naming{}
	for h, n := range k.named {
		// A device that may not read its own value answers for its copy until a reader keeps one.
		if e, _ := k.vault.Entry(h); !e.IsWhole && (k.shouldHave(h, n) || e.IsDamaged && e.Author == k.self && !e.IsShared) {
			missing[h] = n
		}
	}
	return missing, err
}

// CheckExport says why Export is sure to fail, so that the caller can refuse before it has written anything.
func (k *Keeper) CheckExport(ctx context.Context, x Export) error {
	if err := k.refuseConfidential(x); err != nil || x.Gives != nil {
		return err
	}
	absent, err := k.listAbsent(ctx, x)
	return cmp.Or(err, x.refuseLost(absent))
}

// gives is for a file that is no backup.
func (x Export) gives(h value.Handle, n Naming) bool { return x.MayRead(h) && x.Gives(h, n) }

func (x Export) refuseLost(absent map[value.Handle]opfile.Absence) error {
	for h, absence := range absent {
		if absence == opfile.Lost && !x.WithoutLost {
			return fmt.Errorf("%w: this device has lost the value %s; sync, import a backup, or export with without_lost_values", ErrLost, h)
		}
	}
	return nil
}

// isLost reports whether a missing value is one that this device has stored, and not one whose handle it has only copied.
func (k *Keeper) isLost(ctx context.Context, h value.Handle, n Naming) bool {
	if n.Author != k.self || n.IsCopied { // Anyone can name a value again that was rightly erased.
		return false
	}
	origin, err := k.origin(ctx, h)
	return err != nil || origin.Author == k.self
}

// listAbsent lists the values that a file is to mention and lack.
func (k *Keeper) listAbsent(ctx context.Context, x Export) (map[value.Handle]opfile.Absence, error) {
	missing, err := k.Missing(ctx)
	absent, isBackup := map[value.Handle]opfile.Absence{}, x.Gives == nil
	for h, n := range missing {
		if isBackup && k.isLost(ctx, h, n) {
			absent[h] = opfile.Lost
		} else if isBackup || x.gives(h, n) {
			absent[h] = opfile.Lacking
		}
	}
	return absent, err
}

// exportCustody writes what Restore takes back. That comes first, so that a file which is cut short brings no value without it.
func (k *Keeper) exportCustody(ctx context.Context, out opfile.ValueWriter, seal opfile.Seal) error {
	err := k.eachErased(ctx, func(h value.Handle) {
		_ = out.Write(opfile.Value{Handle: h, Absence: opfile.Erased}) // An error is sticky.
	})
	k.mu.Lock()
	custody := opfile.Custody{EraseAfter: k.EraseAfter, QuotaBytes: k.QuotaBytes}
	k.mu.Unlock()
	return cmp.Or(err, out.WriteCustody(custody, seal))
}

// Export adds the section of values to a file whose operations have been written.
func (k *Keeper) Export(ctx context.Context, to io.Writer, x Export) error {
	absent, err := k.listAbsent(ctx, x)
	if err != nil {
		return err
	}
	given, err := k.listGiven(ctx, x)
	if err != nil {
		return err
	}
	if !x.IsConfidential && slices.ContainsFunc(given, value.Handle.IsConfidential) { // One has come since CheckExport.
		return ErrConfidential
	}
	out := opfile.NewValueWriter(to)
	if x.Gives == nil {
		if err := k.exportCustody(ctx, out, x.Seal); err != nil {
			return err
		}
	}
	for _, h := range given {
		body, err := k.read(h, 0, h.BodyBytes())
		e, hasFile := k.vault.Entry(h)
		switch {
		case err == nil:
			delete(absent, h)
			if err := out.Write(opfile.Value{Handle: h, Author: e.Author, Body: body}); err != nil {
				return err
			}
		case !hasFile: // It has been erased or evicted meanwhile.
		case errors.Is(err, value.ErrMismatch), errors.Is(err, vault.ErrAbsent):
			absent[h] = opfile.Lost
		default:
			return err
		}
	}
	if err := x.refuseLost(absent); err != nil {
		return err
	}
	for h, absence := range absent {
		if err := out.Write(opfile.Value{Handle: h, Absence: absence}); err != nil {
			return err
		}
	}
	return out.Close()
}

// listGiven lists the whole values that go into a file. The named ones come first, so that they have the first claim to the reader's quotas.
// A file for another device leaves out the values of deleted rows, but not those of cancelled writes, which the reader may revive.
func (k *Keeper) listGiven(ctx context.Context, x Export) ([]value.Handle, error) {
	var named, unnamed []value.Handle
	for h, e := range k.vault.Entries() {
		k.mu.Lock()
		n, isNamed := k.named[h]
		hasLiveWrite := k.written[h]
		k.mu.Unlock()
		switch {
		case !e.IsWhole:
		case isNamed:
			if x.Gives == nil || x.gives(h, n) {
				named = append(named, h)
			}
		case x.Gives == nil:
			unnamed = append(unnamed, h)
		case !hasLiveWrite || !k.host.Follows(e.Group):
			origin, err := k.origin(ctx, h)
			if err != nil {
				return nil, err
			}
			if h.IsOf(origin.Group) && x.gives(h, origin) {
				unnamed = append(unnamed, h)
			}
		}
	}
	return append(named, unnamed...), nil
}

func (k *Keeper) origin(ctx context.Context, h value.Handle) (Naming, error) {
	if err := k.reviewing.Acquire(ctx, 1); err != nil {
		return Naming{}, err
	}
	defer k.reviewing.Release(1)
	return k.host.Origin(ctx, h)
}

// Import stores a value from a file that some key has written, and reports whether the value was new. Call ReviewAll before the first.
//
// It takes a value whether or not a row names it, since the row may yet come or come back. It fails with ErrErased for a value that this device
// has erased, and with ErrQuota for another author's value that does not fit, unless the file is this device's own.
func (k *Keeper) Import(ctx context.Context, writer op.Key, v opfile.Value) (isNew bool, err error) {
	h := v.Handle
	n, isNamed := k.naming(h)
	if !isNamed {
		if n, err = k.origin(ctx, h); err != nil {
			return false, err
		}
		if writer == k.self { // Another writer could name anyone, to spend their quota.
			n.Author = cmp.Or(n.Author, v.Author)
		}
		n.Author, n.Sponsor = cmp.Or(n.Author, writer), cmp.Or(n.Sponsor, writer)
	}
	w, label, err := k.claimForImport(h, n, writer)
	for ; err == errClaimed; w, label, err = k.claimForImport(h, n, writer) {
		if !sleep(ctx, leastRest) {
			return false, ctx.Err()
		}
	}
	if w == nil {
		return false, cmp.Or(err, k.refuseIfLeaving())
	}
	defer k.release(w)
	if err := cmp.Or(k.store(h, label, v.Body), k.refuseIfLeaving()); err != nil {
		return false, fmt.Errorf("the value %s: %w", h, err)
	}
	return true, nil
}

var errClaimed = errors.New("a peer is being asked for the value")

// claimForImport returns no want if the value is here and sound. What a file brings is never a mere cached copy, since the file may be the last other one.
func (k *Keeper) claimForImport(h value.Handle, n Naming, writer op.Key) (*want, vault.Label, error) {
	_, _ = k.read(h, 0, h.BodyBytes()) // This finds any damage, which the file then mends.
	k.mu.Lock()
	defer k.mu.Unlock()
	label := k.labelOf(h, n)
	label.IsCached = false
	e, _ := k.vault.Entry(h)
	w := k.wants[h]
	switch {
	case w != nil && w.isClaimed:
		return nil, label, errClaimed
	case e.IsWhole && e.IsCached:
		return nil, label, k.vault.Relabel(h, label)
	case e.IsWhole:
		return nil, label, nil
	case k.erased.Has(h):
		return nil, label, ErrErased
	case w != nil:
	case k.admit(h, label):
		w = k.addWant(h, label)
	case label.Author == k.self || writer == k.self:
		k.charge(h, label, 1)
		w = k.addWant(h, label)
	default:
		return nil, label, fmt.Errorf("%w: this device holds %d MiB for %s; import again with a larger --value-quota", ErrQuota, k.QuotaBytes>>20, label.Author.Short())
	}
	w.isClaimed = true
	return w, label, nil
}

// Verify reads every value. It lists those that are damaged, which are then fetched again, and the device's own that are missing.
func (k *Keeper) Verify(ctx context.Context) (checked int, problems []string, err error) {
	missing, err := k.Missing(ctx)
	if err != nil {
		return 0, nil, err
	}
	for h, n := range missing {
		if k.isLost(ctx, h, n) {
			problems = append(problems, fmt.Sprintf("this device lacks its own value %s; sync, or import a backup", h))
		}
	}
	for h, e := range k.vault.Entries() {
		if ctx.Err() != nil {
			break
		}
		k.vault.Uncache(h)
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
