//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/lab/cluster"
)

// A Spread is one machine's place in a Field on several. The machines' labs
// never talk to each other: each works out the whole run from the same flags.
type Spread struct {
	Hosts []string
	Index int
	Port  int // of each machine's first node; the next listens one above it
	Start time.Time
}

// Files in the run's folder, which outlast a power cut.
const (
	beganFile   = "began"
	answersFile = "answers"
)

// RunSpread plays this machine's part, and leaves its Record in f.Out. If the
// machine goes down, the same call carries on from what f.Dir holds.
func (f Field) RunSpread(ctx context.Context, s Spread) (*Result, error) {
	if earlier, err := readRecord(filepath.Join(f.Out, recordName(s.Index))); err == nil {
		if earlier.Common.Seed != f.Seed || !earlier.Start.Equal(s.Start) {
			return nil, fmt.Errorf("%s holds another run's record: choose another --out", f.Out)
		}
		return earlier.result(), nil
	}
	if time.Since(s.Start) > f.Warmup+f.Length+f.Settle {
		return nil, errors.New("that run is over: choose a --start that is still to come")
	}
	r, ctx, err := f.begin(ctx)
	if err != nil {
		return nil, err
	}
	r.Began = time.Now().Add(time.Until(s.Start)) // going by the monotonic clock from here on
	r.record.Machine, r.record.Machines, r.record.Start = s.Index, len(s.Hosts), s.Start
	r.crashed = r.problem // the other machines' figures are still worth having
	r.Keep = true         // until the record is safe
	defer r.close()
	if err := r.play(ctx, s); err != nil {
		return nil, err
	}
	if err := r.record.save(f.Out); err != nil {
		return nil, err
	}
	r.Keep = f.Keep
	return r.record.result(), nil
}

// checkingLimit is how long a machine's replicas have to give their rows, which takes a crowded one about ten seconds.
// A replica that is still catching up gives none, and would keep hundreds of machines waiting.
const checkingLimit = 2 * time.Minute

func (r *Run) play(ctx context.Context, s Spread) error {
	if err := r.layOut(ctx, s); err != nil {
		return err
	}
	_, err := os.Stat(filepath.Join(r.Dir, beganFile))
	r.record.Restarted = err == nil
	if err := r.prepare(ctx, func(node int) bool { return r.layout.Placement[node] == s.Index }); err != nil {
		return err
	}
	journal, err := r.resume()
	if err != nil {
		return err
	}
	defer journal.Close()
	if !r.record.Restarted {
		if late := time.Since(r.Began); late > 0 {
			r.problem(fmt.Errorf("it was ready %v after --start: allow more time", late.Round(time.Second)))
		}
		until, cancel := context.WithDeadline(ctx, r.Began)
		if err := r.AwaitLinks(until); err != nil {
			slog.Warn("not every link was up at the start", "err", err)
		} else {
			slog.Info("every link is up", "to_spare", time.Until(r.Began).Round(time.Second))
		}
		cancel()
	}

	r.drive(ctx, r.awaitQuiet)
	// Others may still need this machine's replicas, and cannot say so.
	cluster.Sleep(ctx, time.Until(r.Began.Add(r.Warmup+r.Length+r.Settle)))
	for _, w := range r.watchers {
		if _, at := w.Progress(); !at.IsZero() {
			r.record.Converged = max(r.record.Converged, at.Sub(r.Began))
		}
	}
	r.tellOfRestarted(ctx)
	checking, cancel := context.WithTimeout(ctx, checkingLimit)
	defer cancel()
	r.finish(checking)
	return context.Cause(ctx)
}

// tellOfRestarted logs whether each replica that was killed now says that it is synced. Only the report can tell whether that is so.
func (r *Run) tellOfRestarted(ctx context.Context) {
	for i, replica := range r.Replicas {
		if r.record.Replicas[i].Churned {
			metrics, err := replica.Metrics(ctx)
			slog.Info("a restarted replica", "node", replica.Index, "position", metrics["position"], "synced", metrics["synced"] == 1, "err", err)
		}
	}
}

// layOut places the nodes on the hosts.
func (r *Run) layOut(ctx context.Context, s Spread) error {
	ips := make([]netip.Addr, len(s.Hosts))
	for i, host := range s.Hosts {
		found, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return err
		}
		ips[i] = found[0].Unmap()
	}
	r.layout = r.Scenario.place(r.Common, r.Fixture.members, len(ips))
	placed := make([]int, len(ips)) // by machine
	ports := make([]int, r.Nodes)
	for i, machine := range r.layout.Placement {
		ports[i] = s.Port + placed[machine]
		placed[machine]++
		if ports[i] > math.MaxUint16 {
			return errors.New("--port leaves no room for every node's")
		}
		node := r.Node(i)
		node.Listen = netip.AddrPortFrom(ips[machine], uint16(ports[i])).String()
		r.nodes = append(r.nodes, node)
	}
	r.connect()
	r.network = cluster.InterfaceTo(netip.AddrPortFrom(ips[(s.Index+1)%len(ips)], uint16(s.Port)).String())
	// A machine's own name may stand for its loopback, or for an address that is not on it. Otherwise the nodes listen
	// only there: a hub on every interface would sign the address that reaches furthest, which the other machines may have no way to.
	if _, err := netip.ParseAddr(s.Hosts[s.Index]); err != nil && !cluster.IsOnAnInterface(ips[s.Index]) {
		for i, machine := range r.layout.Placement {
			if machine == s.Index {
				r.nodes[i].Listen = fmt.Sprint("0.0.0.0:", ports[i])
			}
		}
	}
	// Nobody is told where an unreachable node listens, and no other machine could call it there.
	for i, node := range r.nodes {
		if node.Unreachable {
			r.nodes[i].Listen = fmt.Sprint("127.0.0.1:", ports[i])
		}
	}
	return nil
}

// resume marks the run as begun, and takes up the journal of answers. It
// syncs that often: every answer that outlasts a power cut is a promise to check.
func (r *Run) resume() (*os.File, error) {
	path := filepath.Join(r.Dir, answersFile)
	journal, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	earlier, err1 := os.ReadFile(path)
	folder, err2 := disk.Dir(r.Dir)
	if err := errors.Join(err1, err2); err != nil {
		return nil, errors.Join(err, journal.Close())
	}
	if err := disk.WriteFile(folder, beganFile, nil); err != nil {
		return nil, errors.Join(err, journal.Close())
	}
	r.writer.Resume(earlier)
	r.writer.Journal = journal
	go func() {
		for journal.Sync() == nil { // until it is closed
			time.Sleep(100 * time.Millisecond)
		}
	}()
	return journal, nil
}

// awaitQuiet waits until this machine's replicas have shown nothing new for a second.
func (r *Run) awaitQuiet(ctx context.Context) error {
	return cluster.Retry(ctx, 100*time.Millisecond, func() error {
		for i, w := range r.watchers {
			if _, at := w.Progress(); time.Since(at) < time.Second {
				return fmt.Errorf("no convergence: %v is still catching up", r.Replicas[i])
			}
		}
		return nil
	})
}

// result is what one machine can say alone. Only Report can say that all is well.
func (r *Record) result() *Result {
	result := r.Common.result(r.Name)
	result.Set("machine", r.Machine)
	result.Set("record", recordName(r.Machine))
	result.Set("replicas", len(r.Replicas))
	result.Set("writes", len(r.Facts))
	result.Set("restarted", r.Restarted)
	r.Load.report(result)
	return result.Judge(r.Problems)
}
