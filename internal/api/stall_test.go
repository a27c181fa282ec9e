package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/apitest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

func TestStalledClientsHoldLittleAndAreGivenUp(t *testing.T) {
	long.Test(t)
	a := apitest.Found(t)
	dial := func() net.Conn {
		conn := must(net.Dial("tcp", a.Server.Listener.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(4 * limit.ClientStall))
		return conn
	}
	var uploads []*bufio.Reader
	for range 9 {
		conn := dial()
		fmt.Fprintf(conn, "POST /v1/values HTTP/1.1\r\nHost: localhost\r\nAuthorization: %s\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nphoto\r\n",
			a.Request("GET /", "").Header.Get("Authorization"))
		answers := bufio.NewReader(conn)
		if answer := must(http.ReadResponse(answers, nil)); answer.StatusCode != http.StatusContinue {
			t.Fatalf("beside %d stalled uploads, another gets %s", len(uploads), answer.Status)
		}
		uploads = append(uploads, answers)
	}
	reader := dial()
	must(0, a.Request("POST /v1/query", `{"sql": "SELECT hex(zeroblob(4000000)) FROM (VALUES (1), (2), (3), (4), (5), (6))"}`).Write(reader))
	unread := must(http.ReadResponse(bufio.NewReader(reader), nil))

	for _, answers := range uploads {
		if answer, err := http.ReadResponse(answers, nil); err != nil || answer.StatusCode != http.StatusBadRequest {
			t.Fatalf("a stalled upload ends with %v, %v", answer, err)
		}
	}
	// A write fails once the server has closed the connection.
	apitest.Eventually(t, "the client that does not read is given up", func() bool {
		_, err := reader.Write([]byte("\n"))
		return err != nil
	})
	if _, err := io.Copy(io.Discard, unread.Body); err == nil {
		t.Errorf("the whole answer was sent, with %s", unread.Status)
	}
}
