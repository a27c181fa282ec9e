package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

// A handOverRequest names keepers by their keys, or by prefixes of those.
type handOverRequest struct {
	// The devices that are trusted to keep values, besides a founder who can act alone.
	To []prefix `json:"to" jsonschema:"maxItems=32"`
	// Give the values up without asking anybody.
	//
	// tidewatch.HandOver says what this gains, why it is off and when to turn it on. See journal/the-holder-decides.md.
	AbandonValues bool `json:"abandon_values"`
}

func (s *server) handOverOf(in handOverRequest) (tidewatch.HandOver, error) {
	h := tidewatch.HandOver{AbandonValues: in.AbandonValues}
	for _, keeper := range in.To {
		key, err := s.findKey(keeper)
		if err != nil {
			return h, err
		}
		h.To = append(h.To, key)
	}
	return h, nil
}

func (s *server) releaseValues(r *http.Request, in handOverRequest) (any, error) {
	h, err := s.handOverOf(in)
	if err != nil {
		return nil, err
	}
	return s.db.ReleaseValues(r.Context(), h)
}

func (s *server) dropGroup(r *http.Request) (any, error) {
	abandons, err := flag(r, "abandon_values")
	if err != nil {
		return nil, err
	}
	h, err := s.handOverOf(handOverRequest{prefixesOf(r.URL.Query()["to"]), abandons})
	if err != nil {
		return nil, err
	}
	return s.db.DropGroupTo(r.Context(), r.PathValue("group"), h)
}

type wipeRequest struct {
	handOverRequest
	// Go ahead although the device may have writes that no trusted keeper has.
	//
	// tidewatch.Wipe says what this gains, why it is off and when to turn it on. See journal/the-holder-decides.md.
	AbandonWrites bool `json:"abandon_writes"`
	// Go ahead although the device's key is a founder's, or may be.
	//
	// tidewatch.Wipe says what this gains, why it is off and when to turn it on. See journal/what-a-wipe-lists.md.
	AbandonKey bool `json:"abandon_key"`
}

func (s *server) wipe(r *http.Request, in wipeRequest) (any, error) {
	h, err := s.handOverOf(in.handOverRequest)
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.db.Wipe(r.Context(), tidewatch.Wipe{HandOver: h, AbandonWrites: in.AbandonWrites, AbandonKey: in.AbandonKey})
}

type askRequest struct {
	Key prefix `json:"key" jsonschema:"required"`
	// The devices that are trusted to keep values, besides a founder who can act alone.
	To []prefix `json:"to" jsonschema:"maxItems=32"`
}

func (s *server) askToHandOver(r *http.Request, in askRequest) (any, error) {
	key, err := s.findKey(in.Key)
	if err != nil {
		return nil, err
	}
	h, err := s.handOverOf(handOverRequest{To: in.To})
	if err != nil {
		return nil, err
	}
	return s.db.AskToHandOver(r.Context(), key, h.To...)
}
