package mesh

import "sync/atomic"

const noteFull = 4

type discovery struct {
	known    atomic.Pointer[[]Addr]
	dialling atomic.Int32
}

func newDiscovery(m *Mesh) (*discovery, error) {
	d := &discovery{}
	d.known.Store(&m.config.Known)
	return d, m.host.EnableRelay()
}

func (d *discovery) run()                    {}
func (d *discovery) wake()                   {}
func (d *discovery) linked(*Link)            {}
func (d *discovery) unlinked(*Link)          {}
func (d *discovery) referral(*pipe) [][]byte { return [][]byte{{noteFull}} }
func (m *Mesh) noted(*Link, []byte) error    { return nil }
