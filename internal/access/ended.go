package access

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A former member may read up to what ended its grant, so that it hears of that. But a revocation may
// have been lifted for a time, by a withdrawal or by the fall of its author, and be in force again
// because that was undone in turn. A device that has seen it lifted must be able to read that far too.

// mostEnds is how many of the causes of one cancellation are looked at, beside the earliest.
const mostEnds = 16

// An end is why a grant no longer counts. The zero end is that of a grant that does.
type end struct {
	cause authority.Cause
	// since is the position from which that cause has been in force without a break.
	since Pos
}

// sooner is whichever of two ends has been in force for longer.
func (e end) sooner(other end) end {
	if e.since == 0 || other.since != 0 && other.since < e.since {
		return other
	}
	return e
}

// endOf is the end of a grant. If it has several, one that was never lifted hides the lifting of another.
func (j *Judge) endOf(id authority.GrantID) end {
	earliest := j.roster.Authority().BlameGrant(id)
	if earliest.By == 0 {
		return end{}
	}
	effort := newEffort()
	e := end{earliest, j.inForceAt(earliest.By, effort)}
	if e.since != earliest.By {
		for _, cause := range j.roster.Authority().GrantCauses(id, mostEnds) {
			if cause.By < e.since {
				e = e.sooner(end{cause, j.inForceAt(cause.By, effort)})
			}
		}
	}
	e.since = j.endedThroughout(id, e.since, effort)
	return e
}

// endOfBase is the end that a top-up which is not in the log would have from the revocations of its base.
func (j *Judge) endOfBase(lifted lifts, g authority.Grant) end {
	for revocation := range j.roster.Authority().RevocationsNaming(g.Base) {
		if j.wouldRevive(lifted, g.Base) {
			break
		}
		return end{authority.Cause{Used: g.Base, Ended: g.Base, By: revocation}, j.inForceAt(revocation, newEffort())}
	}
	return end{}
}

// inForceAt is the position by which the log shows that a standing barrier is in force, whichever
// of the later operations a reader holds too. If the effort runs out, it goes by the barriers that it has met.
func (j *Judge) inForceAt(standing Pos, e *effort) Pos {
	known := j.savedBarriers().inForceAt
	if standing > j.roster.Saved().Len || known[standing] != 0 {
		return max(standing, known[standing])
	}
	known[standing] = standing
	last := standing
	for _, threat := range j.threatsTo(standing, e) {
		if !e.spend(barrierEffort) {
			break
		}
		undoneAt := forever
		for _, by := range j.undoersOf(threat) {
			if by < undoneAt {
				undoneAt = min(undoneAt, j.inForceAt(by, e))
			}
		}
		if undoneAt != forever {
			last = max(last, undoneAt)
		}
	}
	known[standing] = last
	if e.isSpent() {
		delete(known, standing) // A question about another grant may get further.
	}
	return last
}

// endedThroughout moves the end of a grant back, if one revocation took over from another with no
// break between them. A reader that has got the lifting of the earlier one elsewhere is not convinced by what
// it may read then, and has only the refusal to go by.
func (j *Judge) endedThroughout(id authority.GrantID, since Pos, e *effort) Pos {
	if id.Pos() > j.roster.Saved().Len {
		return since
	}
	enders := j.threatsTo(id.Pos(), e)
	for _, r := range j.revocationsOf(id) {
		enders = append(enders, r.pos)
	}
	if len(enders) == 0 || slices.Min(enders) >= since {
		return since
	}
	t := timeline{judge: j, effort: e, periods: map[Pos][]period{}}
	ended := t.whenAny(enders)
	if e.isSpent() || len(ended) == 0 || ended[len(ended)-1].to != forever {
		return since
	}
	return min(ended[len(ended)-1].from, since)
}

// reliedOn is an operation, and those that made the grants on which it depends.
func (j *Judge) reliedOn(p Pos) []authority.Op {
	relied := []authority.Op{j.roster.Op(p)}
	for _, g := range relied[0].Uses {
		for _, maker := range j.roster.Makers(g) {
			relied = append(relied, j.roster.Op(maker))
		}
	}
	return relied
}

// wouldCancel reports whether a revocation ends a grant that an operation uses, and does not keep it.
func (j *Judge) wouldCancel(u barrier, o authority.Op) bool {
	for _, target := range u.revokes {
		if !slices.ContainsFunc(o.Uses, func(g authority.GrantID) bool { return slices.Contains(target.Grants, g) }) {
			continue
		}
		isCut := func(tip Pos) bool { return j.roster.Log().Ancestor(tip, o.Seq) == o.Pos }
		isMarked := func(m op.Mark) bool {
			return m.Author == target.Key && m.Partition == j.roster.PartitionAt(o.Pos) && m.Seq >= o.Seq
		}
		return !slices.ContainsFunc(target.Cut, isCut) && !slices.ContainsFunc(u.marks, isMarked)
	}
	return false
}
