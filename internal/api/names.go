package api

import (
	"net/http"
	"strings"

	"tidewatch.example/tidewatch"
)

type renameRequest struct {
	Key  prefix `json:"key" jsonschema:"required"`
	Name string `json:"name" jsonschema:"required"`
	actionOptions
}

func (s *server) rename(r *http.Request, in renameRequest) (any, error) {
	key, err := s.findKey(in.Key)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{Rename: &tidewatch.Rename{Key: key, Name: in.Name}}, in.actionOptions)
}

// Namesakes is the answer of GET /v1/names.
type Namesakes struct {
	Devices []tidewatch.Namesake `json:"devices"`
}

func (s *server) named(r *http.Request) (any, error) {
	name := r.URL.Query().Get("name")
	if keys := r.URL.Query().Get("keys"); keys != "" {
		return s.namesOf(r, strings.Split(keys, ","))
	}
	if name == "" {
		return nil, badRequest("give ?name=NAME or ?keys=KEY,KEY; to list all names, query tidewatch_grants")
	}
	found, err := s.db.Named(r.Context(), name)
	return Namesakes{found}, err
}

func (s *server) namesOf(r *http.Request, texts []string) (_ any, err error) {
	keys := make([]tidewatch.Key, len(texts))
	for i, text := range texts {
		if keys[i], err = tidewatch.ParseKey(text); err != nil {
			return nil, err
		}
	}
	names, err := s.db.Names(r.Context(), keys...)
	devices := []map[string]any{}
	for _, key := range keys {
		if name, ok := names[key]; ok {
			devices = append(devices, map[string]any{"key": key, "name": name})
		}
	}
	return map[string]any{"devices": devices}, err
}
