package transport

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// GivenKeys lists who is at each given address from which something may be expected, with the zero key where nobody has
// answered yet. It also says how many of those addresses Unreached counts.
func (m *Mesh) GivenKeys() (keys []op.Key, unreached int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, g := range m.given {
		if g.key == m.key || g.full || slices.Contains(m.config.Absent, g.key) {
			continue
		}
		keys = append(keys, g.key)
		if !m.reached(g) {
			unreached++
		}
	}
	return keys, unreached
}
