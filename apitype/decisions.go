package apitype

import "tidewatch.example/tidewatch/internal/core/op"

// A CallState is where a call of a procedure stands.
type CallState string

const (
	Pending   CallState = "pending"   // it is saved, and has no witnessed decision here yet
	Confirmed CallState = "confirmed" // the procedure has run
	Refused   CallState = "refused"   // the procedure has failed, and has changed nothing
	Undone    CallState = "undone"    // only in the view answers: the call's UNDO has run, and the call is about to be decided again
)

// An Answer is what has become of a call.
type Answer struct {
	// ID names the call among its caller's in the group. To ask again, make the same call with this id.
	ID    string    `json:"id"`
	State CallState `json:"state" jsonschema:"enum=pending,enum=confirmed,enum=refused,enum=undone"`
	// Reason says why the call was refused: the text of the procedure's RAISE, or the constraint that failed.
	Reason string `json:"reason,omitempty"`
}

// An Appointment says which devices decide and witness a group's calls from now on.
type Appointment struct {
	Group            string // may be empty if the database has one decider for all its rows
	Decider, Witness op.Key
	// Force goes ahead although too few of the last term's devices have stopped, or another superior is handing over too,
	// or witnessed decisions have been cancelled, or the group's first appointment is another device's to make.
	//
	// It gets a group going whose devices are lost. It is off because an answer that has not reached this device may then
	// change. Set it only once those devices are gone for good. See journal/decisions.md.
	Force bool
}

// Appointed is the outcome of an Appointment.
type Appointed struct {
	// Term counts the group's appointments. It has not grown if the same two devices were at work already.
	Term int64 `json:"term"`
	// Revoked lists the devices that have lost the deciders' role in the group, since they were silent or had written what they should not.
	Revoked []op.Key `json:"revoked"`
	Warning string   `json:"warning,omitempty"`
}

// A DecisionsReport is what a replay of a group's decisions has found.
type DecisionsReport struct {
	OK        bool     `json:"ok"`
	Decisions int64    `json:"decisions"` // that were replayed
	Undecided int64    `json:"undecided"` // calls that have no decision here
	Problems  []string `json:"problems"`
}
