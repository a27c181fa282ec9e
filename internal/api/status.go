package api

import "net/http"

func (s *server) status(*http.Request) (any, error) { return s.db.Status() }

func (s *server) readyz(w http.ResponseWriter, _ *http.Request) error {
	err := s.db.CatchingUp()
	if err == nil {
		writeJSON(w, http.StatusOK, map[string]bool{"ready": true})
	}
	return err
}

// A networkRequest changes only what it mentions.
//
// tidewatch.DB.Pause, SetMetered and SetBatteryLow say what these gain, why they are off and when to turn them on. See journal/apps.md.
type networkRequest struct {
	// Close every link, as an app should on going into the background.
	Paused *bool `json:"paused"`
	// Leave relaying to the peers, since the link is paid for by the byte.
	Metered *bool `json:"metered"`
	// Leave relaying to the peers, since the battery is low.
	BatteryLow *bool `json:"battery_low"`
}

func (s *server) setNetwork(_ *http.Request, in networkRequest) (any, error) {
	if in == (networkRequest{}) {
		return nil, badRequest(`give "paused", "metered" or "battery_low", as true or false`)
	}
	if in.Metered != nil {
		if err := s.db.SetMetered(*in.Metered); err != nil {
			return nil, err
		}
	}
	if in.BatteryLow != nil {
		if err := s.db.SetBatteryLow(*in.BatteryLow); err != nil {
			return nil, err
		}
	}
	switch {
	case in.Paused == nil:
		return struct{}{}, nil
	case *in.Paused:
		return struct{}{}, s.db.Pause()
	}
	return struct{}{}, s.db.Resume()
}

type syncRequest struct {
	// That of the last answer. Leave it out to begin.
	Since uint64 `json:"since"`
	// Addresses that have been added, and must be among the peers.
	Peers []string `json:"peers"`
}

func (s *server) checkSync(r *http.Request, in syncRequest) (any, error) {
	return s.db.CheckSync(r.Context(), in.Since, in.Peers...)
}

type peerRequest struct {
	// HOST:PORT, KEY@HOST:PORT or a multiaddr.
	Addr string `json:"addr" jsonschema:"required"`
}

func (s *server) addPeer(_ *http.Request, in peerRequest) (any, error) {
	return struct{}{}, s.db.AddPeer(in.Addr)
}

func (s *server) dropPeer(r *http.Request) (any, error) {
	key, err := s.db.FindKey(r.PathValue("key"))
	if err != nil {
		return nil, err
	}
	return struct{}{}, s.db.DropPeer(key)
}

func (s *server) acceptOldDisk(r *http.Request) (any, error) {
	return struct{}{}, s.db.AcceptOldDisk(r.Context())
}

func (s *server) giveUpLostWork(r *http.Request) (any, error) {
	return struct{}{}, s.db.GiveUpLostWork(r.Context())
}
