package client_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/cli/client"
	"tidewatch.example/tidewatch/internal/testing/apitest"
)

func TestTextThatWouldBeChangedIsNotSent(t *testing.T) {
	c := client.New(apitest.Found(t).Server.Listener.Addr().String(), apitest.Token)
	defer c.Close()
	for sql, want := range map[string]error{"SELECT 'M\xfcller'": tidewatch.ErrBadRequest, "SELECT '\ufffd \\ufffd'": nil} {
		if _, err := client.Post[tidewatch.Rows](t.Context(), c, "/v1/query", client.Object{"sql": sql}); !errors.Is(err, want) {
			t.Errorf("%q: %v, want %v", sql, err, want)
		}
	}
}
