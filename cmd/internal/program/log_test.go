package program

import (
	"log/slog"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
)

func TestAProgramGoesOnThoughNobodyReadsItsLog(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	defer func(stderr *os.File, log *slog.Logger) { os.Stderr = stderr; slog.SetDefault(log) }(os.Stderr, slog.Default())
	os.Stderr = writer
	root := &cobra.Command{Run: func(*cobra.Command, []string) {
		for range 1000 {
			slog.Info(strings.Repeat("x", 1000))
		}
	}}
	root.SetArgs([]string{})
	ended := make(chan int, 1)
	go func() { ended <- Run(root) }()
	select {
	case <-ended:
	case <-time.After(30 * time.Second):
		t.Error("it hangs")
	}
}
