package feed

import (
	"errors"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A pull is a request for some entries that has not been answered.
type pull struct {
	wire.Run
	full bool
}

var errUnannounced = errors.New("a request for entries that were not announced")

// OnPull takes in a request for the records of some entries, or for their full forms.
func (f *Feed) OnPull(run wire.Run, full bool) error {
	if run.First+run.Count > f.announced {
		return errUnannounced
	}
	if !f.open || run.First < f.first {
		return nil
	}
	f.owed += run.Count
	if f.owed > wire.MaxWindow {
		return errors.New("too many pulls are unanswered")
	}
	f.pulls.Push(pull{run, full})
	f.demand = min(f.demand+limit.DemandShare*int(run.Count), mostDemand)
	return nil
}

// Owes reports whether a pull is unanswered.
func (f *Feed) Owes() bool { return f.owed > 0 }

// Owed is how many pulled entries are unanswered.
func (f *Feed) Owed() uint64 { return f.owed }

// Next is the operation that the oldest unanswered pull asks for. AppendSkips must come first.
func (f *Feed) Next() dag.Index { return f.told.indexOf(f.pulls.Front().First) }

// AppendAnswer answers the oldest pull. AppendSkips must come first. An error is a failure to read the history.
func (f *Feed) AppendAnswer(frame []byte) ([]byte, error) {
	before := len(frame)
	frame, err := f.appendForm(frame, *f.pulls.Front())
	if err != nil {
		return frame, err
	}
	f.answered(1)
	f.source.Served++
	f.reads += 1 + (len(frame)-before)/bytesPerRead
	return frame, nil
}

// bytesPerRead is how many bytes of a large operation count as one more read.
const bytesPerRead = 1024

// AppendSkips passes over the next pulls that the reader has filled elsewhere.
func (f *Feed) AppendSkips(frame []byte) []byte {
	var skip wire.Skip
	for f.owed > 0 && f.pulls.Front().First < f.done {
		next := f.pulls.Front()
		count := min(next.Count, f.done-next.First)
		skip.Count += count
		f.answered(count)
	}
	if skip.Count == 0 {
		return frame
	}
	return skip.Append(frame)
}

func (f *Feed) answered(count uint64) {
	next := f.pulls.Front()
	next.First += count
	next.Count -= count
	f.owed -= count
	f.Foretaste = 0
	if next.Count == 0 {
		f.pulls.Pop()
	}
}

func (f *Feed) appendForm(frame []byte, next pull) ([]byte, error) {
	if next.full {
		o, err := f.source.History.Op(f.told.indexOf(next.First))
		if err != nil {
			return frame, err
		}
		return (&wire.Full{Op: o.Encode()}).Append(frame), nil
	}
	record, catalog, err := f.record(next.First)
	if err != nil {
		return frame, err
	}
	frame = f.appendHint(frame, next.First, record)
	return (&wire.Answer{Record: record}).Append(f.appendCatalog(frame, catalog)), nil
}

// Identify answers a request for the ids of some entries. The answer is nil if their list is void.
func (f *Feed) Identify(run wire.Run) (*wire.IDs, error) {
	switch {
	case run.First+run.Count > f.announced:
		return nil, errUnannounced
	case !f.open || run.First < f.first:
		return nil, nil
	case run.First < f.done:
		return nil, errors.New("a request for the ids of entries that are done")
	}
	answer := new(wire.IDs)
	for entry := range run.Count {
		answer.IDs = append(answer.IDs, f.source.History.ID(f.told.indexOf(run.First+entry)))
	}
	f.reads += len(answer.IDs)
	return answer, nil
}
