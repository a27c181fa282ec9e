package api

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
)

// A request may carry a challenge in the first of these headers. Its answer then has the proof in the second.
const (
	ChallengeHeader = "Tidewatch-Challenge"
	ProofHeader     = "Tidewatch-Proof"
)

// RunHeader has the name of the run, in the answer to a call whose token does not work.
const RunHeader = "Tidewatch-Run"

// A Run holds the credentials that last only as long as one server. Once that has stopped, any
// user of the machine may listen on its port. So a client that finds the address in the
// replica's folder has the listener prove itself, and never sends it the token that lasts.
type Run struct {
	// Token allows every call.
	Token string
	// Secret is never sent. The server shows that it knows it by [Run.Proof].
	Secret string
}

// NewRun makes random credentials.
func NewRun() Run { return Run{Token: rand.Text(), Secret: rand.Text()} }

// Proof answers a challenge.
func (r Run) Proof(challenge string) string { return macOf(r.Secret, challenge) }

// name is public, but cannot be foreseen.
func (r Run) name() string { return macOf(r.Token, "tidewatch run") }

func macOf(key, text string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil))
}

// applyRun answers a request's challenge, and puts the lasting token in place of this run's.
func (s *server) applyRun(w http.ResponseWriter, r *http.Request) {
	if s.Run == (Run{}) {
		return
	}
	if challenge := r.Header.Get(ChallengeHeader); challenge != "" {
		w.Header().Set(ProofHeader, s.Run.Proof(challenge))
	}
	switch {
	case bears(r, s.Run.Token):
		r.Header.Set("Authorization", "Bearer "+s.Token)
	case bears(r, s.readOnlyRunToken):
		r.Header.Set("Authorization", "Bearer "+s.readOnlyToken)
	}
}
