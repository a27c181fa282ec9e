package tables

import "tidewatch.example/tidewatch/internal/core/limit"

// One small change can make the fold read its row's whole history, and no estimate foresees that.
// So the fold samples what it reads, and whoever admits operations charges for it afterwards.

// A Reread says that new changes to one row have made the fold weigh earlier writes to it again.
type Reread struct {
	// By has the operations of the new changes.
	By []Pos
	// Samples has an operation for each limit.RereadSample writes that were weighed. It leaves out the cancelled ones.
	Samples []Pos
}

// A sampler picks one in every limit.RereadSample of the writes that it is given while it is on.
type sampler struct {
	isOn    bool
	skipped int // since the last sample, which may have been of another row
	samples []Pos
}

func (s *sampler) note(p Pos, isLive bool) {
	s.skipped++
	if s.skipped < limit.RereadSample {
		return
	}
	s.skipped = 0
	if isLive && p < firstProvisional {
		s.samples = append(s.samples, p)
	}
}

// stop turns the sampler off, and hands over its samples.
func (s *sampler) stop() (samples []Pos) {
	samples, s.samples, s.isOn = s.samples, nil, false
	return samples
}

// noteReread keeps an outcome's samples for the next State, if new changes were their cause.
func (f *fold) noteReread(o *outcome) {
	const mostKept, mostCauses = 256, 16
	if len(o.samples) == 0 || len(f.rereads) == mostKept {
		return
	}
	var by []Pos
	authors := map[uint32]bool{}
	for n := o.first; n != 0 && len(by) < mostCauses; n = f.edits[n-1].next {
		e := &f.edits[n-1]
		author := f.own.Author(e.write.Pos)
		if e.action == record|apply && e.write.Pos < firstProvisional && !authors[author] {
			by, authors[author] = append(by, e.write.Pos), true
		}
	}
	if len(by) > 0 {
		f.rereads = append(f.rereads, Reread{By: by, Samples: o.samples})
	}
}
