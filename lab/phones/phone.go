// Package phones plays thousands of phones in one process, to load real hubs.
//
// Each phone has the product's own links and sync engine, so a hub sees what it would see of a real one. It has a light
// history in place of the ledger, the log and the tables. It works out the id of each operation that it is sent, and compares
// the bytes with those that were signed, in place of checking the signature.
package phones

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
	"tidewatch.example/tidewatch/internal/transport"
)

// Config describes a phone.
type Config struct {
	// Transport has its key, and the hubs that it dials.
	Transport transport.Config
	Grant     op.GrantRef
	Group     string
	// History has the root and the group. The phone takes it over.
	History *syncnet.History
	// OnAdmit is told of each operation that the phone gets from a hub, on the phone's goroutine.
	OnAdmit func(o *op.Op)
}

// A Phone is safe on any goroutine.
type Phone struct {
	config Config
	woken  chan struct{} // has a token while a frame or a link waits for a step
	wrote  chan struct{} // and likewise a write

	mu      sync.Mutex
	history *syncnet.History
	engine  *engine.Engine
	links   map[engine.LinkID]*transport.Link
	traffic Traffic
	fault   error
}

// Traffic is a phone's totals.
type Traffic struct {
	FramesIn, FramesOut, BytesIn, BytesOut int
	// Copies counts the records that came, and Admitted the operations that were new.
	Copies, Admitted int
	Hangups          int
}

// Add adds other's totals, or takes them off if sign is -1.
func (t *Traffic) Add(other Traffic, sign int) {
	t.FramesIn += sign * other.FramesIn
	t.FramesOut += sign * other.FramesOut
	t.BytesIn += sign * other.BytesIn
	t.BytesOut += sign * other.BytesOut
	t.Copies += sign * other.Copies
	t.Admitted += sign * other.Admitted
	t.Hangups += sign * other.Hangups
}

// notary leaves a note of the phone's progress, which a hub keeps without checking its signature.
type notary struct{ history *syncnet.History }

func (n notary) Own() (wire.Note, bool) {
	return wire.Note{Progress: coverage.Progress{Saved: uint64(n.history.Len())}}, true
}
func (notary) Keep(op.Key, wire.Note)        {}
func (notary) Kept(op.Key) (wire.Note, bool) { return wire.Note{}, false }
func (notary) Returned(wire.Note)            {}

// New makes a phone with no links.
func New(c Config) *Phone {
	h, signer := c.History, c.Transport.Signer
	h.Allow(signer.Key(), history.Access{Member: true, Groups: []string{c.Group}})
	h.OnAdmit = func(o *op.Op, _ history.Arrival) { c.OnAdmit(o) }
	p := &Phone{config: c, woken: make(chan struct{}, 1), wrote: make(chan struct{}, 1), history: h, links: map[engine.LinkID]*transport.Link{}}
	p.engine = engine.New(engine.Config{Key: signer.Key(), Seed: signer.Seed(), Verify: syncnet.Verify, Notary: notary{h}}, h)
	p.engine.SetReliesOnHubs(true)
	return p
}

// Run takes steps as far apart as a replica would, until ctx ends.
func (p *Phone) Run(ctx context.Context) error {
	mesh, err := transport.Start(p.config.Transport, p)
	if err != nil {
		return err
	}
	defer mesh.Close()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		usual, due := p.step()
		if !due.IsZero() && !due.After(usual) {
			p.sleep(ctx, timer, usual, nil)
		} else if p.sleep(ctx, timer, due, p.woken) {
			p.sleep(ctx, timer, usual, nil)
		}
	}
	return nil
}

// sleep waits until a time, unless that is zero, or for a write. It reports whether woken ended the wait.
func (p *Phone) sleep(ctx context.Context, timer *time.Timer, until time.Time, woken <-chan struct{}) bool {
	if timer.Stop(); !until.IsZero() {
		timer.Reset(time.Until(until))
	}
	select {
	case <-woken:
		return true
	case <-timer.C:
	case <-p.wrote:
	case <-ctx.Done():
	}
	return false
}

// step returns the usual time for the next step, and when that is due if no frame comes.
func (p *Phone) step() (usual, due time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.woken:
	default:
	}
	start := time.Now()
	for p.engine.AdmitUpTo(start, limit.AdmitBatch) {
	}
	for _, out := range p.engine.Flush(time.Now(), func(id engine.LinkID) int { return p.links[id].Queued() }) {
		link := p.links[out.Link]
		if out.Drop != nil {
			p.fault = errors.Join(p.fault, fmt.Errorf("it dropped a hub: %w", out.Drop))
			link.Close(out.Drop)
		} else if len(out.Frame) > 0 {
			link.SendCopy(out.Frame)
			p.traffic.FramesOut++
			p.traffic.BytesOut += len(out.Frame)
		}
	}
	return start.Add(p.engine.Cadence().Step), p.engine.Deadline()
}

func nudge(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Write signs an operation in the root or in the phone's group, which names all the heads that it may.
func (p *Phone) Write(at time.Time, partition string, body op.Body) (op.ID, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	h, signer := p.history, p.config.Transport.Signer
	d := op.Draft{
		DB: h.DB(), Partition: partition, Seq: 1, Time: at.UnixMilli(), Catalog: schema.HashOfVersions(h.DB()),
		Uses: []op.GrantRef{p.config.Grant}, Body: body,
	}
	for _, head := range h.Heads() {
		if e := h.Entry(head); h.PartitionOf(e.Author) == schema.Root || partition != schema.Root {
			d.Parents, d.Depth = append(d.Parents, e.ID), max(d.Depth, e.Depth+1)
		}
	}
	if chain, hasWritten := h.AuthorIn(signer.Key(), partition); hasWritten {
		prev := h.Entry(h.Tips(chain)[0])
		d.Seq, d.Prev = prev.Seq+1, prev.ID
	}
	v, err := signer.Sign(d)
	if err != nil {
		return op.ID{}, err
	}
	syncnet.Vouch(v)
	h.Add(v)
	nudge(p.wrote)
	return v.Op().ID, nil
}

// LevelLinks counts the hubs whose lists the phone has caught up with, and that have acknowledged the phone's list.
func (p *Phone) LevelLinks() (count int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, peer := range p.engine.Peers() {
		if peer.CaughtUp && peer.Acked > 0 {
			count++
		}
	}
	return count
}

// Len counts the operations that the phone holds.
func (p *Phone) Len() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int(p.history.Len())
}

// Fault is why the phone has closed any link.
func (p *Phone) Fault() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.fault
}

// Traffic is the totals so far.
func (p *Phone) Traffic() Traffic {
	p.mu.Lock()
	defer p.mu.Unlock()
	t := p.traffic
	for _, m := range p.engine.Metrics() {
		switch m.Name {
		case "sync_admitted_total":
			t.Admitted, t.Copies = int(m.Value), t.Copies+int(m.Value)
		case "sync_duplicates_total":
			t.Copies += int(m.Value)
		}
	}
	return t
}

// Connected is for the mesh.
func (p *Phone) Connected(l *transport.Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links[engine.LinkID(l.ID())] = l
	p.engine.Connect(time.Now(), engine.LinkID(l.ID()), engine.Peer{Key: l.Peer(), Dialled: true})
	nudge(p.woken)
}

// Received is for the mesh.
func (p *Phone) Received(l *transport.Link, frame []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.traffic.FramesIn++
	p.traffic.BytesIn += len(frame)
	p.engine.Receive(time.Now(), engine.LinkID(l.ID()), frame)
	transport.Recycle(frame)
	nudge(p.woken)
}

// Drained is for the mesh.
func (p *Phone) Drained(*transport.Link) { nudge(p.woken) }

// Disconnected is for the mesh.
func (p *Phone) Disconnected(l *transport.Link) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.traffic.Hangups++
	p.engine.Disconnect(time.Now(), engine.LinkID(l.ID()))
	delete(p.links, engine.LinkID(l.ID()))
	nudge(p.woken)
}
