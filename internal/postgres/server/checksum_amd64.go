package server

import "golang.org/x/sys/cpu"

// mixRows adds whole rows to the sums. Go does not vectorize the loop, and a reading of a page is mostly that.
func mixRows(sums *[32]uint32, rows []byte) {
	if cpu.X86.HasAVX2 {
		mixWide(sums, &rows[0], len(rows)/rowSize)
	} else {
		mix(sums, rows)
	}
}

//go:noescape
func mixWide(sums *[32]uint32, rows *byte, count int)
