//go:build unix

package released_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	stored "tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/testing/released"
)

// A folder under earlier rules gains one operation when it is first opened: the standard raise. This file says how that changes the recorded answers.

// expectRaise edits the answers that were recorded of a device. It returns the state hash that the device had alone, which the raise changes.
func expectRaise(d *released.Device) (oldHash string) {
	var db op.ID
	isCurrent := false
	for _, c := range d.Alone {
		var status struct {
			DB    op.ID
			Hash  string `json:"state_hash"`
			Rules uint64
		}
		if c.Path != "/v1/status" || json.Unmarshal(c.Answer, &status) != nil {
			continue
		}
		if status.Hash != "" {
			db, oldHash = status.DB, status.Hash
		}
		isCurrent = isCurrent || status.Rules == limit.Rules
	}
	if isCurrent {
		return oldHash
	}
	raise := must(schema.StandardRaise(db, limit.Rules)).Op().ID.String()
	editAnswers(d.Alone, "/v1/log", func(page map[string]any) {
		page["ops"] = slices.Insert(page["ops"].([]any), 0, any(map[string]any{"op": raise, "summary": fmt.Sprint("raise the rules to ", limit.Rules), "status": "live"}))
	})
	editAnswers(d.Alone, "/v1/status", func(status map[string]any) {
		if position, isRecorded := status["position"].(json.Number); isRecorded {
			status["position"], status["heads"], status["rules"] = must(position.Int64())+1, append(status["heads"].([]any), raise), limit.Rules
		}
	})
	forgetHashes(d.Alone)
	forgetHashes(d.Reunited)
	return oldHash
}

func forgetHashes(calls []released.Call) {
	editAnswers(calls, "/v1/status", func(status map[string]any) { delete(status, "state_hash") })
}

func editAnswers(calls []released.Call, path string, edit func(answer map[string]any)) {
	for i, c := range calls {
		if answer := decode(c.Answer).(map[string]any); strings.HasPrefix(c.Path, path) && answer["error"] == nil {
			edit(answer)
			calls[i].Answer = must(json.Marshal(answer))
		}
	}
}

// withRaisedHash gives a device that must also have the state hash of an undisturbed upgrade, whose every answer is checked first.
func (f *fixture) withRaisedHash(t *testing.T, d released.Device, paths ...string) released.Device {
	r := checkAlone(t, d, stampAsOriginal(f.folders[d.Name].unpack(t)))
	defer r.Close()
	hash := must(json.Marshal(map[string]any{"state_hash": must(r.Status()).StateHash}))
	d.Alone = append(callsTo(d.Alone, paths...), released.Call{Method: "GET", Path: "/v1/status", Answer: hash})
	return d
}

func TestAFolderHasItsOldHashUntilItIsRaised(t *testing.T) {
	forEachDevice(t, func(t *testing.T, f *fixture, d released.Device) {
		medium := f.folders[d.Name].inMemory()
		r, shown, err := stored.Open(medium, must(stored.ReadKey(medium)), stored.Options{Follower: true, Follow: d.Follow})
		defer must(r, err).Close()
		defer shown.Release()
		if got := shown.Hash().String(); got != f.oldHashes[d.Name] {
			t.Errorf("the state hash is %s, and was %s", got, f.oldHashes[d.Name])
		}
	})
}
