package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/cli/client"
)

func TestKeepingAllBecomesATimeOnlyIfThatChangesNothing(t *testing.T) {
	for _, c := range []struct {
		status   int
		answer   string
		isPinned bool
	}{
		{http.StatusOK, `{"revived": 0}`, true},
		{http.StatusOK, `{"revived": 4}`, false},
		{http.StatusOK, `{"cancelled": 3}`, false},
		{http.StatusInternalServerError, `{}`, false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(c.status)
			io.WriteString(w, c.answer)
		}))
		api := client.New(server.Listener.Addr().String(), "token")
		r := request{method: http.MethodPost, path: revocationsPath, body: client.Object{"key": "thief"}}
		r.pinCut(t.Context(), api, time.Now(), dryRun{})
		if _, isPinned := r.body["since"]; isPinned != c.isPinned {
			t.Errorf("after the dry run answers %d %s, the request is %v", c.status, c.answer, r.body)
		}
		api.Close()
		server.Close()
	}
}
