package child

import (
	"bytes"
	"fmt"
	"os"
)

// Listening reports whether a process is asleep in a wait for its sockets, as one that accepts connections is between them. Such a one
// need not be pinged. It reports false for one that is at work, stopped or stuck elsewhere, and on a kernel that does not tell.
func Listening(pid int) bool {
	waitsIn, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", pid)) // it may have ended
	return bytes.Contains(waitsIn, []byte("poll")) || bytes.Contains(waitsIn, []byte("select"))
}
