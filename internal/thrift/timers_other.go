//go:build !linux

package thrift

func loosenTimers() {}
