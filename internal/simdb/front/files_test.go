package front

import (
	"strings"
	"syscall"
	"testing"
)

func TestClientsGetHalfOfTheFilesAtMost(t *testing.T) {
	const files = 64
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	limit := func(to uint64) {
		if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: to, Max: usual.Max}); err != nil {
			t.Fatal(err)
		}
	}
	defer limit(usual.Cur)
	limit(files)
	addr, _ := serve(t, Options{})
	dial(t, addr, nil).exchange("AUTH secret\r\n", "+OK")
	limit(usual.Cur) // the port has read it, and this process holds the clients' ends too
	for range files/2 - 1 {
		dial(t, addr, nil).exchange("AUTH secret\r\n", "+OK")
	}
	if line, _ := dial(t, addr, nil).answerTo("AUTH secret\r\n"); !strings.Contains(line, "too many connections") {
		t.Errorf("one more client got %q", line)
	}
}

// answerTo returns the next line, which may have been sent before the text arrived.
func (p peer) answerTo(text string) (string, error) {
	_, _ = p.Write([]byte(text))
	return p.in.ReadString('\n')
}
