package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A knowledge is what the writer of one operation held, and took for live.
type knowledge struct {
	source    *conflictSource
	pos       Pos
	own       [1]Pos // pos, as a list
	partition string
	verdicts  *ledger.FormerVerdicts
	witnesses map[string][]Pos // by group, as they are needed
}

func (s *conflictSource) inHindsight() *ledger.Hindsight {
	if s.hindsight == nil {
		s.hindsight = s.fold.view.Hindsight()
	}
	return s.hindsight
}

func (s *conflictSource) IsUndisputed(p Pos) bool { return s.inHindsight().IsUndisputed(p) }

func (s *conflictSource) KnownTo(p Pos) conflict.Knowledge { return s.knowledgeOf(p) }

func (s *conflictSource) KnewUpheld(writer, p Pos) bool {
	k := s.knowledgeOf(writer)
	return k.holds(p) && k.verdicts.IsUpheld(p)
}

func (s *conflictSource) knowledgeOf(p Pos) *knowledge {
	k := &knowledge{source: s, pos: p, own: [1]Pos{p}, partition: s.partitionAt(p), witnesses: map[string][]Pos{}}
	k.verdicts = s.inHindsight().Under(k.holds)
	return k
}

func (k *knowledge) Has(p Pos) bool {
	return k.holds(p) && (k.source.inHindsight().IsUndisputed(p) || k.verdicts.IsLive(p))
}

func (k *knowledge) holds(p Pos) bool {
	hasSeen := func(head Pos) bool { return head > p && k.source.HasSeen(head, p) }
	return slices.ContainsFunc(k.headsIn(k.source.partitionAt(p)), hasSeen)
}

func (k *knowledge) Horizon(partition string) (horizon Pos) {
	for _, head := range k.headsIn(partition) {
		horizon = max(horizon, head)
	}
	return horizon
}

// headsIn lists the operations whose pasts have what the writer held of a partition. No operation in the root descends from one
// in a group. So there it is the writer's witnesses: the merges that it signed with the operation, which have that operation's time.
func (k *knowledge) headsIn(partition string) []Pos {
	if partition == k.partition || partition == schema.Root {
		return k.own[:]
	}
	witnesses, isKnown := k.witnesses[partition]
	if s, log := k.source, k.source.fold.log; !isKnown && k.partition == schema.Root {
		merges := s.mergesOf(chainName{log.KeyOf(log.Entry(k.pos).Author), partition})[s.timeOf(k.pos)]
		witnesses = slices.DeleteFunc(slices.Clone(merges), func(merge Pos) bool { return s.HasSeen(merge, k.pos) })
		k.witnesses[partition] = witnesses
	}
	return witnesses
}

// A chainName names one key's operations in one partition.
type chainName struct {
	key       op.Key
	partition string
}

// chainMerges is the live merges of one chain.
type chainMerges struct {
	positions []Pos
	byTime    map[int64][]Pos // nil until it is needed
}

// mergesOf has a chain's live merges, by their times. The first call reads the log's index.
func (s *conflictSource) mergesOf(chain chainName) map[int64][]Pos {
	if log := s.fold.log; s.merges == nil {
		s.merges = map[chainName]chainMerges{}
		for p, e := range log.Entries(1, s.fold.position) {
			if e.Kind == op.KindMerge && s.Has(p) {
				name := chainName{log.KeyOf(e.Author), log.PartitionOf(e.Author)}
				s.merges[name] = chainMerges{positions: append(s.merges[name].positions, p)}
			}
		}
	}
	merges := s.merges[chain]
	if merges.byTime == nil {
		merges.byTime = map[int64][]Pos{}
		for _, p := range merges.positions {
			timeMs := s.timeOf(p)
			merges.byTime[timeMs] = append(merges.byTime[timeMs], p)
		}
		s.merges[chain] = merges
	}
	return merges.byTime
}

// timeOf is an operation's time, by its author's clock.
func (s *conflictSource) timeOf(p Pos) (timeMs int64) {
	record, err := s.fold.log.SkimAt(p)
	if err == nil {
		timeMs, _, err = op.SplitRows(record.Seq, record.Rest)
	}
	s.fold.db.ok(err)
	return timeMs
}

func (s *conflictSource) partitionAt(p Pos) string {
	if !s.fold.catalog.Partitioned() {
		return schema.Root
	}
	if s.chains.has(p) {
		return s.fold.log.PartitionOf(s.chains.chains[p])
	}
	return s.fold.log.PartitionOf(s.fold.log.Entry(p).Author)
}

func (s *conflictSource) Has(p Pos) bool { return s.fold.own.IsJudgedLive(p) }

func (s *conflictSource) Horizon(string) Pos { return s.fold.position }

func (s *conflictSource) CatalogOf(p Pos) *schema.Catalog {
	switch f := s.fold; f.log.Entry(p).Kind {
	case op.KindRows:
		catalog, err := f.view.CatalogOf(f.log, p)
		f.db.ok(err)
		return catalog
	case op.KindSchema:
		if o := s.read(p); o != nil && len(o.rows) > 0 {
			return o.catalog
		}
	}
	s.fold.db.ok(s.fold.log.Err()) // An entry that could not be read has no kind.
	return nil
}

func (s *conflictSource) CatalogBefore(p Pos) *schema.Catalog { return s.fold.view.CatalogBefore(p) }

func (s *conflictSource) Find(id op.ID, partition string) Pos {
	p := s.fold.log.Find(id)
	if p == 0 || p > s.fold.position || s.partitionAt(p) != partition && s.partitionAt(p) != schema.Root {
		return 0
	}
	return p
}
