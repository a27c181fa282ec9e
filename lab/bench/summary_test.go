//go:build linux

package bench

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/oracle"
)

// A fake is a run on two machines, of two replicas each, in which every write
// shows elsewhere after 200 ms. The second machine's clock is 30 ms ahead.
type fake struct {
	plan    []load.Planned
	log     *check.Log
	answers []load.Answer
	records []*Record
}

var past = func() *history.History {
	h := &history.History{Pools: new(flood.Pools), Model: oracle.New()}
	g := flood.NewGenerator(rand.New(rand.NewPCG(1, 1)), h.Pools)
	for group := range flood.Groups {
		for _, c := range g.Found(group)[0].Changes {
			if group == 0 { // the others would only slow the test down
				h.Model.Play([]oracle.Stamped{{Change: c}})
			}
		}
	}
	return h
}()

var keys = map[int]op.Key{0: {1}, 1: {2}, 2: {3}, 3: {4}}

func newFake() *fake {
	scenario := Scenario{Nodes: 4, Rate: 200, Warmup: time.Second, Length: 4 * time.Second}
	plan, err := scenario.plan(Common{Even: true}, past, everyNode)
	if err != nil {
		panic(err)
	}
	f := &fake{plan: plan, log: &check.Log{Writes: map[op.ID]check.Logged{}}}
	var tags []load.Tag
	for n, w := range f.plan {
		id := op.ID(sha256.Sum256(fmt.Append(nil, n)))
		f.answers = append(f.answers, load.Answer{N: int64(n), Op: id, Sent: w.Due, Saved: w.Due, Rows: int32(len(w.Changes)), Tries: 1})
		f.log.Writes[id] = check.Logged{Author: keys[w.Origin], Time: w.Due.Milliseconds(), Depth: uint32(n), Rows: history.Asked(w.Write)}
		tags = append(tags, load.TagOf(id))
	}
	model := past.Model.Clone()
	model.Play(check.Changes(f.plan, f.log.Audit(f.plan, f.answers, keys, new(check.Problems))))
	for m := range 2 {
		r := &Record{Common: Common{Even: true}, Scenario: scenario, Machine: m, Machines: 2, Tags: tags}
		for _, w := range f.plan {
			r.First = append(r.First, w.Due+time.Duration(200+30*(m-w.Origin%2))*time.Millisecond)
		}
		for _, node := range []int{m, m + 2} {
			r.Replicas = append(r.Replicas, ReplicaRecord{Node: node, Lags: slices.Repeat([]uint32{1}, len(tags)),
				State: check.State{Follows: flood.AllGroups, Hash: "h", Tables: model.Digests()}})
		}
		f.records = append(f.records, r)
	}
	return f
}

func (f *fake) result(t *testing.T) *Result {
	dir := t.TempDir()
	for _, r := range f.records {
		own := slices.DeleteFunc(slices.Clone(f.answers), func(a load.Answer) bool { return f.plan[a.N].Origin%2 != r.Machine })
		r.Facts, r.Logged = f.log.Audit(f.plan, own, keys, &r.Problems), len(f.log.Writes)
		other := 1 - r.Machine
		r.Found = f.log.Find(f.plan, map[int]op.Key{other: keys[other], other + 2: keys[other+2]})
		if err := r.save(dir); err != nil {
			t.Fatal(err)
		}
	}
	records, err := readRecords([]string{dir})
	if err != nil {
		t.Fatal(err)
	}
	summary, err := Summarize(past, records)
	if err != nil {
		t.Fatal(err)
	}
	return summary.Result()
}

// hottest is the last write to the row that is written most.
func (f *fake) hottest() op.ID {
	counts, best := map[flood.Row]int{}, 0
	for n, w := range f.plan {
		if counts[w.Changes[0].Row]++; counts[w.Changes[0].Row] >= counts[f.plan[best].Changes[0].Row] {
			best = n
		}
	}
	return f.answers[best].Op
}

func TestLatencyIsCorrectedForClocks(t *testing.T) {
	r := newFake().result(t)
	if !r.OK() {
		t.Fatal(r.Get("problems"))
	}
	for name, want := range map[string]float64{"p50_ms": 200, "p999_ms": 200, "p99_uncorrected_ms": 230, "greatest_clock_offset_ms": 15, "rate_reached": 200} {
		if got := r.Get(name).(float64); math.Abs(got-want) > 1.5 {
			t.Errorf("%s is %v, want %v", name, got, want)
		}
	}
	if got := r.Get("pairs"); got != 800*3 {
		t.Errorf("%v pairs for 800 measured writes and 3 other replicas", got)
	}
}

func TestOneStuckWriteMovesNoClock(t *testing.T) {
	const machines = 5
	s := &Summary{byNode: map[int]attached{}}
	for node := range machines {
		m := &machine{Record: new(Record)}
		for origin := range machines {
			m.samples, m.First = append(m.samples, sampled{origin, origin}), append(m.First, 200*time.Millisecond)
		}
		s.machines, s.byNode[node] = append(s.machines, m), attached{on: m}
		s.plan = append(s.plan, load.Planned{Origin: node})
	}
	s.machines[1].First[0] = time.Minute
	s.estimateClocks()
	for i, m := range s.machines {
		if m.ahead != 0 {
			t.Errorf("machine %d is taken to be %v ahead", i, m.ahead)
		}
	}
}

func TestTheSlowestMachineIsNamedWithHowItSpentItsTime(t *testing.T) {
	f := newFake()
	for i := range f.records[1].Replicas {
		r := &f.records[1].Replicas[i]
		r.Costs = Costs{Usage: cluster.Usage{CPU: 3 * time.Second, Kernel: time.Second}, Queued: 2 * time.Second, Saving: time.Second, Span: 4 * time.Second}
	}
	slow := f.records[1].Replicas[0].Lags
	for i := range slow {
		slow[i] += 700
	}
	slowest := f.result(t).Get("slowest_machines").([]receiver)[0]
	want := spending{Computing: 500, Kernel: 250, ForCore: 500, Saving: 250}
	if slowest.Machine != 1 || math.Abs(float64(slowest.P99)-900) > 5 || slowest.spending != want {
		t.Errorf("the slowest is %+v, want machine 1 with a p99 of 900 and %+v", slowest, want)
	}
}

func TestAPairThatNeverArrivesIsInfinite(t *testing.T) {
	f := newFake()
	clear(f.records[1].Replicas[0].Lags[980:])
	text, err := json.Marshal(f.result(t))
	if err != nil || !strings.Contains(string(text), `"p999_ms":"inf"`) || !strings.Contains(string(text), `"worst_replica_p99_ms":"inf"`) {
		t.Errorf("%s, %v", text, err)
	}
}

func TestEveryWrongAnswerIsCaught(t *testing.T) {
	for complaint, spoil := range map[string]func(*fake){
		"has the wrong supplies": func(f *fake) { f.records[1].Replicas[1].State.Tables[flood.Supplies].Sum++ },
		"2 state hashes":         func(f *fake) { f.records[0].Replicas[1].State.Hash = "other" },
		"is lost":                func(f *fake) { delete(f.log.Writes, f.answers[5].Op) },
		"that change rows":       func(f *fake) { f.log.Writes[op.ID{1}] = check.Logged{} },
		"999 of 1000":            func(f *fake) { f.answers = f.answers[1:] },
		"nobody deleted":         func(f *fake) { f.answers[5].Op = op.ID{} },
		"wrote nothing": func(f *fake) {
			for n, w := range f.plan {
				if w.Changes[0].IsRecount() {
					f.answers[n].Op = op.ID{}
				}
			}
		},
		"left no record": func(f *fake) { f.records = f.records[:1] },
		"5 honest replicas": func(f *fake) {
			f.records[0].Replicas = append(f.records[0].Replicas, f.records[0].Replicas[0])
			f.records[0].Replicas[2].Node = 4
		},
		"asked replica":    func(f *fake) { f.log.Writes[f.hottest()].Rows[0].Sets[0].Value = op.Int(12345) },
		"had shown before": func(f *fake) { f.log.Writes[f.hottest()].Rows[0].Lift = -4000 },
	} {
		f := newFake()
		spoil(f)
		if r := f.result(t); r.OK() || !strings.Contains(fmt.Sprint(r.Get("problems")), complaint) {
			t.Errorf("want a complaint with %q, got %v", complaint, r.Get("problems"))
		}
	}
}

func TestALostMachineLeavesTheOthersChecked(t *testing.T) {
	for name, c := range map[string]struct {
		spoil    func(*fake)
		othersOK bool
	}{
		"all is well":                      {func(*fake) {}, true},
		"a wrong table":                    {func(f *fake) { f.records[0].Replicas[1].State.Tables[flood.Supplies].Sum++ }, false},
		"a write that no client asked for": {func(f *fake) { f.log.Writes[op.ID{1}] = check.Logged{Author: keys[1]} }, false},
	} {
		f := newFake()
		f.records = f.records[:1]
		c.spoil(f)
		if r := f.result(t); r.OK() || r.Get("others_ok") != c.othersOK || r.Get("pairs_missing") != 0 {
			t.Errorf("%s: ok is %t, others_ok %v, and %v pairs are missing: %v", name, r.OK(), r.Get("others_ok"), r.Get("pairs_missing"), r.Get("problems"))
		}
	}
}

func TestCombineGivesTheMedianAndTheWorst(t *testing.T) {
	var runs []*Result
	for _, f := range []float64{2, math.Inf(1), 1} {
		r := new(Result)
		r.Set("p99_ms", f)
		r.Set("rate_reached", min(f, 3))
		r.Set("ok", f != 1)
		runs = append(runs, r)
	}
	text, _ := json.Marshal(Combine(runs))
	if got := string(text); !strings.HasPrefix(got, `{"p99_ms":2,"rate_reached":2,"worst":{"p99_ms":"inf","rate_reached":1}`) || !strings.HasSuffix(got, `"ok":false}`) {
		t.Error(got)
	}
}
