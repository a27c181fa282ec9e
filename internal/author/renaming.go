package author

import (
	"cmp"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A renaming gives the new names of expelled operations, and of all that is named after one. See reissue.go.
type renaming struct {
	ops    map[op.ID]op.ID
	ends   map[op.ID]op.Mark // where the branch that ended in an operation ends now; zero if nothing is left of it
	lives  map[op.Life]op.Life
	dots   map[op.Dot]op.Dot
	traces map[op.Trace]op.Trace
	tips   map[string]op.Mark // the last operation that has been signed again in each partition
}

func newRenaming(ends map[op.ID]op.Mark) *renaming {
	r := &renaming{
		ops: map[op.ID]op.ID{}, ends: map[op.ID]op.Mark{}, lives: map[op.Life]op.Life{},
		dots: map[op.Dot]op.Dot{}, traces: map[op.Trace]op.Trace{}, tips: map[string]op.Mark{},
	}
	maps.Copy(r.ends, ends)
	return r
}

// dotOf is the dot by which a writer names an author's insert at a depth.
func dotOf(author op.Key, depth uint32) op.Dot {
	return op.Dot{Tag: op.OriginOf(author, op.ID{}, depth).Author, Depth: depth}
}

// add takes in that an operation with so many changes has been signed again, at another depth.
func (r *renaming) add(old op.ID, oldDepth uint32, now op.Mark, depth uint32, changes int) {
	r.ops[old] = now.ID
	for place := range changes {
		r.lives[op.LifeOf(old, place)] = op.LifeOf(now.ID, place)
	}
	byDepth := dotOf(now.Author, oldDepth)
	r.dots[byDepth] = dotOf(now.Author, max(depth, r.dots[byDepth].Depth))
	r.dots[op.Dot{Tag: old.Word()}] = op.Dot{Tag: now.ID.Word()}
}

// addOwn is add for one of the device's operations.
func (r *renaming) addOwn(old *op.Op, now op.Mark, depth uint32) {
	r.add(old.ID, old.Depth, now, depth, old.ChangeCount())
	r.ends[old.ID], r.tips[now.Partition], r.traces[old.ID.Trace()] = now, now, now.ID.Trace()
}

func (r *renaming) id(old op.ID) op.ID       { return cmp.Or(r.ops[old], old) }
func (r *renaming) life(old op.Life) op.Life { return cmp.Or(r.lives[old], old) }
func (r *renaming) dot(old op.Dot) op.Dot    { return cmp.Or(r.dots[old], old) }

func (r *renaming) grant(old op.GrantRef) op.GrantRef {
	return op.GrantRef{Op: r.id(old.Op), Index: old.Index}
}

func (r *renaming) seen(old op.Seen) op.Seen {
	return op.MakeSeen(renamed(old.AppendDots(nil), r.dot)...)
}

func (r *renaming) end(old op.Mark) op.Mark {
	if now, isExpelled := r.ends[old.ID]; isExpelled {
		return now
	}
	return old
}

// renamed is a copy of a list with new names. It leaves out what has none.
func renamed[T comparable](old []T, rename func(T) T) (list []T) {
	var none T
	for _, item := range old {
		if name := rename(item); name != none {
			list = append(list, name)
		}
	}
	return list
}

// draft is an expelled operation with new names. It changes the operation's body.
func (r *renaming) draft(o *op.Op, parents []op.ID) op.Draft {
	d := o.Draft
	prev := cmp.Or(r.tips[o.Partition], r.end(op.Mark{Seq: o.Seq - 1, ID: o.Prev}))
	d.Seq, d.Prev, d.Adopts = prev.Seq+1, prev.ID, o.Adopts && prev.Seq > 0
	d.Parents, d.Uses = renamed(parents, r.id), renamed(o.Uses, r.grant)
	d.Follows = cmp.Or(r.traces[o.Follows], o.Follows)
	rows := op.RowsOf(o.Body)
	for i := range rows {
		r.change(&rows[i], o.Time)
	}
	switch body := o.Body.(type) {
	case op.Revocation:
		body.Grants, body.Marks = renamed(body.Grants, r.grant), renamed(body.Marks, r.end)
		body.Cut = renamed(body.Cut, func(id op.ID) op.ID { return r.end(op.Mark{ID: id}).ID })
		d.Body = body
	case op.Withdrawal:
		d.Body = op.Withdrawal{Revocation: r.id(body.Revocation)}
	case op.Schema:
		body.Marks, body.Spares = renamed(body.Marks, r.end), renamed(body.Spares, r.id)
		d.Body = body
	}
	return d
}

func (r *renaming) change(ch *op.Change, time int64) {
	lives := slices.Collect(ch.Lives.All())
	for i := range lives {
		lives[i] = r.life(lives[i])
	}
	ch.Lives, ch.Settles, ch.Ends = op.MakeLives(lives...), r.life(ch.Settles), r.seen(ch.Ends)
	for i := range ch.References {
		ch.References[i] = r.seen(ch.References[i])
	}
	for i := range ch.Anchors {
		ch.Anchors[i].Op = r.id(ch.Anchors[i].Op)
		ch.Lift = max(ch.Lift, ch.Anchors[i].To-time) // The write that it follows may come back with another id, or deeper than this one.
	}
	for _, terms := range ch.Cause {
		for i := range terms {
			terms[i].Op = r.id(terms[i].Op)
		}
	}
}
