package disk

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

func (o osFS) Waited(path string) (total time.Duration) {
	// This is the place of time_in_queue, in the kernel's Documentation/block/stat.rst.
	const timeInQueue = 10
	o.s.Outside(func() {
		var stat unix.Stat_t
		if unix.Stat(path, &stat) != nil {
			return
		}
		counts, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		if fields := strings.Fields(string(counts)); len(fields) > timeInQueue {
			ms, _ := strconv.ParseInt(fields[timeInQueue], 10, 64)
			total = time.Duration(ms) * time.Millisecond
		}
	})
	return total
}
