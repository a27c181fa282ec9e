package local

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// timesFile says when each operation was received. It only grows. An operation that comes back after a cut
// or a drop is saved with a later time, and a revocation may go by the first one long afterwards.
const timesFile mirror = "journal.times"

// timesSalt need not be secret, since a peer chooses none of the file's contents.
var timesSalt = salt([]byte("tw times"))

// A timesExtent is how much of timesFile counts.
type timesExtent struct {
	end int64
	// rewoundEnd is the end as of the last cut or drop. The log itself has the times that follow.
	rewoundEnd int64
}

func (e timesExtent) appendEntry(b []byte) []byte {
	return appendEntry(b, timesEndEntry, codec.AppendInt(codec.AppendInt(nil, e.end), e.rewoundEnd))
}

// Arrivals are operations that were received at one time.
type Arrivals struct {
	timeMs int64
	stamps []byte
}

// AppendArrival adds an operation to a list, in which those that came together share an item.
func AppendArrival(list []Arrivals, timeMs int64, author op.Key, id op.ID) []Arrivals {
	return appendStamp(list, timeMs, StampOf(author, id))
}

func appendStamp(list []Arrivals, timeMs int64, s Stamp) []Arrivals {
	if len(list) == 0 || list[len(list)-1].timeMs != timeMs {
		list = append(list, Arrivals{timeMs: timeMs})
	}
	last := &list[len(list)-1]
	last.stamps = append(last.stamps, s[:]...)
	return list
}

func appendArrivals(b []byte, list []Arrivals) []byte {
	for _, a := range list {
		b = appendNumberedEntry(b, timesEntry, a.timeMs, a.stamps)
	}
	return b
}

// An Interval is the times from one, and before another.
type Interval struct{ FromMs, ToMs int64 }

var allTime = Interval{0, math.MaxInt64}

func (i Interval) appendEntry(b []byte) []byte {
	return appendEntry(b, gapEntry, codec.AppendInt(codec.AppendInt(nil, i.FromMs), i.ToMs))
}

// FirstReceived has the times at which one key's operations were received before they were cut or dropped from the log.
type FirstReceived struct {
	author  op.Key
	byStamp map[Stamp]int64
	gaps    []Interval // Some operations, of any key, were received in each of these, and their times are lost.
}

// IsInDoubt reports whether some operation may have been received by that time, though Of gives a later one.
func (f *FirstReceived) IsInDoubt(timeMs int64) bool {
	return slices.ContainsFunc(f.gaps, func(gap Interval) bool { return gap.FromMs <= timeMs && timeMs < gap.ToMs })
}

// Of is when an operation of that key was first received, given the time in its record.
func (f *FirstReceived) Of(id op.ID, received int64) int64 {
	return f.earlier(StampOf(f.author, id), received)
}

func (f *FirstReceived) earlier(s Stamp, received int64) int64 {
	if first, isKnown := f.byStamp[s]; isKnown {
		return min(first, received)
	}
	return received
}

func (f *FirstReceived) take(payload []byte) {
	entries(payload, func(kind byte, body *codec.Reader, _ []byte, _ int) {
		timeMs := int64(body.Uvarint())
		if kind == gapEntry {
			f.gaps = append(f.gaps, Interval{timeMs, int64(body.Uvarint())})
			return
		}
		for body.Len() >= stampBytes {
			s := Stamp(body.Take(stampBytes))
			if s.FitsKey(f.author) {
				f.byStamp[s] = f.earlier(s, timeMs)
			}
		}
	})
}

// FirstReceived reads the times for one key. They are empty unless the log has been cut, or a group dropped.
// Its result can be used even after a failure.
func (j *Journal) FirstReceived(author op.Key) (*FirstReceived, error) {
	times := &FirstReceived{author: author, byStamp: map[Stamp]int64{}}
	j.mu.RLock()
	end := j.state.times.rewoundEnd
	if j.state.isRewound {
		end = j.state.times.end
		times.take(j.state.unstoredTimes)
	}
	j.mu.RUnlock()
	if end == 0 {
		return times, nil
	}
	return times, timesFile.read(j.folder, func(lanes [2]*lane) {
		var soundBytes int64
		for _, l := range lanes {
			l.size = min(l.size, end)
		}
		for r := range merged(lanes, timesSalt) {
			times.take(r.payload)
			soundBytes += r.end() - r.at
		}
		if soundBytes < end {
			times.gaps = append(times.gaps, allTime)
		}
	})
}

// storeTimes adds the unstored times to timesFile, and returns the extent that a checkpoint must then record.
func (j *Journal) storeTimes(s *state) (timesExtent, error) {
	extent := s.times
	if len(s.unstoredTimes) > 0 {
		r := record{extent.end, j.serial + 1, s.unstoredTimes}
		err := timesFile.write(j.folder, r.encode(timesSalt), r.at)
		if err == nil && r.at == 0 {
			err = j.folder.Sync()
		}
		if err != nil {
			return extent, err
		}
		extent.end = r.end()
	}
	if s.isRewound {
		extent.rewoundEnd = extent.end
	}
	return extent, nil
}
