package replica

import (
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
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
	o.Own, o.BeforeCut = own, ring.beforeCut
	return oplog.Replace(folder, o, func(old, fresh *oplog.Log) error {
		from, fromErr := ledger.Open(old, op.ID{})
		to, toErr := ledger.Open(fresh, old.DB())
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		if err := ring.outlastDrop(from, group); err != nil {
			return fmt.Errorf("saving request ids: %w", err)
		}
		return from.CopyWithout(group, to)
	})
}
