package api

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"tidewatch.example/tidewatch"
)

// actionOptions is what every call that makes an Action also takes.
type actionOptions struct {
	// Say what would happen, and write nothing.
	//
	// It is off because the call is made in order to act. Set it to preview a change. The gain was not measured. See journal/authority.md.
	DryRun bool `json:"dry_run"`
	// The call waits up to 10 seconds until these operations are visible here.
	After opList `json:"after"`
	// A retry with the same id gets the first answer, and writes nothing.
	RequestID string `json:"request_id"`
}

// A retriable is a request that may have an id.
type retriable interface {
	// retryID is the request's id, or "" if it has none or is not meant to write.
	retryID() string
	// answer puts a result in the form that its call answers with.
	answer(tidewatch.Result) any
}

func (o actionOptions) retryID() string {
	if o.DryRun {
		return ""
	}
	return o.RequestID
}

func (actionOptions) answer(r tidewatch.Result) any {
	return Written{Op: r.Op, Ops: r.Ops, Disputed: r.Disputed, Warning: r.Warning}
}

// retrying gives the retry of a saved write its first answer, also if f fails before it
// gets to the write. A prefix may have become ambiguous, or a device may have been revoked.
func retrying[In retriable](s *server, f func(*http.Request, In) (any, error)) func(*http.Request, In) (any, error) {
	return func(r *http.Request, in In) (any, error) {
		var out any
		ctx, refusal := s.checkSession(r.Context(), false)
		if refusal == nil {
			out, refusal = f(r.WithContext(ctx), in)
		}
		if refusal == nil || in.retryID() == "" {
			return out, refusal
		}
		first, found, err := s.db.Answered(r.Context(), in.retryID())
		// The failure of a save allows for its turning up. That of the search must not hide it.
		mayBeSaved := errors.Is(refusal, tidewatch.ErrInternal) || errors.Is(refusal, tidewatch.ErrDiskFull)
		switch {
		case found:
			return in.answer(first), nil
		case mayBeSaved:
			return nil, refusal
		}
		return nil, cmp.Or(err, refusal)
	}
}

// A DryRun is an Effect, shaped like the answer to a write that wrote nothing.
type DryRun struct {
	Op     *tidewatch.ID `json:"op"`
	DryRun bool          `json:"dry_run"`
	tidewatch.Effect
}

// Written is the answer to an action.
type Written struct {
	// Op is nil if nothing was written.
	Op *tidewatch.ID `json:"op" jsonschema_extras:"nullable=true"`
	// Ops has all the operations of an action, of which Op is the last. A revocation across groups takes several.
	Ops []tidewatch.ID `json:"ops,omitempty"`
	// Disputed lists those of a revocation by time. An alert stays until the cut is moved, be it to the same place.
	Disputed []tidewatch.ID `json:"disputed,omitempty"`
	// Warning is present if a revocation keeps less than was asked.
	Warning string `json:"warning,omitempty"`
}

func (s *server) act(r *http.Request, a tidewatch.Action, o actionOptions) (_ any, err error) {
	if a.After, err = s.findOps(o.After); err != nil {
		return nil, err
	}
	if o.DryRun {
		effect, err := s.db.DryRun(r.Context(), a)
		return DryRun{nil, true, effect}, err
	}
	a.RequestID = o.RequestID
	result, err := s.db.Do(r.Context(), a)
	return o.answer(result), err
}

type newGrant struct {
	Key   prefix `json:"key" jsonschema:"required"`
	Role  string `json:"role" jsonschema:"required"`
	Scope string `json:"scope" jsonschema:"required"`
	// What to call the device.
	Name string `json:"name"`
	// A lost device, whose identity the key inherits.
	Replaces prefix `json:"replaces"`
}

// A grantRequest has one grant as key, role and scope, or several as grants.
type grantRequest struct {
	newGrant
	Grants []newGrant `json:"grants"`
	actionOptions
}

func (s *server) resolveGrants(in []newGrant) ([]tidewatch.Grant, error) {
	var grants []tidewatch.Grant
	for _, g := range in {
		if g.Key == "" || g.Role == "" || g.Scope == "" {
			return nil, badRequest(`a grant needs "key", "role" and "scope"`)
		}
		key, err := s.findKey(g.Key)
		if err != nil {
			return nil, err
		}
		var lost tidewatch.Key
		if g.Replaces != "" {
			if lost, err = s.findKey(g.Replaces); err != nil {
				return nil, err
			}
		}
		grants = append(grants, tidewatch.Grant{Key: key, Role: g.Role, Scope: g.Scope, Name: g.Name, Replaces: lost})
	}
	return grants, nil
}

func (s *server) grant(r *http.Request, in grantRequest) (any, error) {
	if in.newGrant != (newGrant{}) || len(in.Grants) == 0 {
		in.Grants = append(in.Grants, in.newGrant)
	}
	grants, err := s.resolveGrants(in.Grants)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{Grants: grants}, in.actionOptions)
}

// namedRole is the one role that a renewal or a revocation is for, if it names any.
type namedRole struct {
	// The one role to renew, or whose grants to end. A renewal needs it if the device may have been enrolled in either of two.
	Role string `json:"role"`
	// The one scope. A renewal needs it only if the device has the role in several.
	Scope string `json:"scope"`
}

// A topUpRequest has exactly one of key and group.
type topUpRequest struct {
	Key prefix `json:"key"`
	// Renews in the root the grants that were made in this group under rules 1.
	Group string `json:"group"`
	namedRole
	actionOptions
}

func (s *server) topUp(r *http.Request, in topUpRequest) (any, error) {
	if in.Group != "" {
		if in.Key != "" || in.namedRole != (namedRole{}) {
			return nil, badRequest(`give "group" without "key", "role" or "scope"`)
		}
		return s.act(r, tidewatch.Action{RenewGroup: in.Group}, in.actionOptions)
	}
	key, err := s.findKey(in.Key)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{TopUp: &key, Role: in.Role, Scope: in.Scope}, in.actionOptions)
}

type acceptRequest struct {
	Op prefix `json:"op" jsonschema:"required"`
}

func (s *server) accept(r *http.Request, in acceptRequest) (any, error) {
	id, err := s.findOp(in.Op)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.db.Accept(r.Context(), id)
}

// A revocation has exactly one of tips, keep_through, since, keep_none, keep_all, keep_live and keep_cancelled.
//
// tidewatch.Revocation says what each switch gains, why it is off and when to turn it on, and names its journal entry.
type revocation struct {
	Key prefix `json:"key" jsonschema:"required"`
	namedRole
	// The tips of a dry run's cut. They keep just what that showed.
	Tips []prefix `json:"tips"`
	// The bystanders of that dry run. If the cut has come to cancel another member's work too, it is refused.
	Bystanders []tidewatch.Key `json:"bystanders"`
	// Keep these operations of the key's, and all that it had written before them.
	KeepThrough cutList `json:"keep_through"`
	// Keep what this replica had received by then.
	Since cutTime `json:"since"`
	// Keep nothing.
	KeepNone bool `json:"keep_none"`
	// Keep all that is here now, as for someone who is leaving.
	KeepAll bool `json:"keep_all"`
	// Keep all that is here now, but for work that is cancelled already. If there is such work, KeepAll is refused.
	KeepLive bool `json:"keep_live"`
	// Keep all that is here now, with work that is cancelled already, which comes back if the earlier revocation is withdrawn.
	KeepCancelled bool `json:"keep_cancelled"`
	// With KeepThrough, cancel work that may be earlier, where the revocation would otherwise be refused.
	CancelUnordered bool `json:"cancel_unordered"`
	// Also cancel the work of other keys that stay members, where the revocation would otherwise be refused.
	CancelBystanders bool `json:"cancel_bystanders"`
	// Go ahead although this unseats a decider or a witness, or cancels or revives a witnessed decision. Without it, that is refused.
	ChangeAnswers bool `json:"change_answers"`
	// With KeepAll, KeepLive or KeepCancelled, leave out the warning that the device may have the last copies of erasable values.
	AbandonValues bool `json:"abandon_values"`
	// Go ahead although this device has left out a group that it manages, where the key may keep a grant, or cannot pay to name
	// all the key's cancelled grants. Without it, that is refused.
	Partial bool `json:"partial"`
	// Replace the cut of the key's standing revocations with this one.
	Move bool `json:"move"`
}

// A cutTime is a time that may be left out, but may not be null. JavaScript makes null of an invalid date.
type cutTime struct{ given *time.Time }

func (c *cutTime) UnmarshalJSON(text []byte) error {
	if string(text) == "null" {
		return errors.New(`"since" is null; give a time, or leave it out`)
	}
	c.given = new(time.Time)
	return c.given.UnmarshalJSON(text)
}

// A cutList is an opList that may not be null either, which is the "op" of a write that changed nothing.
type cutList opList

func (c *cutList) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() == 'n' {
		return errors.New(`"keep_through" is null; name an operation, or leave it out`)
	}
	return (*opList)(c).UnmarshalJSONFrom(d)
}

type revokeRequest struct {
	revocation
	actionOptions
}

func (s *server) resolveRevocation(in revocation) (*tidewatch.Revocation, error) {
	if in.KeepThrough != nil && len(in.KeepThrough) == 0 && !in.KeepNone {
		return nil, badRequest(`"keep_through" names no operation; to keep nothing, give "keep_none": true`)
	}
	key, err := s.findKey(in.Key)
	if err != nil {
		return nil, err
	}
	through, err := s.findOps(opList(in.KeepThrough))
	out := &tidewatch.Revocation{
		Key: key, Role: in.Role, Scope: in.Scope, KeepThrough: through, Bystanders: in.Bystanders, CancelUnordered: in.CancelUnordered, CancelBystanders: in.CancelBystanders, Partial: in.Partial, Move: in.Move,
		KeepNone: in.KeepNone, KeepAll: in.KeepAll, KeepLive: in.KeepLive, KeepCancelled: in.KeepCancelled, AbandonValues: in.AbandonValues, ChangeAnswers: in.ChangeAnswers,
	}
	if in.Tips != nil && err == nil {
		var tips []tidewatch.ID
		tips, err = s.findOps(in.Tips)
		out.Tips = append([]tidewatch.ID{}, tips...)
	}
	if in.Since.given != nil {
		out.Since = *in.Since.given
		if out.Since.IsZero() { // which in Go means that no time was given
			out.Since = out.Since.Add(time.Nanosecond)
		}
	}
	return out, err
}

func (s *server) revoke(r *http.Request, in revokeRequest) (any, error) {
	revocation, err := s.resolveRevocation(in.revocation)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{Revoke: revocation}, in.actionOptions)
}

// inQuery adapts a call that has no body, and takes its options from the URL's query.
func inQuery(f func(*http.Request, actionOptions) (any, error)) handler {
	return get(func(r *http.Request) (_ any, err error) {
		o := actionOptions{RequestID: r.URL.Query().Get("request_id"), After: prefixesOf(r.URL.Query()["after"])}
		// The comment on actionOptions.DryRun says what this gains, why it is off and when to turn it on. See
		// journal/authority.md.
		if o.DryRun, err = flag(r, "dry_run"); err != nil {
			return nil, err
		}
		return f(r, o)
	})
}

func (s *server) withdraw(r *http.Request, o actionOptions) (any, error) {
	id, err := s.db.FindOp(r.PathValue("op"))
	if err != nil {
		return nil, err
	}
	// tidewatch.Revocation.ChangeAnswers says what this gains, why it is off and when to turn it on. See journal/answers-stand.md.
	changesAnswers, err := flag(r, "change_answers")
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{Withdraw: &id, ChangeAnswers: changesAnswers}, o)
}

type schemaText struct {
	Schema string `json:"schema" jsonschema:"required"`
}

func (s *server) schema(r *http.Request) (any, error) {
	text, err := s.db.Schema(r.Context())
	return schemaText{text}, err
}

func (s *server) catalog(r *http.Request) (any, error) { return s.db.Catalog(r.Context()) }

type migrateRequest struct {
	schemaText
	// The text that GET gave. The call is refused if the schema has changed since.
	BasedOn string `json:"based_on"`
	actionOptions
}

func (s *server) migrate(r *http.Request, in migrateRequest) (any, error) {
	if in.Schema == "" {
		return nil, badRequest(`give the whole new schema as "schema"`)
	}
	return s.act(r, tidewatch.Action{Schema: in.Schema, BasedOn: in.BasedOn}, in.actionOptions)
}

// A proposeRequest has exactly one field.
type proposeRequest struct {
	Grants   []newGrant  `json:"grants"`
	Revoke   *revocation `json:"revoke"`
	Withdraw prefix      `json:"withdraw"`
	Schema   string      `json:"schema"`

	Founders *tidewatch.Succession `json:"founders"`
}

func (s *server) propose(r *http.Request, in proposeRequest) (_ any, err error) {
	a := tidewatch.Action{Schema: in.Schema, Founders: in.Founders}
	if a.Grants, err = s.resolveGrants(in.Grants); err != nil {
		return nil, err
	}
	if in.Revoke != nil {
		if a.Revoke, err = s.resolveRevocation(*in.Revoke); err != nil {
			return nil, err
		}
	}
	if in.Withdraw != "" {
		id, err := s.findOp(in.Withdraw)
		if err != nil {
			return nil, err
		}
		a.Withdraw = &id
	}
	return s.db.Propose(r.Context(), a)
}

type submitRequest struct {
	File []byte `json:"file" jsonschema:"required"`
	// Only say what the proposal would do here, whoever has signed it so far.
	//
	// It is off because the call is made in order to act. Set it to preview a change. The gain was not measured. See
	// journal/bugs/fixed/backdated-proposal.md.
	DryRun bool `json:"dry_run"`
	// Submit the proposal despite its dry run's warning.
	//
	// It is off because the proposal may cancel honest writes. Set it after reading what would be cancelled. The gain was not
	// measured. See journal/bugs/fixed/backdated-proposal.md.
	Force bool `json:"force"`
}

func (s *server) submit(r *http.Request, in submitRequest) (any, error) {
	if in.DryRun {
		effect, err := s.db.ReviewProposal(r.Context(), in.File)
		return DryRun{nil, true, effect}, err
	}
	submit := s.db.Submit
	if in.Force {
		submit = s.db.ForceSubmit
	}
	result, err := submit(r.Context(), in.File)
	return Written{Op: result.Op, Warning: result.Warning}, err
}
