package tables

import (
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A chainName names one key's operations in one partition.
type chainName struct {
	key       op.Key
	partition string
}

// A removalIn is an operation of the root, and a group that it has removed rows from.
type removalIn struct {
	removal Pos
	group   string
}

func (s *conflictSource) IsWitnessed(removal, write Pos) bool {
	log := s.fold.log
	name := removalIn{removal, log.PartitionOf(log.Entry(write).Author)}
	witnesses, isKnown := s.witnesses[name]
	if !isKnown {
		witnesses = s.lastWitnesses(name)
		s.witnesses[name] = witnesses
	}
	return slices.ContainsFunc(witnesses, func(witness Pos) bool { return s.HasSeen(witness, write) })
}

// lastWitnesses has, for each branch of the remover's chain in the group, the last live operation that was signed before the removal.
// A device that has been put back to a backup has not seen its own removal, so the times are compared too.
func (s *conflictSource) lastWitnesses(name removalIn) (witnesses []Pos) {
	log := s.fold.log
	removedMs := s.timeOf(name.removal)
	for _, tip := range s.tipsOf(chainName{log.KeyOf(log.Entry(name.removal).Author), name.group}) {
		unaware := sort.Search(int(log.Entry(tip).Seq), func(i int) bool { return s.HasSeen(log.Ancestor(tip, uint32(i+1)), name.removal) })
		p := log.Ancestor(tip, uint32(unaware))
		for p != 0 && (!s.fold.own.IsJudgedLive(p) || s.timeOf(p) > removedMs) {
			p = log.Entry(p).Prev
		}
		if p != 0 {
			witnesses = append(witnesses, p)
		}
	}
	return witnesses
}

// timeOf is an operation's time, by its author's clock.
func (s *conflictSource) timeOf(p Pos) (timeMs int64) {
	record, err := s.fold.log.Read(p)
	if err == nil {
		timeMs, _, err = op.SplitRows(record.Seq, record.Rest)
	}
	s.fold.db.ok(err)
	return timeMs
}

// tipsOf lists the ends of a chain's branches, among the operations that are folded. A log's reader
// keeps no tips, so the first call reads the log's index.
func (s *conflictSource) tipsOf(chain chainName) []Pos {
	if s.tips != nil {
		return s.tips[chain]
	}
	log := s.fold.log
	s.tips = map[chainName][]Pos{}
	for p, e := range log.Entries(1, s.fold.position) {
		name := chainName{log.KeyOf(e.Author), log.PartitionOf(e.Author)}
		if place := slices.Index(s.tips[name], e.Prev); place >= 0 {
			s.tips[name][place] = p
		} else {
			s.tips[name] = append(s.tips[name], p)
		}
	}
	return s.tips[chain]
}
