//go:build linux

package bench

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
)

// A town is the Scenario's Writers that have no replica. See liar.Town.
type town struct {
	*liar.Town
	pens    []liar.Pen           // by author, the replicas' own included
	streets map[int]*liar.Street // by their replica's seat
	// past has the operations of the history that the real replicas' writes have named.
	past sync.Map
}

// settleTown prepares the writers, if there are any.
func (r *Run) settleTown() error {
	if r.Writers == 0 {
		return nil
	}
	return r.withPast(func(l *ledger.Ledger) error {
		r.town = &town{streets: map[int]*liar.Street{}}
		var grants []*op.Op
		seen := map[op.ID]bool{}
		for author := range r.Writers {
			pen, err := r.pen(author, l)
			if err != nil {
				return err
			}
			r.town.pens = append(r.town.pens, pen)
			if seen[pen.Grant.Op] {
				continue
			}
			seen[pen.Grant.Op] = true
			grant, err := l.Log().Op(l.Log().Find(pen.Grant.Op))
			if err != nil {
				return err
			}
			grants = append(grants, grant)
		}
		head, err := l.Log().Op(l.Log().Len())
		if err != nil {
			return err
		}
		r.town.Town = liar.NewTown(head, grants)
		for _, replica := range r.Replicas {
			r.town.streets[replica.Index] = r.town.NewStreet()
		}
		return nil
	})
}

// adopt tells the town of a replica's write, after any ancestors that it does not know yet.
func (r *Run) adopt(ctx context.Context, origin *cluster.Replica, id op.ID) error {
	if _, isPast := r.town.past.Load(id); isPast || r.town.Knows(id) {
		return nil
	}
	var o struct {
		Author   op.Key
		Seq      uint32
		Position int
		Parents  []op.ID
	}
	describe := func() error { return origin.Call(ctx, http.MethodGet, "/v1/ops/"+id.String(), nil, &o) }
	if err := cluster.Retry(ctx, 100*time.Millisecond, describe); err != nil {
		return fmt.Errorf("describing %s to the town: %w", id.Short(), err)
	}
	if o.Position <= r.start(origin) {
		r.town.past.Store(id, true)
		return nil
	}
	for _, parent := range o.Parents {
		if err := r.adopt(ctx, origin, parent); err != nil {
			return err
		}
	}
	r.town.Adopt(id, o.Author, o.Seq, o.Parents)
	return nil
}

// linkTown gives each street its link, from an address of its own, until ctx ends.
func (r *Run) linkTown(ctx context.Context) {
	if r.town == nil {
		return
	}
	for i, replica := range r.Replicas {
		seat := r.Seat(r.Nodes + i)
		seat.Signer, seat.Dial = r.Past.Device(i), []string{replica.Addr()}
		r.helpers.Go(func() {
			if err := r.act(ctx, seat, r.town.streets[replica.Index]); err != nil {
				r.crashed(fmt.Errorf("the writers behind %v: %w", replica, err))
			}
		})
	}
}

// writeInTown makes the planned writes of those who have no replica.
func (r *Run) writeInTown(ctx context.Context, busy *sync.WaitGroup) {
	if r.town == nil {
		return
	}
	for seat, street := range r.town.streets {
		busy.Go(func() {
			for n, write := range r.writer.Plan {
				if write.Origin != seat || !write.Remote() {
					continue
				}
				if !r.at(ctx, write.Due) {
					return
				}
				sent := time.Since(r.Began)
				pen := &r.town.pens[write.Author]
				pen.Time = time.Now().UnixMilli()
				id := street.Write(pen, history.Rows(write.Write))
				r.writer.Note(load.Answer{N: int64(n), Op: id, Sent: sent, Saved: time.Since(r.Began), Rows: int32(len(write.Changes)), Tries: 1})
			}
		})
	}
}

// authors has the key of everyone who writes on this machine.
func (r *Run) authors() map[int]op.Key {
	keys := r.Keys()
	if r.town != nil {
		for author, pen := range r.town.pens {
			keys[author] = pen.Key()
		}
	}
	return keys
}

// limitProcessors makes the processor time that each replica used in the second half of the
// warm-up the Busy share of all that it gets from then on, and stalls them all when that is due.
func (r *Run) limitProcessors(ctx context.Context, limiters *sync.WaitGroup) {
	// A limit that is kept to over a short time is more like a slow processor than a pause.
	const period = 20 * time.Millisecond
	if r.Busy == 0 && r.Stall.Length() == 0 {
		return
	}
	for i, replica := range r.Replicas {
		limiters.Go(func() {
			needed := r.coresUsed(ctx, replica, load.Period{From: r.Warmup / 2, To: r.Warmup})
			limit := func(ctx context.Context) {
				if r.Busy > 0 && needed > 0 {
					replica.Throttle(ctx, needed/r.Busy, period)
				}
				<-ctx.Done()
			}
			if r.Stall.Length() > 0 {
				calm, stop := context.WithDeadline(ctx, r.Began.Add(r.Stall.From))
				defer stop()
				limit(calm)
				if i == 0 {
					slog.Info("stalling", "for", r.Stall.Length())
				}
				replica.Pause(ctx, time.Until(r.Began.Add(r.Stall.To)))
			}
			limit(ctx)
		})
	}
}
