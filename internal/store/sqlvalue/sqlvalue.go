// Package sqlvalue passes values to and from SQLite.
package sqlvalue

import (
	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Bind sets a parameter, counted from 1.
func Bind(stmt *sqlite3.Stmt, param int, v op.Value) error {
	switch v.Type() {
	case op.TypeInt:
		return stmt.BindInt64(param, v.Int())
	case op.TypeReal:
		return stmt.BindFloat(param, v.Real())
	case op.TypeText:
		return stmt.BindText(param, v.Text())
	case op.TypeBlob:
		return stmt.BindBlob(param, []byte(v.Text()))
	}
	return stmt.BindNull(param)
}

// Of copies one of SQLite's values.
func Of(v sqlite3.Value) op.Value {
	switch v.Type() {
	case sqlite3.INTEGER:
		return op.Int(v.Int64())
	case sqlite3.FLOAT:
		return op.Real(v.Float())
	case sqlite3.TEXT:
		return op.Text(string(v.RawBlob()))
	case sqlite3.BLOB:
		return op.Blob(v.RawBlob())
	}
	return op.Value{}
}

// SetResult gives a function's result.
func SetResult(ctx sqlite3.Context, v op.Value) {
	switch v.Type() {
	case op.TypeInt:
		ctx.ResultInt64(v.Int())
	case op.TypeReal:
		ctx.ResultFloat(v.Real())
	case op.TypeText:
		ctx.ResultText(v.Text())
	case op.TypeBlob:
		ctx.ResultBlob([]byte(v.Text()))
	}
}
