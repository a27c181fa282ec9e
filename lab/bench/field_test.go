//go:build linux

package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/program"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
)

func TestUnreachableMembersOutlastALyingHubAndADyingOne(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	f := Field{
		Common: Common{
			Seed: 1, Link: "none", Binary: program.Path(t), Cache: dir, Dir: filepath.Join(dir, "run"), History: history.Params{Schema: flood.Partitioned},
		},
		Scenario: Scenario{
			Nodes: 9, Liars: 1, Rate: 100, Length: 3 * time.Second, Settle: time.Minute,
			HubPlan: HubPlan{Unreachable: 100, Hubs: 3, LyingHubs: 1, DyingHubs: 1},
		},
	}
	r, err := f.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK() || r.Get("hubs") != 3 || r.Get("unreachable") != 6 || r.Get("churned") != 1 || r.Get("pairs_missing") != 0 || r.Get("pairs") == 0 {
		r.Print(t.Output())
		t.Fail()
	}
}

func TestFieldOnRealReplicas(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	binary := program.Path(t)
	f := Field{
		Common:   Common{Seed: 1, Link: "none", Binary: binary, Cache: dir, Dir: filepath.Join(dir, "run")},
		Scenario: Scenario{Nodes: 4, Liars: 1, Rate: 100, Churn: 1, Length: 2 * time.Second, Settle: time.Minute},
	}
	r, err := f.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK() || r.Get("churned") != 1 || r.Get("pairs_missing") != 0 || r.Get("pairs") == 0 {
		r.Print(t.Output())
		t.Fail()
	}
	if _, err := os.Stat(f.Dir); err == nil {
		t.Error("the replicas' folders are still there")
	}
}

func TestLimitedReplicasGetOnlyTheirCores(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	f := Field{
		Common:   Common{Seed: 1, Link: "none", Binary: program.Path(t), Cache: dir, Dir: filepath.Join(dir, "run")},
		Scenario: Scenario{Nodes: 4, Rate: 200, Length: 2 * time.Second, Settle: 2 * time.Minute, Cores: 0.03, Limited: 25},
	}
	s, err := f.Measure(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	r, used, others := s.Result(), s.cores(limited, s.measured()), s.cores(unlimited, s.measured())
	if !r.OK() || r.Get("limited") != 1 || used > 0.75*others {
		r.Print(t.Output())
		t.Errorf("the limited replica used %.3f cores, and the others %.3f", used, others)
	}
}

func TestLightPhonesGetEveryWriteThoughAHubDies(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	h := HubLoad{
		Common: Common{Seed: 1, Link: "none", Binary: program.Path(t), Cache: dir, Dir: filepath.Join(dir, "run")},
		Hubs:   3, Phones: 80, Kill: true, Rate: 100, Warmup: time.Second, Length: 3 * time.Second,
	}
	r, err := h.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !r.OK() || r.Get("deliveries_per_s") == 0.0 {
		r.Print(t.Output())
		t.Fail()
	}
}
