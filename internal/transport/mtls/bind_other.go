//go:build !linux

package mtls

func sharePorts(uintptr) {}
