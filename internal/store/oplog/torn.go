package oplog

import (
	"cmp"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// tornPrefix and the id of its first operation name an export file of what keepTorn has kept.
const tornPrefix = SalvageFile + ".torn."

// keepTorn sets aside the device's own sound operations in a Sync that is about to be dropped as
// torn. They were never answered, unless both copies of their commit have
// decayed, so nothing imports them. A full disk does not hold up the start.
func (r *recovery) keepTorn() error {
	var own []*op.Op
	s := r.newSalvager(nil)
	err := r.file.survivors(r.end, r.saved, func(f frame) error {
		for p, b := range f.records() {
			own = append(own, s.rebuild(b, p))
		}
		return nil
	})
	own = slices.DeleteFunc(own, func(o *op.Op) bool { return o == nil })
	if err != nil || len(own) == 0 {
		return err
	}
	err = disk.Replace(r.fs, tornPrefix+own[0].ID.Short(), func(out io.Writer) error {
		w := opfile.NewWriter(out, cmp.Or(own[0].DB, own[0].ID))
		for _, o := range own {
			if err := w.Write(o); err != nil {
				return err
			}
		}
		return w.Close()
	})
	if disk.IsFull(err) {
		return nil
	}
	return err
}
