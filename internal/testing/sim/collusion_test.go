package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// In each of these plots, honest replicas build on tens of thousands of cancelled operations,
// which all the others must then fetch.
func TestReplicasConvergeWhateverColludersCarryIn(t *testing.T) {
	long.Test(t)
	if racing {
		t.Skip("it is too slow under the race detector")
	}
	t.Parallel()
	load := Load{Replicas: 8, Writers: 8, Rate: 100, Length: 10 * time.Second, Path: simnet.FieldPath, Line: simnet.FieldLine, Costs: LaptopCosts}
	for _, plot := range []Plot{
		{Style: liar.Nested, Colluders: 2, Reach: 4},
		{Style: liar.Nested, Colluders: 10, Reach: 4},
		{Style: liar.Buried, Colluders: 1, Reach: 4},
		{Style: liar.Dripped, Colluders: 1, Reach: 2},
	} {
		plot.Load, plot.Branches = load, 50_000
		t.Run(fmt.Sprint(plot.Style, "-", plot.Colluders), func(t *testing.T) {
			t.Parallel()
			damage, err := Collusion(1, plot)
			t.Logf("%+v", damage)
			if err != nil || damage.Converged > convergeWithin {
				t.Errorf("they converged after %v: %v", damage.Converged, err)
			}
		})
	}
}
