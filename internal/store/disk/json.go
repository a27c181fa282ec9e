package disk

import "encoding/json"

// ReadJSON is ReadFile for a file that holds one JSON value.
func ReadJSON(folder FS, name string, into any) error {
	text, err := ReadFile(folder, name)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

// WriteJSON is WriteFile for a file that holds one JSON value.
func WriteJSON(folder FS, name string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return WriteFile(folder, name, text)
}
