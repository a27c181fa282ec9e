//go:build !linux

package agent

import "errors"

func IgnoreFsync() error { return errors.New("only Linux can be told to ignore fsync") }
