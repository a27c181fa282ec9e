//go:build js

// Package browser runs a replica in a Worker, and answers the calls of the HTTP API that the Worker's script hands it.
package browser

import (
	"context"
	"net/http"
	"syscall/js"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/browser/jsval"
	"tidewatch.example/tidewatch/internal/core/turn"
)

// Run gives the script the functions that start a call and close the replica, and never returns.
func Run() {
	tidewatch.TuneRuntime()
	useLocalZone()
	host := jsval.Host()
	d := newDevice(host)
	host.Call("started", jsval.Func(func(call js.Value) { go serve(d, call) }), jsval.Func(func(closed js.Value) {
		go func() {
			d.close()
			closed.Invoke()
		}()
	}))
	select {}
}

// answerBytes is how much of an answer is gathered before it is sent.
const answerBytes = 64 << 10

// serve answers one Call of the script's.
func serve(handler http.Handler, call js.Value) {
	w := &response{call: call, header: http.Header{}, answered: turn.BeginCall()}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		jsval.Await(call.Get("ended"))
		cancel()
	}()
	defer func() {
		if cause := recover(); cause == http.ErrAbortHandler {
			call.Call("fail", "the answer was cut short")
		} else if cause != nil {
			panic(cause)
		}
	}()
	request, err := http.NewRequestWithContext(ctx, call.Get("method").String(), "http://localhost"+call.Get("path").String(), &jsval.Reader{Source: call})
	if err != nil {
		call.Call("fail", err.Error())
		return
	}
	request.ContentLength = int64(call.Get("size").Float())
	request.Header.Set("Accept", call.Get("accept").String())
	request.Header.Set(api.SessionHeader, call.Get("session").String())
	handler.ServeHTTP(w, request)
	_ = w.send(true) // It fails only if the caller has gone.
}

// A response gathers an answer, so that a short one takes one message.
type response struct {
	call     js.Value
	header   http.Header
	hasBegun bool
	unsent   []byte
	answered func() // ends the call's right of way
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) {
	if w.hasBegun {
		return
	}
	w.hasBegun = true
	headers := map[string]any{}
	for name := range w.header {
		headers[name] = w.header.Get(name)
	}
	w.call.Call("begin", status, headers)
}

func (w *response) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	w.unsent = append(w.unsent, b...)
	if len(w.unsent) < answerBytes {
		return len(b), nil
	}
	return len(b), w.send(false)
}

// FlushError is for [http.ResponseController].
func (w *response) FlushError() error { return w.send(false) }

// send waits until the caller has room for more.
func (w *response) send(isLast bool) error {
	w.WriteHeader(http.StatusOK)
	sent := w.call.Call("send", jsval.Bytes(w.unsent), isLast)
	w.unsent = nil
	w.answered()
	_, err := jsval.Await(sent)
	return err
}
