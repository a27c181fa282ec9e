package api

import (
	"bytes"
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/skip2/go-qrcode"

	"tidewatch.example/tidewatch"
)

// ticketOptions is what every call that issues a ticket takes.
type ticketOptions struct {
	// How long the ticket works: an hour by default, and at most 30 days.
	Seconds uint32 `json:"seconds"`
	// Where this replica can be reached. The default is where it listens.
	Addrs []string `json:"addrs"`
	// Also give the ticket as a code to scan.
	//
	// It is off because it lengthens the answer. Set it to show the ticket on a screen. The gain was not measured. See journal/invites.md.
	QR bool `json:"qr"`
}

func (o ticketOptions) life() time.Duration { return time.Duration(o.Seconds) * time.Second }

// An inviteRequest needs role and scope, unless it has as.
type inviteRequest struct {
	Role  string `json:"role"`
	Scope string `json:"scope"`
	// For the new device. On a ticket for several, each may ask for its own instead.
	Name string `json:"name"`
	// For the inviter's list.
	Label string `json:"label"`
	// How many devices may join with the ticket: one by default.
	Uses int `json:"uses" jsonschema:"minimum=1,maximum=1000"`
	// A member, for a further device of its owner. The ticket has all the member's roles, unless it names one.
	As prefix `json:"as"`
	ticketOptions
}

// An Invite is the answer of POST /v1/invites.
type Invite struct {
	ID      tidewatch.ID `json:"id"`
	Ticket  string       `json:"ticket"`
	Expires time.Time    `json:"expires"`
	Addrs   []string     `json:"addrs"`
	// Affords is how many such devices the inviter's allowance can pay for, if there is a limit.
	Affords *int `json:"affords,omitempty"`
	// QR is the ticket's code, if it was asked for: rows in which 1 is dark.
	QR []string `json:"qr,omitempty"`
}

func (o ticketOptions) answer(t tidewatch.Ticket) Invite {
	invite := Invite{ID: t.ID(), Ticket: t.String(), Expires: t.Expires, Addrs: t.Addrs}
	if !o.QR {
		return invite
	}
	code, err := qrcode.New(strings.ToUpper(invite.Ticket), qrcode.Low)
	if err != nil {
		return invite // it is too long for one
	}
	for _, cells := range code.Bitmap() {
		row := bytes.Repeat([]byte("0"), len(cells))
		for i, dark := range cells {
			if dark {
				row[i] = '1'
			}
		}
		invite.QR = append(invite.QR, string(row))
	}
	return invite
}

func (s *server) invite(r *http.Request, in inviteRequest) (any, error) {
	var as tidewatch.Key
	var err error
	if in.As != "" {
		as, err = s.findKey(in.As)
	} else if in.Role == "" || in.Scope == "" {
		err = badRequest(`an invite needs "role" and "scope", or "as"`)
	}
	if err != nil {
		return nil, err
	}
	t, err := s.db.Invite(r.Context(), tidewatch.Invitation{
		Role: in.Role, Scope: in.Scope, As: as, Name: in.Name, Label: in.Label, Uses: in.Uses, Life: in.life(), Addrs: in.Addrs,
	})
	if err != nil {
		return nil, err
	}
	invite := in.answer(t)
	if devices, err := s.db.Affords(r.Context(), in.Role, in.Scope); err == nil && devices < math.MaxInt {
		invite.Affords = &devices
	}
	return invite, nil
}

// Invites is the answer of GET /v1/invites.
type Invites struct {
	Invites []tidewatch.IssuedTicket `json:"invites"`
}

func (s *server) tickets(*http.Request) (any, error) {
	all, err := s.db.Tickets()
	return Invites{all}, err
}

func (s *server) voidTicket(r *http.Request) (any, error) {
	all, err := s.db.Tickets()
	if err != nil {
		return nil, err
	}
	prefix := strings.ToLower(r.PathValue("ticket"))
	all = slices.DeleteFunc(all, func(t tidewatch.IssuedTicket) bool { return !strings.HasPrefix(t.ID.String(), prefix) })
	switch len(all) {
	case 0:
		return nil, errorf(tidewatch.ErrNotFound, "this device has issued no ticket whose id starts with %.80q", prefix)
	case 1:
		return struct{}{}, s.db.VoidTicket(all[0].ID)
	}
	return nil, badRequest("more than one ticket's id starts with %s; give more digits", prefix)
}

type replaceRequest struct {
	revocation
	namedRole
	ticketOptions
	actionOptions
}

// A Replaced is the answer of POST /v1/replacements: the revocation, and the ticket.
type Replaced struct {
	Op       *tidewatch.ID  `json:"op"`
	Disputed []tidewatch.ID `json:"disputed,omitempty"`
	Warning  string         `json:"warning,omitempty"`
	Invite
}

func (s *server) replace(r *http.Request, in replaceRequest) (any, error) {
	replacement := tidewatch.Replacement{Role: in.Role, Scope: in.Scope, Life: in.life(), Addrs: in.Addrs, RequestID: in.RequestID}
	var revocation *tidewatch.Revocation
	ctx, refusal := s.checkSession(r.Context(), false)
	if r = r.WithContext(ctx); refusal == nil {
		revocation, refusal = s.resolveRevocation(in.revocation)
	}
	if refusal == nil {
		replacement.Revocation = *revocation
		replacement.After, refusal = s.findOps(in.After)
	}
	if refusal != nil { // The id alone decides about a retry.
		if _, isRetry, err := s.db.Answered(r.Context(), in.retryID()); !isRetry {
			return nil, cmp.Or(err, refusal)
		}
	}
	if in.DryRun {
		return s.act(r, tidewatch.Action{Revoke: revocation}, in.actionOptions)
	}
	result, t, err := s.db.Replace(r.Context(), replacement)
	if t.DB == (tidewatch.ID{}) {
		return in.actionOptions.answer(result), err
	}
	return Replaced{result.Op, result.Disputed, result.Warning, in.ticketOptions.answer(t)}, err
}

type joinRequest struct {
	Ticket string `json:"ticket" jsonschema:"required"`
	// What to call this device, unless the inviter has named it.
	Name string `json:"name"`
	// These replace the ticket's.
	Addrs []string `json:"addrs"`
}

func (s *server) join(r *http.Request, in joinRequest) (any, error) {
	t, err := tidewatch.ParseTicket(in.Ticket)
	if err != nil {
		return nil, err
	}
	if len(in.Addrs) > 0 {
		t.Addrs = in.Addrs
	}
	return s.db.JoinAs(r.Context(), t, in.Name)
}
