//go:build !linux

package sched

// NewSole is NewReal.
func NewSole() (*Real, error) { return NewReal(), nil }
