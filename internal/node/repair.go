package node

import (
	"context"
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// sleep reports whether the node still runs.
func (n *Node) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-n.life.Done():
		return false
	}
}

// scrub reads the log slowly, to find decay while peers still have good copies.
func (n *Node) scrub() {
	for next, pause := replica.Pos(1), limit.ScrubGap; n.sleep(pause); {
		latest := n.shown.current()
		latest.Release()
		var err error
		if next, err = latest.Log().Scrub(next, limit.ScrubOps); err != nil {
			n.fail(err)
			return
		}
		pause = limit.ScrubGap
		if next > latest.Position() {
			next, pause = 1, limit.ScrubRest
		}
	}
}

// repair follows a cut of the log. Peers bring back what they have, and the
// salvage file the rest, such as this device's writes that had reached nobody.
//
// The replica waits for its peers like one with an old disk, and then answers. It is
// synced only once it has caught up with one, or is as long as it was. Salvaged
// operations whose parents are still missing stay in the file, and are tried again as
// the log grows.
func (n *Node) repair() {
	var had replica.Pos // zero if the cut was made in an earlier run
	if damage := n.replica.Log.Damage(); damage != nil {
		had = damage.Had
	}
	for pause := 100 * time.Millisecond; ; {
		changed, before, state := n.readiness.next(), n.shown.position(), n.readiness.get()
		stranded, err := n.importSalvage()
		if replica.IsDamage(err) {
			n.fail(err)
		}
		whole := state.caughtUp && state.waited || stranded == 0 && n.regained(had)
		if err == nil && whole && stranded == 0 {
			err = replica.EndRepair(n.folder)
		}
		if err != nil && n.life.Err() == nil {
			n.logger.Warn("cannot import the salvaged operations; will try again", "error", err)
		}
		if err == nil && whole && state.damaged {
			n.logger.Info("the log is repaired", "position", n.shown.position(), "stranded", stranded)
			n.readiness.update(func(s *readyState) { s.damaged = false })
		}
		if state.waited && !state.salvaged {
			n.readiness.update(func(s *readyState) { s.salvaged = true })
		}
		if err == nil && whole && stranded == 0 || !n.awaitNews(changed, before, pause, err != nil) {
			return
		}
		pause = min(2*pause, time.Minute)
	}
}

// regained reports whether the log has its old length again, not counting what this
// device has written since the start.
func (n *Node) regained(had replica.Pos) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return had > 0 && int(n.shown.position())-n.saves.written >= int(had)
}

// awaitNews waits for a change of readiness, or for a pause and then for the log
// to grow, unless there is a failure to retry. It reports whether the node runs.
func (n *Node) awaitNews(changed <-chan struct{}, position replica.Pos, pause time.Duration, retry bool) bool {
	ctx, cancel := context.WithCancel(n.life)
	defer cancel()
	go func() {
		select {
		case <-changed:
			cancel()
		case <-ctx.Done():
		}
	}()
	select {
	case <-time.After(pause):
	case <-ctx.Done():
	}
	if !retry {
		n.shown.reach(ctx, position+1)
	}
	return n.life.Err() == nil
}

func (n *Node) importSalvage() (stranded int, err error) {
	file, err := replica.OpenSalvage(n.folder)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	chunks, stop := readChunks(file)
	defer stop()
	im := n.replica.NewImporter()
	err = n.importFile(n.life, im, chunks, 0, replica.NewMeter(time.Now, nil))
	_, stranded = im.Finish()
	if errors.Is(err, op.ErrMalformed) {
		// What is beyond that cannot be read, so the file is kept for a person to see.
		n.logger.Error("the salvage file is damaged too", "error", err)
		return stranded + 1, nil
	}
	return stranded, err
}
