package replica

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// copyOf returns a new device with that key, which has all that from has.
func copyOf(from *device, signer *op.Signer) *device {
	d := openDevice(from.t, disktest.New(), signer)
	from.t.Cleanup(func() { d.Close() })
	d.pull(from)
	return d
}

func (d *device) write(name string, n int) {
	for i := range n {
		d.exec(fmt.Sprintf(`INSERT INTO stock VALUES ('north', '%s %d', 1)`, name, i))
	}
}

// wantCarried checks an export for the other device, and counts what it has that the other had.
func (d *device) wantCarried(to *device, except apitype.Holdings) (spare int) {
	d.t.Helper()
	sent := map[op.ID]bool{}
	for _, o := range d.export(except) {
		sent[o.ID] = true
		if to.Log.Find(o.ID) != 0 {
			spare++
		}
	}
	for p, e := range d.Log.Entries(1, d.Log.Len()) {
		if !sent[e.ID] && to.Log.Find(e.ID) == 0 {
			d.t.Fatalf("the export leaves out operation %d of %d, which the other lacks", p, d.Log.Len())
		}
	}
	return spare
}

func TestExportHasABranchOfAnyLength(t *testing.T) {
	for n := 1; n <= 3; n++ {
		hq, phone := pair(t)
		phone.write("trunk", 1)
		restored := copyOf(phone, clerk)
		phone.write("lost", 2)
		hq.pull(phone)
		restored.write("new", n)
		h := must(hq.Holdings())
		restored.wantCarried(hq, apitype.Holdings{Tips: h.Tips})
		if spare := restored.wantCarried(hq, h); spare != 0 {
			t.Errorf("a branch of %d comes with %d spare operations", n, spare)
		}
	}
}

func TestExportIsSmallWhenTheOtherIsAheadOnEveryKey(t *testing.T) {
	a, b := pair(t)
	b.write("shared", 100)
	a.pull(b)
	courier := copyOf(a, ledgertest.Signer("courier"))
	b.write("b", 600)
	a.write("a", 1)
	b.pull(a)
	if spare := courier.wantCarried(b, must(b.Holdings())); spare > 600/limit.HoldingsDensity {
		t.Errorf("%d spare operations", spare)
	}
}

// Devices that share two keys write and trade at random. Any part of the holdings must be safe.
func TestExportLeavesOutNothingThatIsLacked(t *testing.T) {
	for seed := range uint64(8) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a, b := pair(t)
		devices := []*device{a, b, copyOf(a, founder), copyOf(b, clerk), copyOf(b, clerk)}
		for step := range 40 {
			from, to := devices[rng.IntN(len(devices))], devices[rng.IntN(len(devices))]
			from.write(fmt.Sprint(step), rng.IntN(3))
			h := must(to.Holdings())
			if spare := from.wantCarried(to, h); spare != 0 {
				t.Fatalf("seed %d: %d spare operations, though every one is a checkpoint", seed, spare)
			}
			from.wantCarried(to, apitype.Holdings{Tips: h.Tips})
			from.wantCarried(to, apitype.Holdings{Heads: to.latest.Heads()})
			from.wantCarried(to, apitype.Holdings{Checkpoints: slices.DeleteFunc(h.Checkpoints, func(op.ID) bool { return rng.IntN(4) > 0 })})
			if rng.IntN(3) == 0 {
				to.pull(from)
			}
		}
	}
}

func TestTheLargestHoldingsFitInARequest(t *testing.T) {
	h := apitype.Holdings{
		Tips:        slices.Repeat([]apitype.Tip{{Seq: math.MaxUint32}}, limit.HoldingsTips),
		Checkpoints: make([]op.ID, len(checkpoints(math.MaxUint32))),
	}
	if size := len(must(json.Marshal(h))); size >= limit.RequestBytes {
		t.Fatalf("they take %d bytes", size)
	}
}

func TestTheLargestHoldingsFitInARequestWithTheirCredentials(t *testing.T) {
	h := apitype.Holdings{
		Tips:        slices.Repeat([]apitype.Tip{{Seq: math.MaxUint32}}, limit.HoldingsTips),
		Checkpoints: make([]op.ID, len(checkpoints(math.MaxUint32))),
		Credentials: slices.Repeat([][]byte{make([]byte, credentialsBytes/maxCredentials)}, maxCredentials),
	}
	if size := len(must(json.Marshal(h))); size >= limit.RequestBytes {
		t.Fatalf("they take %d bytes", size)
	}
}
