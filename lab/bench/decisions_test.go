//go:build linux

package bench

import (
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/program"
)

func TestDecisionsOnRealReplicas(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	common := Common{Seed: 1, Link: "none", Binary: program.Path(t), Cache: dir, Dir: filepath.Join(dir, "run")}
	for figure, d := range map[string]Decisions{"p50_ms": {Rate: 50, Length: time.Second, BehindNAT: true}, "calls_per_s": {Waiting: 300}} {
		d.Common, d.Nodes = common, FirstVolunteer+2
		r, err := d.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if measured, _ := r.Get(figure).(float64); !r.OK() || measured <= 0 {
			r.Print(t.Output())
			t.Fail()
		}
	}
}
