package mobile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
)

// ServeApp serves the web app in a folder, with the API, on a loopback port. That closes at Pause or Close,
// and opens again at Resume or the next ServeApp. It returns a link that signs a web view in, once.
// Any app on the phone can fetch the folder's files, so one that holds the replica's is refused.
func (r *Replica) ServeApp(dir string) (string, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	app := r.apps[dir]
	if app == nil {
		files, err := api.AppFiles(dir, r.dir)
		if err != nil {
			return "", badRequest(err.Error())
		}
		app = &servedApp{files: files, addr: anyPort}
		r.apps[dir] = app
	}
	if app.server == nil && r.listen(app, app.addr) != nil {
		if err := r.listen(app, anyPort); err != nil {
			return "", coded(err)
		}
	}
	var answer bytes.Buffer
	var login api.Login
	err := r.call(r.life, app.server.Handler, http.MethodPost, "/v1/logins", "", newResponse(&answer))
	if err == nil {
		err = json.Unmarshal(answer.Bytes(), &login)
	}
	return "http://" + app.addr + "/#code=" + login.Code, coded(err)
}

const anyPort = "127.0.0.1:0"

// A servedApp is a folder that ServeApp has been given. Replica.mu guards it.
type servedApp struct {
	files    fs.FS
	addr     string       // where it was last served
	server   *http.Server // nil while it is not
	listener net.Listener
}

// listen serves an app with new credentials, since whoever had the app's port meanwhile may have been sent the old credentials. A page
// that has stayed open signs itself in again. The caller holds r.mu.
func (r *Replica) listen(app *servedApp, addr string) (err error) {
	if r.life.Err() != nil {
		return &tidewatch.Error{Code: tidewatch.ErrClosed, Message: "the database is closed"}
	}
	if app.listener, err = net.Listen("tcp", addr); err != nil {
		return err
	}
	handler := api.New(r.db, api.Config{Token: r.token, Run: api.NewRun(), App: app.files})
	app.addr, app.server = app.listener.Addr().String(), &http.Server{Handler: handler, ReadHeaderTimeout: 10 * time.Second}
	go app.server.Serve(app.listener)
	return nil
}

func (app *servedApp) stop() {
	if app.server != nil {
		app.server.Close()
		app.listener.Close() // The server may not have begun to use it.
		app.server = nil
	}
}

func (r *Replica) stopApps() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, app := range r.apps {
		app.stop()
	}
}

// restartApps also replaces the listeners that seem to be open, since iOS closes those of a suspended app without a word.
func (r *Replica) restartApps() (failures error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for dir, app := range r.apps {
		app.stop()
		if err := r.listen(app, app.addr); err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s has lost its port, so load a new link from ServeApp: %w", dir, err))
		}
	}
	return failures
}
