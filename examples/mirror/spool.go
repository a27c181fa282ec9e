package main

import (
	"encoding/json"
	"errors"
	"io"
	"os"
)

// A spool holds the events since the last mark in a temporary file. The replica ends a stream that goes unread,
// and nothing between two marks can be resumed. So PostgreSQL, which may take any time, is given none until the mark has come.
type spool struct {
	file *os.File
	size int64
}

func newSpool() (*spool, error) {
	file, err := os.CreateTemp("", "tidewatch-mirror-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(file.Name()) // Where an open file can be removed, even a kill leaves nothing behind.
	return &spool{file: file}, nil
}

func (s *spool) close() {
	_ = s.file.Close()
	_ = os.Remove(s.file.Name())
}

func (s *spool) add(line []byte) error {
	n, err := s.file.WriteAt(line, s.size)
	s.size += int64(n)
	return err
}

// drain passes each event to apply, and empties the spool.
func (s *spool) drain(apply func(event) error) error {
	for lines := json.NewDecoder(io.NewSectionReader(s.file, 0, s.size)); ; {
		var e event
		err := lines.Decode(&e)
		if errors.Is(err, io.EOF) {
			s.size = 0
			return s.file.Truncate(0)
		}
		if err == nil {
			err = apply(e)
		}
		if err != nil {
			return err
		}
	}
}
