//go:build linux

// Package bench holds the benchmarks, which lab/README.md describes.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/link"
	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/oracle"
)

// Common is what every benchmark is told.
type Common struct {
	Seed       uint64
	History    history.Params
	Link       string // a key of Links, or "none"
	Congestion string
	Even       bool // writes are evenly spaced, and their writers are coordinators in every group
	Binary     string
	Cache      string // a folder for histories
	Dir        string // a folder for this run alone
	Keep       bool   // leave Dir behind
	Profile    string // if set, a folder for one replica's profiles
}

// Links are the lossy links by name.
var Links = map[string]link.Profile{"field": link.Field, "phone": link.Phone}

// The random streams of a seed. Package history takes those below 100.
const (
	streamTopology = iota + 100
	streamLiars
	streamPlan
	streamLiveQueries
	streamChurn
	streamAttack
	streamPartition
	streamMembers
	streamPhones
	streamStarved
	streamDiscovery
	streamUnreachable
)

func (c Common) rng(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(c.Seed, stream)) }

func (c Common) result(name string) *Result {
	r := new(Result)
	r.Set("bench", name)
	r.Set("seed", c.Seed)
	r.Set("history", c.History.Ops)
	if c.History.Schema == flood.Partitioned {
		r.Set("schema", "groups")
	}
	r.Set("link", c.Link)
	r.Set("congestion", c.Congestion)
	r.Set("traffic", map[bool]string{false: "field", true: "even"}[c.Even])
	return r
}

// A Fixture is one run's folder, link and processes.
type Fixture struct {
	Common
	Past     *history.History
	Replicas []*cluster.Replica

	// members has the keys of the first nodes. Later ones have the history's devices.
	members       []history.Member
	keys          map[int]*op.Signer // by node, in place of either
	discovery     bool               // replicas choose their own peers
	isUnreachable []bool             // by node, or nil
	elsewhere     []cluster.Node     // the honest nodes on other machines

	link    *link.Link // nil without one
	octet   byte       // without a link, keeps this run's addresses apart from other runs'
	crashed func(error)
	stop    context.CancelCauseFunc
}

// NewFixture prepares for so many nodes. The context that it returns ends if a
// replica crashes.
func NewFixture(ctx context.Context, c Common, nodes int) (*Fixture, context.Context, error) {
	if nodes < 2 || nodes > history.MostMembers+history.Devices || c.Even && nodes > history.Devices {
		return nil, nil, fmt.Errorf("--nodes must be from 2 to %d, or to %d with even traffic", history.MostMembers, history.Devices)
	}
	past, err := history.Get(ctx, c.Cache, c.History)
	if err == nil {
		err = os.MkdirAll(c.Dir, 0o700)
	}
	if err != nil {
		return nil, nil, err
	}
	r := &Fixture{Common: c, Past: past, keys: map[int]*op.Signer{}, octet: byte(10 + rand.IntN(240))}
	if profile, lossy := Links[c.Link]; lossy {
		if r.link, err = link.Start(profile, nodes); err != nil {
			return nil, nil, err
		}
	}
	ctx, r.stop = context.WithCancelCause(ctx)
	r.crashed = r.stop
	return r, ctx, nil
}

// Close ends every process, and removes the link and the folder.
func (r *Fixture) Close() {
	r.stop(nil)
	_ = cluster.Each(r.Replicas, 64, func(_ int, replica *cluster.Replica) error { replica.Kill(); return nil })
	if r.link != nil {
		r.link.Close()
	}
	if r.Keep {
		slog.Info("kept the replicas' folders and logs", "dir", r.Dir)
	} else if err := os.RemoveAll(r.Dir); err != nil {
		slog.Warn("could not clean up", "err", err)
	}
}

// Signer is a node's key.
func (r *Fixture) Signer(node int) *op.Signer {
	if key := r.keys[node]; key != nil {
		return key
	}
	if node < len(r.members) {
		return r.Past.Signer(r.members[node])
	}
	return r.Past.Device(node - len(r.members))
}

// follows is the group that a node follows, or flood.AllGroups.
func (r *Fixture) follows(node int) int {
	if r.Past.Schema == flood.Plain || node >= len(r.members) {
		return flood.AllGroups
	}
	return r.members[node].Group
}

// start is a replica's position before anything is written.
func (r *Fixture) start(replica *cluster.Replica) int { return r.Past.LenFollowing(replica.Follows) }

// Node is a place on this machine, with no peers yet.
func (r *Fixture) Node(i int) cluster.Node {
	ip := link.Addr(i).As4()
	if r.link == nil {
		ip[1] = r.octet
	}
	return cluster.Node{Index: i, Signer: r.Signer(i), DB: r.Past.DB(), Follows: r.follows(i), Unreachable: i < len(r.isUnreachable) && r.isUnreachable[i],
		Dir: filepath.Join(r.Dir, fmt.Sprint("replica-", i)), Listen: netip.AddrPortFrom(netip.AddrFrom4(ip), 7000).String()}
}

// Network lays out nodes on this machine, linked at random.
func (r *Fixture) Network(count int) []cluster.Node {
	nodes := make([]cluster.Node, count)
	for i := range nodes {
		nodes[i] = r.Node(i)
	}
	connect(nodes, cluster.Topology(r.rng(streamTopology), count, nil))
	return nodes
}

func connect(nodes []cluster.Node, edges []cluster.Edge) {
	for _, e := range edges {
		from, to := &nodes[e.From], &nodes[e.To]
		from.Dial = append(from.Dial, to.Addr())
		from.Peers, to.Peers = append(from.Peers, e.To), append(to.Peers, e.From)
	}
}

// Add makes replicas for nodes, on some CPUs or all. It starts nothing.
func (r *Fixture) Add(cpus []int, nodes ...cluster.Node) ([]*cluster.Replica, error) {
	program := r.program(len(nodes))
	program.CPUs = cpus
	first := len(r.Replicas)
	for _, node := range nodes {
		replica, err := cluster.NewReplica(node, program)
		if err != nil {
			return nil, err
		}
		r.Replicas = append(r.Replicas, replica)
	}
	return r.Replicas[first:], nil
}

// program says how to run so many replicas.
func (r *Fixture) program(replicas int) cluster.Program {
	return cluster.Program{Binary: r.Binary, Congestion: r.Congestion, Discovery: r.discovery, Crashed: r.crashed,
		Connections: min(max(openFiles()/2/max(replicas, 1), 4), 256)}
}

func openFiles() int {
	var most syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &most) // zero gives the fewest connections
	return int(min(most.Cur, 1<<20))
}

// Room fails unless the disk can take so many copies of the history, and more operations in each.
func (r *Fixture) Room(copies, moreOps int) error {
	const bytesPerOp = 400
	var disk syscall.Statfs_t
	if err := syscall.Statfs(r.Dir, &disk); err != nil {
		return err
	}
	free, need := int64(disk.Bavail)*int64(disk.Bsize), int64(copies)*(r.Past.Bytes()+int64(moreOps)*bytesPerOp)
	if need > free {
		return fmt.Errorf("the run needs %d MB in %s, which has %d MB free: lower --history, or choose another --data", need>>20, r.Dir, free>>20)
	}
	return nil
}

// startupLimit is how long replicas get to start and find their peers.
const startupLimit = 3 * time.Minute

// Start starts every replica.
func (r *Fixture) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startupLimit)
	defer cancel()
	return cluster.Each(r.Replicas, runtime.NumCPU(), func(_ int, replica *cluster.Replica) error { return replica.Start(ctx) })
}

// AwaitLinks waits until every replica is ready, and linked to each of its
// node's peers that is not a liar's. With discovery, it must have found enough itself,
// and among them one that follows its group.
func (r *Fixture) AwaitLinks(ctx context.Context, liars ...cluster.Node) error {
	ctx, cancel := context.WithTimeout(ctx, startupLimit)
	defer cancel()
	var fewest int
	if r.discovery {
		fewest = min(cluster.FewestPeers, len(r.Replicas)+len(r.elsewhere)-1)
	}
	if r.Past.Schema == flood.Partitioned {
		fewest /= 2 // a small group has few fellows to find
	}
	carriers := map[int]map[op.Key]bool{} // by the group that they follow
	add := func(group int, key op.Key) {
		if carriers[group] == nil {
			carriers[group] = map[op.Key]bool{}
		}
		carriers[group][key] = true
	}
	for _, replica := range r.Replicas {
		add(replica.Follows, replica.Signer.Key())
	}
	for _, node := range r.elsewhere {
		add(node.Follows, node.Signer.Key())
	}
	return cluster.Each(r.Replicas, 16, func(_ int, replica *cluster.Replica) error {
		wanted, fewest := map[op.Key]bool{}, fewest
		if replica.Unreachable {
			fewest = min(fewest, peering.HubPlaces, len(carriers[flood.AllGroups]))
		}
		for _, peer := range replica.Peers {
			if !slices.ContainsFunc(liars, func(liar cluster.Node) bool { return liar.Index == peer }) {
				wanted[r.Signer(peer).Key()] = true
			}
		}
		err := replica.Await(ctx, 250*time.Millisecond, func(s cluster.Status) bool {
			missing := maps.Clone(wanted)
			for _, peer := range s.Peers {
				delete(missing, peer.Key)
			}
			carried := slices.ContainsFunc(s.Peers, func(p cluster.Peer) bool { return carriers[flood.AllGroups][p.Key] || carriers[replica.Follows][p.Key] })
			return s.Ready && len(missing) == 0 && len(s.Peers) >= fewest && (carried || !r.discovery)
		})
		if err != nil {
			return fmt.Errorf("%v did not get its %d peers: %w\n%s", replica, max(fewest, len(wanted)), err, replica.LogTail())
		}
		return nil
	})
}

// Received counts the bytes that have reached a replica. Without a link, these
// are its own counts for its present peers, which leave out headers.
func (r *Fixture) Received(ctx context.Context, replica *cluster.Replica) (total int64) {
	if r.link != nil {
		return r.link.Received(replica.Index)
	}
	status, _ := replica.Status(ctx)
	for _, peer := range status.Peers {
		total += peer.BytesIn
	}
	return total
}

// States reads every row of every replica.
func (r *Fixture) States(ctx context.Context) (map[int]check.State, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	read := make([]check.State, len(r.Replicas))
	err := cluster.Each(r.Replicas, runtime.NumCPU(), func(i int, replica *cluster.Replica) (err error) {
		if _, err = replica.Status(ctx); err == nil { // one that is down is not waited for
			read[i], err = check.Read(ctx, replica, r.Past.Schema)
		}
		return err
	})
	states := map[int]check.State{}
	for i, replica := range r.Replicas {
		read[i].Follows = replica.Follows
		states[replica.Index] = read[i]
	}
	return states, err
}

// Verify holds every replica, which must be running, to the model.
func (r *Fixture) Verify(ctx context.Context, model *oracle.Model, problems *check.Problems) {
	states, err := r.States(ctx)
	problems.Add(err)
	want := model.ByGroup()
	for _, replica := range r.Replicas {
		if err == nil && states[replica.Index].Tables != want.Following(replica.Follows) {
			problems.Add(check.Explain(ctx, replica, r.Past.Schema, model))
			break
		}
	}
	check.Compare(states, model, problems)
}

// witness is the replica whose log is read: the first that follows all groups, if any does.
func (r *Fixture) witness() *cluster.Replica {
	return r.Replicas[max(0, slices.IndexFunc(r.Replicas, func(replica *cluster.Replica) bool { return replica.Follows == flood.AllGroups }))]
}

// ReadLog stops the witness, and reads what its log has beyond the history and so many more. It
// keeps the operations of these authors, by node. A write is lost only if its own
// replica's disk lacks it, so for any answer that the log lacks it reads that too.
func (r *Fixture) ReadLog(more int, authors map[int]op.Key, writer *load.Writer) (*check.Log, error) {
	read := func(replica *cluster.Replica, keys ...op.Key) (*check.Log, error) {
		wanted := map[op.Key]bool{}
		for _, key := range keys {
			wanted[key] = true
		}
		stopErr := replica.Stop()
		log, err := check.ReadLog(replica.Dir, r.start(replica)+more, func(key op.Key) bool { return wanted[key] })
		return log, errors.Join(stopErr, err)
	}
	log, err := read(r.witness(), slices.Collect(maps.Values(authors))...)
	if log == nil {
		return nil, err
	}
	unspread := map[*cluster.Replica]bool{}
	for _, a := range writer.Answers() {
		origin := writer.Replicas[writer.Plan[a.N].Origin]
		if _, held := log.Writes[a.Op]; !held && a.Op != (op.ID{}) && origin != nil {
			unspread[origin] = true
		}
	}
	var mu sync.Mutex
	ownErr := cluster.Each(slices.Collect(maps.Keys(unspread)), runtime.NumCPU(), func(_ int, origin *cluster.Replica) error {
		own, err := read(origin, origin.Signer.Key())
		if own != nil {
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(log.Writes, own.Writes)
		}
		return err
	})
	return log, errors.Join(err, ownErr)
}

// Keys are the replicas' keys, by node.
func (r *Fixture) Keys() map[int]op.Key {
	keys := map[int]op.Key{}
	for _, replica := range r.Replicas {
		keys[replica.Index] = replica.Signer.Key()
	}
	return keys
}
