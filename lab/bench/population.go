//go:build linux

package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/load"
)

// A population is the Scenario's Writers that have no replica. See liar.Population.
type population struct {
	*liar.Population
	signers  []liar.Pen            // by author, the replicas' own included
	inGroups []liar.Pen            // likewise, for the chains in their own groups
	gateways map[int]*liar.Gateway // by their replica's node
}

// prepareVirtualWriters prepares the writers, if there are any.
func (r *Run) prepareVirtualWriters() error {
	if r.Writers == 0 {
		return nil
	}
	return r.withPast(func(l *ledger.Ledger) error {
		r.population = &population{gateways: map[int]*liar.Gateway{}}
		var grants []*op.Op
		seen := map[op.ID]bool{}
		for author := range r.Writers {
			signer, err := r.signerAt(author, l)
			if err != nil {
				return err
			}
			r.population.signers = append(r.population.signers, signer)
			if m := r.Fixture.members[author]; r.Past.Schema == flood.Partitioned {
				r.population.inGroups = append(r.population.inGroups, r.penIn(flood.GroupName(max(m.Group, 0)), signer.Signer, m))
			}
			if seen[signer.Grant.Op] {
				continue
			}
			seen[signer.Grant.Op] = true
			grant, err := l.Log().Op(l.Log().Find(signer.Grant.Op))
			if err != nil {
				return err
			}
			grants = append(grants, grant)
		}
		var heads []*op.Op
		for _, p := range slices.Backward(l.Heads()) {
			head, err := l.Log().Op(p)
			if err != nil {
				return err
			}
			heads = append(heads, head)
		}
		if r.Past.Schema == flood.Plain { // The last operation descends from all the others.
			heads = heads[:1]
		}
		r.population.Population = liar.NewPopulation(heads, uint64(l.Log().Len()), grants)
		for _, replica := range r.Replicas {
			r.population.gateways[replica.Index] = r.population.NewGateway()
		}
		return nil
	})
}

// linkGateways gives each gateway its link, from an address of its own, until ctx ends.
func (r *Run) linkGateways(ctx context.Context) {
	if r.population == nil {
		return
	}
	firstDevice := 0
	if r.Past.Schema == flood.Partitioned { // The hubs are the first devices.
		firstDevice = r.Nodes
	}
	for i, replica := range r.Replicas {
		node := r.Node(r.Nodes + i)
		node.Signer, node.Dial = r.Past.Device(firstDevice+i), []string{replica.Addr()}
		r.helpers.Go(func() {
			if err := r.act(ctx, node, r.population.gateways[replica.Index]); err != nil {
				r.crashed(fmt.Errorf("the writers behind %v: %w", replica, err))
			}
		})
	}
}

// withGateways adds to some nodes the gateways of the replicas among them.
func (r *Run) withGateways(nodes []int) []int {
	for i, replica := range r.Replicas {
		if r.population != nil && slices.Contains(nodes, replica.Index) {
			nodes = append(nodes, r.Nodes+i)
		}
	}
	return nodes
}

// writeVirtually makes the planned writes of those who have no replica.
func (r *Run) writeVirtually(ctx context.Context, busy *sync.WaitGroup) {
	if r.population == nil {
		return
	}
	for node, gateway := range r.population.gateways {
		busy.Go(func() {
			for n, write := range r.writer.Plan {
				if write.Origin != node || !write.Remote() {
					continue
				}
				if !r.at(ctx, write.Due) {
					return
				}
				sent := time.Since(r.Began)
				signer := &r.population.signers[write.Author]
				if !write.InRoot() {
					signer = &r.population.inGroups[write.Author]
				}
				signer.Time = time.Now().UnixMilli()
				id, err := gateway.Write(time.Now(), signer, r.Past.Births().Rows(write.Write))
				if err != nil {
					r.crashed(err)
					return
				}
				r.writer.Note(load.Answer{N: int64(n), Op: id, Sent: sent, Saved: time.Since(r.Began), Rows: int32(len(write.Changes)), Tries: 1})
			}
		})
	}
}

// authors has the key of everyone who writes on this machine.
func (r *Run) authors() map[int]op.Key {
	keys := r.Keys()
	if r.population != nil {
		for author, signer := range r.population.signers {
			keys[author] = signer.Key()
		}
	}
	return keys
}
