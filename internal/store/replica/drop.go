package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// DropGroup rewrites the log of a folder that is not open, without one group's operations.
// A crash leaves all of them or none. The tables then fit the log no more, so Open rebuilds them.
func DropGroup(folder disk.FS, own op.Key, group string, o oplog.Options) error {
	o.Own, o.IsOnOwnBranch = own, ledger.IsOnOwnBranch
	return oplog.Replace(folder, o, func(old, fresh *oplog.Log) error {
		from, fromErr := ledger.Open(old, op.ID{})
		to, toErr := ledger.Open(fresh, old.DB())
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		if err := outlastDrop(from, own, group); err != nil {
			return fmt.Errorf("saving request ids: %w", err)
		}
		if err := setAside(folder, from, own, group); err != nil {
			return fmt.Errorf("setting operations aside: %w", err)
		}
		return from.CopyWithout(group, to)
	})
}

// droppedFormat names an export file of what setAside has kept, by a hash of all its operations.
// So a later drop replaces it only with the same.
const droppedFormat = "dropped.%s.ops"

// SetAsideTips gives, by group, a key's last operation in the files that drops have set aside.
// If some cannot be read to their ends, it also returns what the rest show.
func SetAsideTips(folder disk.FS, own op.Key) (tips map[string]apitype.Tip, err error) {
	tips = map[string]apitype.Tip{}
	names, err := folder.List()
	for _, name := range names {
		if isSetAside, _ := path.Match(fmt.Sprintf(droppedFormat, "*"), name); isSetAside {
			err = errors.Join(err, readTips(folder, name, own, tips))
		}
	}
	return tips, err
}

func readTips(folder disk.FS, name string, own op.Key, tips map[string]apitype.Tip) error {
	file, err := folder.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	ops := opfile.NewReader(io.NewSectionReader(file, 0, math.MaxInt64))
	for {
		o, err := ops.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if o.Author == own && o.Seq > tips[o.Partition].Seq {
			tips[o.Partition] = apitype.Tip{Author: own, Seq: o.Seq, Op: o.ID}
		}
	}
}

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
