package agent

import (
	"bufio"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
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
	body, err := s.API.Open(s, fmt.Sprint("GET /v1/changes?after=", last), nil)
	if err != nil {
		return
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; {
		var line struct {
			Position   int
			Op, Status string
		}
		if lines.Decode(&line) != nil || line.Op == "" {
			return
		}
		event := record.Event{Kind: record.Line, Era: s.era, Position: line.Position, Op: record.Short(line.Op), Name: line.Status}
		if line.Position <= last {
			event.Count = 1
		}
		last = max(last, line.Position)
		a.cursor = last
		a.Record.Add(event)
		s.stream.Store(int64(last))
	}
}

func (a *Agent) followQuery(s *session) {
	begin := a.Record.Now()
	body, err := s.API.Open(s, "POST /v1/subscribe", map[string]any{"sql": app.Query(app.Diary)})
	if err != nil {
		return
	}
	defer body.Close()
	var rows []app.Row
	var digests []uint32 // of rows
	lines := bufio.NewReader(body)
	for n, name := 0, ""; ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		field, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
		if field == "event" {
			name = value
		}
		var result replica.Result
		if field != "data" || name == "error" || json.Unmarshal([]byte(value), &result) != nil {
			continue
		}
		event := record.Event{Kind: record.Live, Era: s.era, Begin: begin, End: a.Record.Now(), Position: result.Position, Count: n}
		if name == "rows" {
			rows, digests = nil, nil
		}
		for _, row := range result.Removed {
			if i := slices.Index(digests, row.Digest()); i >= 0 {
				rows, digests = slices.Delete(rows, i, i+1), slices.Delete(digests, i, i+1)
			} else {
				event.Digest++ // which no result has
			}
		}
		for _, row := range slices.Concat(result.Rows, result.Added) {
			rows, digests = append(rows, row), append(digests, row.Digest())
		}
		for _, digest := range digests {
			event.Digest += digest
		}
		event.Detail = app.Broken(rows)
		a.Record.Add(event)
		s.live.Store(event.Digest)
		n++
	}
}

func (a *Agent) followStatus(s *session) {
	for ok := true; ok; ok = sleep(s, 200*time.Millisecond) {
		begin := a.Record.Now()
		status, err := replica.Call[replica.Status](s, s.API, "GET /v1/status", nil)
		if err != nil || !status.Ready {
			continue
		}
		if last := s.status.Load(); last == nil || last.Position != status.Position || last.Hash != status.Hash {
			event := record.Event{Kind: record.Status, Era: s.era, Begin: begin, Position: status.Position, Name: status.Hash, Count: status.Cancelled}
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
				a.Record.Add(record.Event{Kind: record.Ack, Era: s.era, Op: record.Short(op), Peer: peer})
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
