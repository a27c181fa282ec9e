package api_test

import (
	"net/http/httptest"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestNamedParametersAreBoundByTheirSigns(t *testing.T) {
	t.Parallel()
	handler := api.New(acceptance.Found(t, `CREATE TABLE t (v)`), api.Config{Token: "token"})
	hrana := func(first, second string) string {
		return `{"requests": [{"type": "execute", "stmt": {"sql": "SELECT :n || @n", "named_args": [
			{"name": "` + first + `", "value": {"type": "text", "value": "a"}}, {"name": "` + second + `", "value": {"type": "text", "value": "b"}}]}}]}`
	}
	for _, c := range []struct{ path, body, want string }{
		{"/v1/query", `{"sql": "SELECT :n, @n, $n", "params": {":n": 1, "@n": 2, "n": 3}}`, `[[1,2,3]]`},
		{"/v1/query", `{"sql": "SELECT @n", "params": {":n": 1}}`, `[[1]]`},
		{"/v1/query", `{"sql": "SELECT :n, @n", "params": {":n": 1}}`, `no value was given for the parameter @n`},
		{"/v1/query", `{"sql": "SELECT :name, :beds", "params": {"name": "Gym", "bds": 40}}`, `the parameter :beds`},
		{"/v1/query", "\ufeff" + `{"sql": "SELECT 1"}`, `[[1]]`},
		{"/v2/pipeline", "\ufeff" + hrana(":n", "@n"), `"value":"ab"`},
		{"/v2/pipeline", hrana("n", "n"), `is given two values`},
	} {
		request := httptest.NewRequest("POST", "http://localhost"+c.path, strings.NewReader(c.body))
		request.Header.Set("Authorization", "Bearer token")
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if !strings.Contains(response.Body.String(), c.want) {
			t.Errorf("%s gives %s, want %s", c.body, response.Body, c.want)
		}
	}
}
