package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Open resumes judging a log. It reads the acts that were live at the log's last
// checkpoint, and replays what has come since. If db is zero, the database is the log's,
// or else that of the first genesis to be appended.
func Open(log *oplog.Log, db op.ID) (*Ledger, error) {
	if log.Len() > 0 && db != (op.ID{}) && log.DB() != db {
		return nil, fmt.Errorf("this folder holds database %s, not %s; use another folder", log.DB(), db)
	}
	l := &Ledger{log: log, wanted: db, carried: map[oplog.Author]int{}, replayHeads: map[Pos]struct{}{}}
	l.own.l, l.namings.l = l, l
	l.source = source{log: &log.Reader, chains: log, schemas: schemas{cache: new(catalogs)}, damage: new(atomic.Pointer[error])}
	l.authority = authority.New(&l.source)
	l.now.source = l.source
	if c := l.readCheckpoint(log.Attached()); c != nil {
		l.restore(c)
	}
	if err := l.failure(); err != nil {
		return nil, err
	}
	if log.Len()-l.now.Len >= limit.ReplayedVerdicts {
		log.CheckpointSoon()
	}
	l.replay()
	l.forks.find(log)
	l.now.forks = l.listForks(&l.now, &l.now)
	if err := l.failure(); err != nil {
		return nil, err
	}
	l.publish()
	log.Attach(l.checkpoint)
	return l, nil
}

// replay takes in the operations that the log has beyond the ledger.
func (l *Ledger) replay() {
	const batch = 1 << 14
	for p, record := range l.log.Scan(l.source.length+1, l.log.Len()) {
		e := l.readEntrant(p, &record)
		if l.failure() != nil {
			return
		}
		l.prepare(&e)
		for _, parent := range e.covered {
			delete(l.replayHeads, parent)
		}
		l.replayHeads[p] = struct{}{}
		l.take(&e, flags(record.Mark.Flags))
		if p%batch == 0 {
			l.settle()
			l.authority.Commit()
		}
	}
	l.settle()
	l.replayHeads = nil
}

func (l *Ledger) readEntrant(p Pos, record *oplog.Record) entrant {
	s := &l.source
	e := entrant{Op: s.Op(p), note: s.note(p, record), parents: l.sorter.Sort(record.Parents, p)}
	e.mark = op.Mark{Partition: l.log.PartitionOf(record.Author), Author: l.log.KeyOf(record.Author), Seq: record.Seq}
	if e.mark.Partition != schema.Root {
		e.mark.ID = l.log.ID(p)
	}
	e.past = s.versions(record.Mark)
	if flags(record.Mark.Flags)&flagSpells != 0 {
		// An act's grants are read under its catalog, before take has seen the set.
		e.past = e.spelt
		s.schemas.gapped = append(slices.Clip(s.schemas.gapped), e.spelt)
		defer func() { s.schemas.gapped = s.schemas.gapped[:len(s.schemas.gapped)-1] }()
	}
	if authority.IsAct(e.Kind) {
		e.act = s.decodeAct(p, record)
		e.version, e.past = l.compile(e.act, e.past)
	}
	return e
}

// compile compiles an act again if it is the next version of the schema. It is given the
// versions among the act and its past, and returns those of the past alone.
func (l *Ledger) compile(a *act, versions versionSet) (v *schema.Version, past versionSet) {
	schemas, depth := &l.source.schemas, l.log.Entry(a.Pos).Depth
	var err error
	switch body := a.body.(type) {
	case op.Genesis:
		if body.Rules > limit.Rules {
			l.source.damage.CompareAndSwap(nil, &ErrUpgradeNeeded)
		}
		v, err = schema.CompileGenesis(a.ID, depth, body)
	case op.Schema:
		past = versions.without(len(schemas.all))
		v, err = schema.Compile(schemas.under(past), a.ID, depth, body.Text)
	default:
		past = versions
	}
	if err != nil {
		// The log's checksums rule damage out, so a newer build has accepted this.
		l.source.damage.CompareAndSwap(nil, new(fmt.Errorf("%w: %w", ErrUpgradeNeeded, err)))
	}
	return v, past
}

// A checkpoint is what the ledger has worked out from a prefix of the log, and could not
// get from the live acts alone.
type checkpoint struct {
	length    Pos
	heads     []Pos // of the log
	usual     []authority.GrantID
	gapped    []versionSet
	marking   []Pos
	history   history
	bars      bars
	authority *authority.Checkpoint
}

// checkpointLayout begins a checkpoint. A log whose checkpoint begins otherwise is replayed.
// The first layout began with a length, which was never zero. The second has other verdicts on the work under a top-up.
const checkpointLayout = "\x00\x03"

// checkpoint encodes one for the log as it is saved. The log calls it.
func (l *Ledger) checkpoint() []byte {
	if l.source.length > l.log.Len() {
		l.Abort() // The log is closing, and has forgotten what was staged.
	}
	if l.failure() != nil || l.source.length == 0 || l.source.length != l.log.Len() {
		return nil
	}
	s := &l.source
	digest := l.log.Digest(s.length)
	b := append(codec.AppendInt([]byte(checkpointLayout), s.length), digest[:]...)
	b = codec.AppendInt(b, l.now.Rules())
	b = codec.AppendInt(b, min(l.now.Rules(), limit.Rules))
	b = appendList(appendList(appendList(b, l.log.Heads()), s.usual), l.marking)
	b = codec.AppendInt(b, len(s.schemas.gapped))
	for _, set := range s.schemas.gapped {
		b = codec.AppendBytes(b, set.bits(0))
	}
	b = l.now.bars.appendTo(l.now.history.appendTo(b))
	return l.authority.AppendCheckpoint(b)
}

// readCheckpoint returns nil unless the checkpoint describes a prefix of this log, under
// the rules that this build would apply to it.
func (l *Ledger) readCheckpoint(b []byte) *checkpoint {
	b, hasLayout := bytes.CutPrefix(b, []byte(checkpointLayout))
	if !hasLayout {
		return nil
	}
	r := codec.NewReader(b)
	c := &checkpoint{length: Pos(r.AtMost(uint64(l.log.Len()), "the log's length"))}
	var digest oplog.Digest
	r.Fill(digest[:])
	stated, applied := r.Uvarint(), r.Uvarint()
	if c.length == 0 || digest != l.log.Digest(c.length) || applied != min(stated, limit.Rules) {
		return nil
	}
	c.heads = readList(&r, c.length+1)
	c.usual = readList(&r, authority.GrantAt(c.length+1, 0))
	c.marking = readList(&r, c.length+1)
	for range r.Count(r.Len(), 1, "the number of sets") {
		c.gapped = append(c.gapped, versionsFromBits(r.Bytes(r.Len(), "the length of a set")))
	}
	c.history = readHistory(&r, c.length)
	c.bars = readBars(&r, c.length)
	c.authority = authority.ReadCheckpoint(&r, c.length)
	if r.Finish() != nil {
		return nil
	}
	return c
}

func (l *Ledger) restore(c *checkpoint) {
	s := &l.source
	s.length, s.usual, s.schemas.gapped, l.marking = c.length, c.usual, c.gapped, c.marking
	for _, p := range c.heads {
		l.replayHeads[p] = struct{}{}
	}
	needed := func(yield func(Pos) bool) {
		for _, p := range through(l.log.ControlOps(), c.length) {
			if c.authority.Needs(p) && !yield(p) {
				return
			}
		}
	}
	l.authority = authority.Restore(s, c.authority, func(yield func(*authority.Act) bool) {
		for p, record := range s.records(needed) {
			a := s.decodeAct(p, &record)
			version, past := l.compile(a, s.versions(record.Mark))
			if l.failure() != nil {
				return
			}
			l.takeAct(a, version, past)
			if !yield(&a.Act) {
				return
			}
		}
	})
	if l.failure() != nil { // The checkpoint may name versions of the schema that were not read.
		return
	}
	c.bars.disarmed = s.schemas.disarmed
	c.bars.sum()
	l.policy = newPolicyState(c.bars, &s.schemas)
	l.now = View{
		Len: c.length, Catalog: l.catalog(), Leftover: c.history.leftover,
		history: c.history, changes: l.authority.Changes(), source: *s, controlOps: l.log.ControlOps(),
	}
	l.now.setVerdicts(l.authority.Verdicts(), l.authority, &policyJudge{source: s, bars: c.bars}, true)
}
