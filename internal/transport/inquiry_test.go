package transport

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestOnlyAHubIsToldOfContacts(t *testing.T) {
	signers := []*op.Signer{op.GenerateSigner(), op.GenerateSigner(), op.GenerateSigner(), op.GenerateSigner()}
	scopes := map[op.Key]string{signers[0].Key(): "*", signers[1].Key(): "*", signers[2].Key(): "north"}
	var meshes []*Mesh
	for _, signer := range signers {
		m, err := Start(Config{
			Signer: signer, DB: op.ID{1}, Listen: []string{"127.0.0.1:0"},
			Group:   func(k op.Key) (string, bool) { return scopes[k], scopes[k] != "" },
			Inquiry: func(question []byte) ([]byte, error) { return append(question, " and answer"...), nil },
		}, ignorer{})
		if err != nil {
			t.Fatal(err)
		}
		defer m.Close()
		meshes = append(meshes, m)
	}
	at, err := ParseAddr(meshes[0].Addrs()[0])
	if err != nil {
		t.Fatal(err)
	}
	at.Key = signers[0].Key()
	hub := CallableHub{at.Key, []Addr{at}}
	for i, want := range map[int]string{1: "question and answer", 2: "", 3: ""} {
		if answer, err := meshes[i].Inquire(t.Context(), hub, []byte("question"), 100); string(answer) != want || (err == nil) != (want != "") {
			t.Errorf("a device of the scope %q got %q, %v", scopes[signers[i].Key()], answer, err)
		}
	}
	if _, err := meshes[1].Inquire(t.Context(), hub, []byte("question"), 10); err == nil {
		t.Error("an answer that is too long was taken")
	}
}

// ignorer is the Handler of a mesh that makes no links.
type ignorer struct{ Handler }
