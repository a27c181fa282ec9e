package transfer

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// spending adds up what a file will cost of the device's allowance in each partition. The zero spending is empty.
type spending struct {
	costs map[string]uint64

	// These describe the first partition in which the allowance runs out. The line is 0 if there is none.
	line      int
	partition string
	left      uint64
}

// add counts some rows that begin at a line.
func (s *spending) add(f replica.Footprint, line int) {
	if f.Left == schema.Unlimited {
		return
	}
	if s.costs == nil {
		s.costs = map[string]uint64{}
	}
	if s.costs[f.Partition] += f.Cost; s.costs[f.Partition] > f.Left && s.line == 0 {
		s.line, s.partition, s.left = line, f.Partition, f.Left
	}
}

func (s *spending) check() error {
	if s.line == 0 {
		return nil
	}
	return fmt.Errorf("%w: the file costs about %d bytes in %s, and this device has %d left, which is enough for the rows before line %d. Nothing was saved. "+
		"Ask a superior for a top-up, or import it on another device", ledger.ErrAllowanceSpent, s.costs[s.partition], ledger.DescribePartition(s.partition), s.left, s.line)
}
