package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A Ruling is a verdict of CheckAhead without its operation, and with no pointers, so that
// hundreds of thousands can wait outside the collected heap. It belongs to the Rulings that made it.
type Ruling struct {
	spent, cost uint64
	uses        [2]authority.GrantID
	rootDepth   uint32
	chain       oplog.Author
	setting     uint16
	useCount    uint8
	counter     authority.Counter
	ordinary    bool
}

// A setting is the part of a verdict that most others share.
type setting struct {
	forks, aborts uint64
	partition     string
	past          versionSet
	catalog       *schema.Catalog
}

// Rulings turns verdicts into Rulings and back. The zero Rulings is ready for use.
type Rulings struct {
	settings []setting
	numbers  map[setting]uint16
}

// Of takes a verdict of CheckAhead. It reports false if the verdict is too unusual for a Ruling.
func (rs *Rulings) Of(v *Valid) (r Ruling, ok bool) {
	isPlain := v.act == nil && v.version == nil && len(v.suspects) == 0 && !v.suspends && !v.awaited
	if !isPlain || len(v.uses) > len(r.uses) {
		return Ruling{}, false
	}
	r = Ruling{spent: v.spent, cost: v.cost, rootDepth: v.rootDepth, chain: v.chain, counter: v.counter, ordinary: v.ordinary}
	r.useCount = uint8(copy(r.uses[:], v.uses))
	r.setting, ok = rs.number(setting{v.forks, v.aborts, v.partition, v.past, v.catalog})
	return r, ok
}

func (rs *Rulings) number(s setting) (number uint16, ok bool) {
	const mostSettings = 1 << 14
	if last := len(rs.settings) - 1; last >= 0 && rs.settings[last] == s {
		return uint16(last), true
	}
	if number, ok = rs.numbers[s]; ok || len(rs.settings) == mostSettings {
		return number, ok
	}
	if rs.numbers == nil {
		rs.numbers = map[setting]uint16{}
	}
	number = uint16(len(rs.settings))
	rs.settings, rs.numbers[s] = append(rs.settings, s), number
	return number, true
}

// Partition is that of a Ruling's operation.
func (rs *Rulings) Partition(r *Ruling) string { return rs.settings[r.setting].partition }

// SetParent makes v the verdict on the operation with that seq and depth, as far as CheckAhead needs of a parent.
// The caller guarantees that isPrev says whether the operation is the child's prev. V refers to r's memory.
func (rs *Rulings) SetParent(v *Valid, r *Ruling, seq, depth uint32, isPrev bool) {
	s := &rs.settings[r.setting]
	*v = Valid{
		seq: seq, depth: depth, rootDepth: r.rootDepth, chain: r.chain, spent: r.spent, cost: r.cost, counter: r.counter,
		uses: r.uses[:r.useCount], ordinary: r.ordinary, isPrev: isPrev,
		forks: s.forks, aborts: s.aborts, partition: s.partition, past: s.past, catalog: s.catalog,
	}
}

// Verdict is the one that a Ruling was made of, given its operation.
func (rs *Rulings) Verdict(r *Ruling, o op.Verified) (v Valid) {
	rs.SetParent(&v, r, o.Op().Seq, o.Op().Depth, false)
	v.op, v.uses = o.Whole(), slices.Clone(v.uses)
	return v
}
