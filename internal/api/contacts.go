package api

import "net/http"

func (s *server) gatherContacts(r *http.Request) (any, error) {
	return s.db.GatherContacts(r.Context())
}
