package api_test

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

func TestARefusedImportLeavesItsConnectionUsable(t *testing.T) {
	r := apitest.Found(t)
	conn := must(net.Dial("tcp", r.Server.Listener.Addr().String()))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	for _, size := range []int{100 << 10, 200 << 10, 20 << 20, 100} {
		if err := r.Request("POST /v1/import", strings.Repeat("x", size)).Write(conn); err != nil {
			t.Fatal(err)
		}
		answer, err := http.ReadResponse(answers, nil)
		if err != nil || answer.StatusCode != http.StatusBadRequest {
			t.Fatalf("%d bytes: %v, %v", size, answer, err)
		}
		must(io.Copy(io.Discard, answer.Body))
	}
}

func TestAnImportThatHasSavedAPartHasNoErrorStatus(t *testing.T) {
	a := apitest.Found(t)
	a.AddShelter("gym")
	_, file := apitest.Send(a.Request("POST /v1/export", ""))
	b := apitest.NewDevice(t).Start(tidewatch.Options{DB: must(tidewatch.ParseID(a.OK("GET /v1/status", "").At("db"))), Offline: true})
	const endMark = 9 + 34 // A backup has a note of its device's key.
	status, answer := apitest.Send(b.Request("POST /v1/import", string(file[:len(file)-endMark-11])))
	if status != http.StatusOK || !strings.Contains(string(answer), `"imported":1`) || !strings.Contains(string(answer), `"error"`) {
		t.Errorf("the import of a cut file got %d: %s", status, answer)
	}
}
