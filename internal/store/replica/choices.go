package replica

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"tidewatch.example/tidewatch/internal/store/disk"
)

const choicesFile = "choices.json"

// choices is what the device's owner has decided about its authority, or has yet to. No peer can give that back.
type choices struct {
	Disputes []Dispute `json:"disputes,omitempty"`
}

func (r *Replica) loadChoices() error {
	text, err := disk.ReadFile(r.folder, choicesFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(text, &r.choices)
	}
	if err != nil {
		return fmt.Errorf("reading %s: %w", choicesFile, err)
	}
	return nil
}

// saveChoices makes new choices durable, and then takes them up.
func (r *Replica) saveChoices(next choices) error {
	text, err := json.Marshal(next)
	if err == nil {
		r.Aside(func() { err = disk.WriteFile(r.folder, choicesFile, text) })
	}
	if err != nil {
		return fmt.Errorf("saving %s: %w", choicesFile, err)
	}
	r.choices = next
	return nil
}
