package gossip

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var mangled = flag.Int("mangled", 6, "how many networks to try with peers that mangle their messages")

// A mangler spoils some messages of a real conversation, and leaves them well
// formed. That reaches states which random bytes never do.
type mangler struct {
	*rand.Rand
	oneIn int
	said  [][]byte      // earlier messages, to any peer
	ops   []op.Verified // to slip in
}

func pickOne[T any](r *rand.Rand, s []T) T { return s[r.IntN(len(s))] }

func (m *mangler) frame(frame []byte) (out []byte) {
	var late []byte
	for len(frame) > 0 {
		_, rest, _ := message.Next(frame)
		whole := frame[:len(frame)-len(rest)]
		frame, m.said = rest, append(m.said, whole)
		if m.IntN(m.oneIn) > 0 {
			out = append(out, whole...)
			continue
		}
		switch m.IntN(8) {
		case 0:
		case 1:
			late = append(late, whole...)
		case 2:
			out = slices.Concat(out, whole, m.said[len(m.said)-1-m.IntN(min(len(m.said), 1<<m.IntN(12)))])
		case 3:
			out = message.Append(append(out, whole...), m.invent())
		default:
			msg, _, _ := message.Next(slices.Clone(whole))
			m.spoil(reflect.ValueOf(msg).Elem())
			out = append(out, wellFormed(msg)...)
		}
	}
	return append(out, late...)
}

// wellFormed encodes a message, or returns nil if it has no encoding.
func wellFormed(msg message.Message) (b []byte) {
	if c, ok := msg.(*message.Compact); ok {
		c.Near = slices.Compact(slices.Sorted(slices.Values(c.Near)))
	}
	defer func() {
		if recover() != nil {
			b = nil
		}
	}()
	b = message.Append(nil, msg)
	if _, _, err := message.Next(b); err != nil {
		return nil
	}
	return b
}

func (m *mangler) invent() message.Message {
	a, b := pickOne(m.Rand, m.ops).Op(), pickOne(m.Rand, m.ops).Op()
	both := [][]byte{a.Encode(), b.Encode()}
	return pickOne(m.Rand, []message.Message{
		&message.Offer{Op: both[0]}, &message.Offer{Op: both[0]}, &message.Ancestors{Ops: both}, &message.ForkProof{Ops: both},
		&message.Credentials{Ops: both}, &message.WantAncestors{Most: m.IntN(100), IDs: []op.ID{a.ID, b.ID}},
		&message.Vouch{Entry: m.Uint64N(100)}, &message.Again{}, &message.Level{}, &message.Refuse{Reason: "no"},
		&message.Tips{First: m.IntN(2) == 0, Last: m.IntN(2) == 0}, &message.SyncBelow{Depth: m.Uint32N(100)},
		&message.Pull{Full: m.IntN(2) == 0, Ranges: []message.Range{{From: m.Uint64N(20), Count: m.Uint64N(20)}}},
	})
}

// spoil changes one thing somewhere in v.
func (m *mangler) spoil(v reflect.Value) {
	other := pickOne(m.Rand, m.ops).Op()
	switch value := v.Interface().(type) {
	case bool:
		v.SetBool(!value)
	case op.ID:
		v.Set(reflect.ValueOf(other.ID))
	case *op.ID:
		v.Set(reflect.ValueOf(pickOne(m.Rand, []*op.ID{nil, &other.ID})))
	case *op.Key:
		v.Set(reflect.ValueOf(&other.Author))
	case []byte:
		if len(value) > 0 && m.IntN(2) == 0 {
			value[m.IntN(len(value))]++
		} else {
			v.SetBytes(pickOne(m.Rand, [][]byte{other.Rest(), other.Rest(), other.Encode(), nil}))
		}
	default:
		m.spoilByKind(v)
	}
}

func (m *mangler) spoilByKind(v reflect.Value) {
	switch kind := v.Kind(); {
	case v.CanUint():
		v.SetUint(pickOne(m.Rand, []uint64{0, 1, v.Uint() - 1, v.Uint() + 1, v.Uint() + 1, m.Uint64N(v.Uint() | 1), 9000, math.MaxUint32}))
	case v.CanInt():
		v.SetInt(pickOne(m.Rand, []int64{0, 1, v.Int() + 1, 2048}))
	case kind == reflect.Struct && v.NumField() > 0:
		m.spoil(v.Field(m.IntN(v.NumField())))
	case kind == reflect.Slice && v.Len() > 0 && m.IntN(4) == 0:
		v.Set(pickOne(m.Rand, []reflect.Value{v.Slice(1, v.Len()), v.Slice(0, v.Len()/2), reflect.Append(v, v.Index(0))}))
	case (kind == reflect.Slice || kind == reflect.Array) && v.Len() > 0:
		m.spoil(v.Index(m.IntN(v.Len())))
	}
}

// Whatever two members make of their messages, nothing panics, and the honest
// replicas converge without blaming each other.
func TestMangledConversations(t *testing.T) {
	for seed := range uint64(*mangled) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			mangleConversations(t, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

func mangleConversations(t *testing.T, r *rand.Rand) {
	n := newNet(t)
	forker, revoked, busy := n.enrol("forker"), n.enrol("revoked"), n.enrol("busy")
	nodes := n.members(5)
	honest, liars := nodes[:3], nodes[3:]
	backlog := writes(busy, pickOne(r, []int{10, 200, 3000}))
	stock := slices.Concat(writes(forker, 2), branches(forker, 3+r.IntN(12)), writes(revoked, 20))
	stock = append(stock, n.founder.Revoke(revoked), ledgertest.Genesis("CREATE ROLE r GRANTED BY founder", 1, forker.Signer))
	honest[0].Add(backlog...)
	liars[0].Add(backlog...)
	for _, liar := range liars {
		liar.tamper = (&mangler{Rand: r, oneIn: pickOne(r, []int{5, 30, 200}), ops: slices.Concat(n.base, stock, backlog[:10])}).frame
	}
	alwaysCut := r.IntN(3) == 0
	for _, node := range nodes {
		node.AlwaysCut = alwaysCut
	}
	n.chain(honest...)
	links := []LinkID{n.lastID - 1, n.lastID}
	for range 150 {
		liar, victim := pickOne(r, liars), pickOne(r, honest)
		if !slices.ContainsFunc(liar.links, func(l *link) bool { return l.peer == victim.author.Key() }) {
			n.link(liar, victim)
		}
		for range r.IntN(4) {
			pickOne(r, nodes).write()
		}
		v := pickOne(r, stock[:len(stock)-1])
		if _, missing := liar.Resolve(v.Op()); len(missing) == 0 {
			liar.Add(v)
		}
		if r.IntN(40) == 0 { // a save fails
			victim.Admit(n.now)
			victim.Ledger.Abort()
			victim.Engine.Abort(n.now)
		}
		n.run(time.Duration(r.IntN(150)) * time.Millisecond)
	}
	n.converge(honest...)
	for i, id := range links {
		if honest[i].peers[id] == nil || honest[i].byID[id].conduct.slowed(n.now) || honest[i+1].byID[id].conduct.slowed(n.now) {
			t.Errorf("honest replicas fell out: %v", errors.Join(slices.Concat(honest[i].dropped, honest[i+1].dropped)...))
		}
	}
}
