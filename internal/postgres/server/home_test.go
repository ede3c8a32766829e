package server

import (
	"strings"
	"testing"
	"time"
)

// pausedWriter stands for a process that is paused, or gets no processor, just as a program ends.
type pausedWriter struct{ text strings.Builder }

func (w *pausedWriter) Write(p []byte) (int, error) {
	time.Sleep(1500 * time.Millisecond)
	return w.text.Write(p)
}

func TestProgramThatSucceedsWhileItsCallerIsPausedHasNotFailed(t *testing.T) {
	t.Parallel()
	home, err := OpenHome(t.TempDir(), "/bin")
	if err != nil {
		t.Fatal(err)
	}
	defer home.Close()
	var out pausedWriter
	if err := home.Run(t.Context(), &out, "echo", "said"); err != nil || out.text.String() != "said\n" {
		t.Errorf("it printed %q, and ended with %v", out.text.String(), err)
	}
	// A child that outlives the program, with its output open, must not hold the caller up.
	err = home.Run(t.Context(), nil, "sh", "-c", "echo why >&2; (while [ -e /proc/$PPID ]; do sleep 0.1; done) & exit 1")
	if err == nil || !strings.HasSuffix(err.Error(), ": why") {
		t.Errorf("it ended with %v", err)
	}
}
