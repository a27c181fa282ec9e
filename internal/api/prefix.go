package api

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewatch.example/tidewatch"
)

// A prefix is a key or an operation's id, or enough of its digits.
type prefix string

func prefixesOf(texts []string) (prefixes []prefix) {
	for _, text := range texts {
		prefixes = append(prefixes, prefix(text))
	}
	return prefixes
}

func (s *server) findKey(p prefix) (tidewatch.Key, error) { return s.db.FindKey(string(p)) }

func (s *server) findOp(p prefix) (tidewatch.ID, error) { return s.db.FindOp(string(p)) }

// An opList names operations: one, or a list.
type opList []prefix

func (l *opList) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() == '"' {
		*l = make(opList, 1)
		return json.UnmarshalDecode(d, &(*l)[0])
	}
	return json.UnmarshalDecode(d, (*[]prefix)(l))
}

func (s *server) findOps(list opList) ([]tidewatch.ID, error) {
	var ids []tidewatch.ID
	for _, p := range list {
		id, err := s.findOp(p)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
