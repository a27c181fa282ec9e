package hrana_test

import (
	"fmt"
	"net/http"
	"testing"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

// The real clients are tested in e2e/libsql. These tests are for what they never send.

const insert = `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 1, 2, 3)`

func execute(sql string) string { return fmt.Sprintf(`{"type": "execute", "stmt": {"sql": %q}}`, sql) }

func TestABatonWorksOnce(t *testing.T) {
	a := apitest.Found(t)
	first := a.OK("POST /v3/pipeline", `{"requests": [%s, %s]}`, execute("BEGIN"), execute(insert)).At("baton")
	second := a.OK("POST /v3/pipeline", `{"baton": %q, "requests": [{"type": "get_autocommit"}]}`, first).
		Want(t, "results.0.response.is_autocommit", "false").At("baton")
	status, body := apitest.Send(a.Request("POST /v3/pipeline", fmt.Sprintf(`{"baton": %q, "requests": [%s]}`, first, execute("COMMIT"))))
	if status != http.StatusBadRequest || apitest.Parse(body).At("code") != "STREAM_EXPIRED" {
		t.Errorf("a used baton: %d %s", status, body)
	}
	a.OK("POST /v3/pipeline", `{"baton": %q, "requests": [{"type": "close"}, %s]}`, second, execute("COMMIT")).
		Want(t, "baton", "null", "results.1.error.code", "STREAM_CLOSED")
	a.WantRows("[]", apitest.Occupancy)
}

func TestReadOnlyTokenCannotWrite(t *testing.T) {
	a := apitest.Found(t)
	for _, script := range []string{
		insert, "BEGIN IMMEDIATE;" + insert + "; COMMIT", "SAVEPOINT s;" + insert + "; RELEASE s",
		"WITH x AS (SELECT 1) " + insert, "CREATE TABLE t (id TEXT PRIMARY KEY)", "BEGIN; DROP TABLE assignments; COMMIT",
	} {
		req := a.Request("POST /v2/pipeline", fmt.Sprintf(`{"requests": [{"type": "sequence", "sql": %q}, %s, {"type": "close"}]}`, script, execute("SELECT 1")))
		req.Header.Set("Authorization", "Bearer "+api.ReadOnlyToken(apitest.Token))
		_, body := apitest.Send(req)
		apitest.Parse(body).Want(t, "results.0.type", "error", "results.1.type", "ok")
	}
	a.OK("GET /v1/status", "").Want(t, "position", "1")
}

func TestABatchWithABadConditionRunsNothing(t *testing.T) {
	a := apitest.Found(t)
	for _, condition := range []string{`{"type": "ok", "step": 1}`, `{"type": "not"}`, `{"type": "or", "conds": [{"type": "maybe"}]}`} {
		batch := fmt.Sprintf(`{"steps": [{"stmt": {"sql": %q}}, {"condition": %s, "stmt": {"sql": "SELECT 1"}}]}`, insert, condition)
		a.OK("POST /v3/pipeline", `{"requests": [{"type": "batch", "batch": %s}]}`, batch).Want(t, "results.0.error.code", "HRANA_PROTO_ERROR")
	}
	a.WantRows("[]", apitest.Occupancy)
}
