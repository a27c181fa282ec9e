package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A retired key's signature counts on any operation whose past lacks the succession that retired
// it. So an honest proposal names every succession as a parent, and an honest founder signs none
// that leaves out a succession of which it knows. That takes no replica: only this file.
const successionsFile = "successions.json"

func (r *Replica) planSuccession(s schema.Succession, by actor) (plan, error) {
	catalog := r.Ledger.Catalog()
	if err := cmp.Or(catalog.CheckSuccession(s), checkNewFounders(s.Add, r.box.key)); err != nil {
		return plan{}, err
	}
	var steps, warnings []string
	for _, k := range s.Retire {
		steps = append(steps, fmt.Sprintf("retire the founder %s", k))
		switch {
		case !r.Ledger.HoldsGrant(k):
		case by == byThisDevice:
			return plan{}, fmt.Errorf("%w: key %s also holds a role; revoke it first", schema.ErrConstraint, k.Short())
		default:
			warnings = append(warnings, fmt.Sprintf("key %s also holds a role, so propose its revocation too, and sign and submit the two together", k.Short()))
		}
	}
	for _, k := range s.Add {
		steps = append(steps, fmt.Sprintf("make %s a founder", k))
	}
	if len(s.Retire) > 0 && catalog.Founders().Threshold == 1 {
		warnings = append(warnings, "one signature suffices here, so whoever has a retired key can still act as the founders, by pretending not to have heard of this")
	}
	return plan{bodies: []op.Body{op.Schema{Text: s.Text()}}, steps: steps, warning: strings.Join(warnings, "; ")}, nil
}

// checkNewFounders refuses to make a browser a founder.
func checkNewFounders(keys []op.Key, own op.Key) error {
	for _, k := range keys {
		if k.HasBrowserMark() && k != own {
			return fmt.Errorf("%w: key %s is marked as a browser's, and a browser may erase its key; "+
				"name a key that tidewatch id makes in a new folder", ErrBadRequest, k.Short())
		}
	}
	return nil
}

// IsSuccession reports whether an operation changes the founders.
func IsSuccession(o *op.Op) bool {
	change, _ := o.Body.(op.Schema)
	_, ok := schema.ParseSuccession(change.Text)
	return ok
}

// A knownSuccession is one that a folder's key has signed, or that its log has held.
type knownSuccession struct {
	DB op.ID `json:"db"` // one key may be a founder of several databases
	Op op.ID `json:"op"`
	// IsDraft is set while the key has signed it only as its drafter. The device's own further drafts need not follow
	// such a succession, since the retired key's revocation is drafted beside it. Other proposals must.
	IsDraft bool `json:"draft,omitempty"`
}

// An origin is who chose a proposal's parents.
type origin int

const (
	draftedElsewhere origin = iota
	draftedHere
)

func readSuccessions(folder disk.FS) (known []knownSuccession, _ error) {
	if err := disk.ReadJSON(folder, successionsFile, &known); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("reading %s: %w", successionsFile, err)
	}
	return known, nil
}

// recordSuccessions durably adds to the successions that a folder knows of.
func recordSuccessions(folder disk.FS, more ...knownSuccession) error {
	before, err := readSuccessions(folder)
	if err != nil {
		return err
	}
	known := slices.Clone(before)
	for _, s := range more {
		if at := slices.IndexFunc(known, func(other knownSuccession) bool { return other.Op == s.Op }); at >= 0 {
			known[at].IsDraft = known[at].IsDraft && s.IsDraft
		} else {
			known = append(known, s)
		}
	}
	if slices.Equal(known, before) {
		return nil
	}
	return disk.WriteJSON(folder, successionsFile, known)
}

// ForgetSuccession has a folder forget a succession that it signed, and that was never submitted.
func ForgetSuccession(folder disk.FS, id op.ID) error {
	known, err := readSuccessions(folder)
	if err != nil {
		return err
	}
	at := slices.IndexFunc(known, func(s knownSuccession) bool { return s.Op == id })
	if at < 0 {
		return fmt.Errorf("%w: this folder knows of no change of founders %s", ErrNotFound, id.Short())
	}
	return disk.WriteJSON(folder, successionsFile, slices.Delete(known, at, at+1))
}

// checkKnownSuccessions refuses a proposal that leaves out a succession of which a folder knows.
func checkKnownSuccessions(folder disk.FS, o *op.Op, from origin) error {
	known, err := readSuccessions(folder)
	for _, s := range known {
		isExempt := s.DB != o.DB || s.IsDraft && from == draftedHere
		if !isExempt && s.Op != o.ID && !slices.Contains(o.Parents, s.Op) {
			return fmt.Errorf("%w: nothing was signed, since the proposal was drafted without the change of founders %s, and a retired key's signature would count on it; "+
				"draft it again on a replica that has that change. If the change will never be submitted, run: tidewatch founders forget %s",
				schema.ErrConstraint, s.Op.Short(), s.Op)
		}
	}
	return err
}

// noteFounders takes in a catalog whose founders may have changed. If the record of successions
// cannot be written, the next save tries again.
func (r *Replica) noteFounders() {
	catalog := r.Ledger.Catalog()
	if catalog == nil {
		return
	}
	founders := catalog.Founders()
	isFounder := founders.Has(r.box.key)
	r.box.soleFounder.Store(isFounder && founders.Threshold == 1)
	var successions []knownSuccession
	for _, v := range catalog.Versions() {
		if v.Succession != nil {
			successions = append(successions, knownSuccession{DB: r.Ledger.DB(), Op: v.Op})
		}
	}
	if !isFounder || len(successions) == 0 || recordSuccessions(r.folder, successions...) == nil {
		r.box.noted = catalog
	}
}
