package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"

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
		expulsion, liars := author.NewExpulsion(expelled, from.Desk(), to.Desk()), mapped(invalid, from.Roster().AuthorAt)
		var copied Pos
		for p := range expelled.All() {
			o, err := log.Op(p)
			if err != nil {
				return err
			}
			if o.Author != own || !ledger.IsOnOwnBranch(log.Entry(p).Mark) || slices.Contains(invalid, p) {
				expulsion.AddOthers(o, p, slices.Contains(liars, o.Author))
				continue
			}
			if err := from.Copy(copied+1, p, expelled.Has, to); err != nil {
				return err
			}
			copied = p
			expulsion.AddOwn(o, p)
		}
		if err := cmp.Or(from.Copy(copied+1, log.Len(), expelled.Has, to), from.Desk().Err(), to.Desk().Err()); err != nil {
			return err
		}
		if err := setAside(folder, expelledFormat, log, slices.Collect(expelled.All())); err != nil {
			return err
		}
		if err := disk.WriteJSON(folder, reissueFile, expulsion.Plan()); err != nil {
			return err
		}
		return keepAnswers(log, expelled.Has)
	})
}

// reissuing is how far the device has come with signing its expelled operations again.
type reissuing struct {
	progress atomic.Pointer[author.Reissued] // nil unless operations have been expelled
	isOver   atomic.Bool                     // all are saved, and the file says so
	givesUp  atomic.Bool                     // see GiveUpExpelled
	reissuer *author.Reissuer                // nil until it is needed
	last     op.ID                           // in the log, when the reissuer had last staged
}

// Reissued is nil unless operations have been expelled from the log. It is safe on any goroutine, as are the next two.
func (r *Replica) Reissued() *author.Reissued { return r.reissuing.progress.Load() }

// WasExpelled reports whether one of the device's own operations had that id before it was expelled.
func (r *Replica) WasExpelled(id op.ID) bool {
	done := r.Reissued()
	return done != nil && done.Expelled[id]
}

// IsReissuing reports whether StageReissue may have more to do.
func (r *Replica) IsReissuing() bool { return r.Reissued() != nil && !r.reissuing.isOver.Load() }

// reissue signs and saves whatever can be signed of the device's expelled operations, if it has any.
func (r *Replica) reissue(nowMs int64) error {
	err := r.StageReissue()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		_, err = r.Ledger.Commit(nowMs)
	}
	if err == nil {
		err = r.StageReissue()
	}
	if err != nil {
		return fmt.Errorf("signing the operations of %s again: %w", reissueFile, err)
	}
	return nil
}

// StageReissue stages whatever can be signed now of the device's expelled operations. Once all are saved, it puts the plan away.
func (r *Replica) StageReissue() (err error) {
	state := &r.reissuing
	if state.reissuer == nil || r.Log.Find(state.last) == 0 { // The save has failed.
		var plan author.Reissue
		if err := disk.ReadJSON(r.folder, reissueFile, &plan); err != nil {
			return err
		}
		if plan.Done != nil {
			state.progress.Store(plan.Done)
			state.isOver.Store(true)
			return nil
		}
		if state.reissuer, err = r.Author.NewReissuer(r.Signer, &plan); err != nil {
			return err
		}
	}
	if state.givesUp.Load() {
		if err := r.saveGivenUp(); err != nil {
			return err
		}
		return r.StageReissue()
	}
	before := r.Log.Len()
	done, err := state.reissuer.Stage()
	if err != nil {
		state.reissuer = nil
		r.Ledger.Abort()
		return err
	}
	state.last = r.Log.ID(r.Log.Len())
	state.progress.Store(&done)
	if done.Waiting > 0 || r.Log.Len() > before {
		return nil
	}
	err = disk.WriteJSON(r.folder, reissueFile, author.Reissue{Done: &done})
	state.reissuer = nil
	state.isOver.Store(err == nil)
	return err
}

// GiveUpExpelled has the next StageReissue wait no more for the operations of others that the log then lacks. It is safe on any goroutine.
func (r *Replica) GiveUpExpelled() { r.reissuing.givesUp.Store(true) }

// saveGivenUp makes that durable, and then has the plan read again.
func (r *Replica) saveGivenUp() error {
	plan, err := r.reissuing.reissuer.WithoutLacking()
	if err == nil {
		err = disk.WriteJSON(r.folder, reissueFile, plan)
	}
	r.reissuing.reissuer = nil
	r.reissuing.givesUp.Store(err != nil)
	return err
}
