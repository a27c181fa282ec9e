//go:build linux

package bench

import (
	"context"
	"errors"
	"time"

	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
)

// Backlog brings one device back to a network, with operations that nobody else has.
type Backlog struct {
	Common
	Nodes   int    // in the network; the device links to them all
	Missing int    // operations that it brings
	Device  string // its link, a key of Links
}

// Run runs it.
func (b Backlog) Run(ctx context.Context) (*Result, error) {
	profile, known := Links[b.Device]
	if _, lossy := Links[b.Link]; !lossy || !known {
		return nil, errors.New("--link and --device must each be field or phone")
	}
	fixture, ctx, err := NewFixture(ctx, b.Common, b.Nodes+1)
	if err != nil {
		return nil, err
	}
	defer fixture.Close()
	fixture.link.SetRates(b.Nodes, profile)
	if err := fixture.Room(b.Nodes+1, b.Missing); err != nil {
		return nil, err
	}
	branch, err := fixture.Past.Branch(ctx, fixture.Node(b.Nodes).Dir, b.Seed, 0, b.Missing)
	for i := 0; i < b.Nodes && err == nil; i++ {
		err = fixture.Past.CopyTo(fixture.Node(i).Dir)
	}
	if err == nil {
		_, err = fixture.Add(nil, append(fixture.Network(b.Nodes), fixture.Node(b.Nodes))...)
	}
	if err == nil {
		err = fixture.Start(ctx)
	}
	if err == nil {
		err = fixture.AwaitLinks(ctx)
	}
	if err != nil {
		return nil, err
	}

	r := b.result("backlog")
	r.Set("nodes", b.Nodes)
	r.Set("device", b.Device)
	r.Set("missing", b.Missing)
	r.Set("authors", branch.Authors)
	if err := b.spread(ctx, fixture, r); err != nil {
		return nil, err
	}
	var problems check.Problems
	model := fixture.Past.Model.Clone()
	model.Play(branch.Changes)
	fixture.Verify(ctx, model, &problems)
	return r.Judge(problems), nil
}

// spread times the network from the calls that make the device dial it.
func (b Backlog) spread(ctx context.Context, fixture *Fixture, r *Result) error {
	ctx, cancel := context.WithTimeout(ctx, guardLimit)
	defer cancel()
	device, began := fixture.Replicas[b.Nodes], time.Now()
	err := cluster.Each(fixture.Replicas[:b.Nodes], b.Nodes, func(_ int, peer *cluster.Replica) error { return device.AddPeer(ctx, peer.Addr()) })
	if err == nil {
		err = cluster.Converge(ctx, fixture.Replicas, fixture.Past.Len()+b.Missing)
	}
	if err != nil {
		return err
	}
	r.Set("seconds", time.Since(began).Seconds())
	status, err := device.Status(ctx)
	var sent int64
	for _, peer := range status.Peers {
		sent += peer.BytesOut
	}
	r.Set("sent_bytes_per_op", float64(sent)/float64(b.Missing))
	return err
}
