package app

import (
	"crypto/ed25519"
	"fmt"
	"time"

	"tidewatch.example/tidewatch/check/wire"
)

// An Author is a key with one grant, which writes valid operations without a replica.
type Author struct {
	World *World
	Key   wire.Key
	Grant wire.Ref
	// Skew is how wrong its clock is.
	Skew time.Duration

	last wire.ID
	seq  uint64
}

// Write makes op, which has a body and any parents, the next of the author's chain.
func (a *Author) Write(op *wire.Op) *wire.Op {
	a.seq++
	op.Version = wire.Version
	op.DB = a.World.DB
	op.Seq = a.seq
	op.Prev = a.last
	op.Uses = []wire.Ref{a.Grant}
	op.Time = uint64(time.Now().Add(a.Skew).UnixMilli())
	a.World.Link(op)
	a.last = a.World.Sign(op, a.Key).ID()
	return op
}

// Rows writes some changes.
func (a *Author) Rows(changes ...wire.Change) *wire.Op {
	return a.Write(&wire.Op{Kind: wire.Rows, Changes: changes})
}

// ByFounders makes op an act of the founders, by an author that has written nothing else.
func (w *World) ByFounders(op *wire.Op, author wire.Key) *wire.Op {
	op.Version = wire.Version
	op.DB = w.DB
	op.Seq = 1
	op.Uses = []wire.Ref{{Op: w.DB}}
	w.Link(op)
	return w.Sign(op, author, w.Founders[1:]...)
}

// Arrivals adds to a shelter's occupancy.
func Arrivals(org, shelter string, n int64) wire.Change {
	return wire.Change{Table: Shelters, Verb: wire.Update, Key: []wire.Value{org, shelter}, Sets: []wire.Set{{Column: Occupancy, Add: true, Value: n}}}
}

// Handover adds 1 to a radio's tally.
func Handover(org, radio string) wire.Change {
	return wire.Change{Table: Tallies, Verb: wire.Update, Key: []wire.Value{org, radio}, Sets: []wire.Set{{Column: 2, Add: true, Value: int64(1)}}}
}

// NewShelter inserts an empty shelter.
func NewShelter(org, id string) Statement {
	return Statement{insertShelter + "(?, ?, ?, 0.5, 9, 0, 0)", []any{org, id, id}}
}

// Entry inserts a row of the diary.
func Entry(org, id, body string) wire.Change {
	return wire.Change{Table: Diary, Verb: wire.Insert, Key: []wire.Value{org, id}, Sets: []wire.Set{{Column: 2, Value: body}}}
}

// standardRaise is the operation by which every replica raises a database that began under earlier rules.
func (w *World) standardRaise() *wire.Op {
	seed := wire.Hash("raise", w.DB[:])
	op := &wire.Op{Kind: wire.Schema, Text: fmt.Sprint("RULES ", LatestRules), Uses: []wire.Ref{{Op: w.DB}}}
	op.Header = wire.Header{Version: wire.Version, DB: w.DB, Seq: 1}
	w.Link(op)
	return w.Sign(op, wire.Key{PrivateKey: ed25519.NewKeyFromSeed(seed[:])})
}
