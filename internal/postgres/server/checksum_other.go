//go:build !amd64

package server

func mixRows(sums *[32]uint32, rows []byte) { mix(sums, rows) }
