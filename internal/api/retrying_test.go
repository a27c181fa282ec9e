package api

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidewatch.example/tidewatch"
)

// The save fails and the replica stops, so the search for an earlier answer fails too.
func TestASaveThatIsInDoubtIsNotReportedAsARefusal(t *testing.T) {
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, `CREATE TABLE t (id TEXT PRIMARY KEY)`); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	if err != nil {
		t.Fatal(err)
	}
	write := retrying(&server{db: db}, func(*http.Request, actionOptions) (any, error) {
		db.Close()
		return nil, &tidewatch.Error{Code: tidewatch.ErrInternal, Message: "the save has failed"}
	})
	if _, err := write(httptest.NewRequest(http.MethodPost, "/", nil), actionOptions{RequestID: "once"}); !errors.Is(err, tidewatch.ErrInternal) {
		t.Errorf("the answer is %v", err)
	}
}
