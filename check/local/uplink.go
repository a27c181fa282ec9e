package local

import (
	"context"
	"encoding/base64"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
)

// phone is the rate of a slow uplink, in bytes a second: 0.75 Mbit/s.
const phone = 750_000 / 8

// uplink gives one replica a link to every other, all through one slow uplink, and a backlog to send.
// In every other round it also has readers that ask for everything, and read slowly or not at all.
func (t *scenario) uplink(slow func(replica int, listen string, rate int) (undo func(), err error)) error {
	victim := t.anyone()
	for _, a := range t.agents {
		if a != victim && !slices.Contains(agent.Neighbours(victim.Index, t.Replicas), a.Index) {
			addr, err := t.net.proxy(victim.Index, a.Index, a.Addr)
			if err != nil {
				return err
			}
			victim.Peers = append(victim.Peers, addr)
		}
	}
	side, err := t.net.proxy(-1, victim.Index, victim.Addr)
	if err != nil {
		return err
	}
	victim.Crash()
	if err := errors.Join(victim.Start(t.ctx), t.synced(victim)); err != nil {
		return err
	}
	undo, err := slow(victim.Index, victim.Addr(), phone)
	if err != nil {
		return err
	}
	defer undo()
	return t.repeat(t.Size.Rounds, func(round int) (err error) {
		defer victim.Record.Span(record.Event{Kind: record.Fault, Name: "slow " + t.name})()
		ctx, stop := context.WithCancel(t.ctx)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer stop()
		for _, rate := range [][]int{{0, 0, 2000, 10_000}, nil}[round%2] {
			member, err := t.enrol(victim, "observer")
			if err != nil {
				return err
			}
			readers.Go(func() {
				asked := liar.SlowRead(ctx, member.Key, t.world, liar.Target{Listen: side, Key: victim.Key().ID()}, rate)
				t.logf("a peer that reads %d bytes a second had asked for %d operations", rate, asked)
			})
		}
		heal := func() {}
		if round/2%2 == 0 {
			heal = t.cutOff(victim)
		}
		err = t.writeBacklog(victim)
		heal()
		t.quiesce()
		return err
	})
}

// writeBacklog has a replica write a backlog that does not compress.
func (t *scenario) writeBacklog(a *agent.Agent) error {
	const writers = 8
	size := 300 << t.rng.IntN(6)
	noise := rand.NewChaCha8([32]byte{byte(t.rng.Uint32())})
	t.logf("replica %d writes %d bytes, %d at a time", a.Index, t.Size.Backlog, size)
	orders := make(chan agent.Command)
	errs := make([]error, writers)
	var all sync.WaitGroup
	for i := range writers {
		all.Go(func() {
			for order := range orders {
				if errs[i] == nil {
					_, errs[i] = a.Execute(t.ctx, order)
				}
			}
		})
	}
	// Each operation takes some 150 bytes besides its text.
	for range t.Size.Backlog / (size + 150) {
		body := make([]byte, size*3/4)
		id := t.unique()
		noise.Read(body)
		insert := app.Statement{SQL: "INSERT INTO diary VALUES (?, ?, ?)", Params: []any{app.Org(a.Index), id, base64.StdEncoding.EncodeToString(body)}}
		orders <- t.transaction(insert)
	}
	close(orders)
	all.Wait()
	return errors.Join(errs...)
}
