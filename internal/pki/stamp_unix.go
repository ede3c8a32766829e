//go:build unix

package pki

import "golang.org/x/sys/unix"

func stampOf(path string) stamp {
	var info unix.Stat_t
	if unix.Stat(path, &info) != nil {
		return stamp{}
	}
	return stamp{info.Ctim.Nano(), info.Size}
}
