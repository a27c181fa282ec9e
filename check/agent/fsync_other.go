//go:build !linux

package agent

import "errors"

func ignoreFsync() error { return errors.New("only Linux can be told to ignore fsync") }
