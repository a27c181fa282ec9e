package pending

import (
	"slices"

	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// orphans has the operations that were admitted on their signatures, while some parents were absent.
type orphans struct {
	absent  map[dag.Index][]wire.Name
	waiting map[orphanKey][]dag.Index
}

// An orphanKey is the part of a name that every sender gives alike.
type orphanKey struct {
	prefix wire.Tag
	seq    uint32
}

func orphanKeyOf(name wire.Name) orphanKey {
	return orphanKey{name.Prefix.Prefix(wire.MinPrefix), name.Seq}
}

// Absent names the parents of the operation at i that have not come.
func (p *Pool) Absent(i dag.Index) []wire.Name { return p.orphans.absent[i] }

// findAbsent looks again for the parents that were absent when an arrival was assembled.
func (p *Pool) findAbsent(a *arrival) {
	if len(a.absent) == 0 || a.source.list.View() == nil {
		return
	}
	p.Directory.Update()
	a.absent = slices.DeleteFunc(a.absent, func(name wire.Name) bool {
		i := a.source.list.View().Find(name)
		if i != 0 {
			a.parents = append(a.parents, i)
		}
		return i != 0
	})
}

// adopt notes what an operation that has just been admitted lacks, and gives it to those that lacked it.
func (p *Pool) adopt(a *arrival, i dag.Index) {
	o := &p.orphans
	for _, name := range a.absent {
		key := orphanKeyOf(name)
		o.absent[i] = append(o.absent[i], name)
		o.waiting[key] = append(o.waiting[key], i)
	}
	if len(o.waiting) == 0 {
		return
	}
	form := a.verified.Op()
	tag := wire.TagOf(form.Author, form.Partition)
	key := orphanKeyOf(wire.Name{Prefix: tag, Seq: form.Seq})
	o.waiting[key] = slices.DeleteFunc(o.waiting[key], func(child dag.Index) bool {
		names := o.absent[child]
		at := slices.IndexFunc(names, func(name wire.Name) bool { return name.Seq == form.Seq && name.Fits(tag) })
		if at < 0 {
			return false
		}
		o.absent[child] = slices.Delete(names, at, at+1)
		if len(names) == 1 {
			delete(o.absent, child)
		}
		p.History.Supply(child, i)
		return true
	})
	if len(o.waiting[key]) == 0 {
		delete(o.waiting, key)
	}
}
