package local

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/judge"
)

// Explain says briefly how the replicas stood at the end of a run that broke a promise, for a reader who does not have the records.
// It gives every replica's status, since a replica can be stuck through a peer's fault, and the log of the first two at which a promise broke.
func Explain(w io.Writer, c Config, report *judge.Report) {
	folder := func(replica int) string { return filepath.Join(c.Out, fmt.Sprint(replica)) }
	fmt.Fprintf(w, "seed %d, %d replicas\n", c.Seed, c.Replicas)
	for replica := range c.Replicas {
		if !report.Culprits[replica] {
			fmt.Fprintf(w, "replica %d kept its promises, and ended with %.1200s\n", replica, agent.LastStatus(folder(replica)))
		}
	}
	culprits := slices.Sorted(maps.Keys(report.Culprits))
	for _, replica := range culprits[:min(2, len(culprits))] {
		fmt.Fprintf(w, "replica %d broke a promise, and ended with %.2400s\n", replica, agent.LastStatus(folder(replica)))
		for _, line := range agent.LastLogLines(folder(replica), 8) {
			fmt.Fprintf(w, "    %.240s\n", line)
		}
	}
}
