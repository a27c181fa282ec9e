package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

const (
	mostOrders   = 60  // a script is run in every causal order if it has no more than this
	randomOrders = 20  // and otherwise in so many
	longScript   = 200 // operations; a longer one gets one order, compared at a few places
)

func (w *world) all() []op.Verified {
	ops := make([]op.Verified, len(w.ops))
	for i, o := range w.ops {
		ops[i] = o.Verified
	}
	return ops
}

// replay gives the script's operations to new replicas: one at a time in each
// causal order, and all at once in an order that is not even causal.
func (w *world) replay() {
	rng := rand.New(rand.NewPCG(1, 2))
	w.doing = "importing a shuffled file"
	w.importShuffled(rng)
	if len(w.ops) > longScript {
		w.doing = "replaying in a few batches"
		w.replayIn(randomOrder(rng, w.all()), len(w.ops)/4, replica.Options{})
		return
	}
	orders, every := everyOrder(w.all(), mostOrders)
	for !every && len(orders) < randomOrders {
		orders = append(orders, randomOrder(rng, w.all()))
	}
	w.t.Logf("%d operations in %d orders (every one: %v)", len(w.ops), len(orders), every)
	for i, order := range orders {
		w.doing = "replaying in the order"
		for _, v := range order {
			w.doing += " " + w.humanize(v.Op().ID.String())
		}
		w.replayIn(order, 1, []replica.Options{{}, cramped(rng)}[i%2])
	}
}

func (w *world) replayIn(order []op.Verified, batchSize int, o replica.Options) {
	d, given := newDevice(w.t, w.witness.signer, o), new(model.History)
	defer d.close()
	for batch := range slices.Chunk(order, batchSize) {
		d.receive(w.now, batch)
		for p := replica.Pos(given.Len() + 1); p <= d.Log.Len(); p++ {
			check(given.Add(must(d.Log.Op(p))))
		}
		if slices.ContainsFunc(batch, func(v op.Verified) bool { return !given.Has(v.Op().ID) }) {
			panic("a valid operation was not saved")
		}
		w.referee.current(d, given)
	}
}

func (w *world) importShuffled(rng *rand.Rand) {
	var file bytes.Buffer
	out := opfile.NewWriter(&file, w.ops[0].Op().ID)
	shuffled := w.history.Ops()
	rng.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	for _, o := range shuffled {
		check(out.Write(o))
	}
	check(out.Close())

	d := newDevice(w.t, w.witness.signer, replica.Options{})
	defer d.close()
	in, importer := pipeline.NewReader(opfile.NewReader(&file).Next), d.NewImporter()
	for err := error(nil); !errors.Is(err, io.EOF); {
		var batch replica.Checked
		batch, err = replica.ReadChecked(context.Background(), in)
		if !errors.Is(err, io.EOF) {
			check(err)
		}
		check(importer.Stage(batch))
	}
	d.show(must(d.Commit(w.now)))
	w.referee.current(d, &w.history)
	if len(shuffled) <= longScript {
		w.referee.current(d, must(model.Of(shuffled))) // nor may the order matter to the model
	}
}

// before is a replica with the first n operations, checkpointed.
func (w *world) before(n int, o replica.Options) *device {
	d := newDevice(w.t, w.witness.signer, o)
	d.receive(w.now, w.all()[:n])
	check(d.Checkpoint()())
	return d
}

// crashes stops a replica at each call that it makes to the disk while it saves,
// shows and checkpoints one operation. What it shows on coming back must be the
// model's view without the operation or with it, and with it once it was saved.
func (w *world) crashes(args []string) []string {
	n, rng := w.labels[args[0]], rand.New(rand.NewPCG(3, 4))
	without, with := must(model.Of(w.history.Ops()[:n])), must(model.Of(w.history.Ops()[:n+1]))
	d := w.before(n, cramped(rng))
	defer func() { d.close() }()

	type wreck struct {
		disk  *disktest.FS
		saved bool
	}
	var wrecks []wreck
	saved := false
	crash := func(c disktest.Call) error {
		if c.Kind != disktest.Read {
			wrecks = append(wrecks, wreck{d.disk.Kill(), saved}, wreck{d.disk.Crash(nil), saved}, wreck{d.disk.Crash(rng), saved})
		}
		return nil
	}
	d.disk.SetHook(crash)
	check(d.offer(w.ops[n].Verified))
	commit := must(d.Commit(w.now))
	saved = true
	d.show(commit)
	check(d.Checkpoint()())
	d.disk.SetHook(nil)
	check(crash(disktest.Call{}))

	outcomes := map[bool]int{}
	for i, wreck := range wrecks {
		w.doing = fmt.Sprintf("coming back from crash %d of %d", i, len(wrecks))
		d.reopen(wreck.disk)
		held := d.holds(w.ops[n].Verified)
		outcomes[held]++
		if wreck.saved && !held {
			panic("the operation was saved, and is gone")
		} else if !held {
			w.referee.current(d, without)
			d.receive(w.now, w.all()[n:n+1])
		}
		w.referee.current(d, with)
	}
	w.t.Logf("%d crashes lost the operation, and %d kept it", outcomes[false], outcomes[true])
	return []string{fmt.Sprintf("some crashes left none of it: %v; some left all of it: %v; none left part", outcomes[false] > 0, outcomes[true] > 0)}
}

// verdictChanges counts the verdicts that a replica has to change when the operations
// after one arrive singly, and when they arrive together.
func (w *world) verdictChanges(args []string) (lines []string) {
	n := w.labels[args[0]] + 1
	for _, way := range []struct {
		name string
		size int
	}{{"one at a time", 1}, {"together", len(w.ops)}} {
		d, verdictChanges := w.before(n, replica.Options{}), 0
		for batch := range slices.Chunk(w.all()[n:], way.size) {
			was := d.shown.View().Cancelled
			d.receive(w.now, batch)
			cancelled, revived := bitmap.Diff(was, d.shown.View().Cancelled)
			verdictChanges += len(cancelled) + len(revived)
		}
		w.referee.current(d, &w.history)
		d.close()
		lines = append(lines, fmt.Sprintf("%s: %d", way.name, verdictChanges))
	}
	return lines
}
