package node

import (
	"testing"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// The judge is offline, and so has not heard of the newcomer's grant.
func TestOnlyAMembersOwnCredentialsVouchForIt(t *testing.T) {
	founder := foundHost(t)
	judge, former := founder.enrol(), founder.enrol()
	old := former.voucher.credentialsFor(judge.key)
	must(founder.Do(founder.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: former.key, KeepAll: true}}))
	judge.eventually("the revocation has come", func() bool { return !judge.voucher.vouch(former.key, old) })
	must(0, judge.Pause())

	newcomer := founder.enrol()
	credentials := newcomer.voucher.credentialsFor(judge.key)
	if !judge.voucher.vouch(newcomer.key, credentials) {
		t.Error("a newcomer's grant does not vouch for it")
	}
	if newcomer.voucher.credentialsFor(former.key) != nil {
		t.Error("a former member's challenge is answered")
	}
	fresh := op.GenerateSigner().Key()
	if judge.voucher.vouch(fresh, credentials) || judge.voucher.vouch(fresh, old) || judge.voucher.vouch(newcomer.key, credentials[:len(credentials)-1]) {
		t.Error("another key's credentials, or broken ones, vouch for a caller")
	}
}
