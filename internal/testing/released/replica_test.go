//go:build unix

package released_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ports"
	"tidewatch.example/tidewatch/internal/testing/released"
)

const token = "token"

// A replica is a folder that the present build has opened.
type replica struct {
	*tidewatch.DB
	t    *testing.T
	name string
	api  http.Handler
}

// open starts a folder. The addresses that the folder remembers are not this test's, so it dials none of them.
func open(t *testing.T, name, dir string, o tidewatch.Options) *replica {
	t.Helper()
	o.NoDiscovery, o.NoDialling = true, true
	o.Listen, o.AnyPort = ports.Listen(), true
	db, err := tidewatch.Open(dir, o)
	if err != nil {
		t.Fatalf("opening %s: %v", name, err)
	}
	t.Cleanup(func() { db.Close() })
	return &replica{db, t, name, api.New(db, api.Config{Token: token})}
}

// differences repeats calls, and says how each answer differs from the recorded one.
func (r *replica) differences(calls []released.Call) (found []string) {
	for _, call := range calls {
		if difference := r.repeat(call); difference != "" {
			found = append(found, fmt.Sprintf("%s: %s %s %s: answer%.1500s", r.name, call.Method, call.Path, call.Body, difference))
		}
	}
	return found
}

// repeat makes one call. An answer goes without names if looking them up is slow, so a read that was so slow and lacks a name is made again.
func (r *replica) repeat(call released.Call) (difference string) {
	for range 5 {
		request := httptest.NewRequest(call.Method, "http://localhost"+call.Path, bytes.NewReader(call.Body))
		request.Header.Set("Authorization", "Bearer "+token)
		response, began := httptest.NewRecorder(), time.Now()
		r.api.ServeHTTP(response, request)
		difference = differenceOf(decode(response.Body.Bytes()), decode(call.Answer))
		if call.Method != http.MethodGet || time.Since(began) < limit.NamesTime || !strings.Contains(difference, "name is <nil>") {
			break
		}
	}
	return difference
}

func (r *replica) checkAnswers(calls []released.Call) {
	r.t.Helper()
	if len(calls) == 0 {
		r.t.Errorf("nothing is recorded for %s", r.name)
	}
	for _, difference := range r.differences(calls) {
		r.t.Error(difference)
	}
}

// awaitAnswers waits for the recorded answers, which come once the replica has synced.
func (r *replica) awaitAnswers(calls []released.Call) {
	r.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if r.CatchingUp() == nil && len(r.differences(calls)) == 0 {
			return
		}
	}
	r.t.Fatalf("%s has not caught up: %v\n%s", r.name, r.CatchingUp(), strings.Join(r.differences(calls), "\n"))
}

// awaitHashesOf waits until each partition that the replica follows has the state hash that it has at a hub.
func (r *replica) awaitHashesOf(hub *replica) {
	r.t.Helper()
	acceptance.Eventually(r.t, r.name+" has the hub's hashes", func() bool {
		own, hubs := must(r.Status()), must(hub.Status())
		differs := func(p tidewatch.Partition) bool {
			return !slices.ContainsFunc(hubs.Partitions, func(q tidewatch.Partition) bool { return q.StateHash == p.StateHash })
		}
		return own.StateHash == hubs.StateHash || len(own.Partitions) > 0 && !slices.ContainsFunc(own.Partitions, differs)
	})
}

func (r *replica) checkVerifies() {
	r.t.Helper()
	if report, err := r.Verify(r.t.Context(), nil); err != nil || !report.OK {
		r.t.Errorf("verifying %s: %v, %+v", r.name, err, report)
	}
}

func (r *replica) addr() string { return must(r.Status()).Addrs[0] }

// decode keeps numbers as they are spelt, so that 1 differs from 1.0.
func decode(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	must(0, decoder.Decode(&value))
	return value
}

// differenceOf gives the path to the first difference, or "". An object may have fields that were not recorded.
func differenceOf(got, want any) string {
	switch want := want.(type) {
	case map[string]any:
		object, isObject := got.(map[string]any)
		if isNewError := object["error"] != nil && want["error"] == nil; !isObject || isNewError {
			break
		}
		for field, value := range want {
			if difference := differenceOf(object[field], value); difference != "" {
				return "." + field + difference
			}
		}
		return ""
	case []any:
		list, isList := got.([]any)
		if !isList || len(list) != len(want) {
			break
		}
		for i := range want {
			if difference := differenceOf(list[i], want[i]); difference != "" {
				return fmt.Sprintf("[%d]%s", i, difference)
			}
		}
		return ""
	default:
		text, isText := got.(string)
		if got == want || isText && schema.WithoutBase(text) == want { // The first two releases printed a schema without its base.
			return ""
		}
	}
	return fmt.Sprintf(" is %v, and was %v", got, want)
}

// callsTo picks the calls whose paths begin with any of the prefixes.
func callsTo(calls []released.Call, prefixes ...string) (picked []released.Call) {
	for _, call := range calls {
		for _, prefix := range prefixes {
			if strings.HasPrefix(call.Path, prefix) {
				picked = append(picked, call)
			}
		}
	}
	return picked
}
