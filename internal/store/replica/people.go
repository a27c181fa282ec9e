package replica

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A Move is an apitype.Move, with what the devices are called.
type Move struct {
	apitype.Move
	Names map[op.Key]string
	// HasChosen has the devices whose names the mover itself chose. It must not come to trust the others by writing them.
	HasChosen map[op.Key]bool
	// HasSentAll has the devices that are linked and idle, and have just said that all their work is here.
	HasSentAll map[op.Key]bool
}

// PersonOf finds the person whose device a key is or was.
func (r *Replica) PersonOf(device op.Key) (apitype.Person, error) {
	p, err := r.Author.PersonOf(r.Signer.Key(), device)
	return apitype.Person{ActsAs: p.Identity, Devices: append([]op.Key{}, p.Devices...), Doubtful: append([]op.Key{}, p.Doubtful...)}, err
}

func (r *Replica) checkMove(m apitype.Move, by actor) error {
	_, isRole := r.Ledger.Catalog().Role(m.Role)
	switch {
	case by == byFounders:
		return fmt.Errorf("%w: a proposal cannot move anyone; propose the grant, and then the revocation", ErrBadRequest)
	case m.From == "" || m.To == "" || m.From == m.To || m.From == schema.EveryScope || m.To == schema.EveryScope:
		return fmt.Errorf("%w: a move is from one scope to another, and neither is *", ErrBadRequest)
	case m.Role != "" && !isRole:
		return fmt.Errorf("%w: the schema has no role %.130q", ErrBadRequest, m.Role)
	case r.Ledger.Partitioned() && !r.Ledger.HasGroup(m.To):
		return fmt.Errorf("%w: there is no group %.130q; a first grant opens one", ErrNotFound, m.To)
	}
	return nil
}

// planMove has the grants precede the revocations, so that no peer ever takes a device for one that is out.
func (r *Replica) planMove(now time.Time, m Move, by actor) (plan, error) {
	person, err := r.Author.PersonOf(r.Signer.Key(), m.Key)
	if err == nil {
		err = r.checkMove(m.Move, by)
	}
	var moving []author.Moving
	if err == nil {
		moving, err = r.Author.PlanMove(r.Signer.Key(), person, m.From, m.To, m.Role)
	}
	if err != nil {
		return plan{}, err
	}
	var grants []apitype.Grant
	for _, device := range moving {
		name := m.Names[device.Key]
		if CheckName(name) != nil { // A liar may have written one that will not do.
			name = ""
		}
		for _, role := range device.Roles {
			grants = append(grants, apitype.Grant{Key: device.Key, Role: r.Ledger.Catalog().RoleName(role), Scope: m.To, Name: name, Replaces: device.As})
		}
	}
	p, err := r.planGrants(grants, func(k op.Key) bool { return !m.HasChosen[k] }, by)
	if err != nil {
		return plan{}, err
	}
	for _, g := range grants {
		p.renewed = append(p.renewed, apitype.GrantState{Grant: g, Granter: r.Signer.Key(), Status: string(authority.Live)})
	}
	warnings := []string{p.warning}
	for _, device := range moving {
		leaving, err := r.planRevocation(now, apitype.Revocation{Key: device.Key, Role: m.Role, Scope: m.From, KeepAll: true}, nil, by)
		if err != nil {
			return plan{}, err
		}
		p.bodies, p.groups = append(p.bodies, leaving.bodies...), p.groups+len(leaving.bodies)
		p.unconfirmed = cmp.Or(p.unconfirmed, leaving.unconfirmed)
		warnings = append(warnings, device.Warning, leaving.warning)
		if m.HasSentAll[device.Key] {
			continue
		}
		unsent := warnOfUnsentWork(device.Key, m.From, leaving.cut.LatestMs)
		warnings = append(warnings, unsent)
		if !m.CancelUnsent {
			p.unconfirmed = cmp.Or(p.unconfirmed, fmt.Errorf("%w: nobody was moved, since a device is still writing, or has not confirmed that it has sent all its work. As things stand, %s by a move. "+
				"Have its owner stop working. Then link the device to this one and try again, or have it sync and add cancel_unsent (--cancel-unsent)", schema.ErrConstraint, unsent))
		}
	}
	for _, k := range person.Doubtful {
		warnings = append(warnings, fmt.Sprintf("key %s is not moved, since its grant to act as the same person may be a thief's", k.Short()))
	}
	for p.warning = ""; len(warnings) > 0; warnings = warnings[1:] {
		p.warning = strings.Trim(p.warning+"; "+warnings[0], "; ")
	}
	return p, nil
}

func warnOfUnsentWork(k op.Key, scope string, latestMs int64) string {
	if latestMs == 0 {
		return fmt.Sprintf("none of key %s's work is here, and any that it has done in %q is cancelled", k.Short(), scope)
	}
	return fmt.Sprintf("key %s's work is here up to %s UTC, and any that it has done since in %q is cancelled", k.Short(), time.UnixMilli(latestMs).UTC().Format(time.DateTime), scope)
}
