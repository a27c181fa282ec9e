package local

import (
	"math"

	"tidewatch.example/tidewatch/internal/core/codec"
)

// renumberedFact has two positions. Those after the first, and up to the second, may have named other operations in an earlier log of this folder.
const renumberedFact = "renumbered"

// SurelyShared is how much of the present log a reader has had, who has had some log of this folder's up to a position.
func (j *Journal) SurelyShared(position uint64) uint64 {
	if after, upTo := j.renumbered(); position <= upTo {
		return min(position, after)
	}
	return position
}

// renumbered gives the positions of renumberedFact. They are equal if the log has only ever grown.
func (j *Journal) renumbered() (after, upTo uint64) {
	if fact := j.Get(renumberedFact); fact != nil {
		r := codec.NewReader(fact)
		return r.AtMost(math.MaxUint32, "a position"), r.AtMost(math.MaxUint32, "a position")
	}
	return 0, 0
}

// NoteRestored says that the folder has replaced another, whose log may have been anything. The next write makes that durable.
func (j *Journal) NoteRestored() { j.assume(j.appendRenumbered(nil, 0, math.MaxUint32)) }

func (j *Journal) appendRenumbered(b []byte, after, upTo uint64) []byte {
	if after >= upTo {
		return b
	}
	if earlier, earlierUpTo := j.renumbered(); earlier < earlierUpTo {
		after, upTo = min(after, earlier), max(upTo, earlierUpTo)
	}
	return appendFact(b, renumberedFact, codec.AppendInt(codec.AppendInt(nil, after), upTo))
}
