package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/pipeline"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Chunk is a batch of a file's operations, and what ended the file if anything did.
type Chunk struct {
	replica.Checked
	Head  *opfile.Head // nil if the file has no statement
	Notes opfile.Notes // those of the end mark, in the last chunk
	Err   error        // io.EOF in the last chunk of a whole file
}

// An OpReader reads a file of operations on other goroutines.
type OpReader struct {
	file *opfile.Reader
	read *countingReader
	ops  *pipeline.Reader
}

// ReadOps prepares to read a file, in the format of newReader. The caller must Close the result.
func ReadOps(r io.Reader, newReader func(io.Reader) *opfile.Reader) *OpReader {
	read := &countingReader{Reader: r}
	file := newReader(read)
	return &OpReader{file, read, pipeline.NewReader(file.Next)}
}

// Close waits for any read that is in progress.
func (o *OpReader) Close() { o.ops.Close() }

// Import gives each verified chunk to save. Later chunks are read and verified meanwhile.
// OwnDB gives the replica's database, or zero while it holds none.
// The file's size is for the meter, and may be 0 if unknown.
func (o *OpReader) Import(ctx context.Context, ownDB func() op.ID, size int64, meter *replica.Meter, save func(Chunk) error) error {
	for ops := int64(0); ; {
		var c Chunk
		if c.Checked, c.Err = replica.ReadChecked(ctx, o.ops); ctx.Err() != nil {
			return ctx.Err()
		}
		// The file's header is fixed from its first chunk on, and its notes from its last.
		db, err := o.file.DB()
		if err := cmp.Or(err, checkDB(db, ownDB())); err != nil {
			return err
		}
		c.Head = o.file.Head()
		if c.Err != nil {
			c.Notes = o.file.Notes()
		}
		founded := c.Founds()
		foundsAnother := db != (op.ID{}) && founded != (op.ID{}) && founded != db
		if foundsAnother && ownDB() == (op.ID{}) {
			return fmt.Errorf("%w: the file says that it is of the database %s, and founds %s", op.ErrMalformed, db, founded)
		}
		if err := save(c); err != nil {
			return err
		}
		ops += int64(c.Len())
		meter.Mark(ops, o.read.n.Load(), size)
		if errors.Is(c.Err, io.EOF) {
			return nil
		} else if c.Err != nil {
			return fmt.Errorf("after %d operations: %w", ops, c.Err)
		}
	}
}

// Values calls take with each erasable value that follows the operations, once Import has succeeded.
func (o *OpReader) Values(take func(opfile.Value) error) error { return o.file.Values(take) }

// Writer is the key that has signed the file, or zero, once Import has succeeded.
func (o *OpReader) Writer() (key op.Key) {
	if head := o.file.Head(); head != nil {
		key = head.Writer
	}
	return key
}

// checkDB refuses a file that says it is of another database.
func checkDB(stated, own op.ID) error {
	if stated != own && stated != (op.ID{}) && own != (op.ID{}) {
		return fmt.Errorf("%w: the file is of the database %s, and this is %s", replica.ErrBadRequest, stated, own)
	}
	return nil
}

type countingReader struct {
	io.Reader
	n atomic.Int64
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.n.Add(int64(n))
	return n, err
}
