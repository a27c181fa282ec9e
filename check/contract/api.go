package contract

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"

	"tidewatch.example/tidewatch/check/replica"
)

func (f *fixture) badBodies() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	_, err = founder.API.Fetch(f.ctx, "POST /v1/revocations", map[string]any{"key": member.key.ID().String(), "keep_all": true, "dryrun": true})
	if err := expectRefusal(err, http.StatusBadRequest, "bad_request"); err != nil {
		return err
	}
	// The replica may close the connection before the whole body has been sent, so any failure will do.
	if _, err := founder.write("INSERT INTO notes VALUES (1, 'a')" + strings.Repeat(" ", 8<<20)); err == nil {
		return errors.New("a body of over 8 MiB was taken")
	}
	return founder.expectRows("SELECT (SELECT count(*) FROM notes), status FROM tidewatch_grants WHERE role = 'member'", "[[0 live]]")
}

// unreadStream has a live query's client stop reading, while far more changes than any buffer holds.
func (f *fixture) unreadStream() error {
	founder, member, err := f.foundWithMember()
	if err != nil {
		return err
	}
	for _, d := range f.devices {
		stream, err := d.API.Open(f.ctx, "POST /v1/subscribe", map[string]any{"sql": "SELECT id, body, hex(zeroblob(500000)) FROM notes"})
		if err != nil {
			return err
		}
		defer stream.Close()
	}
	for n := range 40 {
		op, err := founder.write(fmt.Sprintf("REPLACE INTO notes VALUES (1, '%d')", n))
		if err = errors.Join(err, member.await(op)); err != nil {
			return err
		}
	}
	return member.expectRows("SELECT body FROM notes", "[[39]]")
}

// oldRequest repeats the oldest request that a replica has to remember, after a kill.
func (f *fixture) oldRequest() error {
	d, err := f.found(notesSchema)
	if err != nil {
		return err
	}
	execute := func(n int) (op string, err error) {
		statement := map[string]any{"sql": "INSERT INTO notes (body) VALUES (?)", "params": []any{fmt.Sprint(n)}}
		request := map[string]any{"statements": []any{statement}, "request_id": fmt.Sprint("request ", n)}
		answer, err := replica.Call[replica.Op](f.ctx, d.API, "POST /v1/execute", request)
		return answer.Op, err
	}
	first, err := execute(0)
	if err != nil {
		return err
	}
	const clients = 32
	errs := make([]error, clients)
	var all sync.WaitGroup
	for client := range clients {
		all.Go(func() {
			for n := 1 + client; n < f.Requests && errs[client] == nil; n += clients {
				_, errs[client] = execute(n)
			}
		})
	}
	all.Wait()
	if err := errors.Join(errors.Join(errs...), d.restart()); err != nil {
		return err
	}
	if again, err := execute(0); err != nil || again != first {
		return fmt.Errorf("the first of %d requests was answered with %s, and then with %s: %v", f.Requests, first, again, err)
	}
	return d.expectRows("SELECT count(*) FROM notes", fmt.Sprintf("[[%d]]", f.Requests))
}
