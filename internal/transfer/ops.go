package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Chunk is a batch of a file's operations, and what ended the file if anything did.
type Chunk struct {
	replica.Checked
	Head  *opfile.Head // nil if the file has no statement
	Notes opfile.Notes // those of the end mark, in the last chunk
	Err   error        // io.EOF in the last chunk of a whole file

	db     op.ID // as the file's header says
	offset int64
}

// An OpReader reads a file of operations on a goroutine of its own.
type OpReader struct {
	chunks  chan Chunk // The first chunk is the header alone.
	stopped chan struct{}
	reading sync.WaitGroup
}

// ReadOps begins to read a file, in the format of newReader. The caller must Close the result.
func ReadOps(r io.Reader, newReader func(io.Reader) *opfile.Reader) *OpReader {
	o := &OpReader{chunks: make(chan Chunk, 1), stopped: make(chan struct{})}
	o.reading.Go(func() {
		counted := &countingReader{Reader: r}
		file := newReader(counted)
		var verifier op.Verifier
		var c Chunk
		c.db, c.Err = file.DB()
		c.Head = file.Head()
		for {
			select {
			case o.chunks <- c:
			case <-o.stopped:
				return
			}
			if c.Err != nil {
				return
			}
			c.Checked, c.Err = replica.ReadChecked(file, &verifier)
			c.offset, c.Notes = counted.n, file.Notes()
		}
	})
	return o
}

// Close waits for the goroutine, and so for any read that is in progress.
func (o *OpReader) Close() {
	close(o.stopped)
	o.reading.Wait()
}

func (o *OpReader) next(ctx context.Context) (Chunk, error) {
	select {
	case c := <-o.chunks:
		return c, ctx.Err()
	case <-ctx.Done():
		return Chunk{}, ctx.Err()
	}
}

// Import gives each verified chunk to save. Several are in flight: one is read, one is verified, one is
// judged and saved, and the rest are shown. OwnDB gives the replica's database, or zero while it holds none.
// The file's size is for the meter, and may be 0 if unknown.
func (o *OpReader) Import(ctx context.Context, ownDB func() op.ID, size int64, meter *replica.Meter, save func(Chunk) error) error {
	header, err := o.next(ctx)
	if err := cmp.Or(err, header.Err, checkDB(header.db, ownDB())); err != nil {
		return err
	}
	for ops := int64(0); ; {
		c, err := o.next(ctx)
		if err != nil {
			return err
		}
		c.Wait()
		founded := c.Founds()
		foundsAnother := c.db != (op.ID{}) && founded != (op.ID{}) && founded != c.db
		if foundsAnother && ownDB() == (op.ID{}) {
			return fmt.Errorf("%w: the file says that it is of the database %s, and founds %s", op.ErrMalformed, c.db, founded)
		}
		if err := save(c); err != nil {
			return err
		}
		ops += int64(c.Len())
		meter.Mark(ops, c.offset, size)
		if errors.Is(c.Err, io.EOF) {
			return nil
		} else if c.Err != nil {
			return fmt.Errorf("after %d operations: %w", ops, c.Err)
		}
	}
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
	n int64
}

func (r *countingReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	r.n += int64(n)
	return n, err
}
