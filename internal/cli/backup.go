package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/opfile"
)

// An oldBackup is the export that a new one is about to replace. It may have the only copy of
// something, above all after a restore. The zero oldBackup stands for a file that need not be looked at.
type oldBackup struct {
	path string
	read os.FileInfo // what was at that path when it was read, or nil
	self op.Key      // the exporting device's
	// isWhole says that the file has the database's first operation, and meetsPart that the new export is made for another device's holdings.
	isWhole, meetsPart bool

	// unmatched is the file's operations that the new export has not had yet. It leaves out those that
	// the file has a child of, since a replica holds the parents of all that it holds.
	unmatched map[op.ID]origin
	// partitions is those of which the new export has had an operation.
	partitions map[string]bool
	// values is the file's erasable values that the new export has not had yet.
	values map[value.Handle]bool
	// isUnread says that part of the file is damaged, encrypted or in another format, and so cannot be compared.
	isUnread bool
}

// An origin is who made an operation, and where.
type origin struct {
	isOwn     bool
	partition string
}

// readOldBackup reads the file at path, if there is one. Whatever it cannot read may be a backup too.
func readOldBackup(ctx context.Context, path string, self op.Key, keys ageFlags) (*oldBackup, error) {
	// Whatever is no ordinary file is refused later, and opening a pipe would block.
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 {
		return &oldBackup{path: path, read: info}, nil
	}
	b := &oldBackup{
		path: path, read: info, self: self,
		unmatched: map[op.ID]origin{}, partitions: map[string]bool{}, values: map[value.Handle]bool{}, isUnread: true,
	}
	f, err := os.Open(path)
	if err != nil {
		return b, nil
	}
	defer f.Close()
	plain, err := keys.decrypted(f)
	if err != nil {
		return b, nil
	}
	for file := opfile.NewReader(plain); ctx.Err() == nil; {
		o, err := file.Next()
		if err != nil {
			b.isUnread = !errors.Is(err, io.EOF) || file.Values(func(v opfile.Value) error {
				if v.Absence == opfile.Present {
					b.values[v.Handle] = true
				}
				return nil
			}) != nil
			return b, nil
		}
		b.add(o)
	}
	return nil, ctx.Err()
}

func (b *oldBackup) add(o *op.Op) {
	b.isWhole = b.isWhole || len(o.Parents) == 0
	from := origin{isOwn: o.Author == b.self, partition: o.Partition}
	for _, parent := range o.Parents {
		// An own operation is told from the others by name, so only another of its kind can stand for it.
		if was := b.unmatched[parent]; !was.isOwn || was == from {
			delete(b.unmatched, parent)
		}
	}
	b.unmatched[o.ID] = from
}

// compare notes that the new export has an operation.
func (b *oldBackup) compare(o *op.Op) {
	if len(b.unmatched) > 0 {
		delete(b.unmatched, o.ID)
		b.partitions[o.Partition] = true
	}
}

// forgetHeld passes over what the folder still holds, if both files only carry changes to another device.
// So a stick does not fill with kept files, while a backup gives way only to a file that has all of it.
func (b *oldBackup) forgetHeld(ctx context.Context, c *client.Client) {
	if b.isWhole || !b.meetsPart {
		return
	}
	for id := range b.unmatched {
		if _, err := client.Get[struct{}](ctx, c, "/v1/ops/"+id.String()); err != nil {
			return
		}
		delete(b.unmatched, id)
	}
	for h := range b.values {
		if info, _ := client.Get[tidewatch.ValueInfo](ctx, c, "/v1/values/"+h.String()+"/info"); !info.Here {
			return
		}
		delete(b.values, h)
	}
}

// giveWay is called once the new export is whole. It fails if the device has lost writes that the old file would
// bring back. If that may have anything else that the new one lacks, such as a dropped group, it gets another name.
func (b *oldBackup) giveWay(notes io.Writer) error {
	for _, from := range b.unmatched {
		if from.isOwn && b.partitions[from.partition] && !b.meetsPart {
			return fmt.Errorf("%s has writes of this device that this folder lacks, and was left alone; import it first, or name another file", b.path)
		}
	}
	isComparable := !b.isUnread && !(b.isWhole && b.meetsPart) // A part may have an operation without its ancestors.
	if isComparable && len(b.unmatched)+len(b.values) == 0 && !b.isReplaced() {
		return nil
	}
	kept := b.path + ".kept-" + rand.Text()[:8]
	if err := os.Rename(b.path, kept); err != nil {
		return err
	}
	fmt.Fprintf(notes, "Warning: the old %s may have something that the new one lacks, and is kept as %s.\n", b.path, kept)
	return nil
}

// isReplaced reports whether another file has taken the path since it was read, as a later export does that ends sooner.
func (b *oldBackup) isReplaced() bool {
	now, err := os.Lstat(b.path)
	if err != nil {
		return false
	}
	return b.read == nil || !os.SameFile(b.read, now) || !now.ModTime().Equal(b.read.ModTime())
}
