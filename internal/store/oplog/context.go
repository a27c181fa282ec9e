package oplog

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Context numbers a partition and a catalog together, from 0, in order of first
// appearance in this log. They are the long fields of a header that most
// operations have in common, so a record has only this number.
type Context uint32

// A context is what a Context stands for.
type context struct {
	partition string
	catalog   [32]byte
}

func contextOf(o *op.Op) context { return context{o.Partition, o.Catalog} }

func (c *context) appendTo(b []byte) []byte {
	return append(codec.AppendBytes(b, c.partition), c.catalog[:]...)
}

func readContext(r *codec.Reader) (c context) {
	c.partition = string(r.Bytes(limit.NameBytes, "a partition's length"))
	r.Fill(c.catalog[:])
	return c
}

// header is the record's header, but for its prev.
func (r *Record) header(db op.ID, author op.Key, c context) op.Header {
	if len(r.Parents) == 0 {
		db = op.ID{}
	}
	return op.Header{DB: db, Partition: c.partition, Author: author, Seq: r.Seq, Depth: r.Depth, Catalog: c.catalog}
}

// Header is what op.Assemble needs to know of a record's header: all but its Prev.
func (r *Reader) Header(record Record) op.Header {
	c, _ := r.context(record.Context)
	return record.header(r.db, r.KeyOf(record.Author), c)
}

func (r *Reader) context(number Context) (c context, known bool) {
	if uint64(number) >= uint64(len(r.contexts)) {
		return context{}, false
	}
	return r.contexts[number], true
}

// numberContext returns c's number, and reports whether it is new. Rollback undoes it.
func (l *Log) numberContext(c context) (number Context, isNew bool) {
	number, known := l.contextNumbers[c]
	if !known {
		number = Context(len(l.contexts))
		l.contexts = append(l.contexts, c)
		l.contextNumbers[c] = number
		if _, numbered := l.partitionNumbers[c.partition]; !numbered {
			l.partitionNumbers[c.partition] = number
			l.partitionsBegun++
		}
	}
	return number, !known
}

func (l *Log) forgetContext(c context) {
	if l.partitionNumbers[c.partition] == l.contextNumbers[c] {
		delete(l.partitionNumbers, c.partition)
	}
	delete(l.contextNumbers, c)
}
