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
type networkRequest struct {
	// tidewatch.DB.Pause, SetMetered and SetBatteryLow say what these gain, why they are off and when to turn them on.
	// See journal/apps.md.
	Paused     *bool `json:"paused"`
	Metered    *bool `json:"metered"`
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
	Since uint64   `json:"since"`
	Peers []string `json:"peers"`
}

func (s *server) checkSync(r *http.Request, in syncRequest) (any, error) {
	return s.db.CheckSync(r.Context(), in.Since, in.Peers...)
}

type peerRequest struct {
	Addr string `json:"addr"`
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
