package coverage

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// These bounds are part of the protocol. With them a statement fits in one frame of a link or a file.
const (
	MaxParts = 1 + limit.ReadableGroups
	MaxIDs   = 12_000 // in all the parts together
)

// A Statement is what a replica says of its partitions, ahead of the operations on a link or in a file.
type Statement struct {
	Parts []Part // ascending by partition
}

// A Part is what a statement says of one partition.
type Part struct {
	Partition string
	// Follows is set if the sender keeps up with the partition and can save. Only a follower's word settles anything.
	Follows bool
	IsWhole bool
	// WasFilled is set if the sender is not whole only because it has been restored, or has left the partition out, since it was filled.
	WasFilled bool
	Heads     []op.ID // those of the sender's saved operations, the latest last
	Lacks     []op.ID // the sender's missing entries, or if it is whole the doubts that it is behind on
}

// Part returns what the statement says of a partition, which is the zero Part if it says nothing.
func (s Statement) Part(partition string) Part {
	at, found := slices.BinarySearchFunc(s.Parts, partition, func(p Part, name string) int { return cmp.Compare(p.Partition, name) })
	if !found {
		return Part{}
	}
	return s.Parts[at]
}

// IsNewsAfter reports whether a reader needs a statement, if it has been told an earlier one. New heads are no news, since the list
// has those operations. The sender's new doubts matter only to a reader that waits. Has reports whether the sender holds an operation.
func (s Statement) IsNewsAfter(told Statement, readerWaits bool, has func(op.ID) bool) bool {
	return !slices.EqualFunc(s.Parts, told.Parts, func(p, was Part) bool {
		switch {
		case !p.standsAs(was):
			return false
		case !p.IsWhole || readerWaits:
			return slices.Equal(p.Lacks, was.Lacks)
		}
		lacks := p.Lacks
		if !slices.IsSortedFunc(lacks, op.ID.Compare) { // It was cut short.
			lacks = sorted(slices.Clone(lacks))
		}
		isWithdrawn := func(id op.ID) bool {
			_, isLacked := slices.BinarySearchFunc(lacks, id, op.ID.Compare)
			return !isLacked && !has(id)
		}
		return !slices.ContainsFunc(was.Lacks, isWithdrawn)
	})
}

// HasOnlyOtherDoubtsThan reports whether two statements both have doubts, and differ in nothing else but their heads.
func (s Statement) HasOnlyOtherDoubtsThan(told Statement) bool {
	isInDoubt := func(p Part) bool { return p.IsWhole && len(p.Lacks) > 0 }
	return slices.ContainsFunc(s.Parts, isInDoubt) && slices.ContainsFunc(told.Parts, isInDoubt) &&
		slices.EqualFunc(s.Parts, told.Parts, func(p, was Part) bool { return p.standsAs(was) && (p.IsWhole || slices.Equal(p.Lacks, was.Lacks)) })
}

// standsAs reports whether two parts are the same but for their ids.
func (p Part) standsAs(was Part) bool {
	return p.Partition == was.Partition && p.Follows == was.Follows && p.IsWhole == was.IsWhole && p.WasFilled == was.WasFilled
}

// WithoutWasFilled is the statement for a file, whose format lacks that flag.
func (s Statement) WithoutWasFilled() Statement {
	parts := slices.Clone(s.Parts)
	for i := range parts {
		parts[i].WasFilled = false
	}
	return Statement{parts}
}

// Bounded cuts a statement down to MaxParts and MaxIDs. A part that loses an id says that it lacks Unnamed, and so does
// the root if parts are left out. The partitions with the fewest ids keep all of theirs.
func (s Statement) Bounded() Statement {
	parts := slices.Clone(s.Parts[:min(len(s.Parts), MaxParts)])
	if len(parts) < len(s.Parts) {
		parts[0].Lacks = append(slices.Clip(parts[0].Lacks), Unnamed)
	}
	size := func(p *Part) int { return len(p.Heads) + len(p.Lacks) }
	bySize := make([]*Part, len(parts))
	for i := range parts {
		bySize[i] = &parts[i]
	}
	slices.SortStableFunc(bySize, func(a, b *Part) int { return size(a) - size(b) })
	room := MaxIDs
	for i, p := range bySize {
		if share := room / (len(bySize) - i); size(p) > share {
			heads := min(len(p.Heads), share-1)
			p.Heads = p.Heads[len(p.Heads)-heads:]
			p.Lacks = append(slices.Clone(p.Lacks[:min(len(p.Lacks), share-1-heads)]), Unnamed)
		}
		room -= size(p)
	}
	return Statement{parts}
}

const (
	flagFollows = 1 << iota
	flagWhole
	flagWasFilled
)

// Append appends the encoding that ReadStatement reads. The statement must be within its bounds.
func (s Statement) Append(b []byte) []byte {
	b = codec.AppendInt(b, len(s.Parts))
	for _, p := range s.Parts {
		b = append(codec.AppendBytes(b, p.Partition), flagIf(p.Follows, flagFollows)|flagIf(p.IsWhole, flagWhole)|flagIf(p.WasFilled, flagWasFilled))
		b = appendIDs(appendIDs(b, p.Heads), p.Lacks)
	}
	return b
}

// ReadStatement fails r unless a well-formed statement is next.
func ReadStatement(r *codec.Reader) (s Statement) {
	room := MaxIDs
	for i := range r.Count(MaxParts, 4, "the number of parts") {
		p := Part{Partition: string(r.Bytes(limit.NameBytes, "a partition's name"))}
		if i > 0 && p.Partition <= s.Parts[i-1].Partition {
			r.Failf("the parts of a statement are out of order")
		}
		flags := r.AtMost(flagFollows|flagWhole|flagWasFilled, "a part's flags")
		p.Follows, p.IsWhole, p.WasFilled = flags&flagFollows != 0, flags&flagWhole != 0, flags&flagWasFilled != 0
		p.Heads = readIDs(r, room)
		p.Lacks = readIDs(r, room-len(p.Heads))
		room -= len(p.Heads) + len(p.Lacks)
		s.Parts = append(s.Parts, p)
	}
	return s
}

func flagIf(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendIDs(b []byte, ids []op.ID) []byte {
	b = codec.AppendInt(b, len(ids))
	for i := range ids {
		b = append(b, ids[i][:]...)
	}
	return b
}

func readIDs(r *codec.Reader, most int) (ids []op.ID) {
	for range r.Count(most, len(op.ID{}), "the number of ids") {
		var id op.ID
		r.Fill(id[:])
		ids = append(ids, id)
	}
	return ids
}
