package stories

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A client is an app that writes through one device, and keeps its session token as text, apart from that device's disk.
type client struct {
	token  []byte
	writes []op.ID // those that were confirmed as saved, and of whose loss it has not been told
}

// callAs makes a call with the client's token, if the story has clients.
func (w *world) callAs(c *client, d *device, f func(context.Context) error) error {
	if !w.hasClients {
		return f(context.Background())
	}
	token := new(receipt.Token)
	if c.token != nil {
		must(0, token.UnmarshalText(c.token))
	}
	ctx, cancel := context.WithTimeout(receipt.NewContext(context.Background(), token), time.Millisecond)
	defer cancel()
	err := f(ctx)
	if d.isUp() { // No answer leaves a device that has crashed.
		c.token = must(token.MarshalText())
	}
	return err
}

// checkClients has each client read from its own device, and a copy of it from one other.
func (w *world) checkClients() {
	for i, d := range w.cast {
		c := &w.clients[d.id]
		visitor := *c
		w.checkRead(&visitor, w.cast[(i+1)%len(w.cast)])
		w.checkRead(c, d)
	}
}

// checkRead judges one query, and reports whether it was answered.
func (w *world) checkRead(c *client, d *device) (isAnswered bool) {
	if !w.hasClients || !d.isUp() {
		return false
	}
	err := w.callAs(c, d, func(ctx context.Context) error {
		_, err := d.node.Query(ctx, node.Query{Statement: sandbox.Statement{SQL: `SELECT 1`}})
		return err
	})
	w.narrate("%s answers a client with %v", deviceNames[d.id], err)
	w.observe()
	w.judgeCall(c, d, err)
	return err == nil
}

// judgeCall holds that a client is answered only with all its writes, and is told of a loss only on an owner's word.
func (w *world) judgeCall(c *client, d *device, err error) {
	if !w.hasClients || !d.isUp() {
		return
	}
	isMissing := func(id op.ID) bool {
		return slices.ContainsFunc(slices.Collect(d.view.followed.all()), func(p int) bool { return w.lacks(d, p, w.setOf(id)) != 0 })
	}
	lacks := slices.ContainsFunc(c.writes, isMissing)
	switch {
	case errors.Is(err, receipt.ErrInvalid):
		w.find(refusesToken, d, root)
	case w.tally("tells a client of a lost write", errors.Is(err, node.ErrLostWrite)):
		if !d.truth.wasAccepted && !w.wasEverRevoked(d.id) {
			w.find(losesUnasked, d, root)
		}
		c.writes = slices.DeleteFunc(slices.Clone(c.writes), isMissing)
	case err == nil && lacks:
		w.find(missesClientsWrite, d, root)
	default:
		w.tally("keeps a client from an answer without its write", lacks)
	}
}

// checkClientsGoOn holds that a device which has recovered keeps its own client waiting only for a write that no other member has, and only until its owner's word.
func (w *world) checkClientsGoOn() {
	for _, d := range w.members() {
		c := &w.clients[d.id]
		goesOn := func() bool {
			isAnswered := w.checkRead(c, d) // The first call may tell of a loss.
			return isAnswered || w.checkRead(c, d)
		}
		if !w.hasClients || w.isStuck(d) || w.await(convergence, goesOn) {
			continue
		}
		var kept set
		for _, other := range w.members() {
			kept |= other.view.held
		}
		isLost := func(id op.ID) bool { return w.setOf(id)&kept == 0 }
		if w.tally("needs its owner for a client", slices.ContainsFunc(c.writes, isLost)) {
			w.accept(d, false)
		}
		if !w.await(convergence, goesOn) {
			w.find(clientWaits, d, root)
		}
	}
}
