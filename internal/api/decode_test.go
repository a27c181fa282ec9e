package api

import (
	"net/http/httptest"
	"strings"
	"testing"
)

func TestAValueOfTheWrongTypeIsDescribedInJSONsTerms(t *testing.T) {
	for _, c := range []struct {
		into       any
		body, want string
	}{
		{new(inviteRequest), `"borrower"`, `the request has a JSON string where an object belongs`},
		{new(inviteRequest), `{"role": 1}`, `"role" has a JSON number where a string belongs`},
		{new(inviteRequest), `{"seconds": "60"}`, `"seconds" has a JSON string where a`},
		{new(inviteRequest), `{"uses": 1.5}`, `"uses" has a JSON number 1.5 where a whole number`},
		{new(executeRequest), `{"statements": ["SELECT 1"]}`, `"statements" has a JSON string where an object belongs`},
		{new(executeRequest), `{"statements": [{"params": "x"}]}`, `"params" has a JSON string where an array belongs`},
		{new(executeRequest), `{"stale": 1}`, `"stale" has a JSON number where true or false belongs`},
	} {
		request := httptest.NewRequest("POST", "/", strings.NewReader(c.body))
		err := decode(httptest.NewRecorder(), request, c.into)
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s gave %v, want %s", c.body, err, c.want)
		}
	}
}
