package model

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// Hash is the state hash.
func (m *Model) Hash() wire.ID {
	m.refresh()
	if m.offsets == nil {
		m.offsets = nameOffsets(m.world.Schema)
	}
	// The small tables' rows can hide one another. A row of the large ones depends only on its own writes.
	for _, table := range m.tables[:app.Diary] {
		for _, r := range table {
			m.rehash(r)
		}
	}
	for _, r := range m.touched {
		m.rehash(r)
		r.touched = false
	}
	m.touched = nil
	for _, e := range m.authorities {
		for place, was := range e.hashed {
			g := wire.Ref{Op: e.ID, Place: uint64(place)}
			is := e.live && m.GrantIsLive(g)
			if is == was {
				continue
			}
			id, sign := g.ID(), -1
			if e.Kind == wire.Proof {
				id = e.ID
			}
			if is {
				sign = 1
			}
			m.authoritySum.add(id, sign)
			e.hashed[place] = is
		}
	}
	slices.SortFunc(m.versions, byDepthAndID)
	var versions wire.Buffer
	for _, v := range m.versions {
		versions = versions.ID(v.ID)
	}
	catalog := wire.Hash("catalog", versions)
	authority := sha256.Sum256(m.authoritySum[:])
	return wire.Hash("state", catalog[:], authority[:], m.rowSum[:])
}

func (m *Model) rehash(r *row) {
	if s := m.shown(r); s != r.hashed {
		m.hashRow(r.hashed, -1)
		m.hashRow(s, 1)
		r.hashed = s
	}
}

func (m *Model) hashRow(s *state, sign int) {
	if s == nil {
		return
	}
	t := s.values[0].(int64)
	table, values := app.Tables[t], s.values[1:]
	b := wire.Buffer(m.nameID(m.offsets[t][0]))
	for _, v := range values[:table.Key] {
		b = b.Value(v)
	}
	var columns [][]byte
	for c := table.Key; c < len(values); c++ {
		if values[c] != nil && (c != table.Counter || values[c] != int64(0)) {
			columns = append(columns, wire.Buffer(m.nameID(m.offsets[t][1+c])).Value(values[c]))
		}
	}
	slices.SortFunc(columns, bytes.Compare)
	m.rowSum.add(wire.Hash("row", b, slices.Concat(columns...)), sign)
}

// nameOffsets gives, for each table, where a schema names it and then each of its columns.
func nameOffsets(schema string) (all [][]int) {
	for _, t := range app.Tables {
		at := strings.Index(schema, "CREATE TABLE "+t.Name) + len("CREATE TABLE ")
		places := []int{at}
		for _, column := range t.Columns {
			places = append(places, at+regexp.MustCompile(`\b` + column + `\b`).FindStringIndex(schema[at:])[0])
		}
		all = append(all, places)
	}
	return all
}

func (m *Model) nameID(offset int) []byte {
	id := wire.Hash("name", m.world.DB[:], binary.BigEndian.AppendUint32(nil, uint32(offset)))
	return id[:16]
}

type ltHash [2048]byte

func (h *ltHash) add(id wire.ID, sign int) {
	var stream ltHash
	block, _ := aes.NewCipher(id[:]) // the length is right
	cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(stream[:], stream[:])
	for i := 0; i < len(h); i += 2 {
		le := binary.LittleEndian
		le.PutUint16(h[i:], le.Uint16(h[i:])+uint16(sign)*le.Uint16(stream[i:]))
	}
}
