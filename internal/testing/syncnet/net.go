package syncnet

import (
	"bytes"
	"cmp"
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// Step is the least time between a replica's steps.
const Step = 20 * time.Millisecond

// MostUnasked is how long a simulated replica may leave a list's head unasked for: see engine.Engine.LongestUnasked.
const MostUnasked = 10 * time.Second

// Lossless is a path with the field's round trip of 100 ms, and no loss.
var Lossless = simnet.Path{Delay: simnet.FieldPath.Delay}

// A Net is replicas on a simulated network. It fails the test if one blames another that has no Tamper.
type Net struct {
	*simnet.Network
	// LinkMemory is that of the engines which start from now on: see engine.Config.
	LinkMemory int

	t        testing.TB
	replicas int
}

// New makes a network with no replicas.
func New(t testing.TB, path simnet.Path) *Net { return &Net{Network: simnet.New(1, path), t: t} }

// A Replica is an engine with a light history.
type Replica struct {
	*simnet.Host
	*History
	Engine *engine.Engine
	// Statement is what it says to a peer that listens.
	Statement coverage.Statement
	Author    *Author
	// Cost is the processor time that each operation takes to verify.
	Cost time.Duration
	// Slice, if set, is about the most operations that one step admits, as on a device whose steps run out of time.
	Slice int
	// Tamper, if set, makes the replica a liar. It returns what to send in place of each message.
	Tamper func(to *Replica, m wire.Message) []wire.Message
	// Filter, if set, makes it a liar too. It returns what to send in place of all that a step has given, and when it wants the next step.
	Filter func(now time.Time, outputs []engine.Output) ([]engine.Output, time.Time)
	// KeepsCadence has it leave the time between steps that its engine suggests, as a hub or a phone does. A write is sent at once.
	KeepsCadence bool
	// Spy, if set, is shown each message that the replica receives.
	Spy func(from *Replica, m wire.Message)
	// Dropped has the reasons for which it has closed links.
	Dropped []error
	Steps   int
	// StepTakes is about the processor time of each step, which is then followed by half as long a rest.
	StepTakes time.Duration
	// Frames counts those that it has received.
	Frames int
	// Visits counts the links that its steps have looked at.
	Visits int

	net   *Net
	open  map[engine.LinkID]*simnet.Link
	began time.Time // the last step
	due   time.Time // the next, or zero
}

// Add starts a replica on a field line, which holds the genesis and then some operations.
func (n *Net) Add(ops ...op.Verified) *Replica {
	h := NewHistory(DB, Genesis)
	h.Add(ops...)
	return n.Start(NewAuthor("replica", n.replicas), h)
}

// Start starts a replica on a field line.
func (n *Net) Start(author *Author, h *History) *Replica {
	n.replicas++
	r := &Replica{Host: n.NewHost(simnet.FieldLine), History: h, Author: author, net: n, open: map[engine.LinkID]*simnet.Link{}}
	r.Tag = r
	verify := func(ops []*op.Op) []op.Verified {
		r.Work(time.Duration(len(ops)) * r.Cost)
		return Verify(ops)
	}
	state := func(wire.Scope) coverage.Statement { return r.Statement }
	r.Engine = engine.New(engine.Config{Key: author.Key(), Seed: [32]byte{byte(n.replicas), byte(n.replicas >> 8)}, Verify: verify, State: state, LinkMemory: n.LinkMemory}, h)
	if err := r.Engine.RestoreLoans(h.Loans); err != nil {
		n.t.Fatal(err)
	}
	h.Loans = r.Engine.TakeLoans()
	r.Host.Start(r)
	return r
}

// Link links a replica to some others, now and whenever a link ends.
func (n *Net) Link(r *Replica, others ...*Replica) {
	for _, other := range others {
		n.Join(r.Host, other.Host, 0)
	}
}

// Until runs the network until a condition holds, and returns how long that took. It fails the
// test if that is longer than most.
func (n *Net) Until(most time.Duration, what string, holds func() bool) time.Duration {
	n.t.Helper()
	start := n.Now()
	for !holds() {
		if n.Now().Sub(start) >= most {
			n.t.Fatalf("%s: not within %v", what, most)
		}
		n.Run(10 * time.Millisecond)
	}
	return n.Now().Sub(start)
}

// Spread runs the network until some replicas hold an operation, and so all its ancestors.
func (n *Net) Spread(most time.Duration, v op.Verified, to ...*Replica) time.Duration {
	n.t.Helper()
	return n.Until(most, "an operation reaches every replica", func() bool {
		for len(to) > 0 && to[0].Has(v) {
			to = to[1:]
		}
		return len(to) == 0
	})
}

// Write has the replica write an operation that names the heads of the root and of its partition.
func (r *Replica) Write() op.Verified {
	var heads []op.Verified
	for _, i := range r.Heads() {
		if partition := r.op(i).Partition; partition == "" || partition == r.Author.Partition {
			heads = append(heads, r.entries[i-1].op)
		}
	}
	v := r.Author.Next(heads...)
	signed.Store(v.Op().ID, v)
	if r.KeepsCadence {
		r.began = time.Time{}
	}
	r.Import(v)
	return v
}

// Import adds operations to the replica's history.
func (r *Replica) Import(ops ...op.Verified) {
	r.Add(ops...)
	r.Wake()
}

// Wake has the replica take a step soon, as it must when its history has been changed.
func (r *Replica) Wake() { r.stepBy(r.net.Now()) }

// Metric is the value of one of the engine's metrics, over all its labels.
func (r *Replica) Metric(name string) (value int) {
	for _, m := range r.Engine.Metrics() {
		if m.Name == "sync_"+name || m.Name == "sync_"+name+"_total" {
			value += int(m.Value)
		}
	}
	return value
}

// Peer is the status of the link to another replica, or zero if there is none.
func (r *Replica) Peer(other *Replica) engine.PeerStatus {
	for _, status := range r.Engine.Peers() {
		if status.Key == other.Author.Key() {
			return status
		}
	}
	return engine.PeerStatus{}
}

// Inject sends messages to another replica behind the engine's back.
func (r *Replica) Inject(to *Replica, messages ...wire.Message) {
	for _, l := range r.Links() {
		if l.Peer() == to.Host {
			l.Send(wire.Frame(messages...))
		}
	}
}

func peerOf(l *simnet.Link) *Replica { return l.Peer().Tag.(*Replica) }

// PeerAt is the replica at the other end of an open link.
func (r *Replica) PeerAt(id engine.LinkID) *Replica { return peerOf(r.open[id]) }

func (r *Replica) Connected(l *simnet.Link) {
	r.open[engine.LinkID(l.ID)] = l
	r.Engine.Connect(r.net.Now(), engine.LinkID(l.ID), engine.Peer{Key: peerOf(l).Author.Key(), Dialled: l.Dialled()})
	r.Wake()
}

func (r *Replica) Disconnected(l *simnet.Link) {
	delete(r.open, engine.LinkID(l.ID))
	r.Engine.Disconnect(r.net.Now(), engine.LinkID(l.ID))
	r.Wake()
}

func (r *Replica) Received(l *simnet.Link, frame []byte) {
	if r.Spy != nil {
		for m := range new(wire.Decoder).Messages(frame) {
			r.Spy(peerOf(l), m)
		}
	}
	r.Frames++
	r.Engine.Receive(r.net.Now(), engine.LinkID(l.ID), frame)
	r.Wake()
}

func (r *Replica) Drained(*simnet.Link) { r.Wake() }

func (r *Replica) stepBy(t time.Time) {
	gap := Step
	if r.KeepsCadence {
		gap = r.Engine.Cadence().Step
	}
	if earliest := r.began.Add(max(gap, r.StepTakes*3/2)); t.Before(earliest) {
		t = earliest
	}
	if !r.due.IsZero() && !t.Before(r.due) {
		return
	}
	r.due = t
	r.net.At(t, func() {
		r.Do(func() {
			if r.due.Equal(t) {
				r.step()
			}
		})
	})
}

func (r *Replica) step() {
	r.began, r.due = r.net.Now(), time.Time{}
	r.Steps++
	more := r.Engine.AdmitUpTo(r.began, cmp.Or(r.Slice, limit.AdmitBatch))
	r.Loans = append(r.Loans, r.Engine.TakeLoans()...)
	if r.StepTakes > 0 {
		r.Work(r.StepTakes/2 + r.net.UpTo(r.StepTakes))
	}
	r.Do(func() {
		r.flush()
		if deadline := r.Engine.Deadline(); more {
			r.Wake()
		} else if !deadline.IsZero() {
			r.stepBy(deadline)
		}
	})
}

func (r *Replica) flush() {
	queued := func(id engine.LinkID) int {
		r.Visits++
		return r.open[id].Queued()
	}
	outputs := r.Engine.Flush(r.net.Now(), queued)
	if unasked := r.Engine.LongestUnasked(); unasked > MostUnasked && !r.lies() {
		r.net.t.Fatalf("a replica has asked nobody for the head of a list in %v", unasked)
	}
	if r.Filter != nil {
		var due time.Time
		if outputs, due = r.Filter(r.net.Now(), outputs); !due.IsZero() {
			r.stepBy(due)
		}
	}
	for _, output := range outputs {
		l := r.open[output.Link]
		if l == nil {
			continue
		}
		l.Send(r.tampered(peerOf(l), output.Frame))
		if output.Drop == nil {
			continue
		}
		if errors.Is(output.Drop, engine.ErrMisbehaved) && !r.lies() && !peerOf(l).lies() {
			r.net.t.Errorf("an honest replica blamed another: %v", output.Drop)
		}
		r.Dropped = append(r.Dropped, output.Drop)
		l.Close()
	}
}

func (r *Replica) lies() bool { return r.Tamper != nil || r.Filter != nil }

func (r *Replica) tampered(to *Replica, frame []byte) []byte {
	frame = bytes.Clone(frame)
	if r.Tamper == nil {
		return frame
	}
	var changed []byte
	for m := range new(wire.Decoder).Messages(frame) {
		changed = append(changed, wire.Frame(r.Tamper(to, m)...)...)
	}
	return changed
}
