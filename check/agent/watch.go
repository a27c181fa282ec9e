package agent

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// overlap is how much of the change stream is read again after a break, to see
// that positions keep their meaning.
const overlap = 50

func (a *Agent) followChanges(s *session) {
	last := max(0, a.cursor-overlap)
	s.API.Changes(s, last, func(change replica.Change) {
		event := record.Event{Kind: record.Line, Epoch: s.epoch, Position: change.Position, Op: record.Short(change.Op), Name: change.Status}
		if change.Position <= last {
			event.Count = 1
		}
		last = max(last, change.Position)
		a.cursor = last
		a.Record.Add(event)
		s.shown.Store(change.Op, true)
		s.stream.Store(int64(last))
	})
}

// followQuery keeps a live query's rows as a client would, and records them after each event.
func (a *Agent) followQuery(s *session) {
	begin := a.Record.Now()
	var rows []app.Row
	var texts []string   // of rows
	var digests []uint32 // of rows
	events := 0
	s.API.Subscribe(s, map[string]any{"sql": app.Query(app.Diary)}, func(name string, result replica.Result) {
		event := record.Event{Kind: record.Live, Epoch: s.epoch, Begin: begin, End: a.Record.Now(), Position: result.Position, Count: events}
		if name == "rows" {
			rows, texts, digests = nil, nil, nil
		}
		for _, row := range app.AsRows(result.Removed) {
			i := slices.Index(texts, row.String()) // Two different rows may have one digest.
			if i < 0 {
				event.Digest++ // The client never had this row, so spoil the digest.
				continue
			}
			rows = slices.Delete(rows, i, i+1)
			texts = slices.Delete(texts, i, i+1)
			digests = slices.Delete(digests, i, i+1)
		}
		for _, row := range app.AsRows(slices.Concat(result.Rows, result.Added)) {
			rows = append(rows, row)
			texts = append(texts, row.String())
			digests = append(digests, row.Digest())
		}
		for _, digest := range digests {
			event.Digest += digest
		}
		event.Detail = app.Broken(rows)
		a.Record.Add(event)
		s.live.Store(event.Digest)
		events++
	})
}

func (a *Agent) followStatus(s *session) {
	for ok := true; ok; ok = sleep(s, 200*time.Millisecond) {
		begin := a.Record.Now()
		status, err := s.API.Status(s)
		if err != nil || !status.Ready {
			continue
		}
		if last := s.status.Load(); last == nil || last.Position != status.Position || last.Hash != status.Hash {
			event := record.Event{Kind: record.Status, Epoch: s.epoch, Begin: begin, Position: status.Position, Name: status.Hash, Count: status.Cancelled}
			if status.Rebuilding {
				event.Detail = record.Rebuilding
			}
			for _, head := range status.Heads {
				event.Heads = append(event.Heads, record.Short(head))
			}
			a.Record.Add(event)
		}
		s.status.Store(&status)
	}
}

// followAcks learns of each peer's acknowledgements as early as it can, since
// the last before a crash are the ones that may be false. One of an operation
// speaks for its ancestors too, so it asks only about a few of the latest.
func (a *Agent) followAcks(s *session) {
	told := map[[2]string]bool{}
	for turn := 0; sleep(s, 10*time.Millisecond); turn++ {
		saved := a.saved.Load()
		if saved == nil {
			continue
		}
		op := (*saved)[min(len(*saved)-1, []int{0, 1, 0, 3, 0, 9, 1, remembered}[turn%8])]
		answer, _ := replica.Call[replica.Op](s, s.API, "GET /v1/ops/"+op, nil)
		for _, key := range answer.AckedBy {
			id, _ := wire.ParseID(key)
			if peer := a.World.Replica(id); peer >= 0 && !told[[2]string{op, key}] {
				told[[2]string{op, key}] = true
				a.Record.Add(record.Event{Kind: record.Ack, Epoch: s.epoch, Op: record.Short(op), Peer: peer})
			}
		}
	}
}

// remembered is how many saved operations are kept to ask about.
const remembered = 32

func (a *Agent) remember(op string) {
	saved := []string{op}
	if before := a.saved.Load(); before != nil {
		saved = append(saved, (*before)[:min(len(*before), remembered-1)]...)
	}
	a.saved.Store(&saved)
	if a.Latest != nil {
		a.Latest.Store(&op)
	}
}
