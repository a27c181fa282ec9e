package liar

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// honest is an engine as an Actor.
type honest struct {
	*gossip.Engine
	*ledgertest.Replica
}

func (h honest) Step(now time.Time, queued func(gossip.LinkID) int) ([]gossip.Output, error) {
	h.Admit(now)
	h.Save()
	return h.Flush(now, queued), nil
}

func (h honest) write() op.Verified { return h.Do(h.Signer, op.Merge{}) }

func (h honest) metric(name string) (sum float64) {
	for _, m := range h.Metrics() {
		if m.Name == name || m.Name+"/"+m.Label == name {
			sum += m.Value
		}
	}
	return sum
}

// A world has members numbered from 0, and links that deliver in one step.
type world struct {
	t      *testing.T
	now    time.Time
	base   []op.Verified
	actors []Actor
	keys   []op.Key
	links  [][2]int // by id, less 1
	closed map[gossip.LinkID]error
}

func newWorld(t *testing.T, members int) *world {
	signer := ledgertest.Signer("founder")
	w := &world{t: t, now: time.Unix(1e9, 0), closed: map[gossip.LinkID]error{}}
	w.base = append(w.base, ledgertest.Genesis(examples.Flood, 1, signer))
	founder := ledgertest.Founder(signer, w.base[0])
	for i := range members {
		_, grant := founder.Enrol(ledgertest.Signer(i), "coordinator", "g")
		w.base = append(w.base, grant)
	}
	return w
}

func (w *world) add(member int, a Actor) int {
	w.actors, w.keys = append(w.actors, a), append(w.keys, ledgertest.Signer(member).Key())
	return len(w.actors) - 1
}

func (w *world) honest(member int) honest {
	r := ledgertest.New(w.t, w.base...)
	h := honest{gossip.New(gossip.Config{Signer: ledgertest.Signer(member), Seed: [32]byte{byte(member)}}, r.Ledger), r}
	w.add(member, h)
	return h
}

func (w *world) pen(member int) Pen {
	pen, err := NewPen(ledgertest.Signer(member), ledgertest.New(w.t, w.base...).Ledger)
	if err != nil {
		w.t.Fatal(err)
	}
	return pen
}

func (w *world) link(a, b int) gossip.LinkID {
	w.links = append(w.links, [2]int{a, b})
	id := gossip.LinkID(len(w.links))
	w.actors[a].Connect(w.now, id, w.keys[b])
	w.actors[b].Connect(w.now, id, w.keys[a])
	return id
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(gossip.Tick) {
		for from, a := range w.actors {
			out, err := a.Step(w.now, func(gossip.LinkID) int { return 0 })
			if err != nil && !errors.Is(err, ErrDropped) {
				w.t.Fatal(err)
			}
			for _, o := range out {
				w.deliver(from, o)
			}
		}
	}
}

func (w *world) deliver(from int, o gossip.Output) {
	ends := w.links[o.Link-1]
	switch to := w.actors[ends[0]+ends[1]-from]; {
	case w.closed[o.Link] != nil:
	case o.Drop != nil:
		w.closed[o.Link] = o.Drop
		to.Disconnect(w.now, o.Link)
	default:
		to.Receive(w.now, o.Link, o.Frame)
	}
}

// The liar is the short way from the origin to the victim, and there is a longer.
func TestRelaysDoHarmAndStayConnected(t *testing.T) {
	for _, kind := range Kinds {
		for _, trick := range tricks[kind] {
			w := newWorld(t, 5)
			origin, _, _, victim := w.honest(0), w.honest(1), w.honest(2), w.honest(3)
			liar := NewMember(ledgertest.Signer(4), ledgertest.New(t, w.base...).Ledger, kind, 1)
			w.add(4, liar)
			for i := range 4 {
				w.link(i, i+1)
			}
			w.link(4, 0)
			v := liar.relay.victim(4)
			v.trick, v.delay = trick, time.Second
			w.run(2 * time.Second)
			for range 100 {
				origin.write()
				w.run(gossip.Tick)
			}
			if w.run(2 * time.Second); victim.Log().Len() < origin.Log().Len() {
				t.Errorf("trick %d: the victim has %d operations of %d", trick, victim.Log().Len(), origin.Log().Len())
			}
			if victim.metric("sync_pulled_total")+victim.metric("sync_mismatches_total") == 0 {
				t.Errorf("trick %d did no harm", trick)
			}
			if len(w.closed) > 0 && trick != spoilOpenly || len(w.closed) > 1 {
				t.Errorf("trick %d closed links: %v", trick, w.closed)
			}
		}
	}
}

func TestFloodersStayWithinTheVictimsQuotas(t *testing.T) {
	arsenal := NewArsenal(newWorld(t, 4).pen(3), 5000)
	for attack := range Attack(Attacks) {
		t.Run(attack.String(), func(t *testing.T) {
			w := newWorld(t, 4)
			victim, peer, pen := w.honest(0), w.honest(1), w.pen(2)
			w.link(0, 1)
			id := w.link(0, w.add(2, NewFlooder(attack, &pen, arsenal, 1)))
			for range 10 {
				v := peer.write()
				if w.run(4 * gossip.Tick); victim.Pos(v) == 0 {
					t.Fatal("an honest write was held up")
				}
				if held := victim.metric("sync_pool_bytes"); held > limit.PoolBytesPerLink+4*limit.OpBytes {
					t.Fatalf("the pool holds %v bytes", held)
				}
			}
			caught := slices.Contains([]Attack{BadSignatures, Oversized, MessageBombs}, attack)
			if caught != (w.closed[id] != nil) || w.closed[1] != nil {
				t.Errorf("closed: %v", w.closed)
			}
		})
	}
}

func TestWhatForkersGetIn(t *testing.T) {
	for _, c := range []struct {
		name        string
		vouch       func(s Store, inner, outer Pen, branches []*op.Op) *Forker
		least, most int
	}{
		{"alone", nil, limit.Branches, 2 * (limit.Branches + 1)},
		{"direct", func(s Store, _, outer Pen, b []*op.Op) *Forker { return VouchDirectly(s, outer, b) }, 32, 100},
		{"hidden", VouchHidden, 2000, 2000},
	} {
		t.Run(c.name, func(t *testing.T) {
			w := newWorld(t, 6)
			_, _, far := w.honest(0), w.honest(1), w.honest(2)
			w.link(0, 1)
			w.link(1, 2)
			store, pen := Store{}, w.pen(3)
			branches := store.Add(Branches(pen, 2000, op.Merge{})...)
			forker := w.add(3, Equivocate(branches, 2))
			w.link(0, forker)
			w.link(1, forker)
			if c.vouch != nil {
				w.link(0, w.add(5, c.vouch(store, w.pen(4), w.pen(5), branches)))
			}
			w.run(10 * time.Second)
			a, _ := far.Log().AuthorOf(pen.Key())
			if stored := len(far.Log().Tips(a)); stored < c.least || stored > c.most || len(w.closed) > 0 {
				t.Errorf("%d branches stored; closed: %v", stored, w.closed)
			}
		})
	}
}
