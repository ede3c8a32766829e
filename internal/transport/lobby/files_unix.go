//go:build unix

package lobby

import (
	"math"

	"golang.org/x/sys/unix"
)

// maxFiles is how many files the process may open.
func maxFiles() uint64 {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return math.MaxUint64
	}
	return files.Cur
}
