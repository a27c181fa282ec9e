//go:build linux

package bench

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/program"
)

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
