package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

var seed = flag.Uint64("seed", 0, "run only this seed")

// TestChaos tries this many fixed seeds, and each variant a fifth as many.
var chaosSeeds = long.Count[uint64](fixedSeeds, 5)

func TestChaos(t *testing.T) {
	t.Parallel()
	var seeds []uint64
	for i := range chaosSeeds {
		seeds = append(seeds, i+1)
	}
	for range chaosSeeds / 5 {
		seeds = append(seeds, rand.Uint64())
	}
	if *seed != 0 {
		seeds = []uint64{*seed}
	}
	for _, s := range seeds {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			t.Parallel()
			if _, err := Chaos(s); err != nil {
				t.Fatalf("%v\nreplay with: go test ./internal/testing/sim -run TestChaos -seed %d", err, s)
			}
		})
	}
}

func TestChaosWithBacklogs(t *testing.T) { testVariant(t, Variant{Backlogs: true}, "--backlogs") }
func TestChaosInGroups(t *testing.T)     { testVariant(t, Variant{Groups: true}, "--groups") }
func TestChaosOnPhones(t *testing.T)     { testVariant(t, Variant{Phones: true}, "--phones") }
func TestChaosWithRestores(t *testing.T) { testVariant(t, Variant{Restores: true}, "--restores") }
func TestChaosOnSlowDisks(t *testing.T)  { testVariant(t, Variant{SlowDisks: true}, "--slow-disks") }

func TestChaosInGroupsWithGrantsInTheRoot(t *testing.T) {
	testVariant(t, Variant{Groups: true, GrantsInRoot: true}, "--groups --grants-in-root")
}

func testVariant(t *testing.T, v Variant, flag string) {
	t.Parallel()
	for s := range chaosSeeds / 5 {
		t.Run(fmt.Sprint(s+1), func(t *testing.T) {
			t.Parallel()
			if _, err := v.Chaos(s + 1); err != nil {
				t.Fatalf("%v\nreplay with: tidewatch-lab sim chaos %s", err, flag)
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	for s := range chaosSeeds / 5 {
		t.Run(fmt.Sprint(100+s), func(t *testing.T) {
			t.Parallel()
			first, _ := Chaos(100 + s)
			if second, _ := Chaos(100 + s); first.Trace != second.Trace || first.Trace == 0 {
				t.Errorf("it gave traces %x and %x", first.Trace, second.Trace)
			}
		})
	}
}

func TestWritesSpreadPastLiarsWithinASecond(t *testing.T) {
	if racing {
		t.Skip("it has one goroutine")
	}
	t.Parallel()
	d, err := Latency(1, Load{
		Replicas: 40, Writers: 40, Liars: 0.1, Rate: 200, Warmup: time.Second, Length: 3 * time.Second,
		Path: simnet.FieldPath, Line: simnet.FieldLine, Costs: LaptopCosts,
	})
	if err != nil || d.Missing > 0 || d.P99 > 600*time.Millisecond || d.BytesPerOp > 1000 {
		t.Errorf("%+v, %v", d, err)
	}
}

// In this seed a leftover came back during a save, and passed for acknowledged.
func TestALeftoverThatComesBackDuringASave(t *testing.T) {
	if _, err := Chaos(1096); err != nil {
		t.Fatal(err)
	}
}
