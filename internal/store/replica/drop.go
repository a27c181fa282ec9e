package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// DropGroup rewrites the log of a folder that is not open, without one group's operations.
// A crash leaves all of them or none. The tables then fit the log no more, so Open rebuilds them.
func DropGroup(folder disk.FS, own op.Key, group string, o oplog.Options) error {
	ring, err := openRequests(folder, limit.RequestIDs, limit.RequestLag)
	if err != nil {
		return err
	}
	defer ring.Close()
	o.Own, o.BeforeCut, o.IsOnOwnBranch = own, ring.beforeCut, ledger.IsOnOwnBranch
	return oplog.Replace(folder, o, func(old, fresh *oplog.Log) error {
		from, fromErr := ledger.Open(old, op.ID{})
		to, toErr := ledger.Open(fresh, old.DB())
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		if err := errors.Join(ring.outlastDrop(from, own, group), keepReceipts(folder, from, own, group)); err != nil {
			return fmt.Errorf("saving request ids: %w", err)
		}
		if err := setAside(folder, from, own, group); err != nil {
			return fmt.Errorf("setting operations aside: %w", err)
		}
		if err := old.KeepTimesOf(group); err != nil {
			return fmt.Errorf("saving the times of receipt: %w", err)
		}
		return from.CopyWithout(group, to)
	})
}

// droppedFormat names an export file of what setAside has kept, by a hash of all its operations.
// So a later drop replaces it only with the same.
const droppedFormat = "dropped.%s.ops"

// setAside writes to an export file those operations of a group of which this may be the only copy. The
// peer who confirmed that it has the device's own may have lied, and none was asked about leftovers.
func setAside(folder disk.FS, l *ledger.Ledger, own op.Key, group string) error {
	log := l.Log()
	leftover := l.View().Leftover
	var kept []Pos
	for p, e := range log.Entries(1, log.Len()) {
		if log.PartitionOf(e.Author) == group && (log.KeyOf(e.Author) == own || l.IsLocal(p) || leftover.Has(p)) {
			kept = append(kept, p)
		}
	}
	if err := log.Err(); err != nil || len(kept) == 0 {
		return err
	}
	sum := sha256.New()
	for _, p := range kept {
		id := log.ID(p)
		sum.Write(id[:])
	}
	name := fmt.Sprintf(droppedFormat, op.ID(sum.Sum(nil)).Short())
	return disk.Replace(folder, name, func(w io.Writer) error {
		out := opfile.NewWriter(w, log.DB())
		for _, p := range kept {
			o, err := log.Op(p)
			if err != nil {
				return err
			}
			if err := out.Write(o); err != nil {
				return err
			}
		}
		return out.Close()
	})
}
