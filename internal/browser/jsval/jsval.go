//go:build js

// Package jsval passes bytes, errors and promises between Go and the script of the Worker that it runs in.
package jsval

import (
	"io"
	"runtime"
	"syscall/js"
)

// Host is the object through which the script and the replica reach each other. Its type is in the client's worker/host.ts.
func Host() js.Value { return js.Global().Get("tidewatchHost") }

// An Error is what the script threw.
type Error struct{ Name, Text string }

func (e *Error) Error() string { return e.Text }

func errorOf(thrown js.Value) error {
	e := &Error{Text: js.Global().Call("String", thrown).String()}
	if thrown.Type() == js.TypeObject {
		e.Name = thrown.Get("name").String()
	}
	return e
}

// Try makes a call of the script's, and returns what that throws as an error.
func Try(call func() js.Value) (_ js.Value, err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case js.Error:
			err = errorOf(cause.Value)
		default:
			panic(cause)
		}
	}()
	return call(), nil
}

// Await blocks its goroutine until a promise settles.
func Await(promise js.Value) (result js.Value, err error) {
	settled := make(chan struct{})
	kept := Func(func(value js.Value) {
		result = value
		close(settled)
	})
	defer kept.Release()
	broken := Func(func(thrown js.Value) {
		err = errorOf(thrown)
		close(settled)
	})
	defer broken.Release()
	promise.Call("then", kept, broken)
	<-settled
	return result, err
}

// AwaitCall calls a method that returns a promise, and awaits the promise. The object is kept until then,
// since Chromium never settles the promise of createSyncAccessHandle if the file's handle is collected first.
func AwaitCall(object js.Value, method string, args ...any) (js.Value, error) {
	defer runtime.KeepAlive(object)
	return Await(object.Call(method, args...))
}

// Func makes a function of one argument that the script can call. It must not block.
func Func(f func(js.Value)) js.Func {
	return js.FuncOf(func(_ js.Value, args []js.Value) any {
		f(args[0])
		return nil
	})
}

// Uint8Array is that constructor.
var Uint8Array = js.Global().Get("Uint8Array")

// Bytes copies bytes into a new Uint8Array.
func Bytes(b []byte) js.Value {
	array := Uint8Array.New(len(b))
	js.CopyBytesToJS(array, b)
	return array
}

// A Reader reads from an object whose method read promises a Uint8Array, or undefined at the end.
type Reader struct {
	Source js.Value
	unread []byte
}

func (r *Reader) Read(b []byte) (int, error) {
	for len(r.unread) == 0 {
		chunk, err := AwaitCall(r.Source, "read")
		if err != nil {
			return 0, err
		}
		if chunk.IsUndefined() {
			return 0, io.EOF
		}
		r.unread = make([]byte, chunk.Length())
		js.CopyBytesToGo(r.unread, chunk)
	}
	n := copy(b, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}
