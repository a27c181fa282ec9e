// Package save moves operations into a replica's log and tables. A [Saver] owns the save lock, the queue of local
// writes and the tables, and every operation reaches the disk through it.
//
//	stage   local writes or a batch of an import, and then what is due from the history's window
//	fsync   the folder's journal, once
//	show    in the tables, and wake whoever waits for that
//
// So nothing is shown, answered or acknowledged before it is durable. Only staging and the bookkeeping after the
// fsync hold the step's lock. Local writes are staged first: a write descends from the whole log, so its SQL must have
// seen the whole log in the tables.
//
// A writer makes a save itself, for all who are queued behind it, and the Saver's goroutine makes one only
// while no write is queued. So a write waits for the save in progress, and twice for a part of a step: before
// it is staged, and after its fsync. A large batch is shown on a goroutine of its own, while the next is saved.
package save

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/node/pace"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// Config is what a Saver works on, and what it tells its owner.
type Config struct {
	Life   context.Context // ends when the owner stops
	Logger *slog.Logger
	Enter  func() error // keeps the files open until Leave, unless Life has ended
	Leave  func()
	Fail   func(error) // stops the owner, for a repair

	Folder  disk.FS
	Replica *replica.Replica
	History *history.History
	Engine  *engine.Engine
	Shown   *Shown

	// StepLock guards History, Engine, Pacer and the ledger's half of Replica. It comes after the save lock.
	StepLock *sync.Mutex
	Steps    Steps
	Pacer    *pace.Pacer

	// Claim hands over a speculation that is ready and helps to show a save, or returns nil.
	Claim func(replica.Saved) *replica.Speculation

	// These are called under both locks.
	BeforeStage  func()
	BeforeCommit func() error                   // saves what must be durable before the staged operations; it may use Aside
	AfterCommit  func(saved ledger.Batch)       // follows a save that has failed too, with an empty batch
	NoteBacklog  func(now time.Time, bytes int) // is told of each saved operation that is not being written now
}

// Steps is how a Saver asks for a step.
type Steps interface {
	Wake()          // at the usual time
	WakeAfterSave() // likewise, or later if no peer needs to hear of the save soon
	Hasten()        // as soon as may be
	WakeForWrite()  // to send a local write
}

// A Stage appends operations to the ledger. It runs under both locks. If it fails, nothing is saved.
type Stage func(now time.Time) error

// A Mutex is a lock whose holder may sleep. A test's fake clock stands still while anyone waits for a sync.Mutex, but not for a channel.
type Mutex chan struct{}

// Lock waits for the lock.
func (m Mutex) Lock() { m <- struct{}{} }

// Unlock lets go of the lock.
func (m Mutex) Unlock() { <-m }

// A Saver makes one replica's saves, one at a time.
type Saver struct {
	Config
	// The save lock's holder alone may append to the ledger or use the tables.
	Mutex

	Projector *Projector
	Queue     Queue
	Meter     Meter

	writers     atomic.Int32  // local writes that hold the save lock or wait for it
	due         chan struct{} // holds a token if Run has work
	hasDeferred atomic.Bool   // History.Deferred as of that token

	// The save lock guards these.
	isStuck bool // History.Stuck as of the last save
	loans   loansLog
}

// New makes a Saver, and restores the engine's accounts of loans. The caller must then call Run.
func New(c Config) *Saver {
	s := &Saver{Config: c, Mutex: make(Mutex, 1), Meter: Meter{since: time.Now()}, due: make(chan struct{}, 1)}
	s.Projector = newProjector(s)
	s.Queue = Queue{saver: s, Turn: make(chan struct{}, 1)}
	s.loans = loansLog{folder: c.Folder, engine: c.Engine, logger: c.Logger}
	s.loans.restore()
	c.Replica.Aside = s.Aside
	return s
}

// Save saves what stage stages, on the caller's goroutine. When stage runs, nothing is staged and the tables show the
// whole log, so a write descends from just what it has seen. That includes a raise to this build's rules.
func (s *Saver) Save(stage Stage) error {
	s.writers.Add(1)
	defer s.writers.Add(-1)
	s.Lock()
	defer s.Unlock()
	defer crashOnPanic()
	if err := s.saveAgain(); err != nil {
		return err
	}
	if desk := s.Replica.Ledger.Desk(); desk.IsRaiseDue() {
		if err := s.commit(func(time.Time) error { return desk.StageRaise() }); err != nil {
			return err
		}
	}
	if err := s.Projector.Settle(); err != nil {
		return err
	}
	return s.commit(stage)
}

// Append is Save for a stage that does not use the tables.
func (s *Saver) Append(stage Stage) error {
	s.Lock()
	defer s.Unlock()
	defer crashOnPanic()
	if err := s.saveAgain(); err != nil {
		return err
	}
	return s.commit(stage)
}

// saveAgain saves what the last save lost, if anything. The peers know of that, and it may be
// this device's own, so it must be in the log before another write. The caller holds the save lock.
func (s *Saver) saveAgain() error {
	for s.isStuck {
		if err := s.commit(func(time.Time) error { return nil }); err != nil {
			return err
		}
		if s.Life.Err() != nil {
			return context.Cause(s.Life)
		}
	}
	return nil
}

// HasWriters reports whether a local write holds the save lock or waits for it.
func (s *Saver) HasWriters() bool { return s.writers.Load() > 0 }

// commit saves what stage stages, with the operations that are due, and then shows it. The caller holds the save lock.
func (s *Saver) commit(stage Stage) error {
	saved, moreDue, err := s.stageAndSync(stage)
	switch ops := len(saved.Batch.Ops); {
	case moreDue && ops >= limit.SaveWhileWriting && !isBacklog(saved):
		s.Projector.showSlice(saved)
	case ops > 0:
		s.Projector.show(saved)
	}
	return err
}

// stageAndSync also reports whether more operations are due than this save has taken.
func (s *Saver) stageAndSync(stage Stage) (saved replica.Saved, moreDue bool, err error) {
	s.StepLock.Lock()
	defer s.StepLock.Unlock()
	if s.Life.Err() != nil {
		return saved, false, context.Cause(s.Life)
	}
	if err := s.Projector.refusal(); err != nil {
		s.noteSave(ledger.Batch{}, 0, err)
		return saved, false, err
	}
	s.BeforeStage()
	err = stage(time.Now())
	start := time.Now()
	if err == nil {
		moreDue, err = s.History.StageUpTo(start, s.saveSize(start))
	}
	if err == nil {
		s.Meter.Begin(start)
		saved, err = s.sync(start)
		s.Meter.End(time.Now(), s.History.Full())
		s.noteSave(saved.Batch, time.Since(start), err)
	} else {
		s.Replica.Abort()
	}
	if !s.settle(saved.Batch, moreDue, err) {
		return replica.Saved{}, false, err
	}
	return saved, moreDue, err
}

// sync makes what is staged durable, or forgets it. The caller holds the step's lock, which others have during the fsync.
func (s *Saver) sync(now time.Time) (replica.Saved, error) {
	s.loans.save(s.Aside)
	if err := s.BeforeCommit(); err != nil {
		s.Replica.Abort()
		return replica.Saved{}, err
	}
	commit := s.Replica.Seal(now)
	if commit.NeedsDisk() {
		s.Aside(commit.Write)
	}
	return s.Replica.Finish(commit)
}

// settle tells the history, the owner and the steps how a save has ended. It reports whether the replica can go on.
func (s *Saver) settle(saved ledger.Batch, moreDue bool, failure error) bool {
	h := s.History
	listed, wasFull := h.Len(), h.Full()
	h.Settle()
	s.isStuck = h.Stuck()
	if damage := h.Err(); damage != nil {
		s.Fail(damage)
		return false
	}
	s.AfterCommit(saved)
	if moreDue && failure == nil {
		s.WakeIfDue(time.Now())
	}
	switch {
	case wasFull && failure == nil:
		s.Steps.Hasten() // to admit more
	case h.Len() > listed:
		s.Steps.WakeForWrite()
	case s.isStuck:
		s.Steps.Wake() // to try again
	case len(saved.Ops) > 0:
		s.Steps.WakeAfterSave() // to acknowledge
	}
	return true
}

// Aside runs f without the step's lock, which the caller holds. It is for what a save waits for: the disk, or a client's SQL.
func (s *Saver) Aside(f func()) {
	var took time.Duration
	s.unlocked(func() {
		start := time.Now()
		f()
		took = time.Since(start)
	})
	s.Meter.waited += took
}

func (s *Saver) unlocked(f func()) {
	s.StepLock.Unlock()
	defer s.StepLock.Lock()
	f()
}

// asideIfSlow runs f, and lets go of the step's lock only if f takes long. Whoever lets go of
// the lock may have to wait for a part of a step to get it back.
func (s *Saver) asideIfSlow(f func()) {
	letGo := time.AfterFunc(s.Pacer.Patience(), s.StepLock.Unlock)
	defer func() {
		if !letGo.Stop() {
			s.StepLock.Lock()
		}
	}()
	f()
}
