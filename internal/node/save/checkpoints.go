package save

import (
	"fmt"
	"math/rand/v2"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// tend bounds both the memory that the tables hold and what a restart replays.
// In bulk it checkpoints at once, and more often if the tables have time to spare.
// Otherwise writes may be waiting, so that is left to the timer, which lets them in.
func (p *Projector) tend() {
	r, most := p.saver.Replica, 2*limit.CheckpointBytes
	if !p.bulk {
		most = max(most, p.saving+limit.CheckpointBytes)
	}
	if r.Dirty() > most {
		<-p.checkpointing
	}
	p.overfull.Store(r.Dirty() > limit.UnsavedTableBytes)
	isLarge := r.Dirty() > limit.CheckpointBytes || p.muchChanged && r.Dirty() > 0
	isFree := p.hasSlack && r.Folded()-p.checkpointed > limit.CheckpointOps/4
	due := (isLarge || isFree) && p.failure.Load() == nil && !p.IsCheckpointing()
	if due && p.bulk {
		p.checkpoint()
		if p.timer != nil && p.timer.Stop() {
			p.timer.Reset(checkpointGap()) // or it would halt the saves until the tables caught up
		}
	}
	if p.timer == nil && r.Dirty() > 0 {
		p.timer = time.AfterFunc(checkpointGap(), p.onTimer)
	}
	if due && !p.bulk && p.timer.Stop() {
		p.timer.Reset(0)
	}
}

// refusal says why nothing more may be saved, if the tables cannot be written and have filled their
// share of memory. The log may still have room, but all that it takes must be shown.
func (p *Projector) refusal() error {
	if failure := p.failure.Load(); failure != nil && p.overfull.Load() {
		return fmt.Errorf("saving the tables: %w", *failure)
	}
	return nil
}

// checkpointGap varies, as replicas that started together should not write together.
func checkpointGap() time.Duration { return limit.CheckpointGap/2 + rand.N(limit.CheckpointGap/2) }

// putOff sets the timer again if changes keep coming, and a restart would have little to
// replay. The later a checkpoint is, the more changes share each page that it writes.
func (p *Projector) putOff() bool {
	s := p.saver
	s.Lock()
	defer s.Unlock()
	if p.Settle() != nil {
		return false
	}
	position := s.Shown.Position()
	flowing := position > p.reviewed
	p.reviewed = position
	muchToReplay := p.muchChanged || position-p.checkpointed > limit.CheckpointOps
	if !flowing || muchToReplay || s.Replica.Dirty() > limit.CheckpointBytes {
		return false
	}
	p.timer.Reset(checkpointGap())
	return true
}

// onTimer checkpoints. Most of the time that this takes the tables goes on their cached
// rows, so those are written in slices, with saves between.
func (p *Projector) onTimer() {
	s := p.saver
	if s.Enter() != nil {
		return
	}
	defer s.Leave()
	if p.putOff() {
		return
	}
	for end := time.Now().Add(limit.FlushTime); p.checkpointAfter(time.Now().Before(end)); {
		time.Sleep(limit.FlushPause)
	}
}

// checkpointAfter writes a slice, if asked to, and checkpoints unless there is more.
func (p *Projector) checkpointAfter(slice bool) (more bool) {
	s := p.saver
	s.Lock()
	defer s.Unlock()
	if p.Settle() != nil {
		return false
	}
	if slice && !p.bulk && s.Replica.FlushSome(limit.FlushRows) {
		return true
	}
	p.timer = nil
	if s.Replica.Dirty() > 0 {
		p.checkpoint()
		p.showCheckpointed()
		p.tend() // in case it fails
	}
	return false
}

// showCheckpointed shows the same rows again, from the pages that the last checkpoint has. Otherwise an idle
// replica's snapshot would keep all that the checkpoint has replaced, and the file could not shrink.
func (p *Projector) showCheckpointed() {
	if same, err := p.saver.Replica.Flush(p.saver.Shown.Last()); err == nil { // An error is lasting, and is met again.
		p.saver.Shown.publish(same)
	}
}

// IsCheckpointing reports whether a checkpoint is being written. The caller owns the tables.
func (p *Projector) IsCheckpointing() bool {
	select {
	case <-p.checkpointing:
		return false
	default:
		return true
	}
}

// checkpointNow makes a checkpoint, and waits for it. A restart must show all that was shown before, and should not have to repeat a
// large change first.
func (p *Projector) checkpointNow() {
	<-p.checkpointing
	if p.failure.Load() == nil {
		p.checkpoint()
		<-p.checkpointing
	}
}

// checkpoint starts one, unless one is under way.
func (p *Projector) checkpoint() {
	if p.IsCheckpointing() {
		return
	}
	write, done := p.saver.Replica.Checkpoint(), make(chan struct{})
	p.checkpointing, p.saving = done, p.saver.Replica.Dirty()
	p.checkpointed, p.muchChanged = p.saver.Replica.Folded(), false
	p.reviewed = p.checkpointed
	go func() {
		defer close(done)
		err := write()
		if err == nil {
			p.failure.Store(nil)
		} else {
			p.failure.Store(&err)
		}
		switch {
		case err == nil:
			p.Checkpoints.Add(1)
		case replica.IsDamage(err):
			p.saver.Fail(err)
		default:
			p.saver.Logger.Warn("cannot save the tables; they stay in memory, and the log has everything", "error", err)
		}
	}()
}

// Close is called once nothing else runs. Sound tables are saved, so that the
// next start replays nothing.
func (p *Projector) Close(sound bool) {
	p.Settle()
	if p.timer != nil {
		p.timer.Stop()
	}
	<-p.checkpointing
	for range 3 { // All but the first are for a file that has been left mostly free.
		if sound && p.saver.Replica.Dirty() > 0 {
			p.checkpoint()
			p.showCheckpointed()
			<-p.checkpointing
			sound = p.failure.Load() == nil
		}
	}
}
