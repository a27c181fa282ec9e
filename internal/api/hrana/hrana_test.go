package hrana_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/api/hrana"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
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
	if status != http.StatusBadRequest || apitest.Parse(body).At("code") != "STREAM_EXPIRED" || !strings.Contains(string(body), `"error":"the stream has expired`) {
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

// transfer is a transaction of two writes, with a query between them.
func transfer(query string) []string {
	return []string{"BEGIN", insert, query, strings.Replace(insert, "gym", "hall", 1), "COMMIT"}
}

func TestABrokenConnectionCommitsNoPartOfATransaction(t *testing.T) {
	a := apitest.Found(t)
	server := hrana.NewServer(a.DB, new(budget.Budget))
	const endless = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n`
	var requests, steps []string
	for _, sql := range transfer(endless) {
		requests = append(requests, execute(sql))
		steps = append(steps, fmt.Sprintf(`{"stmt": {"sql": %q}}`, sql))
	}
	for body, serve := range map[string]func(http.ResponseWriter, *http.Request, bool){
		`{"requests": [` + strings.Join(requests, ", ") + `]}`:      server.Pipeline,
		`{"batch": {"steps": [` + strings.Join(steps, ", ") + `]}}`: server.Cursor,
	} {
		// On a busy machine, the shorter wait may end before the first write.
		for _, patience := range []time.Duration{300 * time.Millisecond, time.Second} {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			serve(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, "POST", "/", strings.NewReader(body)), false)
			cancel()
			a.WantRows("[]", "SELECT id FROM shelters")
		}
	}
}

func TestTheWritesOfATransactionThatCouldNotBeginAreNotSaved(t *testing.T) {
	a := apitest.Found(t)
	for {
		tx, err := a.DB.Begin(t.Context())
		if err != nil {
			break // There is no room for another.
		}
		defer tx.Rollback()
	}
	var requests []string
	for _, sql := range transfer("SELECT 1") {
		requests = append(requests, execute(sql))
	}
	a.OK("POST /v3/pipeline", `{"requests": [%s]}`, strings.Join(requests, ", ")).
		Want(t, "results.0.error.code", "SQLITE_BUSY", "results.2.error.code", "SQLITE_BUSY", "results.4.error.code", "SQLITE_BUSY")
	a.WantRows("[]", "SELECT id FROM shelters")
}

func TestAnArgumentByNameMayBeNumberedAndOutranksOneByPosition(t *testing.T) {
	const one, two = `{"type": "integer", "value": "1"}`, `{"type": "integer", "value": "2"}`
	apitest.Found(t).OK("POST /v3/pipeline", `{"requests": [
		{"type": "execute", "stmt": {"sql": "SELECT ?1", "named_args": [{"name": "?1", "value": %[2]s}]}},
		{"type": "execute", "stmt": {"sql": "SELECT :a * 10 + ?", "args": [%[1]s, %[1]s], "named_args": [{"name": ":a", "value": %[2]s}]}}]}`, one, two).
		Want(t, "results.0.response.result.rows.0.0.value", "2", "results.1.response.result.rows.0.0.value", "21")
}

func TestARowWithoutAGeneratedKeyHasNoRowID(t *testing.T) {
	apitest.Found(t).OK("POST /v3/pipeline", `{"requests": [%s]}`, execute(insert)).Want(t, "results.0.response.result.last_insert_rowid", "null")
}

func TestATextThatFindsNoRoomStopsItsTransaction(t *testing.T) {
	a := apitest.Found(t)
	memory := new(budget.Budget)
	others := memory.Share()
	others.Hold(limit.HeldBytes + limit.SmallHoldingBytes)
	store := fmt.Sprintf(`{"type": "store_sql", "sql_id": 1, "sql": %q}`, strings.Replace(insert, "gym", "hall", 1)+strings.Repeat(" ", 100_000))
	requests := []string{execute("BEGIN"), execute(insert), store, `{"type": "execute", "stmt": {"sql_id": 1}}`, execute("COMMIT"), `{"type": "close"}`}
	body := strings.NewReader(`{"requests": [` + strings.Join(requests, ", ") + `]}`)
	hrana.NewServer(a.DB, memory).Pipeline(httptest.NewRecorder(), httptest.NewRequest("POST", "/", body), false)
	a.WantRows("[]", "SELECT id FROM shelters")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const slow = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ` + slowRows + `) SELECT max(i) FROM n`

// A member's writes to the transaction's cell keep arriving while its slow query runs.
func TestATransactionInOneCallOutlastsAMemberWhoKeepsWriting(t *testing.T) {
	for begin, commit := range map[string]string{"BEGIN IMMEDIATE": "COMMIT", "SAVEPOINT s": "RELEASE s"} {
		t.Run(begin, func(t *testing.T) {
			a, answer := batchAmongWrites(t, func(*tidewatch.DB) {}, begin, `INSERT INTO log (n) SELECT n FROM t RETURNING n`, `UPDATE t SET n = -1`, slow, commit)
			answer.Want(t, result+"step_errors.4", "null", result+"step_results.3.rows.0.0.value", slowRows)
			told := fmt.Sprintf("[[%s,%s]]", answer.At(result+"step_results.1.last_insert_rowid"), answer.At(result+"step_results.1.rows.0.0.value"))
			a.WantRows(told, `SELECT id, n FROM log`)
		})
	}
}

func TestATransactionInOneCallReadsAgainIfItsFirstWriteComesTooLate(t *testing.T) {
	for begin, commit := range map[string]string{"BEGIN": "COMMIT", "SAVEPOINT s": "RELEASE s"} {
		t.Run(begin, func(t *testing.T) {
			writeHere := func(db *tidewatch.DB) { db.Exec(t.Context(), `INSERT INTO log (n) VALUES (NULL)`) }
			a, answer := batchAmongWrites(t, writeHere, begin, `SELECT n FROM t`, slow, `INSERT INTO log (n) SELECT n FROM t`, commit)
			answer.Want(t, result+"step_errors", "[null,null,null,null,null]")
			a.WantRows("[["+answer.At(result+"step_results.1.rows.0.0.value")+"]]", `SELECT n FROM log WHERE n NOT NULL`)
		})
	}
}

// result is where batchAmongWrites's answer has the batch's result.
const result = "results.0.response.result."

// batchAmongWrites sends a batch in which each step needs the last. Until the answer comes, a member keeps writing, and meanwhile is called.
func batchAmongWrites(t *testing.T, meanwhile func(*tidewatch.DB), begin string, statements ...string) (*apitest.Replica, apitest.Answer) {
	ctx, a := t.Context(), apitest.NewDevice(t)
	id := must(tidewatch.Init(a.Dir, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); CREATE POLICY p ON t USING (has_role('member'));
		CREATE TABLE log (id INTEGER PRIMARY KEY, n INTEGER)`))
	a.Start(tidewatch.Options{})
	member := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: id, Offline: true}))
	defer member.Close()
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(ctx, &file, must(to.Holdings())))
		must(to.Import(ctx, &file, 0, nil))
	}
	must(a.DB.Grant(ctx, tidewatch.Grant{Key: member.Key(), Role: "member", Scope: "*"}))
	a.Exec(`INSERT INTO t VALUES (1, 0)`)
	carry(a.DB, member)

	steps := []string{fmt.Sprintf(`{"stmt": {"sql": %q}}`, begin)}
	for i, sql := range statements {
		steps = append(steps, fmt.Sprintf(`{"condition": {"type": "ok", "step": %d}, "stmt": {"sql": %q}}`, i, sql))
	}
	body := `{"requests": [{"type": "batch", "batch": {"steps": [` + strings.Join(steps, ", ") + `]}}, {"type": "close"}]}`
	answered := make(chan []byte, 1)
	go func() {
		_, answer := apitest.Send(a.Request("POST /v2/pipeline", body))
		answered <- answer
	}()
	for len(answered) == 0 {
		must(member.Exec(ctx, `UPDATE t SET n = n + 1`))
		carry(member, a.DB)
		meanwhile(a.DB)
	}
	return a, apitest.Parse(<-answered)
}
