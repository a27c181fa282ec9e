package judge

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/wire"
)

type set map[string]bool

// mark adds to s some operations and their ancestors, and returns those at which it found them there already.
func (j *judge) mark(s set, heads ...string) (met set) {
	met = set{}
	for todo := slices.Clone(heads); len(todo) > 0; {
		id := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if s[id] {
			met[id] = true
			continue
		}
		s[id] = true
		if j.ops[id] != nil {
			for _, parent := range j.ops[id].Parents {
				todo = append(todo, short(parent))
			}
		}
	}
	return met
}

// past is some operations and their ancestors.
func (j *judge) past(heads ...string) set {
	s := set{}
	j.mark(s, heads...)
	return s
}

// view is the model of a past, or nil if some of it is on no record.
func (j *judge) view(s set) *model.Model { return j.viewFrom(s, s) }

// viewFrom is the model of the writes in one past, as judged by another that includes it.
func (j *judge) viewFrom(at, from set) *model.Model {
	var ops []*model.Op
	for id := range from {
		op := j.ops[id]
		if !fitsModel(op) {
			return nil
		}
		if !at[id] {
			op = withoutChanges(op)
		}
		ops = append(ops, op)
	}
	slices.SortFunc(ops, byDepth)
	m := model.New(j.world)
	for _, op := range ops {
		m.Add(op)
	}
	return m
}

func withoutChanges(op *model.Op) *model.Op {
	bare := *op.Op
	bare.Changes = nil
	return &model.Op{Op: &bare, ID: op.ID, IsOutside: true}
}

// fitsModel keeps from the model what it has no place for, which only a broken replica stores.
func fitsModel(op *model.Op) bool {
	return op != nil && !slices.ContainsFunc(op.Changes, func(c wire.Change) bool {
		return c.Table >= uint64(len(app.Tables)) || len(c.Key) != app.Tables[c.Table].Key
	})
}

// A growingView gives the model of one operation's past after another. While each descends from the one
// before, as a replica's own writes in one partition do, it adds only what is new. The zero value is ready.
type growingView struct {
	model  *model.Model
	latest string
}

// at is like judge.view. The model is good until the next call.
func (v *growingView) at(j *judge, id string) *model.Model {
	if v.model == nil {
		*v = growingView{model: model.New(j.world)}
	}
	var added []*model.Op
	seen := set{}
	for todo := []string{id}; len(todo) > 0; {
		next := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if seen[next] {
			continue
		}
		seen[next] = true
		op := j.ops[next]
		if !fitsModel(op) {
			return nil
		}
		if v.model.Has(op.ID) {
			continue
		}
		added = append(added, op)
		for _, parent := range op.Parents {
			todo = append(todo, short(parent))
		}
	}
	if v.latest != "" && !seen[v.latest] {
		v.model = nil
		return v.at(j, id)
	}
	slices.SortFunc(added, byDepth)
	for _, op := range added {
		v.model.Add(op)
	}
	v.latest = id
	return v.model
}
