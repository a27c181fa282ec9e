package pages

import (
	"errors"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A large transaction moves its pages from memory to free slots. No root points
// at those, so a crash frees them. If the pages are published, a checkpoint finds
// them already written.

// A spill is pages of the open transaction that another goroutine is writing.
// Until it has landed they are read from here, and nobody changes them.
type spill struct {
	bufs map[uint32]*page
	done chan struct{}

	// These are final once done is closed.
	numbers []uint32
	places  []place // by numbers; nil after a failure
	err     error
}

// startSpill takes the pages that a layer has in memory.
func startSpill(s *slots, from *layer) *spill {
	sp := &spill{bufs: make(map[uint32]*page, from.buffered), done: make(chan struct{})}
	for n, fr := range from.frames {
		if fr.buf != nil {
			sp.bufs[n] = fr.buf
			delete(from.frames, n)
		}
	}
	from.buffered = 0
	go func() {
		defer close(sp.done)
		sp.numbers = slices.Sorted(maps.Keys(sp.bufs))
		bufs := make([]*page, len(sp.numbers))
		for i, n := range sp.numbers {
			bufs[i] = sp.bufs[n]
		}
		sp.places, sp.err = s.writeWhole(bufs)
	}()
	return sp
}

// land waits, and gives the pages back to their layer, unless they have been
// written again since. After a failure they are still in memory.
func (sp *spill) land(s *slots, to *layer) error {
	<-sp.done
	for i, n := range sp.numbers {
		fr := frame{content: content{buf: sp.bufs[n]}}
		if sp.err == nil {
			s.frames.put(fr.buf)
			fr = frame{place: sp.places[i]}
		}
		if _, newer := to.frames[n]; newer {
			s.discard(fr)
		} else {
			to.set(s, n, fr)
		}
	}
	return sp.err
}

// land makes the pending layer whole again. An error loses nothing.
func (f *file) land() error {
	sp := f.leaving
	f.leaving = nil
	if sp == nil {
		return nil
	}
	return sp.land(f.slots, &f.pending)
}

// makeRoom keeps the layers within their bounds. The writer must go on even when
// the disk is full, so it may outgrow them, and it need not wait to hear. Others may then outgrow them by limit.UnspilledBytes.
func (f *file) makeRoom() error {
	if !f.writer && len(f.pending.frames)+len(f.committed.frames) > limit.OverlayBytes/Size {
		return ErrOverlayFull
	}
	buffered := f.pending.buffered + f.committed.buffered
	if f.temporary && f.main.isConfidential {
		if buffered > limit.ConfidentialBytes/Size {
			return ErrOverlayFull
		}
		return nil
	}
	f.unspilled = min(f.unspilled, buffered)
	if buffered-f.unspilled < f.spillBytes/Size {
		return nil
	}
	if f.land() != nil {
		f.unspilled = f.pending.buffered + f.committed.buffered
		return nil
	}
	f.paceBranch(buffered * Size)
	err := startSpill(f.slots, &f.committed).land(f.slots, &f.committed)
	f.leaving = startSpill(f.slots, &f.pending)
	if f.writer {
		f.unspilled = f.committed.buffered
		return nil
	}
	err = errors.Join(err, f.land())
	f.unspilled = f.pending.buffered + f.committed.buffered
	if disk.IsFull(err) && f.unspilled <= limit.UnspilledBytes/Size {
		return nil
	}
	f.unspilled = 0
	return err
}
