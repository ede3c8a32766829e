package replica

import (
	"os"
	"regexp"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTheProgramGoesIntoHugePages(t *testing.T) {
	if err := adviseProgram(unix.MADV_WILLNEED); err != nil {
		t.Fatal(err)
	}
	if err := adviseProgram(unix.MADV_COLLAPSE); err != nil {
		t.Skip("this kernel has no huge pages for it: ", err)
	}
	if counts, err := os.ReadFile("/proc/self/smaps_rollup"); !regexp.MustCompile(`(File|Shmem)PmdMapped:\s+[1-9]`).Match(counts) {
		t.Errorf("none of the program is in huge pages: %s (%v)", counts, err)
	}
}
