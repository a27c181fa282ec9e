// Package judge holds the records of one check to the promises in
// check/README.md. It rebuilds each replica's log from its change stream, and
// has the model say what every read, live query and state hash had to be at its
// position.
package judge

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/history"
	"tidewatch.example/tidewatch/check/model"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// A Report is the verdict.
type Report struct {
	Checked  map[record.Promise]int      // how often each promise was put to the test
	Broken   map[record.Promise][]string // the evidence
	Figures  map[string]int
	Culprits map[int]bool // the replicas at which a promise was broken

	mu sync.Mutex
}

// OK reports whether every promise held.
func (r *Report) OK() bool { return len(r.Broken) == 0 }

// hold tests a promise once, at a replica and a time.
func (r *Report) hold(p record.Promise, ok bool, replica int, at int64, format string, args ...any) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Checked[p]++
	if !ok {
		r.Culprits[replica] = true
		r.Broken[p] = append(r.Broken[p], fmt.Sprintf("replica %d at %.3f s: ", replica, float64(at)/1e6)+fmt.Sprintf(format, args...))
	}
	return ok
}

func (r *Report) count(figure string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Figures[figure] += n
}

func (r *Report) most(figure string, n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Figures[figure] = max(r.Figures[figure], n)
}

// Print writes the report for people, with the first evidence against each promise.
func (r *Report) Print(w io.Writer) {
	for _, figure := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(w, "%9d  %s\n", r.Figures[figure], figure)
	}
	fmt.Fprintln(w)
	for _, p := range record.Promises {
		switch {
		case r.Checked[p] == 0:
			fmt.Fprintf(w, "%-13s not put to the test\n", p)
		case len(r.Broken[p]) == 0:
			fmt.Fprintf(w, "%-13s held %d times\n", p, r.Checked[p])
		}
	}
	r.PrintBroken(w)
}

// PrintBroken writes only the promises that were broken, with the first evidence against each.
func (r *Report) PrintBroken(w io.Writer) {
	for _, p := range record.Promises {
		broken := r.Broken[p]
		if len(broken) > 0 {
			fmt.Fprintf(w, "%-13s BROKEN %d times in %d\n", p, len(broken), r.Checked[p])
		}
		for i, evidence := range broken {
			if p == record.Recovers { // A panic's stack is printed whole, since the records may not be kept.
				fmt.Fprintf(w, "    %s\n", evidence)
			} else if i < 4 {
				fmt.Fprintf(w, "    %.6000s\n", evidence)
			}
		}
	}
}

// skew is how far apart, in microseconds, two machines' records may put one moment.
const skew = 100_000

type judge struct {
	*Report
	world    *app.World
	records  [][]record.Event
	epochs   [][]*epoch // of each replica
	ops      map[string]*model.Op
	requests map[string]*request
	sent     map[string]int64 // for an operation that came of a request, a time before it existed

	revokedKeys map[int][]*record.Event // the spans in which each replica's key may have been revoked
	importers   map[string]int          // of each operation that came in a file to a replica which does not follow its group
	finalSet    set                     // what the disks hold at the end
}

// Folders judges the records in some folders, one for each replica.
func Folders(dirs ...string) (*Report, error) {
	records := make([][]record.Event, len(dirs))
	errs := make([]error, len(dirs))
	var all sync.WaitGroup
	for i, dir := range dirs {
		all.Go(func() { records[i], errs[i] = record.Load(dir) })
	}
	all.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return Judge(records)
}

// Judge judges the records of all the replicas, given in any order.
func Judge(records [][]record.Event) (*Report, error) {
	j := &judge{Report: &Report{Checked: map[record.Promise]int{}, Broken: map[record.Promise][]string{}, Figures: map[string]int{}, Culprits: map[int]bool{}}}
	if err := j.load(records); err != nil {
		return nil, err
	}
	j.gatherRequests()
	j.eachEpoch((*epoch).readLog)
	j.eachEpoch((*epoch).judge)
	j.judgeRequests()
	j.judgeFaults()
	j.judgeLies()
	j.judgeLeftovers()
	j.judgeHeaders()
	j.judgeEnd()
	j.judgeCommands()
	j.judgeScenarios()
	return j.Report, nil
}

// epochsAtOnce bounds the judge's memory, since each epoch builds a model of the whole history.
const epochsAtOnce = 6

func (j *judge) eachEpoch(do func(*epoch)) {
	var all sync.WaitGroup
	slots := make(chan struct{}, epochsAtOnce)
	for _, e := range slices.Concat(j.epochs...) {
		slots <- struct{}{}
		all.Go(func() {
			do(e)
			<-slots
		})
	}
	all.Wait()
}

func (j *judge) load(records [][]record.Event) error {
	j.records = make([][]record.Event, len(records))
	j.ops = map[string]*model.Op{}
	for _, events := range records {
		if len(events) == 0 || events[0].Kind != record.Boot {
			return errors.New("a folder holds no record")
		}
		boot := events[0]
		if j.world == nil {
			j.world = app.NewWorldUnder(boot.Rules, boot.Seed, boot.Replicas, boot.Groups)
		}
		if boot.Seed != j.world.Seed || boot.Replicas != len(records) || j.records[boot.Index] != nil {
			return fmt.Errorf("give one record for each of the %d replicas of seed %d", boot.Replicas, j.world.Seed)
		}
		j.records[boot.Index] = events
	}
	for replica, events := range j.records {
		j.epochs = append(j.epochs, j.split(replica, events))
	}
	for _, e := range j.all(record.Op) {
		op, err := wire.Decode(e.Bytes)
		if err != nil {
			return err
		}
		j.ops[short(op.ID())] = &model.Op{Op: op, ID: op.ID()}
	}
	j.importers = map[string]int{}
	for replica, e := range j.all(record.Foreign) {
		j.importers[e.Op] = replica
	}
	j.count("operations", len(j.ops))
	for _, op := range j.ops {
		j.count("row changes", len(op.Changes))
		for _, c := range op.Changes {
			if len(c.Lives) > 1 {
				j.count("row changes that name several lives", 1)
			}
		}
	}
	return nil
}

// judgeHeaders works out each stored operation's depth and catalog again, from its parents.
func (j *judge) judgeHeaders() {
	var index history.Index
	known := map[wire.ID]bool{}
	for _, op := range slices.SortedFunc(maps.Values(j.ops), byDepth) {
		// A parent may have been lost with its only disk, before that was read.
		if slices.ContainsFunc(op.Parents, func(p wire.ID) bool { return !known[p] }) {
			continue
		}
		depth, catalog := index.Header(op.Parents)
		if depth != op.Depth || catalog != op.Catalog {
			j.hold(record.NothingBad, false, j.world.Replica(op.Author), 0, "%s is stored with the wrong depth or catalog", short(op.ID))
		}
		index.Add(op.ID, op.Op)
		known[op.ID] = true
	}
}

// isForeign reports whether a replica was given an operation of another group in a file. It may then hold that, but the
// operation must change none of its rows or hashes.
func (j *judge) isForeign(id string, replica int) bool {
	importer, ok := j.importers[id]
	return ok && importer == replica
}

func byDepth(a, b *model.Op) int { return cmp.Compare(a.Depth, b.Depth) }

// all yields the events of one kind, with their replicas.
func (j *judge) all(kind record.Kind) func(func(int, *record.Event) bool) {
	return func(yield func(int, *record.Event) bool) {
		for replica, events := range j.records {
			for i := range events {
				if events[i].Kind == kind && !yield(replica, &events[i]) {
					return
				}
			}
		}
	}
}

func short(id wire.ID) string { return hex.EncodeToString(id[:record.ShortLength/2]) }
