package replica

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// DropGroup rewrites the log of a folder that is not open, without one group's operations.
// A crash leaves all of them or none. The tables then fit the log no more, so Open rebuilds them.
//
// Told is the authors who have heard that the device takes back its acknowledgements. All others' operations are set aside.
func DropGroup(folder disk.FS, own op.Key, group string, told []op.Key, o oplog.Options) error {
	return rewriteLog(folder, own, o, func(from, to *ledger.Ledger) error {
		log := from.Log()
		if err := outlastDrop(from, own, group); err != nil {
			return fmt.Errorf("saving request ids: %w", err)
		}
		if err := keepLastWrites(from, group); err != nil {
			return fmt.Errorf("saving the authors' last writes: %w", err)
		}
		if err := setAside(folder, droppedFormat, log, toKeep(from, own, group, told)); err != nil {
			return fmt.Errorf("setting operations aside: %w", err)
		}
		return from.Copy(1, log.Len(), isInGroup(log, group), to)
	})
}

func isInGroup(log *oplog.Log, group string) func(Pos) bool {
	return func(p Pos) bool { return log.PartitionOf(log.Entry(p).Author) == group }
}

// rewriteLog replaces the log of a folder that is not open. Fill is given the old ledger, and an empty one.
func rewriteLog(folder disk.FS, own op.Key, o oplog.Options, fill func(from, to *ledger.Ledger) error) error {
	o.Own, o.IsOnOwnBranch = own, ledger.IsOnOwnBranch
	return oplog.Replace(folder, o, func(old, fresh *oplog.Log) error {
		from, fromErr := ledger.Open(old, op.ID{})
		to, toErr := ledger.Open(fresh, old.DB())
		if err := errors.Join(fromErr, toErr); err != nil {
			return err
		}
		return fill(from, to)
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

// toKeep lists those operations of a group that must stay on this disk, ascending. The peer who has confirmed that it has
// them may have lied, and none was asked about leftovers. An author who has not been told of the drop still counts on this
// device's acknowledgement. An operation is of use only with its past, so all that came before any of those stays too.
func toKeep(l *ledger.Ledger, own op.Key, group string, told []op.Key) (kept []Pos) {
	log := l.Log()
	leftover := l.View().Leftover
	needed := 0
	for p, e := range log.Entries(1, log.Len()) {
		if log.PartitionOf(e.Author) != group {
			continue
		}
		kept = append(kept, p)
		if author := log.KeyOf(e.Author); author == own || l.IsLocal(p) || leftover.Has(p) || !slices.Contains(told, author) {
			needed = len(kept)
		}
	}
	return kept[:needed]
}

// setAside writes some operations to an export file.
func setAside(folder disk.FS, nameFormat string, log *oplog.Log, kept []Pos) error {
	if err := log.Err(); err != nil || len(kept) == 0 {
		return err
	}
	sum := sha256.New()
	for _, p := range kept {
		id := log.ID(p)
		sum.Write(id[:])
	}
	name := fmt.Sprintf(nameFormat, op.ID(sum.Sum(nil)).Short())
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
