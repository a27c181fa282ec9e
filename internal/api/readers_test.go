package api_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

const notesSchema = `CREATE ROLE medic GRANTED BY founder; CREATE ROLE member GRANTED BY founder;
	CREATE TABLE t (org TEXT, id TEXT, note ERASABLE TEXT FOR medic, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY p ON t USING (has_role('medic', org) OR has_role('member', org));`

func foundNotes(t *testing.T) *apitest.Replica {
	t.Parallel()
	hq := apitest.NewDevice(t)
	must(tidewatch.Init(hq.Dir, notesSchema))
	return hq.Start(tidewatch.Options{Offline: true})
}

// enrolByFile starts a device that has only what a file from hq has brought.
func enrolByFile(t *testing.T, hq *apitest.Replica, role, scope string) *apitest.Replica {
	d := apitest.NewDevice(t)
	hq.OK("POST /v1/grants", `{"key": %q, "role": %q, "scope": %q}`, d.Key, role, scope)
	carry(hq, d.Start(tidewatch.Options{Offline: true}), "")
	return d
}

// carry imports a file that is made for its reader, and returns the export's headers.
func carry(from, to *apitest.Replica, query string) http.Header {
	_, holdings := apitest.Send(to.Request("GET /v1/holdings", ""))
	answer := must(http.DefaultClient.Do(from.Request("POST /v1/export?for="+to.Key+query, string(holdings))))
	defer answer.Body.Close()
	to.OK("POST /v1/import", "%s", must(io.ReadAll(answer.Body)))
	return answer.Header
}

func writeNote(r *apitest.Replica, note string) (handle string) {
	handle = r.OK("POST /v1/values?group=north&role=medic", "%s", note).At("handle")
	r.Exec("INSERT INTO t VALUES ('north', 'a', '" + handle + "')")
	return handle
}

// fetchWith makes a call with a token. It reads a live query as far as its first rows.
func fetchWith(r *apitest.Replica, token, call, body string) (status int, text string) {
	request := r.Request(call, body)
	request.Header.Set("Authorization", "Bearer "+token)
	ctx, cancel := context.WithTimeout(request.Context(), apitest.Patience)
	defer cancel()
	answer := must(http.DefaultClient.Do(request.WithContext(ctx)))
	defer answer.Body.Close()
	var all bytes.Buffer
	for err := error(nil); err == nil && !(strings.Contains(call, "subscribe") && strings.HasSuffix(all.String(), "\n\n")); {
		_, err = io.CopyN(&all, answer.Body, 1)
	}
	return answer.StatusCode, all.String()
}

func TestTheReadOnlyTokenGetsNoConfidentialValue(t *testing.T) {
	medic := enrolByFile(t, foundNotes(t), "medic", "north")
	handle := writeNote(medic, "insulin")
	const query = `{"sql": "SELECT contents(note) FROM t"}`
	for _, c := range [][2]string{
		{"POST /v1/query", query},
		{"POST /v1/query", `{"sql": "SELECT contents(note) FROM t", "at": "` + medic.Exec("UPDATE t SET id = 'b'") + `"}`},
		{"POST /v1/subscribe", query},
		{"POST /v2/pipeline", `{"requests": [{"type": "execute", "stmt": ` + query + `}]}`},
		{"POST /v3/cursor", `{"batch": {"steps": [{"stmt": ` + query + `}]}}`},
		{"GET /v1/values/" + handle, ""},
		{"POST /v1/export?confidential=true", ""},
		{"POST /v1/export?confidential=true&for=" + medic.Key, ""},
	} {
		if status, text := fetchWith(medic, apitest.Token, c[0], c[1]); !strings.Contains(text, "insulin") {
			t.Errorf("%s gives the owner %d %.200q", c[0], status, text)
		}
		status, text := fetchWith(medic, api.ReadOnlyToken(apitest.Token), c[0], c[1])
		if strings.Contains(text, "insulin") || status != http.StatusOK && status != http.StatusForbidden {
			t.Errorf("%s gives the read-only token %d %.200q", c[0], status, text)
		}
	}
}

func TestTheReadOnlyTokenExportsNoGroupThatTheDeviceDoesNotShow(t *testing.T) {
	hq := foundNotes(t)
	enrolByFile(t, hq, "member", "north")
	desk := enrolByFile(t, hq, "member", "south")
	readOnly := api.ReadOnlyToken(apitest.Token)
	if status, text := fetchWith(desk, readOnly, "POST /v1/export", ""); status != http.StatusOK {
		t.Fatalf("a backup of what the desk shows gives %d %s", status, text)
	}
	hq.Exec("INSERT INTO t VALUES ('north', 'only-for-the-north', NULL)")
	_, all := apitest.Send(hq.Request("POST /v1/export", ""))
	desk.OK("POST /v1/import", "%s", all)
	if _, text := fetchWith(desk, apitest.Token, "POST /v1/export", ""); !strings.Contains(text, "only-for-the-north") {
		t.Fatal("the desk does not hold the north")
	}
	for _, call := range []string{"POST /v1/export", "POST /v1/export?for=anyone", "POST /v1/export?for=" + hq.Key} {
		if status, _ := fetchWith(desk, readOnly, call, ""); status != http.StatusForbidden {
			t.Errorf("%s gives the read-only token %d", call, status)
		}
	}
}

func TestNoHoldingsGetMoreThanTheDeviceThatTheOwnerNames(t *testing.T) {
	hq := foundNotes(t)
	vera, sam := enrolByFile(t, hq, "member", "north"), enrolByFile(t, hq, "member", "south")
	hq.Exec("INSERT INTO t VALUES ('north', 'only-for-the-north', NULL)")
	_, honest := apitest.Send(sam.Request("GET /v1/holdings", ""))
	_, stolen := apitest.Send(vera.Request("GET /v1/holdings", ""))
	for name, holdings := range map[string]string{
		"honest":             string(honest),
		"another's":          string(stolen),
		"with another's key": strings.ReplaceAll(string(honest), sam.Key, vera.Key),
		"with no key":        strings.ReplaceAll(string(honest), `"key":"`+sam.Key+`"`, `"key":null`),
		"with only a key":    `{"key": "` + vera.Key + `"}`,
	} {
		hq.Refused("400 bad_request", "POST /v1/export", "%s", holdings)
		status, file := fetchWith(hq, apitest.Token, "POST /v1/export?for="+sam.Key, holdings)
		if strings.Contains(file, "only-for-the-north") || (status == http.StatusOK) != (name == "honest" || name == "with no key") {
			t.Errorf("holdings that are %s get %d %.200q", name, status, file)
		}
	}
	carry(hq, vera, "")
	vera.WantRows(`[["only-for-the-north"]]`, "SELECT id FROM t")
}

func TestAnExportCountsTheConfidentialValuesThatItWithholds(t *testing.T) {
	hq := foundNotes(t)
	volunteer := enrolByFile(t, hq, "member", "north")
	medic := enrolByFile(t, hq, "medic", "north")
	writeNote(volunteer, "insulin")
	for _, want := range [][2]string{{"1", "[[null]]"}, {"0", `[["insulin"]]`}} {
		if withheld := carry(volunteer, medic, "&confidential=true").Get(api.WithheldHeader); withheld != want[0] {
			t.Errorf("the export says that it withholds %q values, want %s", withheld, want[0])
		}
		medic.WantRows(want[1], "SELECT contents(note) FROM t")
		carry(medic, volunteer, "")
	}
}

func TestNoExportIsSentOverAProtocolThatCannotSayWhereItEnds(t *testing.T) {
	handler := api.New(foundNotes(t).DB, api.Config{Token: apitest.Token})
	for _, path := range []string{"/v1/export", "/v1/export/sqlite"} {
		for minor, want := range []int{http.StatusBadRequest, http.StatusOK} {
			request, answer := httptest.NewRequest("POST", "http://localhost"+path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+apitest.Token)
			request.ProtoMinor = minor
			if handler.ServeHTTP(answer, request); answer.Code != want {
				t.Errorf("%s over HTTP/1.%d gives %d", path, minor, answer.Code)
			}
		}
	}
}

func TestAFileThatAddsToABackupTreatsConfidentialValuesAsABackupDoes(t *testing.T) {
	volunteer := enrolByFile(t, foundNotes(t), "member", "north")
	_, holdings := apitest.Send(volunteer.Request("GET /v1/holdings", ""))
	writeNote(volunteer, "insulin")
	volunteer.Refused("403 forbidden", "POST /v1/export?for=anyone", "%s", holdings)
	if status, file := fetchWith(volunteer, apitest.Token, "POST /v1/export?for=anyone&confidential=true", string(holdings)); !strings.Contains(file, "insulin") {
		t.Errorf("the export gives %d %.200q", status, file)
	}
}
