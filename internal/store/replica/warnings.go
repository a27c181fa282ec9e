package replica

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// warningsFile has the warnings of the answers in the ring, whose slots have no room for
// them. They are rare, so it is written whole.
const warningsFile = "request-warnings.json"

// A savedWarning belongs to the answer with its key, if that has its witness too.
type savedWarning struct {
	Key     []byte `json:"key"`
	Witness op.ID  `json:"witness"`
	Text    string `json:"text"`
}

// saveWarnings makes the warnings of some new answers durable, if they have any.
func (r *requests) saveWarnings(answers []answer) error {
	isSilent := func(a answer) bool { return a.warning == "" }
	warning := slices.DeleteFunc(slices.Clone(answers), isSilent)
	if len(warning) == 0 {
		return nil
	}
	warning = append(warning, slices.DeleteFunc(slices.Collect(maps.Values(r.byKey)), isSilent)...)
	slices.SortFunc(warning, func(a, b answer) int { return cmp.Compare(a.serial, b.serial) })
	b, err := json.Marshal(mapped(warning, func(a answer) savedWarning { return savedWarning{a.key[:], a.witness, a.warning} }))
	if err != nil {
		return err
	}
	return disk.WriteFile(r.folder, warningsFile, b)
}

// loadWarnings gives the answers their warnings back. As with the ring, what is damaged is forgotten.
func (r *requests) loadWarnings() error {
	b, err := readSectors(r.folder, warningsFile)
	var warnings []savedWarning
	if err != nil || json.Unmarshal(b, &warnings) != nil {
		return err
	}
	for _, w := range warnings {
		var key requestKey
		copy(key[:], w.Key)
		if a, known := r.byKey[key]; known && a.witness == w.Witness {
			a.warning = w.Text
			r.byKey[key] = a
		}
	}
	return nil
}
