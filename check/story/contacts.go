package story

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/wire"
)

var contactStories = []Story{
	{"a hub that lies about contacts is named, spoils no other word, and is forgotten once revoked", []int{29, 199}, lyingContacts},
}

const outposts = `
CREATE ROLE hub GRANTED BY founder;
CREATE ROLE member GRANTED BY founder;
CREATE TABLE notes (org TEXT, id INTEGER, PRIMARY KEY (org, id)) PARTITION BY (org);
CREATE POLICY ours ON notes USING (has_role('member', org));`

// freeAddr is an address on loopback that nothing was listening at a moment ago.
func freeAddr() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer listener.Close()
	return listener.Addr().String()
}

func lyingContacts(s *stage) {
	founder := s.found(outposts)
	db, _ := wire.ParseID(s.db)
	liarKey := wire.DeriveKey(s.Seed, "story", "lying hub")
	lying := &device{key: liarKey.ID().String()}
	founder.grant(lying, "hub", "*")
	missing := founder.enrol("missing", "member", "north")
	missing.kill()
	near, far := founder.enrol("near", "member", "north"), founder.enrol("far", "member", "south")
	other, hq := founder.enrol("other hub", "hub", "*"), founder.enrol("hq", "hub", "*")
	addr := freeAddr()
	hub, err := liar.OpenHub(liarKey, db, addr, liar.Swallow)
	must(err)
	defer hub.Close()
	hq.link(founder)
	hq.link(other)
	hq.call("POST /v1/peers", object{"addr": addr})
	for phone, itsHub := range map[*device]*device{near: hq, far: other} {
		phone.link(itsHub)
		phone.awaitStatus("synced", "true")
		phone.kill()
	}
	s.eventually(func() { require(hub.Calls.Load() > 0, "the lying hub is not called") })

	// gather returns what is said to be wrong with the liar's answer. The honest hubs must be heard all the same.
	gather := func(answer []byte) (failure string) {
		hub.AnswerContacts(answer)
		asked := map[string]string{}
		for _, h := range hq.call("POST /v1/contacts/gather", nil).list("hubs") {
			asked[h.text("key")] = h.text("failure")
		}
		require(asked[other.key] == "<nil>" && asked[lying.key] != "", "the hubs that were asked are %v", asked)
		return asked[lying.key]
	}
	word := func(of *device) string {
		return fmt.Sprintf("SELECT coalesce(seen_by, 'itself') FROM tidewatch_contacts WHERE key = '%s' AND last_contact IS NOT NULL", of.key)
	}
	expectHonestWords := func() {
		hq.expect(word(near), "[[itself]]")
		hq.expect(word(far), "[["+other.key+"]]")
		hq.expect(word(missing), "[]")
	}
	claim := func(age uint64, build string) []byte {
		return liar.Contacts(liar.Contact{Key: near.id(), AgeMS: age, Build: build}, liar.Contact{Key: far.id(), AgeMS: age, Build: build + "."})
	}
	whole := claim(0, "v1")
	for name, answer := range map[string][]byte{
		"a count with no contacts":  wire.Buffer{}.Bytes(wire.Buffer{}.Count(131072)),
		"a count that is too large": wire.Buffer{}.Bytes(wire.Buffer{}.Uint(math.MaxUint64)),
		"a frame of a terabyte":     wire.Buffer{}.Uint(1 << 40),
		"a build that is too long":  claim(0, strings.Repeat("v", 81)),
		"half an answer":            whole[:len(whole)/2],
	} {
		require(gather(answer) != "<nil>", "%s counts as an answer", name)
		must(wrap(name, attempt(expectHonestWords)))
	}
	for _, age := range []uint64{3_600_000, math.MaxInt64/1_000_000 + 1, 1 << 62, math.MaxInt64, 1 << 63, math.MaxUint64 - 3_600_000, math.MaxUint64} {
		gather(claim(age, "v1"))
		must(wrap(fmt.Sprint("the age ", age), attempt(expectHonestWords)))
	}

	time.Sleep(6 * time.Second) // An honest contact may be dated 5 s late.
	const escape = "\x1b[2J"
	stranger := wire.DeriveKey(s.Seed, "story", "stranger")
	lies := []liar.Contact{{Key: stranger.ID(), Build: "v0"}}
	for n, d := range []*device{near, far, missing} {
		lies = append(lies, liar.Contact{Key: d.id(), Build: fmt.Sprint("v", n+1)})
	}
	require(gather(liar.Contacts(lies...)) == "<nil>", "a well-formed lie is not taken")
	hq.expect(word(missing), "[["+lying.key+"]]")
	hq.expect(word(&device{key: stranger.ID().String()}), "[]")
	gather(liar.Contacts(liar.Contact{Key: missing.id(), Build: escape}))
	require(!strings.Contains(hq.run("devices", "--contacts"), escape), "a hub can write to the owner's terminal")
	other.link(hq)
	other.call("POST /v1/contacts/gather", nil)
	other.expect(word(missing), "[]")

	hq.stop()
	hq.start("--peer", founder.Listen, "--peer", other.Listen, "--peer", addr)
	hq.call(query, object{"sql": "SELECT 1", "after": founder.revoke(lying, "")})
	hq.expect(word(missing), "[]")
	hq.expect(word(near), "[[itself]]")
	hq.call("POST /v1/contacts/gather", nil)
	expectHonestWords()

	target := liar.Target{Listen: hq.Listen, Key: hq.id()}
	for name, mayAsk := range map[string]bool{"other hub": true, "missing": false, "lying hub": false, "stranger": false} {
		answer, err := liar.AskContacts(s.ctx, wire.DeriveKey(s.Seed, "story", name), db, target)
		key := near.id()
		require(bytes.Contains(answer, key[:]) == mayAsk, "%s asks for the contacts, and gets %d bytes and %v", name, len(answer), err)
	}
}
