package invite

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
)

// Why an inviter cannot honour a good ticket.
var (
	ErrSpent   = errors.New("the inviter's allowance cannot pay for another device; have it topped up, and try again with the same ticket from this same folder")
	ErrNoRoom  = errors.New("the inviter's disk is full; have it make room, and try again with the same ticket from this same folder")
	ErrRefused = errors.New("the inviter may no longer grant that role")
	ErrRevoked = errors.New("this folder's key has been revoked, and whoever has a copy of it would be let back in too; " +
		"join from a new folder, with the same ticket")
	ErrNotNew = errors.New("this folder's key has had a role before, and a device cannot be both itself and another; " +
		"join from a new folder, with the same ticket")
	ErrUnavailable = errors.New("the inviter cannot answer now; try again from this same folder")
	ErrCutOff      = errors.New("the inviter has restarted since it issued this ticket, and has met none of its peers, so it cannot tell " +
		"whether the ticket was used; try again once it has, or have it issue a new ticket while it is serving")
)

// ErrOtherBuild means that the inviter has made the grant, and that the database cannot be fetched from it.
var ErrOtherBuild = errors.New("the inviter runs a build with which this one cannot sync")

// A request is the secret's bytes followed by the name that the device asks for, and a reply is this as JSON.
type reply struct {
	Enrolment *Enrolment `json:"enrolment,omitempty"`
	Refusal   string     `json:"refusal,omitempty"`
	// Wire is the version of the sync protocol that the inviter speaks. It comes only with an enrolment.
	Wire uint64 `json:"wire,omitempty"`
}

// Anyone may ask, so a refusal is one of these words and gives nothing else away.
var refusals = map[string]error{
	"spent": ErrSpent, "no room": ErrNoRoom,
	"wrong": ErrWrong, "used": ErrUsed, "void": ErrVoid, "expired": ErrExpired, "refused": ErrRefused,
	"cut off": ErrCutOff, "revoked": ErrRevoked, "not new": ErrNotNew,
}

// Reply is the inviter's answer, given what Redeem returned.
func Reply(e Enrolment, err error) []byte {
	r := reply{Enrolment: &e, Wire: wire.Version}
	if err != nil {
		r = reply{Refusal: "unavailable"}
	}
	for word, refusal := range refusals {
		if errors.Is(err, refusal) {
			r.Refusal = word
		}
	}
	text, _ := json.Marshal(r)
	return text
}

// ReadReply reads the inviter's answer to t.
func (t Ticket) ReadReply(now time.Time, text []byte) (Enrolment, error) {
	var r reply
	if err := json.Unmarshal(text, &r); err != nil {
		return Enrolment{}, fmt.Errorf("reading the inviter's reply: %w", err)
	}
	switch err := refusals[r.Refusal]; {
	case r.Enrolment != nil && r.Wire < wire.Version:
		return Enrolment{}, fmt.Errorf("%w, since it is older; upgrade the inviter, and join again from this same folder", ErrOtherBuild)
	case r.Enrolment != nil && r.Wire > wire.Version:
		return Enrolment{}, fmt.Errorf("%w, since it is newer; upgrade this device, and join again from this same folder", ErrOtherBuild)
	case r.Enrolment != nil:
		return *r.Enrolment, nil
	case err == ErrExpired, err == ErrWrong && now.After(t.Expires): // it may have been forgotten
		return Enrolment{}, t.Expired()
	case err == ErrWrong:
		return Enrolment{}, fmt.Errorf("%w: the inviter knows no such ticket; ask for a new one", err)
	case err == ErrVoid:
		return Enrolment{}, fmt.Errorf("%w: the inviter has withdrawn it, or has been restored from a backup since, or a device of that person's has been revoked or let back in since; ask for a new one", err)
	case err == ErrUsed:
		return Enrolment{}, fmt.Errorf("%w: another device has joined with it; ask for a new one, and have the inviter check who that was", err)
	case err != nil:
		return Enrolment{}, err
	}
	return Enrolment{}, ErrUnavailable
}
