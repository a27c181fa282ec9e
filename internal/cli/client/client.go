// Package client calls a replica's HTTP API, for the command line and the demo.
// [Attach] reaches the replica in a folder whether or not it is being served.
package client

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/api/apijson"
	"tidewatch.example/tidewatch/internal/console"
)

// retryGap is the pause before asking again a replica that is catching up.
const retryGap = 50 * time.Millisecond

// A Client calls one replica. Its failures are *tidewatch.Error where the
// replica gave one. It is safe for concurrent use.
type Client struct {
	// Patience is how long to go on asking a replica that is catching up.
	Patience time.Duration
	// LinksToFixedPort makes links lead to the API's own port even if that is fixed. See [api.Login].
	LinksToFixedPort bool
	// Session, if set, has the token that each call carries. The calls must then not overlap.
	Session *SessionFile
	// Local is the replica, if Attach had to open it in this process.
	Local *tidewatch.DB

	http        *http.Client
	addr, token string
	close       func() error
}

// New returns a client of the API at HOST:PORT.
func New(addr, token string) *Client {
	// No proxy from the environment: the token is for the replica alone.
	return &Client{http: &http.Client{Transport: new(http.Transport)}, addr: addr, token: token}
}

// Close lets go of the connections, and of the replica if it is Local.
func (c *Client) Close() error {
	c.http.CloseIdleConnections()
	if c.close == nil {
		return c.Session.close()
	}
	return errors.Join(c.Session.close(), c.close())
}

// ConsoleURL makes a link that opens the replica's console, once.
func (c *Client) ConsoleURL(ctx context.Context) (string, error) {
	login, err := Post[api.Login](ctx, c, "/v1/logins", nil)
	return console.URL(c.pageAddr(login), login.Code), err
}

func (c *Client) pageAddr(login api.Login) string {
	if c.LinksToFixedPort {
		return c.addr
	}
	return cmp.Or(login.Addr, c.addr)
}

// AppURL makes a link that signs a web app in, once. The page is the app's URL if
// it is served elsewhere, and then the link also says where the API is.
func (c *Client) AppURL(ctx context.Context, page string, readOnly bool) (string, error) {
	login, err := Post[api.Login](ctx, c, "/v1/logins", Object{"read_only": readOnly})
	if page == "" {
		return "http://" + c.pageAddr(login) + "/#code=" + login.Code, err
	}
	page, _, _ = strings.Cut(page, "#")
	return page + "#code=" + login.Code + "&api=http://" + c.addr, err
}

// An Object is the body of a call.
type Object = map[string]any

// Get is Call without a body.
func Get[Out any](ctx context.Context, c *Client, path string) (Out, error) {
	return Call[Out](ctx, c, http.MethodGet, path, nil)
}

// Post is Call with the commonest method.
func Post[Out any](ctx context.Context, c *Client, path string, in any) (Out, error) {
	return Call[Out](ctx, c, http.MethodPost, path, in)
}

// Call sends in as JSON, unless it is nil, and decodes the answer.
func Call[Out any](ctx context.Context, c *Client, method, path string, in any) (out Out, err error) {
	body, err := c.Open(ctx, method, path, in)
	if err != nil {
		return out, err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	if err := cmp.Or(err, apijson.Decode(text, &out)); err != nil {
		return out, fmt.Errorf("reading the replica's answer: %w", err)
	}
	return out, nil
}

// An Answer is the body and the headers of a call that has succeeded. The caller closes it.
type Answer struct {
	io.ReadCloser
	Header http.Header
}

// Open is Call for an answer that is not one JSON value.
func (c *Client) Open(ctx context.Context, method, path string, in any) (_ *Answer, err error) {
	var text []byte
	if in != nil {
		if text, err = apijson.Encode(in); err != nil {
			return nil, &tidewatch.Error{Code: tidewatch.ErrBadRequest, Message: err.Error()}
		}
	}
	for deadline := time.Now().Add(c.Patience); ; time.Sleep(retryGap) {
		body, err := c.send(ctx, method, path, "*/*", bytes.NewReader(text), int64(len(text)))
		// Nothing was saved by a call that got this answer, so it can be repeated.
		if !errors.Is(err, tidewatch.ErrCatchingUp) || !time.Now().Before(deadline) {
			return body, err
		}
	}
}

func (c *Client) send(ctx context.Context, method, path, accept string, body io.Reader, size int64) (*Answer, error) {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.addr+path, body)
	if err != nil {
		return nil, err
	}
	request.ContentLength = size
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("Accept", accept)
	if token := c.Session.current(); token != "" {
		request.Header.Set(api.SessionHeader, token)
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, fmt.Errorf("no answer from the replica: %w", err)
	}
	c.Session.hear(response.Header.Get(api.SessionHeader))
	if response.StatusCode == http.StatusOK {
		return &Answer{response.Body, response.Header}, nil
	}
	defer response.Body.Close()
	var failure api.Failure
	if json.NewDecoder(response.Body).Decode(&failure) != nil || failure.Error == nil {
		return nil, fmt.Errorf("%s answered %s", c.addr, response.Status)
	}
	return nil, failure.Error
}

// Job runs an import or a verification. The input may be nil, and its size 0 if
// that is unknown. The report, if there is one, holds even with an error.
func Job[Report any](ctx context.Context, c *Client, path string, input io.Reader, size int64, progress func(tidewatch.Progress)) (*Report, error) {
	body, err := c.send(ctx, http.MethodPost, path, api.HeartbeatAccept, input, size)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; {
		var line api.JobLine[Report]
		err := lines.Decode(&line)
		c.Session.hear(line.Session)
		switch {
		case err != nil:
			return nil, fmt.Errorf("the replica's answer broke off: %w", err)
		case line.Error != nil:
			return line.Result, line.Error
		case line.Result != nil:
			return line.Result, nil
		case line.Progress != nil:
			progress(*line.Progress)
		}
	}
}
