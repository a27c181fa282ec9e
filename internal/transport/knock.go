package transport

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"slices"
	"strings"
	"sync"

	"github.com/libp2p/go-libp2p/core/protocol"
)

// Until the handshake is over, nothing but its address would tell a member from a stranger who never
// finishes one. So a caller's first packet proves that it has read the database. That knock is
// the name of a protocol, proposed ahead of Noise, which every listener declines.

const (
	knockPrefix = "/tidewatch/knock/1/"
	// rememberedKnocks is how many knocks cannot be used again. They travel in the clear.
	rememberedKnocks = 4096
)

type knockNonce [16]byte

func knockWith(secret []byte, nonce knockNonce) protocol.ID {
	sum := sha256.Sum256(slices.Concat([]byte("tidewatch knock\x00"), secret, nonce[:]))
	return protocol.ID(knockPrefix + hex.EncodeToString(nonce[:]) + hex.EncodeToString(sum[:16]))
}

// knock makes a fresh one, or returns "" if this device does not hold the database.
func (e *endpoint) knock() protocol.ID {
	secret := e.secret()
	if secret == nil {
		return ""
	}
	var nonce knockNonce
	rand.Read(nonce[:])
	return knockWith(secret, nonce)
}

// knocks remembers the latest good knocks. The zero value is empty.
type knocks struct {
	mu    sync.Mutex
	order []knockNonce // oldest first
	heard map[knockNonce]bool
}

// check reports whether a proposal is a good knock that has not been heard before.
func (k *knocks) check(secret []byte, proposal protocol.ID) bool {
	var nonce knockNonce
	decoded, err := hex.DecodeString(strings.TrimPrefix(string(proposal), knockPrefix))
	copy(nonce[:], decoded)
	if err != nil || secret == nil || subtle.ConstantTimeCompare([]byte(proposal), []byte(knockWith(secret, nonce))) != 1 {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.heard[nonce] {
		return false
	}
	if k.heard == nil {
		k.heard = map[knockNonce]bool{}
	}
	k.heard[nonce] = true
	k.order = append(k.order, nonce)
	if len(k.order) > rememberedKnocks {
		delete(k.heard, k.order[0])
		k.order = k.order[1:]
	}
	return true
}
