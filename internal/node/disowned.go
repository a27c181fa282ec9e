package node

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// This file tells a device's owner that a peer takes it for revoked, though its own log does not.

func describeDisowning(d *engine.Disowning) string {
	return fmt.Sprintf("is refused by the member %s, which says %.300q. Its own log does not show that, but if it is true, "+
		"its writes are cancelled everywhere else. Ask a superior whether it is still a member", d.By.Short(), d.Reason)
}

// withDisowning adds the alert to a report, if a disowning stands.
func withDisowning(report alert.Report, e *engine.Engine, own op.Key) alert.Report {
	if d := e.Disowned(); d != nil {
		report.Alerts = slices.Concat([]apitype.Alert{{Kind: alert.Disowned, Key: own, Message: describeDisowning(d)}}, report.Alerts)
	}
	return report
}

// warnIfDisowned adds the warning to the result of a write, if a disowning stands.
func warnIfDisowned(result replica.Result, e *engine.Engine) replica.Result {
	if result.Op == nil { // A closed node has no engine.
		return result
	}
	if d := e.Disowned(); d != nil {
		result.Warning = joinWarnings(result.Warning, "this device "+describeDisowning(d))
	}
	return result
}
