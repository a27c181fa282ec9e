package save

import (
	"runtime"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/turn"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// This file has the saves of what the peers have sent.

// WakeIfDue wakes Run if the window has operations that are due, or the accounts of loans are.
// Otherwise it returns when the window will have some, or zero. The caller holds the step's lock.
func (s *Saver) WakeIfDue(now time.Time) time.Time {
	due := s.History.NextStage(now)
	if s.Engine.LoansAreDue() {
		due = now
	}
	if due.IsZero() || due.After(now) {
		return due
	}
	s.hasDeferred.Store(s.History.Deferred())
	select {
	case s.due <- struct{}{}:
	default:
	}
	return time.Time{}
}

// Run saves and shows what the peers have sent, whenever it is woken, until Life ends.
func (s *Saver) Run() {
	for {
		select {
		case <-s.Life.Done():
			return
		case <-s.due:
		}
		turn.GiveWay()
		if s.saveDue() != nil {
			select {
			case <-s.Life.Done():
			case <-time.After(limit.FailureGap):
			}
		} else if s.HasWriters() {
			runtime.Gosched() // or this goroutine could have the lock again first
		}
	}
}

func (s *Saver) saveDue() error {
	s.Lock()
	defer s.Unlock()
	if s.Queue.Len() > 0 && !s.hasDeferred.Load() {
		s.Steps.Wake() // The write's save takes what is due. If the write is abandoned, the next step asks again.
		return nil
	}
	return s.commit(s.admitDeferred)
}

// admitDeferred admits the operations that must go straight to the log, such as grants.
func (s *Saver) admitDeferred(now time.Time) error {
	if s.History.Deferred() {
		s.AdmitAppending(now)
		s.gather(now)
	}
	return nil
}

// gather lets the steps admit into a save that began at that time, for as long as a slow disk makes that worth while.
func (s *Saver) gather(began time.Time) {
	s.History.Appending(func() {
		for s.Life.Err() == nil && !s.History.Full() && s.Engine.ShouldGather(time.Since(began), s.Meter.DiskTook) {
			s.unlocked(func() { time.Sleep(engine.GatherPause) })
		}
	})
}

// AdmitAppending is for a Stage. It admits batch after batch for a while, or a device that is writing would
// take a forked key's operations at one small batch for each fsync.
func (s *Saver) AdmitAppending(now time.Time) {
	until := now.Add(limit.AppendingTime)
	s.History.Appending(func() {
		for s.Engine.AdmitUpTo(now, s.AdmitSize(now)) && time.Now().Before(until) {
			now = time.Now()
		}
	})
	s.Steps.Hasten()
}

// AdmitSize is the most operations for the engine to admit in one batch. Large batches are cheaper, but a local
// write waits for the batch in progress. See saveSize. The caller holds the step's lock.
func (s *Saver) AdmitSize(now time.Time) int {
	if s.isWriting() && !s.Pacer.IsStrained(now) {
		return max(limit.AdmitWhileWriting, s.History.LeastBatch(now))
	}
	return limit.AdmitBatch
}

// saveSize is the most operations of peers' for one save. A local write waits for the save before it and
// for its own, so a device that is writing takes a backlog in slices, though in none that cost less than an fsync.
// Slices are dear, so a device that is short of processor time takes larger ones: its writes would wait longer still if it fell behind.
func (s *Saver) saveSize(now time.Time) int {
	const opTime = 50 * time.Microsecond // to stage and show one, on a busy processor
	if !s.isWriting() {
		return limit.WindowOps
	}
	least := limit.SaveWhileWriting
	if s.Pacer.IsStrained(now) {
		least = limit.SaveWhileStrained
	}
	return max(least, int(s.Meter.DiskTook/opTime), s.History.LeastBatch(now))
}

// isWriting reports whether a local write is in progress, or was lately.
func (s *Saver) isWriting() bool { return s.HasWriters() || s.Meter.WroteLately() }
