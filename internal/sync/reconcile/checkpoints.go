// Package reconcile finds where a list should start.
//
// A reader with few chains names the tip of each, and the sender lists all else (tips.go).
// A reader with many cannot afford that on every link. But a write descends from all that its
// author had, so whoever holds one operation on a list holds nearly all that is before it. The
// two look for that place by trading samples, much as Git negotiates a fetch (checkpoints.go).
//
// The second way is a guess, and nothing rests on it. A list ends its backlog with the sender's
// heads, so whatever the guess left out shows as a missing parent. The reader then sends its tips.
//
// An Opener is the reader's side of both. The sender's side is Checkpoints, StartFor and Holdings.
package reconcile

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Sampler makes and reads the samples of one conversation.
type Sampler struct {
	History dag.Reader
	View    *names.View // nothing outside it is named, or found
	Salt    *wire.Salt
}

const (
	leastGap = 16
	// Going back from the end of a list, each gap is this fraction of the distance so far.
	gapShare = 3
	// evenCheckpoints is how many are spread over the gap in which two histories seem to part.
	evenCheckpoints = 128
	// searchDepth is how far before a position a sample may be taken, if that is out of view.
	searchDepth = 512
)

func (s Sampler) sampleOf(e *dag.Entry, number uint64) wire.Sample {
	return wire.Sample{Name: s.View.Name(e), Check: s.Salt.Check(&e.ID), Number: number}
}

// find is the operation that a sample names, or zero.
func (s Sampler) find(sample wire.Sample) dag.Index {
	if i := s.View.Find(sample.Name); i != 0 && s.confirms(i, sample) && s.View.Covers(i, s.History.Entry(i).Author) {
		return i
	}
	return 0
}

func (s Sampler) confirms(i dag.Index, sample wire.Sample) bool {
	id := s.History.ID(i)
	return s.Salt.Check(&id) == sample.Check
}

// samplesAt takes a sample at or a little before each of some ascending positions.
// The Number of each is its own position.
func (s Sampler) samplesAt(positions []dag.Index) (samples []wire.Sample) {
	var before dag.Index
	for _, position := range positions {
		for i := position; i > before && position-i < searchDepth; i-- {
			if s.View.Excludes(i) {
				continue
			}
			if e := s.History.Entry(i); s.View.Covers(i, e.Author) && !e.Leftover {
				samples = append(samples, s.sampleOf(&e, uint64(i)))
				break
			}
		}
		before = position
	}
	return samples
}

// receding lists positions that go back from end by growing steps, in ascending order.
func receding(end dag.Index) (positions []dag.Index) {
	for distance := dag.Index(0); distance < end; distance += max(leastGap, distance/gapShare) {
		positions = append(positions, end-distance)
	}
	slices.Reverse(positions)
	return positions[max(len(positions)-(wire.MaxSamples-evenCheckpoints), 0):]
}

// locate is the reader's first request.
func (s Sampler) locate() *wire.Locate {
	samples := s.samplesAt(receding(s.History.Len()))
	slices.Reverse(samples)
	later := uint64(s.History.Len())
	for i := range samples {
		position := samples[i].Number
		samples[i].Number = later - position
		later = position
	}
	return &wire.Locate{Samples: samples}
}

// Checkpoints answers a Locate, for a list that ends at end.
func (s Sampler) Checkpoints(request *wire.Locate, end dag.Index) *wire.Checkpoints {
	positions := receding(end)
	for _, sample := range request.Samples {
		if from := s.find(sample); from != 0 && from <= end {
			span := min(dag.Index(sample.Number), end-from)
			step := max(leastGap, span/evenCheckpoints+1)
			for offset := dag.Index(0); offset < span; offset += step {
				positions = append(positions, from+offset)
			}
			break
		}
	}
	slices.Sort(positions)
	return &wire.Checkpoints{Samples: s.samplesAt(positions)}
}

// lastHeld is the checkpoint before the first that the reader lacks, and the distance between the
// two. The checkpoint is zero if the reader lacks the very first.
func (s Sampler) lastHeld(checkpoints []wire.Sample) (held wire.Sample, gap uint64) {
	for _, checkpoint := range checkpoints {
		if s.find(checkpoint) == 0 {
			return held, checkpoint.Number - held.Number
		}
		held = checkpoint
	}
	return held, 0
}

// StartFor is the first operation to list for a reader who seems to hold all up to position.
//
// It is earlier than that by about the reach of an operation's parents. The operations that
// were in flight together lie in any order, so the reader may lack some of those too.
func StartFor(history dag.Reader, position uint64, end dag.Index) dag.Index {
	next := dag.Index(min(position, uint64(end))) + 1
	record, err := history.Record(min(next, end))
	if position == 0 || err != nil {
		return 1
	}
	leadIn := dag.Index(leastGap)
	// Its prev and its grant may be of any age.
	if parents, oldOnes := record.Parents.AppendTo(nil), 2; len(parents) > oldOnes {
		leadIn += next - parents[oldOnes]
	}
	return next - min(leadIn, limit.LeadIn, next-1)
}
