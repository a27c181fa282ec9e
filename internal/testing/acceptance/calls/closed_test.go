package calls_test

import (
	"context"
	"io"
	"reflect"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// An app may close its database while another goroutine uses it.
func TestNoCallPanicsOnAClosedDatabase(t *testing.T) {
	db, _ := FoundPantry(t)
	must(0, db.Close())
	for method, call := range reflect.ValueOf(db).Methods() {
		t.Run(method.Name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var args []reflect.Value
			for in := range call.Type().Ins() {
				args = append(args, someValue(ctx, in))
			}
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("%v\n%s", failure, debug.Stack())
				}
			}()
			if call.Type().IsVariadic() {
				call.CallSlice(args)
			} else {
				call.Call(args)
			}
		})
	}
}

func someValue(ctx context.Context, of reflect.Type) reflect.Value {
	for _, known := range []any{ctx, io.Discard, strings.NewReader("")} {
		if v := reflect.ValueOf(known); of.Kind() == reflect.Interface && v.Type().Implements(of) {
			return v
		}
	}
	if of.Kind() == reflect.Slice {
		return reflect.MakeSlice(of, 1, 1)
	}
	return reflect.Zero(of)
}
