package client

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
)

// A SessionFile keeps a session's token from one command to the next. It is for one command at a time. The nil SessionFile keeps nothing.
type SessionFile struct {
	path string

	mu    sync.Mutex
	token string // as in the file
	// failure is why the file is behind the token, or nil.
	failure error
}

// OpenSession reads a file, which need not exist yet. It refuses one that has anything but a token, since the file will be replaced.
func OpenSession(path string) (*SessionFile, error) {
	text, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		_, err = os.Stat(filepath.Dir(path))
	case err == nil && len(text) > 0:
		err = new(tidewatch.SessionToken).UnmarshalText(text)
	}
	if err != nil {
		return nil, fmt.Errorf("the session's file %s: %w", path, err)
	}
	return &SessionFile{path: path, token: string(text)}, nil
}

func (s *SessionFile) current() string {
	if s == nil {
		return ""
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.token
}

// hear takes in the token of an answer. A call that has succeeded must not seem to fail, so a failure to save the token waits for Client.Close.
func (s *SessionFile) hear(token string) {
	if s == nil || token == "" {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if token == s.token {
		return
	}
	s.token = token
	folder, err := disk.Dir(filepath.Dir(s.path))
	if err == nil {
		err = disk.WriteFile(folder, filepath.Base(s.path), []byte(token))
	}
	s.failure = err
}

func (s *SessionFile) close() error {
	if s == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return &tidewatch.Error{Code: tidewatch.ErrInternal, Message: fmt.Sprintf("the command has done its work, but could not save its session in %s: %v", s.path, s.failure)}
	}
	return nil
}
