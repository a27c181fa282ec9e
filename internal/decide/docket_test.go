package decide

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A docketStory is a log of calls and decisions, in which any insert may be cancelled or revived.
type docketStory struct {
	layout  *decided.Layout
	entries []docketEntry
}

type docketEntry struct {
	decision
	isInsert, isCancelled bool
}

// read gives the docket that an audit would.
func (s *docketStory) read(t *testing.T) *docket {
	d := new(docket)
	for i, e := range s.entries {
		if e.isInsert && !e.isCancelled {
			d.addInsert(e.call, e.content, replica.Pos(i+1))
		} else if !e.isInsert && !d.addDecision(e.decision, replica.Pos(i+1), s.layout) {
			t.Fatalf("the decision %v, which was due, is out of order", e.decision)
		}
	}
	return d
}

// due works out what is due for one call from the whole log, by the rule as it is worded.
func (s *docketStory) due(c call) (what string) {
	var live []content
	var last decision
	for _, e := range s.entries {
		if e.call == c && e.isInsert && !e.isCancelled {
			live = append(live, e.content)
		} else if e.call == c && !e.isInsert {
			last = e.decision
		}
	}
	switch isBacked := slices.Contains(live, last.content); {
	case last.outcome == decided.Confirmed && !isBacked && last.name != "lasting":
		return fmt.Sprint("undo", c, last.content)
	case len(live) > 0 && (last.outcome == "" || last.outcome == decided.Undone || last.outcome == decided.Refused && !isBacked):
		return fmt.Sprint("run", c, live[0])
	}
	return ""
}

func TestADocketIsAFunctionOfTheLiveLog(t *testing.T) {
	layout := &decided.Layout{Procedures: []decided.Procedure{{Name: "undoable", HasUndo: true}, {Name: "lasting"}}}
	calls := []call{{"ann", "a"}, {"ann", "b"}, {"ann", "c"}, {"bob", "a"}}
	for seed := range uint64(300) {
		r, s := rand.New(rand.NewPCG(seed, 3)), &docketStory{layout: layout}
		for turn := range int64(40) {
			var got, want []string
			jobs := s.read(t).next(len(calls))
			for i, j := range jobs {
				jobs[i].content = s.entries[j.source-1].content
				got = append(got, fmt.Sprint(map[bool]string{true: "undo", false: "run"}[j.isUndo], j.call, jobs[i].content))
			}
			for _, c := range calls {
				if what := s.due(c); what != "" {
					want = append(want, what)
				}
			}
			if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
				t.Fatalf("seed %d: the docket has %q, want %q, after %v", seed, got, want, s.entries)
			}
			switch step := r.IntN(4); {
			case step == 0 || len(s.entries) == 0:
				asked := content{[]string{"undoable", "undoable", "lasting", "dropped"}[r.IntN(4)], fmt.Sprint(r.IntN(2))}
				s.entries = append(s.entries, docketEntry{decision: decision{call: calls[r.IntN(len(calls))], content: asked}, isInsert: true})
			case step == 1:
				e := &s.entries[r.IntN(len(s.entries))]
				e.isCancelled = e.isInsert && !e.isCancelled
			case len(jobs) > 0:
				outcomes := map[bool][]string{false: {decided.Confirmed, decided.Refused}, true: {decided.Undone, decided.Kept}}[jobs[0].isUndo]
				s.entries = append(s.entries, docketEntry{decision: decision{jobs[0].call, jobs[0].content, turn + 1, outcomes[r.IntN(4)/3]}})
			}
		}
	}
}
