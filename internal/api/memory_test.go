//go:build !race

// These tests make and encode hundreds of megabytes. Under the race detector that takes so
// long that the statements of the tests beside them run out of time.

package api_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// A stalledClient does not read its answer until the test ends.
type stalledClient struct {
	http.ResponseWriter
	begun chan<- string // is sent the start of the answer
	ended <-chan struct{}
}

func (c stalledClient) Write(b []byte) (int, error) {
	select {
	case c.begun <- string(b[:min(len(b), 300)]):
	default:
	}
	<-c.ended
	return len(b), nil
}

const megabytes = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) SELECT printf('%%.*c', 1000000, 'a') FROM n`

func TestUnreadAnswersShareABoundOnMemory(t *testing.T) {
	a := apitest.Found(t)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	stall := func(call, format string, size int) string {
		begun := make(chan string, 1)
		request := a.Request(call, fmt.Sprintf(format, fmt.Sprintf(megabytes, size)))
		calls.Go(func() {
			a.Server.Config.Handler.ServeHTTP(stalledClient{httptest.NewRecorder(), begun, t.Context().Done()}, request)
		})
		return <-begun
	}
	const query, pipeline = `{"sql": %q}`, `{"requests": [{"type": "execute", "stmt": {"sql": %q}}]}`
	for range 2 {
		for _, answer := range []string{stall("POST /v1/query", query, 60), stall("POST /v3/pipeline", pipeline, 60)} {
			if !strings.Contains(answer, "printf") {
				t.Fatalf("an answer within the bound: %s", answer)
			}
		}
	}
	for _, answer := range []string{stall("POST /v1/query", query, 40), stall("POST /v3/pipeline", pipeline, 40)} {
		if !strings.Contains(answer, "still being sent") {
			t.Errorf("an answer beyond the bound: %s", answer)
		}
	}
	a.WantRows("[[1]]", "SELECT 1")
}

func TestTheResultsOfAPipelineAreBounded(t *testing.T) {
	a := apitest.Found(t)
	statement := fmt.Sprintf(`"stmt": {"sql": %q}`, fmt.Sprintf(megabytes, 4))
	for call, body := range map[string]string{
		"POST /v2/pipeline": `{"requests": [` + strings.Repeat(`{"type": "execute", `+statement+`}, `, 40) + `{"type": "close"}]}`,
		"POST /v3/cursor":   `{"batch": {"steps": [` + strings.Repeat(`{`+statement+`}, `, 40) + `{` + statement + `}]}}`,
	} {
		if _, answer := apitest.Send(a.Request(call, body)); len(answer) > 64<<20 || !strings.Contains(string(answer), "SQLITE_TOOBIG") {
			t.Errorf("%s was answered with %d MB", call, len(answer)>>20)
		}
	}
}

// asReader puts the read-only token in place of a request's own.
func asReader(r *http.Request) *http.Request {
	token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	r.Header.Set("Authorization", "Bearer "+api.ReadOnlyToken(token))
	return r
}

func TestAReadersUnreadAnswersStopNoWrite(t *testing.T) {
	a := apitest.Found(t)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	for _, size := range []int{60, 60, 60, 60, 28} {
		begun := make(chan string, 1)
		request := asReader(a.Request("POST /v1/query", fmt.Sprintf(`{"sql": %q}`, fmt.Sprintf(megabytes, size))))
		calls.Go(func() {
			a.Server.Config.Handler.ServeHTTP(stalledClient{httptest.NewRecorder(), begun, t.Context().Done()}, request)
		})
		<-begun
	}
	const pipeline = `{"requests": [{"type": "execute", "stmt": {"sql": "BEGIN"}}, {"type": "execute", "stmt": {"sql": %q}},
		{"type": "execute", "stmt": {"sql": "COMMIT"}}]}`
	a.OK("POST /v3/pipeline", pipeline, fmt.Sprintf(megabytes, 2)).Want(t, "results.2.type", "ok")
}

func TestAReadersRequestIsRefusedIfItWouldDecodeIntoTooMuch(t *testing.T) {
	a := apitest.Found(t)
	for call, body := range map[string]string{
		"POST /v3/pipeline": `{"requests": [` + strings.Repeat("{},", 600_000) + `{}]}`,
		"POST /v1/query":    `{"sql": "SELECT 1", "params": [` + strings.Repeat("0,", 1_200_000) + `0]}`,
	} {
		answer := httptest.NewRecorder()
		a.Server.Config.Handler.ServeHTTP(answer, asReader(a.Request(call, body)))
		if answer.Code != http.StatusRequestEntityTooLarge {
			t.Errorf("%s of %d MB got %d, with %d MB", call, len(body)>>20, answer.Code, answer.Body.Len()>>20)
		}
	}
}

func TestAReadersUnfinishedRequestsShareABoundOnMemory(t *testing.T) {
	a := apitest.Found(t)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	start := []byte(`{"sql": "` + strings.Repeat(" ", 7<<20))
	for range 40 {
		body, sender := io.Pipe()
		t.Cleanup(func() { sender.Close() })
		request, answer := asReader(a.Request("POST /v1/query", "")), httptest.NewRecorder()
		request.Body = body
		calls.Go(func() {
			a.Server.Config.Handler.ServeHTTP(answer, request)
			body.Close()
		})
		if _, err := sender.Write(start); err == nil {
			continue
		}
		if answer.Code != http.StatusServiceUnavailable {
			t.Errorf("a request beyond the bound got %d: %s", answer.Code, answer.Body)
		}
		a.OK("POST /v1/query", `%s SELECT 1"}`, start[:100_000])
		return
	}
	t.Error("280 MB of unfinished requests are held")
}

// JSON spells a control character in six bytes.
func TestAnUnreadAnswerIsChargedForItsJSON(t *testing.T) {
	a := apitest.Found(t)
	var calls sync.WaitGroup
	t.Cleanup(calls.Wait)
	stall := func(call, format, sql string) string {
		begun := make(chan string, 1)
		request := a.Request(call, fmt.Sprintf(format, sql))
		calls.Go(func() {
			a.Server.Config.Handler.ServeHTTP(stalledClient{httptest.NewRecorder(), begun, t.Context().Done()}, request)
		})
		return <-begun
	}
	const query, pipeline = `{"sql": %q}`, `{"requests": [{"type": "execute", "stmt": {"sql": %q}}]}`
	for range 4 {
		stall("POST /v1/query", query, fmt.Sprintf(megabytes, 60))
	}
	escaped := strings.Replace(fmt.Sprintf(megabytes, 6), "'a'", "char(1)", 1)
	separators := strings.Replace(fmt.Sprintf(megabytes, 6), "'a'", "char(8232)", 1)
	names := `SELECT ` + strings.Repeat("*, ", 599) + `* FROM (SELECT 1 AS "` + strings.Repeat("<", 10_000) + `")`
	for _, sql := range []string{escaped, separators, names} {
		for _, answer := range []string{stall("POST /v1/query", query, sql), stall("POST /v3/pipeline", pipeline, sql)} {
			if !strings.Contains(answer, "still being sent") {
				t.Errorf("an answer beyond the bound: %s", answer)
			}
		}
	}
}
