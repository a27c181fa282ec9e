package ledger

import (
	"context"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A schema change that replaces or drops a policy bars the row changes that are concurrent
// with it and that it would not permit, alone or together with other such changes.
//
// A change with an old past is concurrent with nearly every write, and bars few. Two cheap
// tests find those few, so that only they are judged under merged catalogs. A change may
// affect a write if it narrows a policy in the write's past, which the log's index tells.
// It affects the write if it takes away the very policy that allowed it, which takes reading
// the write. What no change affects is barred by none of them, and by no set of them.

// bars is what the policy changes bar, by the grants that each write uses: see excuses.go for the others. It is immutable.
type bars struct {
	by       map[int]bar // by the schemaOp's number
	affected bitmap.Set  // the writes that some change which they had not seen affects
	jointly  bitmap.Set  // those that several changes bar together
	all      bitmap.Set  // those that are barred in either way
	disarmed versionSet  // the changes that jointly and all leave out
}

// A bar is one policy change's part of bars.
type bar struct {
	// since has the root, and each marked group whose marks have come. The change is
	// concurrent with every later write there that has not seen it. For a group with no
	// mark, the root's entry holds.
	since  map[string]Pos
	missed bitmap.Set // the earlier operations that are concurrent with it
	barred bitmap.Set // the writes that it bars by itself, unless it is disarmed
}

func (b *bars) appendTo(buf []byte) []byte {
	buf = codec.AppendInt(buf, len(b.by))
	for number, bar := range b.by {
		buf = codec.AppendInt(codec.AppendInt(buf, number), len(bar.since))
		for partition, p := range bar.since {
			buf = codec.AppendInt(codec.AppendBytes(buf, partition), p)
		}
		buf = bar.barred.AppendTo(bar.missed.AppendTo(buf))
	}
	return b.jointly.AppendTo(b.affected.AppendTo(buf))
}

// readBars leaves disarmed and all for the caller to set.
func readBars(r *codec.Reader, length Pos) bars {
	b := bars{by: map[int]bar{}}
	for range r.Count(r.Len(), 1, "the number of policy changes") {
		number, since := int(r.Uvarint()), map[string]Pos{}
		for range r.Count(r.Len(), 1, "the number of partitions") {
			partition := string(r.Bytes(limit.NameBytes, "a partition's length"))
			since[partition] = Pos(r.Uvarint())
		}
		b.by[number] = bar{since, bitmap.Read(r, length), bitmap.Read(r, length)}
	}
	b.affected, b.jointly = bitmap.Read(r, length), bitmap.Read(r, length)
	return b
}

// sum sets all from the rest.
func (b *bars) sum() {
	b.all = b.jointly
	for number, bar := range b.by {
		if !b.disarmed.has(number) {
			b.all = b.all.Union(bar.barred)
		}
	}
}

// policyState is bars, and the work that the next settle has to do on it.
type policyState struct {
	bars    bars
	awaited map[op.Mark]bool // the marks that some change is waiting for
	fresh   []activation
	late    []Pos // the writes that have come without having seen every version
}

// An activation is a policy change's coming into force in some partitions.
type activation struct {
	number     int
	partitions []string
	pasts      []knownPast
	missed     bitmap.Set // what those leave out
}

// A knownPast is what a policy change has seen in some partitions: some operations and their ancestors.
type knownPast struct {
	seen    []Pos
	matters func(partition string) bool
	// group is the only partition that matters, or empty if that is the root or there may be several.
	group string
}

// outside finds what the past leaves out of a span, and perhaps some operations that do not matter.
func (past knownPast) outside(ctx context.Context, s *source, whole span, budget uint64) (bitmap.Set, error) {
	if past.group == "" {
		return whole.outsideWithin(ctx, past.seen, budget)
	}
	return whole.outsideInGroup(ctx, past.seen, func(p Pos) bool { return s.partitionAt(p) == past.group }, budget)
}

func newPolicyState(b bars, s *schemas) policyState {
	state := policyState{bars: b}
	state.await(s)
	return state
}

func (ps *policyState) await(s *schemas) {
	ps.awaited = map[op.Mark]bool{}
	for number, bar := range ps.bars.by {
		for group, marks := range s.all[number].marks {
			for _, m := range marks {
				if bar.since[group] == 0 {
					ps.awaited[m] = true
				}
			}
		}
	}
}

// prepare finds the policy changes that an operation brings into force, by being one or by
// fitting a mark. It must be called before the operation is in the log's heads.
func (l *Ledger) prepare(e *entrant) {
	l.findActivations(e)
	for i := range e.activations {
		a := &e.activations[i]
		for _, past := range a.pasts {
			missed, _ := l.missedWithin(past, math.MaxUint64)
			a.missed = a.missed.Union(missed)
		}
	}
}

// findActivations is prepare, but does not look for what the changes have missed.
func (l *Ledger) findActivations(e *entrant) {
	if e.version != nil && e.version.IsBarrier() {
		l.prepareChange(e)
	}
	if len(l.policy.awaited) == 0 || !l.policy.awaited[e.mark] {
		return
	}
	group := e.mark.Partition
	for number, bar := range l.policy.bars.by {
		marks := l.source.schemas.all[number].marks[group]
		others := slices.DeleteFunc(slices.Clone(marks), func(m op.Mark) bool { return m == e.mark })
		if seen, come := l.locateAll(others); come && len(others) < len(marks) && bar.since[group] == 0 {
			past := knownPast{seen: e.parents.AppendTo(seen), matters: func(partition string) bool { return partition == group }, group: group}
			e.activations = append(e.activations, activation{number: number, partitions: []string{group}, pasts: []knownPast{past}})
		}
	}
}

func (l *Ledger) prepareChange(e *entrant) {
	a := activation{number: len(l.source.schemas.all), partitions: []string{schema.Root}}
	a.pasts = []knownPast{{seen: e.parents.AppendTo(nil), matters: func(partition string) bool { return partition == schema.Root }}}
	seen, waiting := e.parents.AppendTo(nil), map[string]bool{}
	for group, marks := range byGroup(e.act.Marks) {
		at, come := l.locateAll(marks)
		if come {
			seen = append(seen, at...)
			a.partitions = append(a.partitions, group)
		}
		waiting[group] = !come
	}
	if l.source.schemas.partitioned() {
		inForce := func(partition string) bool { return partition != schema.Root && !waiting[partition] }
		a.pasts = append(a.pasts, knownPast{seen: seen, matters: inForce})
	}
	e.activations = append(e.activations, a)
}

func byGroup(marks []op.Mark) map[string][]op.Mark {
	groups := map[string][]op.Mark{}
	for _, m := range marks {
		groups[m.Partition] = append(groups[m.Partition], m)
	}
	return groups
}

func (l *Ledger) locateAll(marks []op.Mark) (at []Pos, come bool) {
	for _, m := range marks {
		p := l.source.Locate(m)
		if p == 0 {
			return nil, false
		}
		at = append(at, p)
	}
	return at, true
}

// missedWithin is the operations that a past leaves out, in the partitions that matter.
// It gives up if that would read operations that cost more than a budget.
func (l *Ledger) missedWithin(past knownPast, budget uint64) (_ bitmap.Set, done bool) {
	l.settle()
	s := &l.source
	missed, known := l.findings.recallOutside(past, s.length)
	if !known {
		heads := slices.DeleteFunc(l.Heads(), func(p Pos) bool { return !past.matters(s.partitionAt(p)) })
		var err error
		missed, err = past.outside(context.Background(), s, span{s.log, s.length, heads, l.now.Leftover}, budget)
		if errors.Is(err, errLongWalk) {
			return bitmap.Set{}, false
		}
		s.fail(s.length, err)
	}
	return s.inPartitions(missed, past.matters), true
}

// inPartitions is those of some operations whose partitions matter.
func (s *source) inPartitions(missed bitmap.Set, matters func(partition string) bool) bitmap.Set {
	if !s.schemas.partitioned() {
		return missed
	}
	var kept bitmap.Editor
	for p, e := range s.entries(missed.All()) {
		kept.Put(p, matters(s.log.PartitionOf(e.Author)))
	}
	return kept.Set()
}

// endangeredAmong is the writes among ps that could be barred by v, which is not in the log, alone or with a concurrent version. The
// writes that are spared by the versions which v follows are left out.
func (l *Ledger) endangeredAmong(ps bitmap.Set, v *schema.Version, follows versionSet) bitmap.Set {
	s := &l.source
	candidates := func(yield func(Pos) bool) {
		for p, e := range s.entries(ps.All()) {
			if e.Kind == op.KindRows && !s.isSpared(p, follows) && !yield(p) {
				return
			}
		}
	}
	isSafe := func(own *schema.Catalog, ch *op.Change, author op.Key, held []schema.Held) bool {
		return v.Permits(own, ch, author, held) && !v.TakesAway(l.catalog(), own, ch, author, held)
	}
	var endangered bitmap.Editor
	j := policyJudge{source: s}
	for w := range j.writes(candidates) {
		endangered.Put(w.pos, !w.isPermitted(isSafe))
	}
	return endangered.Set()
}

func (ps *policyState) take(e *entrant, s *schemas) {
	if e.Kind == op.KindRows && len(ps.bars.by) > 0 && !s.hasAll(e.past) {
		ps.late = append(ps.late, e.Pos)
	}
	if len(e.activations) == 0 {
		return
	}
	by := map[int]bar{}
	maps.Copy(by, ps.bars.by)
	for _, a := range e.activations {
		since := map[string]Pos{}
		maps.Copy(since, by[a.number].since)
		for _, partition := range a.partitions {
			since[partition] = e.Pos
		}
		by[a.number] = bar{since, by[a.number].missed.Union(a.missed), by[a.number].barred}
	}
	ps.bars.by = by
	ps.fresh = append(ps.fresh, e.activations...)
	ps.await(s)
}

// settle judges the late writes, and those that the fresh activations had missed. Known may be nil.
func (ps *policyState) settle(s *source, known *findings) bars {
	if len(ps.late) == 0 && len(ps.fresh) == 0 && ps.bars.disarmed == s.schemas.disarmed {
		return ps.bars
	}
	j := policyJudge{source: s, bars: ps.bars, known: known.fitting(&s.schemas)}
	late := bitmap.Set{}.With(ps.late, nil)
	suspects := j.affectedAmong(late, versionSet{first: len(s.schemas.all)})
	j.affected = j.affected.Union(suspects)
	fresh := map[int]bool{}
	for _, a := range ps.fresh {
		fresh[a.number] = true
		j.affected = j.affected.Union(j.affectedAmong(a.missed.Minus(j.affected), s.schemas.all[a.number].past))
		suspects = suspects.Union(a.missed.Intersect(j.affected))
	}
	if j.disarmed != s.schemas.disarmed {
		j.disarmed = s.schemas.disarmed
		j.sum()
		if s.schemas.concurrentPolicies {
			suspects = j.affected
		}
	}
	if suspects.Len() > 0 {
		j.judge(suspects, func(p Pos, change *schemaOp) bool { return late.Has(p) || fresh[change.number] })
	}
	ps.bars, ps.fresh, ps.late = j.bars, nil, nil
	return ps.bars
}

// A policyJudge works out bars, on any goroutine.
type policyJudge struct {
	source *source
	known  *findings // may be nil
	bars
	// counts, in a past view, reports whether a change counts in a partition. Nil means that all do.
	counts func(change *schemaOp, partition string) bool
}

// A write is an operation's row changes, with all that a policy is asked about them.
type write struct {
	pos       Pos
	rows      op.Rows
	author    op.Key
	partition string
	held      []schema.Held
	past      versionSet
	catalog   *schema.Catalog // of that past
}

// writes reads the row changes among some ascending positions.
func (j *policyJudge) writes(ps iter.Seq[Pos]) iter.Seq[write] {
	return func(yield func(write) bool) {
		s, acts, held := j.source, actCache{}, map[authority.GrantID]schema.Held{}
		for p, record := range s.records(ps) {
			w := write{pos: p, author: s.log.KeyOf(record.Author), partition: s.log.PartitionOf(record.Author)}
			var err error
			_, w.rows, err = op.ReadRows(record.Seq, record.Rest)
			s.fail(p, err)
			w.past = s.versions(record.Mark)
			w.catalog = s.schemas.under(w.past)
			for _, id := range s.note(p, &record).uses {
				if _, known := held[id]; !known {
					g, _ := acts.grant(s, id)
					held[id] = g.Held
				}
				w.held = append(w.held, held[id])
			}
			if s.failure() != nil || j.known.isStopped() || !yield(w) {
				return
			}
		}
	}
}

// mayAffect returns a function that lists those of some changes which narrow a policy in a write's past.
func (j *policyJudge) mayAffect(changes versionSet) func(past versionSet) []*schema.Version {
	s := j.source
	narrowing := map[versionSet][]*schema.Version{}
	return func(past versionSet) []*schema.Version {
		found, known := narrowing[past]
		if known {
			return found
		}
		for _, c := range s.schemas.all {
			unseen := changes.has(c.number) && !past.has(c.number)
			if unseen && c.version.IsBarrier() && c.version.Narrows(s.schemas.latestFirst(past)) {
				found = append(found, c.version)
			}
		}
		narrowing[past] = found
		return found
	}
}

// affectedAmong is the writes among ps that one of some changes, which they had not seen, affects.
func (j *policyJudge) affectedAmong(ps bitmap.Set, changes versionSet) bitmap.Set {
	s, mayAffect, q := j.source, j.mayAffect(changes), question{isAffected, changes}
	var affected bitmap.Editor
	unread := func(yield func(Pos) bool) {
		for p, e := range s.entries(ps.All()) {
			if e.Kind != op.KindRows || len(mayAffect(s.versions(e.Mark))) == 0 {
				continue
			}
			if yes, known := j.known.recall(q, p); known {
				affected.Put(p, yes)
			} else if !yield(p) {
				return
			}
		}
	}
	for w := range j.writes(unread) {
		affected.Put(w.pos, j.known.note(q, w.pos, w.isAffectedBy(mayAffect(w.past))))
	}
	return affected.Set()
}

func (w *write) isAffectedBy(changes []*schema.Version) bool {
	for i := range w.rows {
		warrant := w.catalog.Warrant(&w.rows[i], w.author, w.held)
		if slices.ContainsFunc(changes, func(v *schema.Version) bool { return v.Affects(&warrant) }) {
			return true
		}
	}
	return false
}

// concurrent lists the policy changes that are concurrent with an operation.
func (j *policyJudge) concurrent(p Pos, partition string, past versionSet) (changes []*schemaOp) {
	for _, c := range j.source.schemas.all {
		bar, isBarrier := j.by[c.number]
		if !isBarrier || past.has(c.number) || j.counts != nil && !j.counts(c, partition) {
			continue
		}
		since := bar.since[schema.Root]
		if c.marks[partition] != nil {
			since = bar.since[partition]
		}
		unseen := since != 0 && (p > since || bar.missed.Has(p))
		if unseen && !j.source.isSpared(p, c.past) {
			changes = append(changes, c)
		}
	}
	return changes
}

// armed removes the disarmed changes from a list. Together is a past with the rest of them.
func (b *bars) armed(changes []*schemaOp, past versionSet) (_ []*schemaOp, together versionSet) {
	changes = slices.DeleteFunc(changes, func(c *schemaOp) bool { return b.disarmed.has(c.number) })
	for _, c := range changes {
		past = past.union(c.past)
	}
	return changes, past
}

// judge revises the verdicts on some writes. IsNew reports whether a write has yet to be
// compared with a change by itself.
func (j *policyJudge) judge(suspects bitmap.Set, isNew func(Pos, *schemaOp) bool) {
	s := j.source
	barred, jointly := map[int][]Pos{}, j.jointly.Edit()
	// Decide judges one write, unless it has not been read and some answer is not known.
	decide := func(p Pos, partition string, past versionSet, read *write) (done bool) {
		done = true
		forbids := func(q question, permits permission) bool {
			if read != nil {
				return j.known.note(q, p, !read.isPermitted(permits))
			}
			yes, known := j.known.recall(q, p)
			done = done && known
			return yes
		}
		changes := j.concurrent(p, partition, past)
		var barring []int
		for _, c := range changes {
			if isNew(p, c) && forbids(question{isForbiddenAlone, c.past}, c.version.Permits) {
				barring = append(barring, c.number)
			}
		}
		changes, together := j.armed(changes, past)
		// Changes that follow one another are together what the last is alone.
		mayDiffer := len(changes) > 1 && s.schemas.concurrentPolicies
		isJoint := mayDiffer && forbids(question{isForbiddenByMany, together}, s.schemas.under(together).Permits)
		if !done {
			return false
		}
		for _, number := range barring {
			barred[number] = append(barred[number], p)
		}
		jointly.Put(p, isJoint)
		return true
	}
	unread := suspects.All()
	if j.known != nil {
		var undecided []Pos
		for p, e := range s.entries(suspects.All()) {
			if !decide(p, s.log.PartitionOf(e.Author), s.versions(e.Mark), nil) {
				undecided = append(undecided, p)
			}
		}
		unread = slices.Values(undecided)
	}
	for w := range j.writes(unread) {
		decide(w.pos, w.partition, w.past, &w)
	}
	j.by = maps.Clone(j.by)
	for number, ps := range barred {
		slices.Sort(ps)
		bar := j.by[number]
		bar.barred = bar.barred.With(ps, nil)
		j.by[number] = bar
	}
	j.jointly = jointly.Set()
	j.sum()
}

// A permission is the Permits of a version or of a catalog.
type permission func(*schema.Catalog, *op.Change, op.Key, []schema.Held) bool

func (w *write) isPermitted(permits permission) bool {
	for i := range w.rows {
		if !permits(w.catalog, &w.rows[i], w.author, w.held) {
			return false
		}
	}
	return true
}

// rewind leaves what is barred if only the changes count that counts accepts.
func (j *policyJudge) rewind() {
	s := j.source
	by := map[int]bar{}
	for number, bar := range j.by {
		var kept bitmap.Editor
		for p, e := range s.entries(bar.barred.All()) {
			kept.Put(p, j.counts(s.schemas.all[number], s.log.PartitionOf(e.Author)))
		}
		bar.barred = kept.Set()
		by[number] = bar
	}
	j.by, j.jointly = by, bitmap.Set{}
	if s.schemas.concurrentPolicies {
		j.judge(j.affected, func(Pos, *schemaOp) bool { return false })
	}
	j.sum()
}
