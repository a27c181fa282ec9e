package node

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport"
)

func TestAMemberOnAnOlderBuildIsListedAsInTouch(t *testing.T) {
	t.Parallel()
	hub, phone := newDatabase(t), op.GenerateSigner()
	must(hub.Do(hub.ctx(), replica.Action{Grants: []apitype.Grant{{Key: phone.Key(), Role: "clerk", Scope: "*"}}}))
	status := must(hub.Status())
	greeter := &followFlooder{wire.Frame(&wire.Hello{Version: wire.Version - 1, Rules: limit.Rules}), func() {}}
	mesh := must(transport.Start(transport.Config{Signer: phone, DB: status.DB, Peers: status.Addrs}, greeter))
	defer mesh.Close()

	const sql = `SELECT last_contact > (unixepoch() - 600) * 1000, build, behind, unsent FROM tidewatch_contacts WHERE key = ?`
	hub.eventually("the contact is listed, with no claim that nothing is unsent", func() bool {
		rows, err := hub.Query(hub.ctx(), Query{Statement: sandbox.Statement{SQL: sql, Params: []op.Value{op.Text(phone.Key().String())}}})
		return err == nil && fmt.Sprint(rows.Rows) == `[[1 "too old to sync" NULL NULL]]`
	})
}
