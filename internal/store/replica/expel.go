package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A folder in which release d1b82ab3 has saved an invalid operation is mended when it opens. The operation and all its
// descendants are expelled from the log into a file, and the device signs its own again: see author.Reissue.
// Every other author of a descendant has the invalid operation too, and does the same.

const (
	// auditedFact is set in the journal once the log is known to have no invalid child of a proof.
	auditedFact = "audited"
	// expelledFormat names the export file of the expelled operations, as droppedFormat does.
	expelledFormat = "expelled.%s.ops"
	// reissueFile has the author.Reissue. It is durable before the log is replaced.
	reissueFile = "reissue.json"
)

// openSoundLedger is openLedger for a log that may have an invalid operation.
func openSoundLedger(folder disk.FS, signer *op.Signer, o Options) (*Replica, error) {
	r, err := openLedger(folder, signer, o)
	if err != nil || r.Log.Damage() != nil { // A log that has just been cut is audited at the next start.
		return r, err
	}
	invalid, expelled, err := r.audit()
	if err == nil && len(invalid) > 0 {
		first := r.Log.ID(invalid[0])
		if err = r.Log.Close(); err == nil {
			err = expel(folder, signer.Key(), invalid, expelled, o.Log)
		}
		if err != nil {
			return nil, fmt.Errorf("rewriting the log without the invalid operation %s: %w", first.Short(), err)
		}
		return openSoundLedger(folder, signer, o)
	}
	if err == nil {
		err = r.reissue(o.Log.NowMs)
	}
	if err != nil {
		r.Log.Close()
		return nil, err
	}
	return r, nil
}

// audit finds the invalid operations, and those together with their descendants.
func (r *Replica) audit() (invalid []Pos, expelled bitmap.Set, err error) {
	if r.Log.Journal().Get(auditedFact) != nil {
		return nil, expelled, nil
	}
	proofs := r.Ledger.Reviewer().SuspectProofs()
	if len(proofs) == 0 {
		return nil, expelled, r.Ledger.Desk().Err()
	}
	if invalid, expelled, err = r.Ledger.Reviewer().Misjudged(proofs); err == nil && len(invalid) == 0 {
		_ = r.Log.Journal().Put(auditedFact, []byte{1}) // It only saves the next start some time.
	}
	return invalid, expelled, err
}

// expel rewrites the log of a folder that is not open. A crash leaves the old log, which is audited again, or the new one.
func expel(folder disk.FS, own op.Key, invalid []Pos, expelled bitmap.Set, o oplog.Options) error {
	return rewriteLog(folder, own, o, func(from, to *ledger.Ledger) error {
		log := from.Log()
		var plan author.Reissue
		var copied Pos
		for p := range expelled.All() {
			o, err := log.Op(p)
			if err != nil {
				return err
			}
			if o.Author != own || !ledger.IsOnOwnBranch(log.Entry(p).Mark) || slices.Contains(invalid, p) {
				plan.AddOthers(o)
				continue
			}
			if err := from.Copy(copied+1, p, expelled.Has, to); err != nil {
				return err
			}
			copied = p
			plan.AddOwn(o, expelled, from.Desk(), to.Desk())
		}
		if err := cmp.Or(from.Copy(copied+1, log.Len(), expelled.Has, to), to.Desk().Err()); err != nil {
			return err
		}
		if err := setAside(folder, expelledFormat, log, slices.Collect(expelled.All())); err != nil {
			return err
		}
		if err := disk.WriteJSON(folder, reissueFile, plan); err != nil {
			return err
		}
		return keepAnswers(log, expelled.Has)
	})
}

// reissue signs and saves whatever can be signed of the device's expelled operations, if it has any.
func (r *Replica) reissue(nowMs int64) error {
	var plan author.Reissue
	if err := disk.ReadJSON(r.folder, reissueFile, &plan); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("reading %s: %w", reissueFile, err)
	}
	if r.Reissued = plan.Done; plan.Done != nil {
		return nil
	}
	done, err := r.Author.Reissue(r.Signer, &plan)
	if err == nil {
		_, err = r.Ledger.Commit(nowMs)
	}
	if err != nil {
		return fmt.Errorf("signing the operations of %s again: %w", reissueFile, err)
	}
	if r.Reissued = &done; done.Waiting > 0 {
		return nil
	}
	return disk.WriteJSON(r.folder, reissueFile, author.Reissue{Done: &done})
}

// WasExpelled reports whether one of the device's own operations had that id before it was expelled.
func (r *Replica) WasExpelled(id op.ID) bool { return r.Reissued != nil && r.Reissued.Expelled[id] }
