package feed

import (
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A memo has what the feeds have worked out about the newest operations, since the history last
// changed. Every link lists those operations and several push them, so the first does the work for all.
type memo struct {
	newest  []description // by their distance back from the horizon
	older   description   // of the last older operation that was asked about
	records []byte        // the memory of the descriptions' records
	heads   heads
}

// mostMemoBytes bounds memo.records.
const mostMemoBytes = 128 << 10

// hubMemoReach is how many operations the memo describes once lists have shared a lane: four seconds' worth at the peak rate.
// Most of a hub's lists are a second old by their turn, and all are when the hub is short of time.
const hubMemoReach = 8192

// A description is what a feed needs of an operation.
type description struct {
	dag.Entry              // zero until it has been read
	listed    wire.Entry   // zero until a feed has listed the operation
	record    sharedRecord // for the lists that are on no lane
}

// Observe says that the history may have changed, and gives the last operation that may be listed or served.
func (s *Source) Observe(horizon dag.Index) {
	s.horizon = horizon
	s.memo.newest, s.memo.records = s.memo.newest[:0], s.memo.records[:0]
	s.memo.heads.isKnown = false
	s.lanes.extend(s.History, horizon)
}

// Horizon is as Observe last said.
func (s *Source) Horizon() dag.Index { return s.horizon }

// isNew reports whether an operation is among the latest, which every link is about to be told of.
func (s *Source) isNew(i dag.Index) bool { return s.horizon-i < limit.LiveEntries }

// describe returns the description of an operation, which is valid until the next call.
func (s *Source) describe(i dag.Index) *description {
	m, back := &s.memo, s.horizon-i
	if !s.isNew(i) && (back >= hubMemoReach || s.lanes.records == nil) {
		m.older = description{}
		return &m.older
	}
	if lacking := int(back) + 1 - len(m.newest); lacking > 0 {
		m.newest = append(m.newest, make([]description, lacking)...)
	}
	return &m.newest[back]
}

// entry is describe, with the Entry read.
func (s *Source) entry(i dag.Index) *description {
	d := s.describe(i)
	if d.Seq == 0 {
		d.Entry = s.History.Entry(i)
	}
	return d
}

// listing is the operation's entry, which is the same on every list.
func (d *description) listing(directory *names.Directory) wire.Entry {
	if d.listed.Seq == 0 {
		d.listed = wire.Entry{Name: directory.Name(&d.Entry), Class: wire.ClassOf(d.Size)}
	}
	return d.listed
}

// keep returns a copy of a record, or nil if there is no room for one.
func (m *memo) keep(record []byte) []byte {
	start := len(m.records)
	if start+len(record) > mostMemoBytes {
		return nil
	}
	m.records = append(m.records, record...)
	return m.records[start:]
}
