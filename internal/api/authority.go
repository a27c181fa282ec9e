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
	// It shows the effect, or the refusal, and saves nothing. It is off because the call is made in order to act. Set
	// it to preview a change. The gain was not measured. See journal/authority.md.
	DryRun    bool   `json:"dry_run"`
	After     opList `json:"after"`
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
		out, refusal := f(r, in)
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
	Op       *tidewatch.ID  `json:"op"`
	Ops      []tidewatch.ID `json:"ops,omitempty"`
	Disputed []tidewatch.ID `json:"disputed,omitempty"`
	Warning  string         `json:"warning,omitempty"`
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

type grant struct {
	Key      string `json:"key"`
	Role     string `json:"role"`
	Scope    string `json:"scope"`
	Name     string `json:"name"`
	Replaces string `json:"replaces"`
}

type grantRequest struct {
	grant
	Grants []grant `json:"grants"`
	actionOptions
}

func (s *server) resolveGrants(in []grant) ([]tidewatch.Grant, error) {
	var grants []tidewatch.Grant
	for _, g := range in {
		if g.Key == "" || g.Role == "" || g.Scope == "" {
			return nil, badRequest(`a grant needs "key", "role" and "scope"`)
		}
		key, err := s.db.FindKey(g.Key)
		if err != nil {
			return nil, err
		}
		var lost tidewatch.Key
		if g.Replaces != "" {
			if lost, err = s.db.FindKey(g.Replaces); err != nil {
				return nil, err
			}
		}
		grants = append(grants, tidewatch.Grant{Key: key, Role: g.Role, Scope: g.Scope, Name: g.Name, Replaces: lost})
	}
	return grants, nil
}

func (s *server) grant(r *http.Request, in grantRequest) (any, error) {
	if in.grant != (grant{}) || len(in.Grants) == 0 {
		in.Grants = append(in.Grants, in.grant)
	}
	grants, err := s.resolveGrants(in.Grants)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{Grants: grants}, in.actionOptions)
}

// namedRole is the one role that a renewal or a revocation is for, if it names any.
type namedRole struct {
	Role  string `json:"role"`
	Scope string `json:"scope"`
}

type topUpRequest struct {
	Key   string `json:"key"`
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
	key, err := s.db.FindKey(in.Key)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{TopUp: &key, Role: in.Role, Scope: in.Scope}, in.actionOptions)
}

type acceptRequest struct {
	Op string `json:"op"`
}

func (s *server) accept(r *http.Request, in acceptRequest) (any, error) {
	id, err := s.db.FindOp(in.Op)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.db.Accept(r.Context(), id)
}

type revocation struct {
	Key         string   `json:"key"`
	Tips        []string `json:"tips"`
	KeepThrough cutList  `json:"keep_through"`
	namedRole
	// tidewatch.Revocation.KeepNone says what this gains, why it is off and when to turn it on. See
	// journal/authority.md.
	KeepNone bool    `json:"keep_none"`
	Since    cutTime `json:"since"`
	// tidewatch.Revocation says what each of these gains, why it is off and when to turn it on, and names its journal entry.
	KeepAll          bool `json:"keep_all"`
	KeepLive         bool `json:"keep_live"`
	KeepCancelled    bool `json:"keep_cancelled"`
	CancelUnordered  bool `json:"cancel_unordered"`
	CancelBystanders bool `json:"cancel_bystanders"`
	AbandonValues    bool `json:"abandon_values"`
	Partial          bool `json:"partial"`
	Move             bool `json:"move"`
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
	key, err := s.db.FindKey(in.Key)
	if err != nil {
		return nil, err
	}
	through, err := s.findOps(opList(in.KeepThrough))
	out := &tidewatch.Revocation{
		Key: key, Role: in.Role, Scope: in.Scope, KeepThrough: through, CancelUnordered: in.CancelUnordered, CancelBystanders: in.CancelBystanders, Partial: in.Partial, Move: in.Move,
		KeepNone: in.KeepNone, KeepAll: in.KeepAll, KeepLive: in.KeepLive, KeepCancelled: in.KeepCancelled, AbandonValues: in.AbandonValues,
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
		o := actionOptions{RequestID: r.URL.Query().Get("request_id"), After: r.URL.Query()["after"]}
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
	return s.act(r, tidewatch.Action{Withdraw: &id}, o)
}

type schemaText struct {
	Schema string `json:"schema"`
}

func (s *server) schema(r *http.Request) (any, error) {
	text, err := s.db.Schema(r.Context())
	return schemaText{text}, err
}

func (s *server) catalog(r *http.Request) (any, error) { return s.db.Catalog(r.Context()) }

type migrateRequest struct {
	schemaText
	BasedOn string `json:"based_on"`
	actionOptions
}

func (s *server) migrate(r *http.Request, in migrateRequest) (any, error) {
	if in.Schema == "" {
		return nil, badRequest(`give the whole new schema as "schema"`)
	}
	return s.act(r, tidewatch.Action{Schema: in.Schema, BasedOn: in.BasedOn}, in.actionOptions)
}

type proposeRequest struct {
	Grants   []grant     `json:"grants"`
	Revoke   *revocation `json:"revoke"`
	Withdraw string      `json:"withdraw"`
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
		id, err := s.db.FindOp(in.Withdraw)
		if err != nil {
			return nil, err
		}
		a.Withdraw = &id
	}
	return s.db.Propose(r.Context(), a)
}

type submitRequest struct {
	File []byte `json:"file"`
	// It shows the effect, or the refusal, and saves nothing. It is off because the call is made in order to act. Set
	// it to preview a change. The gain was not measured. See journal/bugs/fixed/backdated-proposal.md.
	DryRun bool `json:"dry_run"`
	// This gets a proposal past a warning. It is off because the proposal may cancel honest writes. Set it after
	// reading what would be cancelled. The gain was not measured. See journal/bugs/fixed/backdated-proposal.md.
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
