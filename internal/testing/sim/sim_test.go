package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/simnet"
)

var seed = flag.Uint64("seed", 0, "run only this seed")

func TestChaos(t *testing.T) {
	var seeds []uint64
	for i := range uint64(fixedSeeds) {
		seeds = append(seeds, i+1)
	}
	for range fixedSeeds / 5 {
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
func TestChaosOnPhones(t *testing.T)     { testVariant(t, Variant{Phones: true}, "--phones") }

func TestChaosWithRestores(t *testing.T) { testVariant(t, Variant{Restores: true}, "--restores") }

func testVariant(t *testing.T, v Variant, flag string) {
	for s := range uint64(fixedSeeds / 5) {
		t.Run(fmt.Sprint(s+1), func(t *testing.T) {
			t.Parallel()
			if _, err := v.Chaos(s + 1); err != nil {
				t.Fatalf("%v\nreplay with: tidewatch-lab sim chaos %s", err, flag)
			}
		})
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for s := range uint64(fixedSeeds / 5) {
		first, _ := Chaos(100 + s)
		if second, _ := Chaos(100 + s); first.Trace != second.Trace || first.Trace == 0 {
			t.Errorf("seed %d gave traces %x and %x", 100+s, first.Trace, second.Trace)
		}
	}
}

func TestEveryWriteIsFetchedAboutOnce(t *testing.T) {
	if racing {
		t.Skip("it has one goroutine")
	}
	d, err := Latency(1, Load{Replicas: 40, Writers: 40, Rate: 200, Length: 3 * time.Second, Path: simnet.FieldPath, Line: simnet.FieldLine})
	if err != nil || d.Missing > 0 || d.DuplicateShare > 0.2 || d.PulledShare > 0.2 {
		t.Errorf("%+v, %v", d, err)
	}
}

// In this seed thirteen readers kept a 10 Mbit/s uplink full, and equal shares took too long.
func TestAFastUplinkThatStaysFull(t *testing.T) {
	if racing {
		t.Skip("it has one goroutine")
	}
	if _, err := Chaos(5426); err != nil {
		t.Fatal(err)
	}
}
