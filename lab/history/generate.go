package history

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/oracle"
)

// Authors are numbered from the top of the grant tree down. The founder grants
// the stewards. They grant each group's lead, who grants its coordinators, who
// grant its volunteers. They also grant regional leads, who enrol the Devices.
const (
	founder       = 0
	firstSteward  = 1
	stewards      = 10
	firstRegional = firstSteward + stewards
	regionals     = 32
	firstLead     = firstRegional + regionals
	firstMember   = firstLead + flood.Groups

	lanes         = 4 // a group has at least this many coordinators, and as many volunteers
	fewestAuthors = firstMember + 2*lanes*flood.Groups
	mostAuthors   = firstMember + MostMembers
	grantsPerOp   = 20
)

// Writes a second.
const (
	quietRate = 20
	peakRate  = 2000
)

// epoch is when every history begins: long enough ago that a real write comes after it.
var epoch = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// A span is some consecutive authors.
type span struct{ first, count int }

// members lays out a group. Busier groups are larger.
func members(authors, group int) (coordinators, volunteers span) {
	begin := func(group int) int {
		return firstMember + 2*lanes*group + int(float64(authors-fewestAuthors)*flood.Share(group))
	}
	first, size := begin(group), begin(group+1)-begin(group)
	n := max(lanes, size/4)
	return span{first, n}, span{first + n, size - n}
}

// writer draws someone who may make the write, from every nth member starting at lane.
func writer(rng *rand.Rand, authors int, write flood.Write, lane, n int) int {
	coordinators, from := members(authors, write.Group)
	if write.Coordinator {
		from = coordinators
	}
	return from.first + lane + n*rng.IntN((from.count-lane+n-1)/n)
}

func everywhere(int) string { return "*" }

// generate writes a whole history to out, unless ctx ends first.
func generate(ctx context.Context, p Params, out sink) *History {
	rng := rand.New(rand.NewPCG(p.Seed, 0))
	h := &History{Params: p, Pools: new(flood.Pools), Model: oracle.New()}
	w := newGenerator(edge{Seed: p.Seed, Authors: make([]author, p.Authors()), Now: epoch, Schema: p.Schema}, rng, out)
	w.found()
	w.enrolMembers()
	w.enrolDevices()
	if p.Schema == flood.Plain {
		w.enrolSpares()
	}

	traffic := flood.NewGenerator(rng, h.Pools)
	traffic.Grow, traffic.Schema = true, p.Schema
	feed := feed{model: h.Model}
	for group := range flood.Groups {
		for _, write := range traffic.Found(group) {
			w.settle()
			feed.add(w.writeRows(firstLead+group, write), write)
		}
	}
	w.settle()
	period := min(p.Ops, 100_000)
	for n := int(w.Head.Pos) + 1; n < p.Ops && ctx.Err() == nil; n++ {
		if 10*(n%period)/period == 5 {
			w.step(peakRate)
		} else {
			w.step(quietRate)
		}
		write := traffic.Next()
		feed.add(w.writeRows(writer(rng, p.Authors(), write, 0, 1), write), write)
	}
	feed.flush()
	h.End = w.end()
	return h
}

var schemaTexts = map[flood.Schema]string{flood.Plain: examples.Flood, flood.Partitioned: examples.FloodGroups}

func (w *generator) found() {
	w.write(founder, op.Genesis{Founders: []op.Key{w.signer(founder).Key()}, Threshold: 1, Schema: schemaTexts[w.Schema]})
	w.DB, w.Authors[founder].Grant = w.Head.ID, w.Head
	w.grant(founder, firstSteward, stewards, "steward", everywhere)
}

func (w *generator) enrolMembers() {
	const each = flood.Groups / stewards
	for s := range stewards {
		w.grant(firstSteward+s, firstLead+s*each, each, "lead", func(i int) string { return flood.GroupName(s*each + i) })
	}
	for group := range flood.Groups {
		scope := func(int) string { return flood.GroupName(group) }
		coordinators, volunteers := members(len(w.Authors), group)
		for i := 0; i < coordinators.count; i += grantsPerOp {
			w.grant(firstLead+group, coordinators.first+i, min(grantsPerOp, coordinators.count-i), "coordinator", scope)
		}
		for i := 0; i < volunteers.count; i += grantsPerOp {
			w.grant(coordinators.first+i/grantsPerOp, volunteers.first+i, min(grantsPerOp, volunteers.count-i), "volunteer", scope)
		}
	}
}

func (w *generator) enrolDevices() {
	for r := range regionals {
		w.grant(firstSteward+r%stewards, firstRegional+r, 1, "lead", everywhere)
		var grants op.Grants
		for i := r; i < Devices; i += regionals {
			grants = append(grants, op.Grant{Key: signer(w.Seed, "device", i).Key(), Role: "coordinator", Scope: "*"})
		}
		w.settle()
		w.write(firstRegional+r, grants)
	}
}

func (w *generator) enrolSpares() {
	for _, role := range []string{"coordinator", "volunteer", "observer"} {
		var grants op.Grants
		for i := range Spares {
			grants = append(grants, op.Grant{Key: signer(w.Seed, role, i).Key(), Role: role, Scope: flood.GroupName(0)})
		}
		w.settle()
		w.write(firstLead, grants)
	}
}

// A feed plays writes on a model as they are made. Their times never go back,
// so only those of one millisecond have to wait to be sorted.
type feed struct {
	model   *oracle.Model
	pending []oracle.Stamped
	retired []flood.Row
}

func (f *feed) add(stamp oracle.Stamp, write flood.Write) {
	if len(f.pending) > 0 && f.pending[0].Time < stamp.Time {
		f.flush()
	}
	f.pending = appendStamped(f.pending, stamp, write)
	f.retired = append(f.retired, write.Retired...)
}

func (f *feed) flush() {
	f.model.Play(f.pending)
	for _, row := range f.retired {
		f.model.Retire(row)
	}
	f.pending, f.retired = f.pending[:0], f.retired[:0]
}

func appendStamped(to []oracle.Stamped, stamp oracle.Stamp, write flood.Write) []oracle.Stamped {
	for _, c := range write.Changes {
		to = append(to, oracle.Stamped{Stamp: stamp, Change: c})
	}
	return to
}

var verbs = [...]op.Verb{flood.Insert: op.Insert, flood.Update: op.Update, flood.Delete: op.Delete}

// Asked is the changes that a write's SQL asks for, without what a replica adds from its own state. See Births.Rows.
func Asked(write flood.Write) op.Rows {
	rows := make(op.Rows, len(write.Changes))
	for i, c := range write.Changes {
		rows[i] = op.Change{Table: slices.Index(write.Schema.Tables(), c.Table), Verb: verbs[c.Verb]}
		for _, k := range c.KeyColumns() {
			rows[i].Key = append(rows[i].Key, op.Text(k))
		}
		for _, s := range c.Sets {
			rows[i].Sets = append(rows[i].Sets, op.Set{Column: s.Column, Add: s.Add, Value: value(s.Value)})
		}
	}
	return rows
}

func value(v any) op.Value {
	switch v := v.(type) {
	case int64:
		return op.Int(v)
	case float64:
		return op.Real(v)
	}
	return op.Text(v.(string))
}
