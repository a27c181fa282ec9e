package node

import (
	"cmp"
	"context"
	"errors"
	"io"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/transfer"
	"tidewatch.example/tidewatch/internal/values"
)

// This file has the erasable values' part in holdings, exports and imports.

// tagsInTip is how many tags of values take the room of one tip, in the JSON of some holdings.
const tagsInTip = 8

// addMissing lists in some holdings the values that the device lacks. They may take the room of the older half of the tips.
func (v *valueHost) addMissing(ctx context.Context, holdings *apitype.Holdings) error {
	return v.use(func(keeper *values.Keeper) error {
		missing, err := keeper.Missing(ctx)
		for h := range missing {
			if len(holdings.MissingValues) < limit.HoldingsTips/2*tagsInTip {
				holdings.MissingValues = append(holdings.MissingValues, h.Tag())
			}
		}
		room := limit.HoldingsTips - len(holdings.MissingValues)/tagsInTip
		holdings.Tips = holdings.Tips[max(0, len(holdings.Tips)-room):]
		return err
	})
}

// export writes a planned file, with its values if the node keeps any.
func (v *valueHost) export(ctx context.Context, w io.Writer, file *replica.Export, except apitype.Holdings, isConfidential bool) error {
	keeper, err := v.open()
	if errors.Is(err, ErrNoValues) {
		return file.Write(ctx, w)
	} else if err != nil {
		return err
	}
	chosen := values.Export{WithoutLost: except.WithoutLostValues, Seal: file.Seal(), IsConfidential: isConfidential}
	if !except.IsZero() {
		isMissing := map[string]bool{}
		for _, tag := range except.MissingValues {
			isMissing[tag] = true
		}
		chosen.Gives = func(h value.Handle, n values.Naming) bool {
			return file.GivesValues(n.Group) && (file.HasWritten(replica.Pos(n.Written)) || isMissing[h.Tag()])
		}
		chosen.MayRead = v.clearanceOf(except)
	}
	if err := keeper.CheckExport(ctx, chosen); err != nil {
		return err
	}
	file.HasValues = true
	if err := file.Write(ctx, w); err != nil {
		return err
	}
	return keeper.Export(ctx, w, chosen)
}

// Withheld counts the confidential values that a file for some holdings lacks, in the groups that the file has.
func Withheld(ctx context.Context, n *Node, except apitype.Holdings) (int, error) {
	return call(ctx, n, func(context.Context) (count int, err error) {
		if except.IsZero() {
			return 0, nil
		}
		file, err := locked(n, func() (*replica.Export, error) { return n.replica.PlanExport(except) })
		if err != nil {
			return 0, err
		}
		err = n.values.use(func(keeper *values.Keeper) error {
			count = keeper.Withheld(n.values.clearanceOf(except), file.GivesValues)
			return nil
		})
		return count, err
	})
}

// clearanceOf says which values a file's reader may have. It goes by this device's own log, since the holdings' credentials cannot show
// that a grant is still live. A file for anyone adds to a backup, and so has all that a backup would.
func (v *valueHost) clearanceOf(except apitype.Holdings) func(value.Handle) bool {
	if except.Key == nil {
		return func(h value.Handle) bool { return except.ForAnyone || !h.IsConfidential() }
	}
	return v.Clearance(*except.Key).Admits
}

// importAll stores the values that follow a file's operations. One value that is damaged or beyond a quota fails the import, but keeps out no other.
func (v *valueHost) importAll(ctx context.Context, file *transfer.OpReader, report *apitype.ImportReport) error {
	var keeper *values.Keeper
	var leftOut error
	isOwn := file.Writer() == v.node.key
	backup := values.Backup{IsLatest: report.Imported+report.Known >= int(v.node.shown.Last().Position())}
	isAhead := false // The file is the device's own backup, and is newer than the folder was.
	err := file.Values(func(entry opfile.Value) error {
		if entry.Absence == opfile.Erased && (isOwn || backup.IsLatest) {
			backup.Erased = append(backup.Erased, entry.Handle)
		}
		if entry.Absence != opfile.Present || entry.Custody != nil && !isOwn && !backup.IsLatest {
			return nil
		}
		isNew, err := call(ctx, v.node, func(ctx context.Context) (_ bool, err error) {
			if keeper == nil {
				if keeper, err = v.openFor(true); err == nil {
					err = keeper.ReviewAll(ctx)
				}
			}
			if err != nil {
				return false, err
			}
			if entry.Custody != nil && !isOwn {
				backup.Custody = *entry.Custody
				return false, keeper.NotePredecessor(file.Writer(), backup)
			}
			if entry.Custody != nil {
				backup.Custody, isAhead = *entry.Custody, backup.IsLatest && report.Imported > 0
				return false, keeper.Restore(ctx, backup)
			}
			if isAhead {
				if err := keeper.Reprieve(entry.Handle); err != nil {
					return false, err
				}
			}
			return keeper.Import(ctx, file.Writer(), entry)
		})
		switch {
		case isNew:
			report.Values++
		case errors.Is(err, values.ErrErased):
			report.ValuesSkipped++
		case errors.Is(err, values.ErrQuota):
			report.ValuesSkipped++
			leftOut = cmp.Or(leftOut, err)
		case errors.Is(err, value.ErrMismatch):
			leftOut = cmp.Or(leftOut, err)
		default:
			return err
		}
		return nil
	})
	if err := cmp.Or(err, leftOut); err != nil {
		return err
	}
	return v.node.do(ctx, func(ctx context.Context) error { return v.warnOfMissing(ctx, report) })
}

func (v *valueHost) warnOfMissing(ctx context.Context, report *apitype.ImportReport) error {
	return v.use(func(keeper *values.Keeper) error {
		missing, err := keeper.Missing(ctx)
		if len(missing) > 0 {
			warnOfLack(&report.Warning, len(missing), "its rows name; sync, or import a file from a device that has them")
		}
		if doubt := keeper.DoubtAboutWait(); doubt != "" {
			addWarning(&report.Warning, doubt)
		}
		return err
	})
}
