package model

import (
	"slices"
	"strings"
)

func isSuccession(e *entry) bool { return strings.HasPrefix(e.Text, "FOUNDERS\n") }

func (m *Model) areOrdered(a, b *entry) bool { return m.hasSeen(a, b) || m.hasSeen(b, a) }

// isDisarmed reports whether a succession disarms a policy barrier.
func (m *Model) isDisarmed(barrier *entry) bool {
	return slices.ContainsFunc(m.versions, func(s *entry) bool {
		isRival := func(other *entry) bool {
			return isSuccession(other) && !m.areOrdered(other, s) && m.areOrdered(other, barrier)
		}
		retires := isSuccession(s) && strings.Contains(s.Text, "\nRETIRE ")
		return retires && s.rulesNumber >= 3 && !m.areOrdered(s, barrier) && !slices.ContainsFunc(m.versions, isRival)
	})
}

// updateDisarmed is called when a policy barrier or a succession has been added.
func (m *Model) updateDisarmed() {
	hasChanged := false
	for _, version := range m.versions {
		if version.isPolicyBarrier && version.isDisarmed != m.isDisarmed(version) {
			version.isDisarmed, hasChanged = !version.isDisarmed, true
		}
	}
	if !hasChanged {
		return
	}
	for _, e := range m.loose {
		e.forbidden = m.anyTighteningBars(e)
	}
	for _, scope := range m.scopes {
		for _, e := range scope.writes {
			e.forbidden = scope.bars(e)
		}
	}
	for _, writes := range m.exposed {
		for _, e := range writes {
			m.rejudge(e)
		}
	}
}
