package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Past is view(at, from), with the slow part still to come.
type Past struct {
	now      View
	span     span
	at, from []Pos
	// prefix, unless it is zero, takes the place of from, and stands for the operations up to it.
	prefix Pos
	// endsAtPrefix says that the prefix takes the place of at too.
	endsAtPrefix bool

	atVersions, fromVersions versionSet

	// Judging by from needs these.
	source    *source
	authority *authority.State
}

// PastView begins view(at, from): the operations at and their ancestors, judged
// by the barriers among from and their ancestors. An empty list stands for all
// that is saved. Nothing may be staged.
func (l *Ledger) PastView(at, from []Pos) (*Past, error) {
	if len(l.staged) > 0 {
		return nil, errors.New("a past view was asked for while operations are staged")
	}
	for _, p := range slices.Concat(at, from) {
		if p == 0 || p > l.view.Len {
			return nil, fmt.Errorf("%w: no operation is saved at position %d", ErrNotFound, p)
		}
	}
	p := &Past{now: l.view, at: slices.Clone(at), from: slices.Clone(from), source: new(l.view.source)}
	p.now.Generation = ^l.view.Generation
	p.span = span{l.log.Snapshot(), l.view.Len, l.Heads(), l.view.Leftover}
	if l.source.schemas.partitioned() { // An operation in a group may descend from a leftover of the root.
		p.span.heads, p.span.leftover = l.log.Heads(), bitmap.Set{}
	}
	p.atVersions = l.summarize(schema.Root, oplog.NoAuthor, at, nil).versions
	p.fromVersions = l.summarize(schema.Root, oplog.NoAuthor, from, nil).versions
	if len(at) > 0 || len(from) > 0 {
		p.source.chains = freezeChains(l.log)
		p.authority = l.authority.Clone(p.source)
	}
	return p, l.failure()
}

// PrefixView begins the view of all that is saved, as it was judged when the log had a
// length. Nothing may be staged.
func (l *Ledger) PrefixView(length Pos) (*Past, error) {
	var versions []Pos
	for _, version := range l.source.schemas.all {
		if version.pos <= length {
			versions = append(versions, version.pos)
		}
	}
	p, err := l.PastView(nil, versions)
	if err == nil {
		p.prefix = length
	}
	return p, err
}

// EndAtPrefix leaves the later operations out of a PrefixView, which then has just what showed when the log had that length.
func (p *Past) EndAtPrefix() { p.endsAtPrefix, p.atVersions = true, p.fromVersions }

// TurningPoints lists, ascending, the operations after a position whose coming could change the
// verdicts on earlier ones. They are the barriers, those that fit the mark of an earlier barrier, and the makers of standby grants.
func (l *Ledger) TurningPoints(after Pos) []Pos {
	points := l.authority.LateMarks()
	for _, c := range l.view.excuses.chains {
		points = append(points, c.makers...)
	}
	points = slices.DeleteFunc(points, func(p Pos) bool { return p <= after })
	acts := l.log.ControlOps()
	first, _ := slices.BinarySearch(acts, after+1)
	for _, p := range acts[first:] {
		if authority.IsBarrier(l.log.Entry(p).Kind) {
			points = append(points, p)
		}
	}
	slices.Sort(points)
	return slices.Compact(points)
}

// View finishes the view, on any goroutine. Call it once. It reads the log back as far as
// the earliest operation outside the versions. The operations outside at are among Cancelled,
// and their grants and revocations are Absent. Catalog is at's, and Len stays today's.
func (p *Past) View(ctx context.Context) (View, error) {
	v := p.now
	if p.authority == nil {
		return v, nil
	}
	notAt, err := p.outside(ctx, p.at)
	notFrom := notAt
	if p.prefix != 0 {
		notFrom = between(p.prefix, p.now.Len)
	} else if err == nil && !slices.Equal(p.at, p.from) {
		notFrom, err = p.outside(ctx, p.from)
	}
	if err != nil {
		return View{}, fmt.Errorf("finding a past version: %w", err)
	}
	if p.endsAtPrefix {
		notAt = notFrom
	}
	s := p.source
	s.unseen = notAt.Intersect(notFrom)
	if p.prefix != 0 {
		s.unseen = notFrom
	}
	var omitted, hidden []Pos
	for _, act := range through(v.controlOps, v.Len) {
		if notAt.Has(act) {
			omitted = append(omitted, act)
		}
		if notFrom.Has(act) && authority.IsBarrier(s.log.Entry(act).Kind) {
			hidden = append(hidden, act)
		}
	}
	p.authority.Rewind(hidden, s.unseen)
	// Other changes count here, so the excuses are found afresh, while the state still has the grants that only from holds.
	j := p.judge()
	v.excuses = excuses{}.revised(j, p.authority, true)
	p.authority.Omit(omitted)
	v.setVerdicts(p.authority.Verdicts(), p.authority, j, false)
	v.Cancelled, v.costs = v.Cancelled.Union(notAt), new(viewCosts)
	v.absent, v.hidden = notAt, bitmap.Set{}.With(hidden, nil)
	if len(p.at) > 0 || p.endsAtPrefix {
		v.Catalog = s.schemas.under(p.atVersions)
	}
	if err := s.failure(); err != nil {
		return View{}, fmt.Errorf("judging a past version: %w", err)
	}
	return v, nil
}

func (p *Past) outside(ctx context.Context, version []Pos) (bitmap.Set, error) {
	if len(version) == 0 {
		return bitmap.Set{}, nil
	}
	// The walk soon ends for a version that has few ancestors. Otherwise most of it goes on what came later.
	const early = 32
	latest := slices.Max(version)
	if latest < p.span.last/early {
		return p.span.outside(ctx, version)
	}
	prefix, err := p.span.upTo(ctx, latest)
	if err != nil {
		return bitmap.Set{}, err
	}
	outside, err := prefix.outside(ctx, version)
	return outside.Union(between(latest, p.span.last)), err
}

// judge has what the policy changes in from bar, where their marks have come.
func (p *Past) judge() *policyJudge {
	j := &policyJudge{source: p.source, bars: p.now.bars}
	if len(p.from) == 0 || len(p.now.bars.by) == 0 {
		return j
	}
	type place struct {
		change    int
		partition string
	}
	known := map[place]bool{}
	j.counts = func(change *schemaOp, partition string) bool {
		counts, ok := known[place{change.number, partition}]
		if !ok {
			missing := func(m op.Mark) bool { return p.source.Locate(m) == 0 }
			counts = p.fromVersions.has(change.number) && !slices.ContainsFunc(change.marks[partition], missing)
			known[place{change.number, partition}] = counts
		}
		return counts
	}
	j.disarmed = p.source.schemas.disarmedAmong(p.fromVersions)
	j.rewind()
	return j
}

// frozenChains is a chainIndex for a snapshot of the log.
type frozenChains struct {
	log     *oplog.Reader
	tips    [][]Pos
	numbers map[op.Mark]oplog.Author // by key and partition alone; made when it is first needed
}

func freezeChains(log *oplog.Log) *frozenChains {
	f := &frozenChains{log: log.Snapshot(), tips: make([][]Pos, log.Authors())}
	for chain := range f.tips {
		f.tips[chain] = log.Tips(oplog.Author(chain))
	}
	return f
}

func (f *frozenChains) Tips(chain oplog.Author) []Pos  { return f.tips[chain] }
func (f *frozenChains) Forked(chain oplog.Author) bool { return len(f.tips[chain]) > 1 }

func (f *frozenChains) AuthorIn(k op.Key, partition string) (oplog.Author, bool) {
	if f.numbers == nil {
		f.numbers = map[op.Mark]oplog.Author{}
		for chain := range oplog.Author(len(f.tips)) {
			f.numbers[op.Mark{Partition: f.log.PartitionOf(chain), Author: f.log.KeyOf(chain)}] = chain
		}
	}
	chain, ok := f.numbers[op.Mark{Partition: partition, Author: k}]
	return chain, ok
}
