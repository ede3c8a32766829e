package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestZerosThatAPowerCutLeftInALogAreNoLastWords(t *testing.T) {
	const entry = `{"level":"INFO","msg":"booted"}` + "\n"
	zeros, path := strings.Repeat("\x00", 300), filepath.Join(t.TempDir(), "log")
	for content, want := range map[string]string{
		entry + zeros:                    "",
		entry + zeros + "no such file\n": "no such file",
		entry + zeros + `{"level":"ERROR","msg":"it failed"}` + "\n": "it failed",
	} {
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := lastWords(path, 0); got != want {
			t.Errorf("the last words are %q, not %q", got, want)
		}
	}
}
