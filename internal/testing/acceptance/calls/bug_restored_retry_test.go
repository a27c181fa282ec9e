package calls_test

import (
	"reflect"
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugARetryAfterARestoreGetsItsFirstResults(t *testing.T) {
	knownbug.Expect(t, "restored-retry-has-no-results")
	hub, device, restore := ADeviceWithABackup(t)
	request := Request("insert", `INSERT INTO t (id) VALUES (hex(randomblob(8))) RETURNING id`)
	first := must(device.Write(t.Context(), request))
	Carry(t, device, hub)
	if retry := must(restore().Write(t.Context(), request)); !reflect.DeepEqual(retry.Results, first.Results) {
		t.Errorf("the results were %v, and the retry's are %v", first.Results, retry.Results)
	}
}
