package story

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/check/replica"
)

var apiStories = []Story{
	{"values pass unchanged, within their limits", []int{46, 58, 59}, values},
	{"each failure has its code", []int{22, 43, 45, 47, 134}, failures},
	{"a stream carries ordered queries and fates", []int{49, 50, 54, 55}, streams},
	{"an open transaction replaces no write that it has not read", []int{54, 57, 64}, openTransaction},
	{"the log and a row's history miss nothing", []int{99, 100, 101}, history},
	{"a CSV file is saved whole or not at all", []int{22, 105}, csvFiles},
	{"the export to SQLite has the tables as they are", []int{61, 62, 106}, sqliteExport},
	{"a login code works once", []int{132, 133, 135}, logins},
	{"a slow live query rests", []int{51}, restingLiveQuery},
}

func values(s *stage) {
	founder := s.found("CREATE TABLE things (id INTEGER PRIMARY KEY, i INTEGER, r REAL, t TEXT, b BLOB); CREATE TABLE keys (id TEXT PRIMARY KEY);")
	const row = `[-9223372036854775807,1.0,"a\r\n'é😀",{"blob":"AAEC/w=="}]`
	answer := founder.call(execute, []byte(`{"statements": [{"sql": "INSERT INTO things VALUES (7, ?, ?, ?, ?) RETURNING id", "params": `+row+`}, {"sql": "SELECT 2"}]}`))
	results := answer.list("results")
	told := len(results) == 2 && results[0].text("rows") == "[[7]]" && results[0].text("last_insert_id") == "7" && results[0].text("rows_affected") == "1"
	require(told, "the results are %v", answer)
	require(founder.call(execute, transaction("DELETE FROM things WHERE id = 8"))["op"] == nil, "a transaction that wrote no row has an operation")
	read, err := json.Marshal(founder.call(query, object{"sql": "SELECT i, r, t, b FROM things"})["rows"])
	require(err == nil && string(read) == "["+row+"]", "%s is read as %s", row, read)
	founder.refuses("400 bad_request", execute, []byte(`{"statements": [{"sql": "INSERT INTO keys VALUES (?)", "params": ["\ud800"]}]}`))
	founder.rejects("INSERT INTO things (i) VALUES ('text')")
	founder.rejects("INSERT INTO keys VALUES (NULL)")
	for _, limit := range []struct {
		insert string
		most   int
	}{
		{"INSERT INTO things (b) VALUES (zeroblob(%d))", 512 << 10},
		{"INSERT INTO keys VALUES (printf('%%.%dc', 'k'))", 1 << 10},
		{"WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) INSERT INTO keys SELECT i FROM n", 10_000},
	} {
		founder.rejects(fmt.Sprintf(limit.insert, limit.most+1))
		founder.write(fmt.Sprintf(limit.insert, limit.most))
	}
	s.agree(founder)
}

func failures(s *stage) {
	founder := s.found(notes)
	phone := founder.enrol("phone", "member", "*")
	op := founder.write("INSERT INTO notes VALUES (1, 'a')")
	// These two each take 10 s.
	slow := make(chan error, 2)
	for _, request := range []object{
		{"sql": "SELECT 1", "after": op},
		{"sql": "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"},
	} {
		go func() { slow <- attempt(func() { phone.refuses("503 timeout", query, request) }) }()
	}
	founder.refuses("400 syntax", query, object{"sql": "SELEKT"})
	founder.refuses("404 not_found", "GET /v1/ops/"+strings.Repeat("0", 64), nil)
	founder.refuses("404 not_found", "GET /v1/nothing", nil)
	founder.refuses("409 constraint", execute, transaction("INSERT INTO notes VALUES (2, 'b')", "INSERT INTO notes VALUES (1, 'b')"))
	founder.refuses("413 too_large", query, object{"sql": "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200) SELECT zeroblob(500000) FROM n"})
	require(founder.call("GET /v1/ops/"+op[:12], nil).text("op") == op, "a prefix does not find its operation")
	for _, sql := range []string{"ATTACH ':memory:' AS other", "VACUUM", "CREATE TEMP TABLE scratch (a)", "PRAGMA case_sensitive_like = ON", "PRAGMA writable_schema = ON"} {
		founder.rejects(sql)
	}
	_, err := founder.try(query, object{"sql": "DELETE FROM notes RETURNING id"})
	require(replica.StatusOf(err)/100 == 4, "a query that writes gives %v", err)
	founder.expect("SELECT * FROM notes", "[[1 a]]")
	must(<-slow)
	must(<-slow)
}

// lines opens a stream of JSON lines, and returns what waits for the next.
func (d *device) lines(call string) (next func() object) {
	body, err := d.API.Open(d.ctx, call, nil)
	must(err)
	reader := bufio.NewReader(body)
	return func() object {
		timer := time.AfterFunc(patience, func() { body.Close() })
		defer timer.Stop()
		for {
			line, err := reader.ReadBytes('\n')
			require(err == nil, "%s: %s has nothing more: %v", d.name, call, err)
			if len(bytes.TrimSpace(line)) > 0 {
				return decode(line)
			}
		}
	}
}

func streams(s *stage) {
	founder := s.found(relief)
	founder.write("INSERT INTO shelters VALUES ('a', 'open', 1), ('b', 'open', 2)", "CREATE TABLE extra (id TEXT PRIMARY KEY)")
	phone := founder.enrol("phone", "coordinator", "north")
	next := phone.lines("POST /v1/streams")
	subscribe := "POST /v1/streams/" + next().text("stream")
	expectEvent := func(id int, event string) object {
		line := next()
		require(line.text("id") == fmt.Sprint(id) && line.text("event") == event, "the stream gives %v, and not %s for %d", line, event, id)
		return line
	}
	phone.call(subscribe, object{"open": []object{{"id": 1, "query": object{"sql": "SELECT id FROM shelters ORDER BY people"}}}})
	expectEvent(1, "rows")
	phone.call(subscribe, object{"open": []object{{"id": 2, "query": object{"sql": "SELECT * FROM extra"}}}})
	expectEvent(2, "rows")
	founder.write("ALTER TABLE extra ADD COLUMN more TEXT")
	phone.take(founder)
	require(expectEvent(2, "rows").text("data", "columns") == "[id more]", "a live query misses a new column")
	founder.write("DROP TABLE extra")
	phone.take(founder)
	expectEvent(2, "error")
	phone.write("UPDATE shelters SET people = recount(3) WHERE id = 'a'")
	change := expectEvent(1, "change")
	onlyOrder := change.text("data", "added") == "[]" && change.text("data", "removed") == "[]"
	require(onlyOrder && change.text("data", "order") == "[[1 1] [0 1]]", "a change of order is told as %v", change)

	// Each of the phone's writes is beaten in another way. The first is beaten only by the second of two.
	founder.take(phone)
	phone.call(subscribe, object{"close": []int{1}, "open": []object{{"id": 3, "fates": object{"after": phone.status()["position"]}}}})
	renamed := phone.write("UPDATE shelters SET name = 'full' WHERE id = 'a'")
	added := phone.write("UPDATE shelters SET people = people + 1 WHERE id = 'a'")
	updated := phone.write("UPDATE shelters SET name = 'full' WHERE id = 'b'")
	founder.write("UPDATE shelters SET name = 'full' WHERE id = 'a'")
	winners := map[string]string{
		renamed: founder.write("UPDATE shelters SET name = 'closed' WHERE id = 'a'"),
		added:   founder.write("UPDATE shelters SET people = recount(50) WHERE id = 'a'"),
		updated: founder.write("DELETE FROM shelters WHERE id = 'b'"),
	}
	phone.take(founder)
	for len(winners) > 0 {
		data, _ := next()["data"].(map[string]any)
		for _, fate := range object(data).list("changes") {
			if fate["overwritten"] == true {
				require(fate.text("by") == winners[fate.text("op")], "the stream says %v", fate)
				delete(winners, fate.text("op"))
			}
		}
	}
}

func openTransaction(s *stage) {
	founder := s.found(notes)
	founder.write("INSERT INTO notes VALUES (1, 'first')")
	phone := founder.enrol("phone", "member", "*")
	stream := replica.Stream{API: phone.API}
	must(stream.Run(s.ctx, "BEGIN", "UPDATE notes SET body = body || ', edited'"))
	founder.write("UPDATE notes SET body = 'unread'")
	phone.take(founder)
	phone.expect("SELECT body FROM notes", "[[unread]]")
	require(stream.Run(s.ctx, "COMMIT") != nil, "a transaction replaced a write that it had not read")
	stream.Close(s.ctx)

	// One that idles is rolled back for a write that waits.
	idle := replica.Stream{API: phone.API}
	must(idle.Run(s.ctx, "BEGIN", "INSERT INTO notes VALUES (2, 'idle')"))
	phone.write("INSERT INTO notes VALUES (3, 'waited')")
	require(idle.Run(s.ctx, "COMMIT") != nil, "a transaction was committed after another write had gone past it")
	steps := []object{{"stmt": object{"sql": "SELECT body FROM notes ORDER BY id"}}}
	cursor := string(phone.fetch("POST /v3/cursor", object{"batch": object{"steps": steps}}))
	require(strings.Contains(cursor, "unread") && strings.Contains(cursor, "waited") && !strings.Contains(cursor, "idle"), "a cursor gives %s", cursor)
	s.agree(founder, phone)
}

func history(s *stage) {
	founder := s.found(memberRole + "CREATE TABLE beds (id UUID PRIMARY KEY, guest TEXT, nights COUNTER);" + openTo("beds"))
	inserted := founder.write("INSERT INTO beds VALUES ('7f3a-01', 'first', 1)")
	phone := founder.enrol("phone", "member", "*")
	lost := phone.write("UPDATE beds SET guest = 'lost'")
	won := founder.write("UPDATE beds SET guest = 'won'")
	var others []string
	for n := range 7 {
		others = append(others, phone.write(fmt.Sprintf("INSERT INTO beds (id) VALUES ('bed %d')", n)))
	}
	meet(founder, phone)

	writes := founder.call(`GET /v1/history?table=beds&row=["7f3a-01"]`, nil).list("writes")
	require(len(writes) == 3, "the row's history is %v", writes)
	for _, write := range writes {
		for _, set := range write.list("sets") {
			wins := write.text("op") == won || write.text("op") == inserted && set.text("column") == "nights"
			require((set["won"] == true) == wins, "the history says %v of %s", set, write.text("op"))
		}
	}
	var listed []string
	for page := ""; page != "&before=0"; {
		answer := founder.call("GET /v1/log?limit=3&author="+phone.key+page, nil)
		listed = append(listed, column(answer.list("ops"), "op")...)
		page = "&before=" + answer.text("next")
	}
	slices.Reverse(listed)
	require(slices.Equal(listed, append([]string{lost}, others...)), "the log's pages list %d of 8 operations, or in another order", len(listed))
	revocation := founder.revoke(phone, lost)
	for filter, want := range map[string]int{"status=cancelled": 7, "table=beds": 10, `table=beds&row=["7f3a-01"]`: 3} {
		got := len(founder.call("GET /v1/log?"+filter, nil).list("ops"))
		require(got == want, "the log with %s has %d operations, and not %d", filter, got, want)
	}
	explained := founder.call("GET /v1/ops/"+others[0]+"/explain", nil)
	require(explained.text("by") == revocation && strings.Contains(explained.text("chains"), phone.key), "a cancelled write is explained as %v", explained)
	writes = founder.call(`GET /v1/history?table=beds&row=["bed%200"]`, nil).list("writes")
	require(len(writes) == 1 && writes[0].text("status") == "cancelled" && writes[0]["won"] != true, "the history of a cancelled insert is %v", writes)
	op := founder.call("GET /v1/ops/"+others[0], nil)
	require(op.text("author") == phone.key && strings.Contains(op.text("parents"), lost), "an operation is described as %v", op)
}

func csvFiles(s *stage) {
	founder := s.found(notes)
	const call = "POST /v1/import/csv?table=notes"
	file := []byte("id,body\n0,\"two\r\nlines\"\n")
	for n := 1; n < 12_000; n++ {
		file = fmt.Appendf(file, "%d,row\n", n)
	}
	for _, last := range []string{"text,row\n", "5,again\n"} {
		answer, _ := founder.try(call, slices.Concat(file, []byte(last)))
		require(answer == nil || answer.text("result", "failed") == "1", "a file that ends with %q gives %v", last, answer)
		founder.expect("SELECT count(*) FROM notes", "[[0]]")
	}
	require(founder.call(call, file).text("result", "saved") == "12000", "a good file is not saved")
	founder.expect("SELECT length(body) FROM notes WHERE id = 0", "[[10]]")
	s.agree(founder)
}

func sqliteExport(s *stage) {
	founder := s.found(notes + `
		CREATE TABLE audit (note INTEGER, token TEXT DEFAULT (hex(randomblob(4))));
		CREATE INDEX by_body ON notes (body);
		CREATE VIEW long_notes AS SELECT id FROM notes WHERE length(body) > 3;
		CREATE TRIGGER audited AFTER INSERT ON notes BEGIN INSERT INTO audit (note) VALUES (new.id); END;`)
	phone := founder.enrol("phone", "member", "*")
	phone.rejects("INSERT INTO notes VALUES (1, 'the trigger may not write')")
	founder.write("INSERT INTO notes VALUES (1, 'a'), (2, 'longer')")
	s.agree(founder, phone)
	phone.expect("SELECT note FROM audit ORDER BY note", "[[1] [2]]")

	db, err := sqlite3.Open(s.file("export.db", phone.fetch("POST /v1/export/sqlite", nil)))
	must(err)
	defer db.Close()
	for _, sql := range []string{
		"SELECT group_concat(id || body ORDER BY id) FROM notes",
		"SELECT group_concat(rowid || token ORDER BY note) FROM audit",
		"SELECT group_concat(id) FROM long_notes",
		"SELECT group_concat(name ORDER BY name) FROM sqlite_master WHERE type <> 'table'",
	} {
		statement, _, err := db.Prepare(sql)
		must(err)
		statement.Step()
		exported := statement.ColumnText(0)
		must(statement.Close())
		phone.expect(sql, "[["+exported+"]]")
	}
}

func logins(s *stage) {
	founder := s.found(notes)
	reader := *founder.API
	reader.Token = strings.TrimSpace(founder.run("token", "--read-only"))
	anonymous := *founder.API
	anonymous.Token = ""
	code, err := replica.Call[object](s.ctx, &reader, "POST /v1/logins", nil)
	must(err)
	login, err := replica.Call[object](s.ctx, &anonymous, "POST /login", code)
	must(err)
	_, err = anonymous.Fetch(s.ctx, "POST /login", code)
	require(replica.StatusOf(err)/100 == 4, "a code works twice: %v", err)
	reader.Token = login.text("token")
	_, err = reader.Fetch(s.ctx, query, object{"sql": "SELECT 1"})
	must(err)
	for call, request := range map[string]any{
		execute:                           transaction("INSERT INTO notes VALUES (1, 'a')"),
		"POST /v1/grants":                 grantOf(founder, "member"),
		"POST /v1/invites":                object{"role": "member", "scope": "*"},
		"POST /v1/network":                object{"paused": true},
		"POST /v1/peers":                  object{"addr": founder.Listen},
		"POST /v1/schema":                 object{"schema": notes},
		"POST /v1/import":                 founder.export(),
		"POST /v1/import/csv?table=notes": []byte("id,body\n1,a\n"),
	} {
		_, err := reader.Fetch(s.ctx, call, request)
		require(replica.StatusOf(err) == http.StatusForbidden, "with a token that was traded for the read-only one, %s gives %v", call, err)
	}
	console, _ := founder.get("/console/")
	require(strings.Contains(console.Header.Get("Content-Security-Policy"), "frame-ancestors 'none'"), "other sites may frame the console")
	log, err := os.ReadFile(founder.folder.Dir + ".log")
	require(err == nil && !bytes.Contains(log, []byte(founder.API.Token)), "the token is in the log: %v", err)
}

// restingLiveQuery keeps changing the result of a slow query, and reads how much of a core the replica takes.
// A busy machine can only make that less.
func restingLiveQuery(s *stage) {
	const (
		slow    = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) SELECT count(*), (SELECT count(*) FROM notes) FROM n"
		watched = 4 * time.Second
		// This is the promised fifth, with room for the writes, and for a run that the watch cuts in two.
		most = 0.35
	)
	founder := s.found(notes)
	events, err := founder.API.Open(s.ctx, "POST /v1/subscribe", object{"sql": slow})
	must(err)
	defer events.Close()
	go io.Copy(io.Discard, events)
	writeFor := func(d time.Duration) {
		for began := time.Now(); time.Since(began) < d; time.Sleep(40 * time.Millisecond) {
			founder.write("INSERT INTO notes (body) VALUES ('a')")
		}
	}
	used := func() float64 { return founder.API.Metric(s.ctx, "process_cpu_seconds_total") }
	writeFor(time.Second)
	began, before := time.Now(), used()
	writeFor(watched)
	share := (used() - before) / time.Since(began).Seconds()
	require(share > 0 && share < most, "with one live query, the replica takes %.2f of a core", share)
}
