package replica

import (
	"math"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A retry must learn the keys that the first try generated, so the results of a
// transaction that has a request id are saved with its operation.

func appendResults(b []byte, results []sandbox.Result) []byte {
	for _, r := range results {
		var id op.Value
		if r.LastInsertID != nil {
			id = op.Int(*r.LastInsertID)
		}
		b = appendResultValue(codec.AppendInt(b, r.RowsAffected), id)
		b = codec.AppendInt(b, len(r.Columns))
		for i := range r.Columns {
			b = codec.AppendBytes(codec.AppendBytes(b, r.Columns[i]), r.Types[i])
		}
		b = codec.AppendInt(b, len(r.Rows))
		for _, row := range r.Rows {
			for _, v := range row {
				b = appendResultValue(b, v)
			}
		}
	}
	return b
}

// readResults returns nil if b is not what appendResults wrote.
func readResults(b []byte) (results []sandbox.Result) {
	in := codec.NewReader(b)
	text := func() string { return string(in.Bytes(limit.RememberedBytes, "a name")) }
	for in.Len() > 0 && in.Err() == nil {
		r := emptyResult()
		r.RowsAffected = int64(in.Uvarint())
		if id := readResultValue(&in); id.Type() == op.TypeInt {
			r.LastInsertID = new(id.Int())
		}
		for range in.Count(limit.RememberedBytes, 2, "columns") {
			r.Columns = append(r.Columns, text())
			r.Types = append(r.Types, text())
		}
		for range in.Count(limit.RememberedBytes, max(1, len(r.Columns)), "rows") {
			row := make([]op.Value, len(r.Columns))
			for i := range row {
				row[i] = readResultValue(&in)
			}
			r.Rows = append(r.Rows, row)
		}
		results = append(results, r)
	}
	if in.Finish() != nil {
		return nil
	}
	return results
}

func emptyResult() sandbox.Result {
	return sandbox.Result{Columns: []string{}, Types: []string{}, Rows: [][]op.Value{}}
}

// appendResultValue differs from op.AppendValue in taking values that no row can hold.
func appendResultValue(b []byte, v op.Value) []byte {
	b = append(b, byte(v.Type()))
	switch v.Type() {
	case op.TypeInt:
		return codec.AppendInt(b, uint64(v.Int()))
	case op.TypeReal:
		return codec.AppendInt(b, math.Float64bits(v.Real()))
	case op.TypeText, op.TypeBlob:
		return codec.AppendBytes(b, v.Text())
	}
	return b
}

func readResultValue(in *codec.Reader) op.Value {
	switch op.Type(in.Byte()) {
	case op.TypeInt:
		return op.Int(int64(in.Uvarint()))
	case op.TypeReal:
		return op.Real(math.Float64frombits(in.Uvarint()))
	case op.TypeText:
		return op.Text(string(in.Bytes(limit.RememberedBytes, "a text")))
	case op.TypeBlob:
		return op.Blob(in.Bytes(limit.RememberedBytes, "a blob"))
	}
	return op.Value{}
}
