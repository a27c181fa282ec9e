package liar

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// honest is an engine as an Actor.
type honest struct {
	*engine.Engine
	*ledgertest.Replica
	signer  *op.Signer
	history *history.History
}

func (h honest) Step(now time.Time, queued func(engine.LinkID) int) ([]engine.Output, error) {
	h.history.Appending(func() { h.Admit(now) })
	err := save(now, h.history)
	return h.Flush(now, queued), err
}

func (h honest) write() op.Verified {
	defer h.history.Settle()
	return h.Do(h.signer, op.Merge{})
}

func (h honest) metric(name string) (sum float64) {
	for _, m := range h.Metrics() {
		if m.Name == "sync_"+name {
			sum += m.Value
		}
	}
	return sum
}

// A world has members numbered from 0, and links that deliver in one step.
type world struct {
	t       *testing.T
	now     time.Time
	base    []op.Verified
	founder *ledgertest.Author
	actors  []Actor
	keys    []op.Key
	links   [][2]int // by id, less 1
	closed  map[engine.LinkID]error
}

func newWorld(t *testing.T, members int) *world { return newWorldOf(t, examples.Flood, members) }

func newWorldOf(t *testing.T, schema string, members int) *world {
	signer := ledgertest.Signer("founder")
	w := &world{t: t, now: time.Unix(1e9, 0), closed: map[engine.LinkID]error{}}
	w.base = append(w.base, ledgertest.Genesis(schema, 1, signer))
	w.founder = ledgertest.Founder(signer, w.base[0])
	for i := range members {
		_, grant := w.founder.Enrol(ledgertest.Signer(i), "coordinator", "g")
		w.base = append(w.base, grant)
	}
	return w
}

func (w *world) add(member int, a Actor) int {
	w.actors, w.keys = append(w.actors, a), append(w.keys, ledgertest.Signer(member).Key())
	return len(w.actors) - 1
}

func (w *world) history(member int) (*history.History, *ledgertest.Replica) {
	r := ledgertest.New(w.t, w.base...)
	return history.New(r.Ledger, ledgertest.Signer(member).Key(), disktest.New()), r
}

func (w *world) honest(member int) honest {
	h := honest{signer: ledgertest.Signer(member)}
	h.history, h.Replica = w.history(member)
	h.Engine = engine.New(engine.Config{Key: h.signer.Key(), Seed: [32]byte{byte(member)}}, h.history)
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

func (w *world) link(a, b int) engine.LinkID {
	w.links = append(w.links, [2]int{a, b})
	id := engine.LinkID(len(w.links))
	w.actors[a].Connect(w.now, id, engine.Peer{Key: w.keys[b], Dialled: true})
	w.actors[b].Connect(w.now, id, engine.Peer{Key: w.keys[a]})
	return id
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(StepEvery) {
		sent := make([][]engine.Output, len(w.actors))
		for from, a := range w.actors {
			out, err := a.Step(w.now, func(engine.LinkID) int { return 0 })
			if err != nil && !errors.Is(err, ErrDropped) {
				w.t.Fatal(err)
			}
			sent[from] = out
		}
		for from, out := range sent {
			for _, o := range out {
				w.deliver(from, o)
			}
		}
	}
}

func (w *world) deliver(from int, o engine.Output) {
	ends := w.links[o.Link-1]
	to := w.actors[ends[0]+ends[1]-from]
	if w.closed[o.Link] != nil {
		return
	}
	if len(o.Frame) > 0 {
		to.Receive(w.now, o.Link, o.Frame)
	}
	if o.Drop != nil {
		w.closed[o.Link] = o.Drop
		to.Disconnect(w.now, o.Link)
		w.actors[from].Disconnect(w.now, o.Link)
	}
}

// relayed has an origin write for a while, and returns the mean time that its writes took
// to reach a victim. The short way between them is a relay, and there is a longer one.
func relayed(t *testing.T, lie *victim) (w *world, target honest, delay time.Duration) {
	const writes, detour = 200, 3
	w = newWorld(t, detour+3)
	origin := w.honest(0)
	for i := range detour {
		w.honest(1 + i)
	}
	target = w.honest(detour + 1)
	if lie == nil {
		w.honest(detour + 2)
	} else {
		h, _ := w.history(detour + 2)
		member := NewMember(ledgertest.Signer(detour+2).Key(), h, Withhold, 1)
		member.relay.links[detour+2] = lie
		member.relay.links[detour+3] = &victim{trick: trickle}
		w.add(detour+2, member)
	}
	for i := range detour + 2 {
		w.link(i, i+1)
	}
	w.link(detour+2, 0)
	w.run(time.Second)
	for i := range 2 * writes {
		if i < writes {
			origin.write()
		}
		w.run(StepEvery)
		delay += time.Duration(origin.Log().Len()-target.Log().Len()) * StepEvery / writes
	}
	if target.Log().Len() < origin.Log().Len() {
		t.Errorf("the victim has %d operations of %d", target.Log().Len(), origin.Log().Len())
	}
	return w, target, delay
}

func TestRelaysDoHarmAndAreNotCaught(t *testing.T) {
	_, _, calm := relayed(t, nil)
	for _, kind := range Kinds {
		for _, trick := range tricks[kind] {
			t.Run(fmt.Sprint(kind, trick), func(t *testing.T) {
				w, target, delay := relayed(t, newVictim(trick, rand.New(rand.NewPCG(1, 1))))
				t.Log(delay, "against", calm)
				if delay <= calm && target.metric("spoiled_total")+target.metric("mismatches_total") == 0 {
					t.Error("it did no harm")
				}
				for id, reason := range w.closed {
					if trick != spoilOpenly && !errors.Is(reason, errHangUp) {
						t.Errorf("link %d was closed: %v", id, reason)
					}
				}
				if trick == spoilOpenly && len(w.closed) != 1 {
					t.Errorf("closed: %v", w.closed)
				}
			})
		}
	}
}

// An attack that got its link closed at once would test nothing, and one that the victim
// never worked on would not either.
func TestFloodersReachTheVictimAndHoldNothingUp(t *testing.T) {
	arsenal := NewArsenal(newWorld(t, 4).pen(3), 5000)
	arsenal.Know(newWorld(t, 4).pen(2))
	signs := map[Attack]string{
		FakeEntries: "pulled_total", ChainForwards: "verified_total", ChainBehind: "backfills_total", BadSignatures: "admitted_total",
		ParseBombs: "pulled_total", ParentBombs: "pulled_total", OldParents: "pulled_total", HeldEntries: "mismatches_total",
		AnnounceEarly: "pulled_total", NeverReads: "served_total", ReadsForEver: "served_total",
	}
	for attack := range Attack(Attacks) {
		t.Run(attack.String(), func(t *testing.T) {
			w := newWorld(t, 4)
			target, peer, pen := w.honest(0), w.honest(1), w.pen(2)
			w.link(0, 1)
			w.run(10 * StepEvery)
			id := w.link(0, w.add(2, NewFlooder(attack, &pen, arsenal, 1)))
			const writes = 8
			for range writes {
				v := peer.write()
				w.run(6 * StepEvery)
				if target.Pos(v) == 0 {
					t.Fatal("an honest write was held up")
				}
			}
			caught := slices.Contains([]Attack{BadSignatures, Oversized}, attack)
			if caught != (w.closed[id] != nil) && attack != MessageBombs || w.closed[1] != nil {
				t.Errorf("closed: %v", w.closed)
			}
			honestShare := map[string]float64{"verified_total": writes, "admitted_total": writes}
			if sign := signs[attack]; sign != "" && target.metric(sign) <= honestShare[sign] {
				t.Errorf("the victim's %s is %v", sign, target.metric(sign))
			}
		})
	}
}

// Whatever the rules let in, each style must get its first, lawful hands past a replica.
func TestDealersGetTheirBranchesIn(t *testing.T) {
	for style, least := range map[Style]int{Direct: safeBranches, Hidden: safeBranches * safeBranches, Nested: 64} {
		t.Run(string(style), func(t *testing.T) {
			w := newWorld(t, 5)
			_, far := w.honest(0), w.honest(1)
			w.link(0, 1)
			pens := []Pen{w.pen(2), w.pen(3), w.pen(4)}
			actors := Conspire(style, pens, 400, op.Merge{}, 1)
			w.link(0, w.add(4, actors[2]))
			w.run(400 * time.Millisecond)
			stored := 0
			if a, ok := far.history.AuthorIn(pens[0].Key(), ""); ok {
				stored = len(far.history.Tips(a))
			}
			if stored < least || len(w.closed) > 0 {
				t.Errorf("%d branches stored; closed: %v", stored, w.closed)
			}
		})
	}
}

// A forker that has no colluder gets in only what each replica takes before it has a proof.
func TestAForkerAloneGetsFewBranchesIn(t *testing.T) {
	w := newWorld(t, 4)
	near, _, far := w.honest(0), w.honest(1), w.honest(2)
	w.link(0, 1)
	w.link(1, 2)
	store, pen := Store{}, w.pen(3)
	store.Add(pen.Past...)
	forker := w.add(3, Equivocate(store, store.Add(Branches(pen, 2000, op.Merge{})...), 2))
	w.link(0, forker)
	w.link(1, forker)
	w.run(10 * time.Second)
	stored := func(h honest) int {
		a, ok := h.history.AuthorIn(pen.Key(), "")
		if !ok {
			return 0
		}
		return len(h.history.Tips(a))
	}
	if stored(near) <= safeBranches {
		t.Errorf("the attack did not land: %d branches stored", stored(near))
	}
	if max(stored(near), stored(far)) > 2*(safeBranches+1) || len(w.closed) > 0 {
		t.Errorf("%d branches stored, and %d two hops away; closed: %v", stored(near), stored(far), w.closed)
	}
}

func TestAReplicaFollowsACrowd(t *testing.T) {
	const authors, peers, writes = 3, 2, 50
	w := newWorld(t, 1+authors+peers)
	w.now = time.Now() // a crowd reads the clock
	follower := w.honest(0)
	h, _ := w.history(-1)
	crowd := NewCrowd(h)
	for i := 1 + authors; i < 1+authors+peers; i++ {
		w.link(0, w.add(i, crowd.Peer(ledgertest.Signer(i), true)))
	}
	pens := []Pen{w.pen(1), w.pen(2), w.pen(3)}
	for i := range writes {
		crowd.Write(&pens[i%authors], op.Merge{}, []int{1, 2, 7})
		w.run(StepEvery)
	}
	w.run(time.Second)
	for i, offer := range crowd.Offers() {
		if follower.Log().Find(offer.Op) == 0 || offer.Listed.IsZero() || offer.Sent.IsZero() {
			t.Fatalf("write %d did not arrive, or was not timed: %+v", i, offer)
		}
	}
}

func TestAThiefSpendsMostOfItsAllowanceOnValidOperations(t *testing.T) {
	for role, allowance := range Allowances {
		t.Run(role, func(t *testing.T) {
			w := newWorld(t, 1)
			key := ledgertest.Signer("thief")
			_, grant := w.founder.Enrol(key, role, "g")
			w.base = append(w.base, grant)
			var old []*op.Op
			for range 50 {
				w.base = append(w.base, w.founder.Next(op.Merge{}))
				old = append(old, w.base[len(w.base)-1].Op())
			}
			r := ledgertest.New(t, w.base...)
			pen, err := NewPen(key, r.Ledger)
			if err != nil {
				t.Fatal(err)
			}
			thief := NewThief(Theft{Pen: pen, Role: role, Group: "g", Shelter: "s", Old: old, Length: 7 * time.Second, BytesPerSecond: 1e6})
			for elapsed := time.Duration(0); elapsed < 8*time.Second; elapsed += StepEvery {
				thief.steal(elapsed)
			}

			spent, kinds := 0, map[op.Kind]int{}
			for _, o := range thief.Close() {
				if o.Author == key.Key() {
					spent += Cost(o)
				}
				kinds[o.Body.Kind()]++
				v, err := op.Verify(o)
				if err == nil {
					_, err = r.Submit(v)
				}
				if err != nil {
					t.Fatalf("%v %d: %v", o.Body.Kind(), kinds[o.Body.Kind()], err)
				}
			}
			if spent > allowance || spent < allowance/3 {
				t.Errorf("it spent %d of %d, on %v", spent, allowance, kinds)
			}
		})
	}
}
