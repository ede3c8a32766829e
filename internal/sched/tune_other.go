//go:build !linux

package sched

import "time"

func expect(time.Duration) {}
