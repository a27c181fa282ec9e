package cli

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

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
	// followed is the partitions whose rows that device shows, if the database has groups.
	followed []tidewatch.Partition

	// unmatched is the file's operations that the new export has not had yet. It leaves out those that
	// the file has a child of, since a replica holds the parents of all that it holds.
	unmatched map[op.ID]origin
	// partitions is those of which the new export has had an operation.
	partitions map[string]bool
	// values is the file's erasable values that the new export has not had yet.
	values map[value.Handle]bool
	// isUnread says that part of the file is damaged, or in an older format, and so cannot be compared.
	isUnread bool
}

// An origin is who made an operation, and where.
type origin struct {
	isOwn     bool
	partition string
}

// readOldBackup reads the file at path, if there is one and it is an export.
func readOldBackup(ctx context.Context, path string, device tidewatch.Status, keys ageFlags) (*oldBackup, error) {
	// Whatever is no ordinary file is refused later, and opening a pipe would block.
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return &oldBackup{path: path, read: info}, nil
	}
	b := &oldBackup{
		path: path, read: info, self: device.Key, followed: device.Partitions,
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
	contents := bufio.NewReader(plain)
	if head, err := contents.Peek(64); (err == nil || err == io.EOF) && !opfile.IsExport(head) {
		return &oldBackup{path: path, read: info}, nil
	}
	for file := opfile.NewReader(contents); ctx.Err() == nil; {
		o, err := file.Next()
		if err != nil {
			b.isUnread = !errors.Is(err, io.EOF) || file.Values(func(h value.Handle, _ []byte) error {
				b.values[h] = true
				return nil
			}) != nil
			return b, nil
		}
		b.add(o)
	}
	return nil, ctx.Err()
}

func (b *oldBackup) add(o *op.Op) {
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

// forgetErased leaves only the values that a row may still name, so that an erasure does not have every old backup kept.
func (b *oldBackup) forgetErased(ctx context.Context, c *client.Client) {
	for h := range b.values {
		showsRows := h.IsOf("") || slices.ContainsFunc(b.followed, func(p tidewatch.Partition) bool { return p.Group != nil && h.IsOf(*p.Group) })
		if !showsRows {
			return
		}
		if _, err := client.Get[tidewatch.ValueInfo](ctx, c, "/v1/values/"+h.String()+"/info"); !errors.Is(err, tidewatch.ErrNotFound) {
			return
		}
		delete(b.values, h)
	}
}

// giveWay is called once the new export is whole. It fails if the device has lost writes that the old file would
// bring back. If that may have anything else that the new one lacks, such as a dropped group, it gets another name.
func (b *oldBackup) giveWay(notes io.Writer) error {
	for _, from := range b.unmatched {
		if from.isOwn && b.partitions[from.partition] {
			return fmt.Errorf("%s has writes of this device that this folder lacks, and was left alone; import it first, or name another file", b.path)
		}
	}
	if len(b.unmatched)+len(b.values) == 0 && !b.isUnread && !b.isReplaced() {
		return nil
	}
	kept := b.path + ".kept-" + rand.Text()[:8]
	if err := os.Rename(b.path, kept); err != nil {
		return err
	}
	fmt.Fprintf(notes, "Warning: the old %s may have operations or values that this folder lacks, and is kept as %s.\n", b.path, kept)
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
