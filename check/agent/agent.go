// Package agent looks after one replica: it starts and kills it, runs its
// clients and its liar, and records all that they see. It judges nothing that
// takes more than one answer to tell.
package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Config describes an agent.
type Config struct {
	World  *app.World
	Index  int
	Folder replica.Folder
	Out    string // for the record and the replica's log
	Listen string
	Peers  []string
	Rate   float64 // writes a second
	Stock  float64 // rows a second that one more client changes in a large table
	Clock  func() time.Duration

	// Host, if set, is a network namespace for the replica, which then runs with discovery.
	Host *Host
	// NoFsync has RunMachine turn every fsync into nothing, once the replica has its key and its grant.
	//
	// This shows that a power cut can lose a write. It is off because the run must then fail. Set it as a control on
	// new machines. See journal/checking-from-outside.md.
	NoFsync bool
	// KeepRows records the rows of each read, and not just their digest.
	//
	// This lets a failure show the rows that differ. It is off because it enlarges the record. Set it for runs on one
	// machine. It has no gain to measure. See journal/checking-from-outside.md.
	KeepRows bool
	// Latest, if set, is where the agents of one process share an operation to name in "after".
	Latest *atomic.Pointer[string]
	// OnKeeping is for liar.Target.
	OnKeeping func(key wire.ID)
	// Tamper, if set, comes between the clients and the replica.
	Tamper func(http.RoundTripper) http.RoundTripper
}

// A Host is a network namespace.
type Host struct {
	IP    string
	Enter []string // the command that runs another there
}

// An Agent's methods that start and stop the replica are for one goroutine at a time.
type Agent struct {
	Config
	Record *record.Writer
	Liar   *liar.Liar
	// Paused holds back new writes and lies.
	Paused atomic.Bool

	keyNumber  int
	log        *os.File
	process    *replica.Process
	killed     *atomic.Bool // of process
	epoch      int
	filling    atomic.Bool // the folder began empty or was restored, and has answered no synced read
	current    atomic.Pointer[session]
	cursor     int // the last position on the change stream in this epoch
	archived   map[wire.ID]bool
	unfinished []app.Request // of the previous boot
	diskHeads  []wire.ID     // of the folder, when it was last inspected
	endangered sync.Map      // has the heads of the disks that were lost or damaged, as keys
	// backupMayMiss is the heads that were endangered when the folder was last copied.
	backupMayMiss []wire.ID
	suspect       atomic.Bool // as NewEpoch was last told
	saved         atomic.Pointer[[]string]
}

// A session lasts while neither the process nor the epoch changes.
type session struct {
	context.Context
	end      context.CancelFunc
	watchers sync.WaitGroup
	liar.Target
	epoch  int
	served atomic.Bool   // it has answered a read
	synced atomic.Bool   // it has answered one after catching up with a peer
	live   atomic.Uint32 // the digest of the live query's result
	status atomic.Pointer[replica.Status]
	stream atomic.Int64 // the last position on the change stream
	shown  sync.Map     // has the ids of the operations on that stream, as keys
}

// New opens the record, and carries on from it if it is not empty.
func New(c Config) (*Agent, error) {
	earlier, err := record.Load(c.Out)
	if err != nil {
		return nil, err
	}
	a := &Agent{Config: c, archived: map[wire.ID]bool{}}
	if a.Record, err = record.Create(c.Out, c.Clock); err != nil {
		return nil, err
	}
	if a.log, err = os.OpenFile(filepath.Join(c.Out, logFile), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644); err != nil {
		return nil, err
	}
	a.Liar = &liar.Liar{World: c.World, Index: c.Index, Record: a.Record, Rand: a.rand("liar")}
	a.Record.Add(record.Event{
		Kind: record.Boot, Count: a.Record.Boot, Index: c.Index,
		Seed: c.World.Seed, Rules: c.World.Founding[0].Rules, Replicas: len(c.World.Replicas), Groups: c.World.Partitioned,
	})
	if !a.resume(earlier) {
		return a, errors.Join(a.Folder.WriteNewKey(a.Key().PrivateKey), a.ImportFounding())
	}
	a.inspect(false)
	return a, nil
}

func (a *Agent) rand(purpose ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(wire.DeriveKey(a.World.Seed, a.Index, a.Record.Boot, purpose).ID()))
}

// resume picks up from an earlier record, and reports whether the replica had ever started.
func (a *Agent) resume(earlier []record.Event) (started bool) {
	last := map[int]record.Event{} // of each client
	for _, e := range earlier {
		switch e.Kind {
		case record.Start:
			started = true
		case record.Line:
			a.cursor = e.Position
		case record.Op:
			if op, err := wire.Decode(e.Bytes); err == nil {
				a.archived[op.ID()] = true
			}
		case record.Write:
			if r, err := app.ParseRequest(e.Name); err == nil && r.Boot == a.Record.Boot-1 && r.Client != writers {
				last[r.Client] = e
			}
		}
	}
	// Each client's next request may have been sent, with no chance to say so.
	for _, e := range last {
		r, _ := app.ParseRequest(e.Name)
		next := r
		next.N++
		a.Record.Add(record.Event{Kind: record.Write, Name: next.String(), Begin: e.Begin, End: e.End})
		if r.Client != app.LibSQLClient {
			a.unfinished = append(a.unfinished, r, next)
		}
	}
	return started
}

// ImportFounding gives the stopped replica its key, the genesis and its grant.
func (a *Agent) ImportFounding() error {
	file := filepath.Join(a.Out, "founding.ops")
	defer os.Remove(file)
	if err := os.WriteFile(file, wire.Export(a.World.DB, a.World.Founding[0].Bytes(), a.World.Founding[1].Bytes()), 0o644); err != nil {
		return err
	}
	if err := a.WriteKey(); err != nil {
		return err
	}
	return a.Folder.Run("import", file)
}

// Key is the key that the replica has now.
func (a *Agent) Key() wire.Key { return a.World.Key(a.Index, a.keyNumber) }

// Grant is that key's grant.
func (a *Agent) Grant() wire.Ref { return a.World.Grant(a.Index, a.keyNumber) }

// NextKey moves on to the replica's next key. The caller gives it a folder with that key.
func (a *Agent) NextKey() error {
	if a.keyNumber+1 == app.KeysPerReplica {
		return errors.New("a replica has used all its keys")
	}
	a.keyNumber++
	return nil
}

// WriteKey puts the replica's key in its folder.
func (a *Agent) WriteKey() error { return a.Folder.WriteKey(a.Key().PrivateKey) }

// Start starts the replica.
func (a *Agent) Start(ctx context.Context) error {
	args := []string{"--db", a.World.DB.String(), "--listen", a.Listen}
	var wrapper []string
	if a.Host == nil {
		args = append(args, "--no-discovery")
	} else {
		args = append(args, "--api", a.Host.IP+":0")
		wrapper = a.Host.Enter
	}
	for _, peer := range a.Peers {
		args = append(args, "--peer", peer)
	}
	if _, err := os.Stat(filepath.Join(a.Folder.Dir, "ops.log")); errors.Is(err, os.ErrNotExist) {
		a.filling.Store(true)
	}
	fmt.Fprintf(a.log, "--- started at %.3f s\n", a.Clock().Seconds())
	a.Record.Add(record.Event{Kind: record.Start, Epoch: a.epoch, Count: len(a.Peers)})
	p, err := a.Folder.Serve(ctx, replica.Options{Args: args, Wrapper: wrapper, Log: a.log})
	if err != nil {
		if ctx.Err() == nil {
			a.Record.Add(record.Event{Kind: record.Died, Epoch: a.epoch, Detail: err.Error()})
		}
		return err
	}
	if a.Host != nil {
		p.Listen = a.Listen
	}
	if a.Tamper != nil {
		p.API.Transport = a.Tamper(p.API.Transport)
	}
	killed := new(atomic.Bool)
	epoch := a.epoch
	a.process = p
	a.killed = killed
	go func() {
		<-p.Exited
		if !killed.Load() {
			a.Record.Add(record.Event{Kind: record.Died, Epoch: epoch, Detail: fmt.Sprintf("serve ended unasked, with %v: see %s", p.State, a.log.Name())})
		}
	}()
	a.attach()
	return nil
}

func (a *Agent) attach() {
	s := &session{epoch: a.epoch, Target: liar.Target{API: a.process.API, Listen: a.process.Listen, Key: a.Key().ID(), OnKeeping: a.OnKeeping}}
	s.Context, s.end = context.WithCancel(context.Background())
	for _, watch := range []func(*session){a.followChanges, a.followQuery, a.followStatus, a.followAcks} {
		s.watchers.Go(func() {
			for ok := true; ok; ok = sleep(s, 20*time.Millisecond) {
				watch(s)
			}
		})
	}
	a.current.Store(s)
}

func (a *Agent) detach() {
	if s := a.current.Swap(nil); s != nil {
		s.end()
		s.watchers.Wait()
	}
}

// Process is the running replica, or nil.
func (a *Agent) Process() *replica.Process { return a.process }

// Addr is where the replica listens for peers, or "" while it is down.
func (a *Agent) Addr() string {
	if s := a.current.Load(); s != nil {
		return s.Listen
	}
	return ""
}

// Target is the replica, once it has caught up with an honest peer. A liar that
// came sooner could be the peer that it catches up with.
func (a *Agent) Target() (liar.Target, bool) {
	if s := a.current.Load(); s != nil && s.synced.Load() {
		return s.Target, true
	}
	return liar.Target{}, false
}

// Serving reports whether the replica has answered a read since its start.
func (a *Agent) Serving() bool {
	s := a.current.Load()
	return s != nil && s.served.Load()
}

// IsFilling reports whether the folder began empty or was restored, and has answered no synced read since.
func (a *Agent) IsFilling() bool { return a.filling.Load() }

// Status is the replica's latest status, or nil.
func (a *Agent) Status() *replica.Status {
	if s := a.current.Load(); s != nil {
		return s.status.Load()
	}
	return nil
}

// Stop kills the replica.
func (a *Agent) Stop() {
	if a.process != nil {
		a.expectExit()
		a.process.Kill()
		a.process = nil
	}
	a.detach()
}

// expectExit notes that the replica is about to end, and that this is no fault of its own.
func (a *Agent) expectExit() {
	if !a.killed.Swap(true) {
		a.Record.Add(record.Event{Kind: record.Stop, Epoch: a.epoch})
	}
}

// Crash kills the replica, and records what its disk holds.
func (a *Agent) Crash() {
	a.Stop()
	a.inspect(false)
}

// Interrupt asks the replica to stop, and does not wait for that.
func (a *Agent) Interrupt() {
	a.expectExit()
	a.process.Signal(os.Interrupt)
}

// Shutdown asks the replica to stop, and records what its disk holds.
func (a *Agent) Shutdown() {
	a.expectExit()
	if err := a.process.Stop(Convergence); err != nil {
		a.Record.Add(record.Event{Kind: record.Died, Epoch: a.epoch, Detail: err.Error()})
	}
	a.Crash()
}

// NewEpoch says that the log is no longer what it was. A suspect log has damage that is yet to be repaired.
func (a *Agent) NewEpoch(suspect bool) {
	a.detach()
	a.suspect.Store(suspect)
	for _, head := range a.diskHeads {
		a.endangered.Store(head, true)
	}
	a.epoch++
	a.filling.CompareAndSwap(true, suspect)
	a.cursor = 0
	a.Record.Add(record.Event{Kind: record.Epoch, Epoch: a.epoch, Suspect: suspect})
	if a.process != nil {
		a.attach()
	}
}

// LoseDisk kills the replica, whose folder is about to be replaced by an old or an empty one.
func (a *Agent) LoseDisk() {
	a.Crash()
	a.NewEpoch(false)
	a.filling.Store(true)
	for _, head := range a.backupMayMiss {
		a.endangered.Store(head, true)
	}
}

// Verify has the replica check its own files, and repair them.
func (a *Agent) Verify(ctx context.Context) error {
	type answer struct {
		Result struct {
			OK       bool
			Problems []string
		}
	}
	got, err := replica.Call[answer](ctx, a.process.API, "POST /v1/verify", nil)
	if err == nil && !got.Result.OK {
		err = fmt.Errorf("verify is not ok: %q", got.Result.Problems)
	}
	return err
}

// Close kills the replica, and ends the record.
func (a *Agent) Close() error {
	a.Stop()
	// The HTTP server survives a panic, so only the log tells of it.
	log, _ := os.ReadFile(a.log.Name())
	if stack := firstPanic(string(log)); stack != "" {
		a.Record.Add(record.Event{Kind: record.Died, Epoch: a.epoch, Detail: "its log has: " + stack})
	}
	return errors.Join(a.Record.Close(), a.log.Close())
}

// sleep reports false if ctx ended first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return ctx.Err() == nil
	}
}
