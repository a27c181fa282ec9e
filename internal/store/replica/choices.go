package replica

import (
	"encoding/json"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/author"
	"tidewatch.example/tidewatch/internal/core/op"
)

// choicesFact is the name of the choices in the journal.
const choicesFact = "choices"

// choices is what the device's owner has decided about its authority, or has yet to. No peer can give that back.
type choices struct {
	Accepted []op.ID   `json:"accepted,omitempty"` // see author.Consent
	Held     []op.ID   `json:"held,omitempty"`
	Disputes []Dispute `json:"disputes,omitempty"`
}

func (r *Replica) loadChoices() error {
	text := r.Log.Journal().Get(choicesFact)
	if len(text) == 0 {
		r.beginChoices()
		return nil
	}
	defer r.tellConsent()
	return json.Unmarshal(text, &r.choices)
}

// beginChoices is for a new folder, or one from a build that used every grant. The device goes on using those that it holds.
func (r *Replica) beginChoices() {
	r.choices.Held = r.Author.MakersFor(r.Signer.Key())
	r.tellConsent()
	_ = r.saveChoices(r.choices) // A full disk must not keep the folder from opening. The next start tries again.
}

func (r *Replica) tellConsent() {
	r.Author.SetConsent(author.Consent{Tickets: r.tickets, Accepted: r.choices.Accepted, Held: r.choices.Held})
	if r.box != nil {
		r.noteIdentity()
	}
}

// NoteTicket accepts, until the folder is closed, the grants that a ticket came to. It reports whether that is news.
func (r *Replica) NoteTicket(maker op.ID) bool {
	if slices.Contains(r.tickets, maker) {
		return false
	}
	r.tickets = append(r.tickets, maker)
	r.tellConsent()
	return true
}

// Accept lets the device use the grants that an operation has made for it, from now on. Nothing may be staged.
func (r *Replica) Accept(maker op.ID) error {
	if !slices.Contains(r.Author.MakersFor(r.Signer.Key()), maker) {
		return fmt.Errorf("%w: no live operation %s here gives this device a grant", ErrNotFound, maker.Short())
	}
	if slices.Contains(r.choices.Accepted, maker) {
		return nil
	}
	next := r.choices
	next.Accepted = append(slices.Clip(next.Accepted), maker)
	return r.saveChoices(next)
}

// saveChoices makes new choices durable, and then takes them up.
func (r *Replica) saveChoices(next choices) error {
	text, err := json.Marshal(next)
	if err == nil {
		r.Aside(func() { err = r.Log.Journal().Put(choicesFact, text) })
	}
	if err != nil {
		return fmt.Errorf("saving the choice: %w", err)
	}
	r.choices = next
	r.tellConsent()
	return nil
}
