//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
)

// Crowd finds what one replica costs in a large network, on a core or two. Its
// peers are played in this process, and so is everyone beyond them. It measures no
// delay, and checks only that every operation arrived.
type Crowd struct {
	Common
	Beside         []string // other programs, each run at the same time with peers of its own
	Authors, Peers int
	Parents        float64 // of an operation, on average
	Rate           float64
	Warmup, Length time.Duration
}

// Run runs it.
func (c Crowd) Run(ctx context.Context) (*Result, error) {
	binaries := append([]string{c.Binary}, c.Beside...)
	rig, ctx, err := NewRig(ctx, c.Common, c.Authors+c.Peers*len(binaries))
	if err != nil {
		return nil, err
	}
	defer rig.Close()
	for i, binary := range binaries {
		seat := rig.Seat(i)
		rig.Binary = binary
		if err := rig.Past.CopyTo(seat.Dir); err != nil {
			return nil, err
		}
		if _, err := rig.Add(nil, seat); err != nil {
			return nil, err
		}
	}
	dir := filepath.Join(rig.Dir, "crowd")
	if err := errors.Join(rig.Past.CopyTo(dir), rig.Start(ctx)); err != nil {
		return nil, err
	}
	result := c.result("crowd")
	return result, withLedger(dir, rig.Past.DB(), func(l *ledger.Ledger) error {
		return c.measure(ctx, rig, &liar.Crowd{Ledger: l}, result)
	})
}

// surround gives each replica its peers, until ctx ends.
func (c Crowd) surround(ctx context.Context, rig *Rig, crowd *liar.Crowd, playing *sync.WaitGroup) {
	authors := make([]op.Key, c.Authors-len(rig.Replicas))
	for i := range authors {
		authors[i] = rig.Past.Device(len(rig.Replicas) + i).Key()
	}
	for i := range c.Peers * len(rig.Replicas) {
		seat, replica := rig.Seat(c.Authors+i), rig.Replicas[i/c.Peers]
		peer := crowd.Peer(seat.Signer, authors, i%c.Peers, c.Peers)
		config := transport.Config{Signer: seat.Signer, DB: seat.DB, Listen: []string{seat.Listen}, Peers: []string{replica.Addr()}}
		playing.Go(func() {
			if err := liar.Run(ctx, config, peer); err != nil {
				rig.crashed(err)
			}
		})
	}
}

func (c Crowd) measure(ctx context.Context, rig *Rig, crowd *liar.Crowd, result *Result) error {
	origins, pens := make([]int, c.Authors), make([]liar.Pen, c.Authors)
	for i := range origins {
		pen, err := liar.NewPen(rig.Past.Device(i), crowd.Ledger)
		if err != nil {
			return err
		}
		origins[i], pens[i] = i, pen
	}
	var playing sync.WaitGroup
	defer playing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c.surround(ctx, rig, crowd, &playing)
	writer := &load.Writer{Name: fmt.Sprint(c.Seed), Replicas: map[int]*cluster.Replica{}, Start: time.Now().Add(3 * time.Second),
		Plan: load.Plan(c.rng(streamPlan), rig.Past.Pools, origins, c.Rate, c.Warmup+c.Length)}
	for _, replica := range rig.Replicas {
		writer.Replicas[replica.Index] = replica
		load.Watch(ctx, replica, rig.Past.Len(), math.MaxInt32)
		load.OpenBoard(ctx, replica, 3)
	}
	written := make(chan error, 2)
	playing.Go(func() { written <- writer.Run(ctx, 0, len(writer.Plan)) })
	playing.Go(func() { written <- c.write(ctx, crowd, pens, writer) })

	cluster.Sleep(ctx, time.Until(writer.Start.Add(c.Warmup)))
	before, profiled := costsOf(ctx, rig), rig.profile(ctx, rig.Replicas[0], c.Length)
	err := errors.Join(<-written, <-written)
	after := costsOf(ctx, rig)
	profiled()
	var cpu, bytes, disk, rss []float64
	for i, ops := 0, c.Rate*c.Length.Seconds(); i < len(after); i++ {
		cpu = append(cpu, math.Round(float64((after[i].CPU-before[i].CPU).Microseconds())/ops))
		bytes = append(bytes, math.Round(float64(after[i].Received-before[i].Received)/ops))
		disk = append(disk, math.Round(float64(after[i].DiskWritten-before[i].DiskWritten)/ops))
		rss = append(rss, math.Round(float64(after[i].Peak)/1e6))
	}
	fastest, _ := timeVerify()
	result.Set("verify_us", float64(fastest)/1e3)
	result.Set("cpu_us_per_op", cpu)
	result.Set("net_bytes_per_op", bytes)
	result.Set("disk_write_bytes_per_op", disk)
	result.Set("rss_mb", rss)
	limited, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return errors.Join(err, cluster.Converge(limited, rig.Replicas, crowd.Len()))
}

func costsOf(ctx context.Context, rig *Rig) []Costs {
	costs := make([]Costs, len(rig.Replicas))
	for i, replica := range rig.Replicas {
		costs[i].Usage, _ = replica.Usage() // a crash is reported anyway
		costs[i].Received = rig.Received(ctx, replica)
	}
	return costs
}

// write makes the planned writes of those who have no replica.
func (c Crowd) write(ctx context.Context, crowd *liar.Crowd, pens []liar.Pen, w *load.Writer) error {
	rng, chances := c.rng(streamAttack), c.chances()
	var written []liar.Parent
	for _, planned := range w.Plan {
		if w.Replicas[planned.Origin] != nil {
			continue
		}
		if !cluster.Sleep(ctx, time.Until(w.Start.Add(planned.Due))) {
			return context.Cause(ctx)
		}
		pen := &pens[planned.Origin]
		pen.Time = time.Now().UnixMilli()
		var parents []liar.Parent
		for back, chance := range chances[:min(len(chances), len(written))] {
			if rng.Float64() < chance {
				parents = append(parents, written[len(written)-1-back])
			}
		}
		written = append(written, crowd.Write(pen, history.Rows(planned.Write), parents))
	}
	if late := time.Since(w.Start.Add(c.Warmup + c.Length)); late > time.Second {
		return fmt.Errorf("the lab fell %v behind with its writes", late)
	}
	return nil
}

// chances gives each of the latest operations, newest first, its chance of being a
// parent. They lie in a bell around half a second ago.
func (c Crowd) chances() []float64 {
	middle, width := 0.5*c.Rate, 0.15*c.Rate
	chances := make([]float64, int(middle+4*width))
	for back := range chances {
		z := (float64(back) - middle) / width
		chances[back] = c.Parents * math.Exp(-z*z/2) / (width * math.Sqrt(2*math.Pi))
	}
	return chances
}
