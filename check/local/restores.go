package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// restore kills a replica, and replaces its folder with its backup or with only its key.
func (t *scenario) restore(a *agent.Agent, fromBackup bool) error {
	a.Crash()
	a.NewEpoch(false)
	if err := os.RemoveAll(a.Folder.Dir); err != nil {
		return err
	}
	if fromBackup {
		a.Record.Add(record.Event{Kind: record.Fault, Name: "old disk"})
		return replica.Folder{Dir: t.disks[a.Index].backup}.CopyTo(a.Folder.Dir)
	}
	a.Record.Add(record.Event{Kind: record.Fault, Name: "empty disk"})
	return a.WriteKey()
}

// restores brings one device back from an old or empty disk, again and again.
// It mostly writes before it has caught up, which forks its key.
func (t *scenario) restores() error {
	victim := t.anyone()
	peer := t.other(victim)
	return t.repeat(t.Size.Restores, func(round int) error {
		if round%7 == 0 {
			if err := errors.Join(t.backUpOne(t.ctx, victim), t.synced(victim)); err != nil {
				return err
			}
			pause(t.ctx, t.Hold)
		}
		// The first rounds each leave a branch with the peers. Some of the rest are cut short.
		ways := []func(*agent.Agent) (wire.ID, error){t.writeToBackup, t.writeToBackup, t.writeToFounding, t.writeCutOff, t.comeBackEmpty}
		if round < Short.Restores {
			ways = ways[:3]
		}
		written, err := ways[t.rng.IntN(len(ways))](victim)
		if hasty := t.rng.IntN(3) == 0 && round >= Short.Restores; err != nil || hasty || written == (wire.ID{}) {
			pause(t.ctx, t.upTo(t.Hold))
			return err
		}
		err = t.reaches(written, peer)
		if round%6 == 5 {
			t.quiesce()
		}
		pause(t.ctx, t.upTo(t.Hold/2))
		return err
	})
}

func (t *scenario) writeToBackup(a *agent.Agent) (wire.ID, error) {
	t.logf("replica %d writes to its backup", a.Index)
	if err := t.restore(a, true); err != nil {
		return wire.ID{}, err
	}
	return t.writeAndStart(a)
}

func (t *scenario) writeToFounding(a *agent.Agent) (wire.ID, error) {
	t.logf("replica %d writes with only its key and its grant", a.Index)
	if err := errors.Join(t.restore(a, false), a.ImportFounding()); err != nil {
		return wire.ID{}, err
	}
	return t.writeAndStart(a)
}

func (t *scenario) writeAndStart(a *agent.Agent) (wire.ID, error) {
	id := t.unique()
	op, err := a.WriteOffline(id, fmt.Sprintf("INSERT INTO diary VALUES ('%s', '%s', 'restored')", app.Org(a.Index), id))
	return op, errors.Join(err, a.Start(t.ctx))
}

// writeCutOff has the clients write to a backup that can reach nobody.
func (t *scenario) writeCutOff(a *agent.Agent) (op wire.ID, err error) {
	t.logf("replica %d serves from its backup, cut off", a.Index)
	defer t.cutOff(a)()
	if err := errors.Join(t.restore(a, true), a.Start(t.ctx)); err != nil {
		return op, err
	}
	wait(t.ctx, agent.Convergence, a.Serving)
	pause(t.ctx, t.Hold+t.upTo(2*t.Hold))
	return op, nil
}

func (t *scenario) comeBackEmpty(a *agent.Agent) (op wire.ID, err error) {
	t.logf("replica %d comes back with only its key", a.Index)
	return op, errors.Join(t.restore(a, false), a.Start(t.ctx), t.synced(a))
}

// invites has several devices show one ticket: at once, and after its inviter is restored from before it was used.
func (t *scenario) invites() error {
	return t.repeat(t.Size.Rounds, func(round int) error {
		inviter := t.anyone()
		if err := t.renewKeyIfForked(t.ctx, inviter); err != nil {
			return err
		}
		ticket, err := t.invite(inviter)
		if err != nil {
			return err
		}
		var guests []*guest
		defer func() { t.dismiss(inviter, guests) }()
		for range 3 {
			g, err := t.newGuest(ticket)
			if err != nil {
				return err
			}
			guests = append(guests, g)
		}
		if err := errors.Join(t.backUpOne(t.ctx, inviter), t.synced(inviter)); err != nil {
			return err
		}
		var race sync.WaitGroup
		for _, g := range guests[:2] {
			race.Go(func() { g.redeem(t.ctx, inviter, agent.Convergence) })
		}
		race.Wait()
		for _, g := range guests[:2] {
			g.Kill()
			if g.grant != (wire.ID{}) {
				err = errors.Join(err, t.reaches(g.grant, t.agents...))
			}
		}
		return errors.Join(err, t.reuse(inviter, guests[2], t.Size.Patient && round%2 == 1))
	})
}

// reuse restores an inviter, and has a guest knock from the moment that it is up.
func (t *scenario) reuse(inviter *agent.Agent, g *guest, cutOff bool) error {
	heal := func() {}
	if cutOff {
		heal = t.cutOff(inviter)
	}
	err := errors.Join(t.restore(inviter, true), inviter.Start(t.ctx))
	if cutOff && err == nil {
		g.redeem(t.ctx, inviter, 7*time.Second)
	}
	heal()
	if err == nil {
		g.redeem(t.ctx, inviter, agent.Convergence)
	}
	return err
}

func (t *scenario) invite(inviter *agent.Agent) (string, error) {
	if err := t.synced(inviter); err != nil {
		return "", err
	}
	request := map[string]any{"role": "observer", "scope": app.Org(inviter.Index)}
	answer, err := replica.Call[struct{ Ticket string }](t.ctx, inviter.Process().API, "POST /v1/invites", request)
	return answer.Ticket, err
}

// A guest is a new device that has a ticket.
type guest struct {
	*replica.Process
	key, grant wire.ID
	ticket     string
	admitted   bool
}

func (t *scenario) newGuest(ticket string) (*guest, error) {
	key := t.newKey()
	folder := replica.Folder{Binary: t.Binary, Dir: filepath.Join(t.data, t.unique())}
	if err := folder.WriteKey(key.PrivateKey); err != nil {
		return nil, err
	}
	log, err := os.Create(folder.Dir + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	args := []string{"--db", t.world.DB.String(), "--listen", "127.0.0.1:0", "--no-discovery"}
	p, err := folder.Serve(t.ctx, replica.Options{Args: args, Log: log})
	if err != nil {
		return nil, err
	}
	if tamper := t.agents[0].Tamper; tamper != nil {
		p.API.Transport = tamper(p.API.Transport)
	}
	return &guest{Process: p, key: key.ID(), ticket: ticket}, nil
}

// redeem shows the ticket until it works, is refused, or the time is up.
func (g *guest) redeem(ctx context.Context, inviter *agent.Agent, limit time.Duration) {
	wait(ctx, limit, func() bool {
		answer, err := replica.Call[replica.Op](ctx, g.API, "POST /v1/join", map[string]any{"ticket": g.ticket, "addrs": []string{inviter.Addr()}})
		if err == nil {
			g.grant, _ = wire.ParseID(answer.Op)
			g.admitted = true
		}
		return err == nil || replica.StatusOf(err)/100 == 4
	})
}

// dismiss kills the guests of one ticket, and records who they were and how many got in.
func (t *scenario) dismiss(inviter *agent.Agent, guests []*guest) {
	event := record.Event{Kind: record.Ticket}
	for _, g := range guests {
		g.Kill()
		event.Keys = append(event.Keys, g.key.String())
		if g.admitted {
			event.Count++
		}
	}
	inviter.Record.Add(event)
}
