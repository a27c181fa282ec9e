package api_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/apitest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A sessionStory has one client, which writes in every way at many hubs. The hubs have no links, and get each other's operations by file.
type sessionStory struct {
	t    *testing.T
	dice *rand.Rand
	hubs []*apitest.Replica // The first is the founder.

	token   string
	rows    []string // the ids of the client's saved rows
	retries []func()
}

const storyHubs, storyGroups = 30, 8

func TestNoStoryAnswersAClientWithoutItsWrites(t *testing.T) {
	for seed := range uint64(long.Count(1, 4)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &sessionStory{t: t, dice: rand.New(rand.NewPCG(seed, 6))}
			s.found()
			for range 12 {
				behind := s.anyHub()
				for range 1 + s.dice.IntN(4) {
					s.step()
				}
				s.read(behind, false)
			}
		})
	}
}

func (s *sessionStory) found() {
	founder := apitest.NewDevice(s.t)
	must(tidewatch.Init(founder.Dir, `CREATE ROLE w GRANTED BY founder;
		CREATE TABLE t (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org); CREATE POLICY p ON t USING (has_role('w', org));
		CREATE TABLE shared (org TEXT, id TEXT PRIMARY KEY); CREATE POLICY p ON shared USING (has_role('w'));`))
	s.hubs = append(s.hubs, founder.Start(tidewatch.Options{Offline: true}))
	for group := range storyGroups {
		founder.OK("POST /v1/grants", `{"key": %q, "role": "w", "scope": "g%d"}`, apitest.NewDevice(s.t).Key, group)
	}
	for len(s.hubs) < storyHubs {
		s.hubs = append(s.hubs, apitest.NewDevice(s.t))
		founder.OK("POST /v1/grants", `{"key": %q, "role": "w", "scope": "*"}`, s.hubs[len(s.hubs)-1].Key)
	}
	for _, hub := range s.hubs[1:] {
		carry(founder, hub.Start(tidewatch.Options{Offline: true}), "")
	}
}

func (s *sessionStory) anyHub() *apitest.Replica { return s.hubs[s.dice.IntN(len(s.hubs))] }

// call makes a call with the client's token. A hub that lacks a write would wait for it, so the client's patience may be short.
func (s *sessionStory) call(hub *apitest.Replica, patience time.Duration, call, body string) (status int, text string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	defer cancel()
	request, answer := hub.Request(call, body).WithContext(ctx), httptest.NewRecorder()
	request.Header.Set(api.SessionHeader, s.token)
	hub.Server.Config.Handler.ServeHTTP(answer, request)
	s.token = answer.Result().Header.Get(api.SessionHeader)
	return answer.Code, answer.Body.String()
}

func (s *sessionStory) ok(hub *apitest.Replica, call, body string) string {
	s.t.Helper()
	status, text := s.call(hub, apitest.Patience, call, body)
	if status != http.StatusOK || strings.Contains(text, `"error"`) {
		s.t.Fatalf("%s %s gives %d %s", call, body, status, text)
	}
	return text
}

// step has the client write at a hub that has all its writes. The founder passes those on, and gets each new one only at the next step.
func (s *sessionStory) step() {
	founder, hub, id := s.hubs[0], s.hubs[s.dice.IntN(4)], fmt.Sprint("row-", len(s.rows), ".")
	for _, writer := range s.hubs[1:4] {
		carry(writer, founder, "")
	}
	if s.dice.IntN(8) == 0 { // The client tours all hubs.
		for _, reader := range s.hubs[4:] {
			carry(founder, reader, "")
			s.read(reader, true)
		}
	}
	for _, other := range s.hubs[1:4] {
		carry(founder, other, "")
	}
	table, group := []string{"t", "shared"}[s.dice.IntN(2)], fmt.Sprint("g", s.dice.IntN(storyGroups))
	proposal := must(founder.DB.Propose(s.t.Context(), tidewatch.Action{Grants: []tidewatch.Grant{{Key: must(tidewatch.DeviceKey(s.t.TempDir())), Role: "w", Scope: "*"}}}))
	insert := fmt.Sprintf("INSERT INTO %s VALUES ('%s', '%s')", table, group, id)
	switch s.dice.IntN(4) {
	case 0:
		request := fmt.Sprintf(`{"request_id": %q, "statements": [{"sql": %q}]}`, id, insert)
		s.retries = append(s.retries, func() { s.call(hub, 20*time.Millisecond, "POST /v1/execute", request) })
		s.ok(hub, "POST /v1/execute", request)
	case 1:
		s.ok(hub, "POST /v2/pipeline", pipelineOf("", "BEGIN", insert, "COMMIT"))
	case 2:
		baton := apitest.Parse([]byte(s.ok(hub, "POST /v2/pipeline", pipelineOf("", "BEGIN", insert)))).At("baton")
		s.ok(hub, "POST /v2/pipeline", pipelineOf(baton, "COMMIT"))
	case 3:
		s.ok(hub, "POST /v1/import/csv?table="+table, "org,id\n"+group+","+id+"\n")
	}
	s.rows = append(s.rows, id)
	other := s.hubs[s.dice.IntN(4)]
	switch s.dice.IntN(3) {
	case 0: // The proposal was drafted before the write, and reaches another hub without it.
		must(other.DB.Submit(s.t.Context(), proposal.File))
		s.ok(hub, "POST /v1/proposals/submit", `{"file": "`+base64.StdEncoding.EncodeToString(proposal.File)+`"}`)
	case 1:
		if len(s.retries) > 0 {
			s.retries[s.dice.IntN(len(s.retries))]()
		}
	}
	s.read(other, other == hub)
}

// read holds that an answer has all of the client's rows.
func (s *sessionStory) read(hub *apitest.Replica, isOwed bool) {
	const all = "SELECT id FROM t UNION ALL SELECT id FROM shared"
	calls := [][2]string{{"POST /v1/query", `{"sql": "` + all + `"}`}, {"POST /v3/pipeline", pipelineOf("", all)}, {"POST /v1/export", ""}, {"POST /v1/export/sqlite", ""}}
	call, patience := calls[s.dice.IntN(2)], 100*time.Millisecond
	if isOwed { // An export that the client's patience cuts short has no answer to judge.
		call, patience = calls[s.dice.IntN(len(calls))], apitest.Patience
	}
	status, text := s.call(hub, patience, call[0], call[1])
	isAnswered := status == http.StatusOK && !strings.Contains(text, `"type":"error"`)
	if isOwed && !isAnswered {
		s.t.Fatalf("a hub that has every write answers %s with %d %.300s", call[0], status, text)
	}
	for _, id := range s.rows {
		if isAnswered && !strings.Contains(text, id) {
			s.t.Fatalf("%s is answered without %s", call[0], id)
		}
	}
}
