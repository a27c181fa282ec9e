package opfile

import (
	"fmt"
	"io"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// A Head is what the writer of a file has signed ahead of its operations.
type Head struct {
	Writer    op.Key
	Statement coverage.Statement
}

func attestation(db op.ID, statement []byte) op.Attestation {
	return op.Attestation{Purpose: "statement", DB: db, Content: statement}
}

// NewStatedWriter is NewWriter for a file that begins with its writer's statement, and has compact forms.
// Every operation must be of the database db.
func NewStatedWriter(w io.Writer, db op.ID, writer *op.Signer, s coverage.Statement) *Writer {
	return newStatedWriter(w, statedMagic, db, writer, s)
}

// NewValuedWriter is NewStatedWriter for a file that a ValueWriter will finish.
func NewValuedWriter(w io.Writer, db op.ID, writer *op.Signer, s coverage.Statement) *Writer {
	return newStatedWriter(w, valuedMagic, db, writer, s)
}

func newStatedWriter(w io.Writer, magic string, db op.ID, writer *op.Signer, s coverage.Statement) *Writer {
	statement := s.Bounded().Append(nil)
	key, sig := writer.Key(), writer.Attest(attestation(db, statement))
	out := newWriter(w, magic, db)
	out.compactor = newCompactor()
	out.frame(slices.Concat(key[:], sig[:], statement)) // An error is sticky.
	return out
}

// Head is the file's signed statement once DB has succeeded, or nil if the file has none.
func (r *Reader) Head() *Head { return r.head }

func (r *Reader) readHead() (*Head, error) {
	b, err := r.frame()
	if err != nil {
		return nil, fmt.Errorf("the file's statement: %w", err)
	}
	var head Head
	var sig op.Signature
	fields := codec.NewReader(b)
	fields.Fill(head.Writer[:])
	fields.Fill(sig[:])
	statement := b[len(b)-fields.Len():]
	head.Statement = coverage.ReadStatement(&fields)
	if err := fields.Finish(); err != nil {
		return nil, fmt.Errorf("%w: the file's statement: %v", ErrMalformed, err)
	}
	if !attestation(r.db, statement).IsSignedBy(head.Writer, sig) {
		return nil, fmt.Errorf("%w: the file's statement is not signed for the database in its header", ErrMalformed)
	}
	return &head, nil
}
