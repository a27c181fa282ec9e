package mobile_test

import (
	"errors"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/mobile"
)

func TestAPhoneCallsAProcedure(t *testing.T) {
	t.Parallel()
	laptopDir, phoneDir := t.TempDir(), t.TempDir()
	id := must(mobile.Found(laptopDir, examples.Decisions))
	laptop := must(mobile.Open(laptopDir, &mobile.Options{Listen: "127.0.0.1:0", NoDiscovery: true}))
	must(laptop.Grant(must(mobile.DeviceKey(phoneDir)), "volunteer", "north"))
	phone := must(mobile.Open(phoneDir, &mobile.Options{Database: id, Peers: statusOf(laptop).Addrs[0], NoDiscovery: true}))
	t.Cleanup(func() { must(0, errors.Join(phone.Close(), laptop.Close())) })
	must(0, phone.AwaitReady(60_000))

	const roof = `{"task": "roof"}`
	first := must(laptop.CallProcedure("claim", "north", roof, "", 0))
	if first.State != "pending" {
		t.Fatalf("with no decider, the call is %s", first.State)
	}
	must(laptop.Appoint("north", phone.Key(), laptop.Key(), false))
	if again := must(laptop.CallProcedure("claim", "north", roof, first.ID, 60_000)); *again != (mobile.Answer{ID: first.ID, State: "confirmed"}) {
		t.Errorf("the retry gives %+v", again)
	}
	if late := must(phone.CallProcedure("claim", "north", roof, "late", 60_000)); *late != (mobile.Answer{ID: "late", State: "refused", Reason: "taken"}) {
		t.Errorf("the second claim gives %+v", late)
	}
	if report := must(phone.VerifyDecisions("north")); !strings.Contains(report, `"ok":true,"decisions":2`) {
		t.Error(report)
	}
	if err := second(phone.CallProcedure("claim", "north", `["roof"]`, "", 0)); err == nil || !strings.HasPrefix(err.Error(), "bad_request") {
		t.Errorf("a list of arguments gives %v", err)
	}
}
