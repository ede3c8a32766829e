package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"cellmend/internal/password"
)

func TestAHostReadsTheSHA2HashFromItsBundleOrThePassword(t *testing.T) {
	file := filepath.Join(t.TempDir(), "password")
	if _, err := LoadSHA2(file, "a-host1"); err == nil || !strings.Contains(err.Error(), "init --bundles") {
		t.Fatalf("with neither it gives %v", err)
	}
	const secret = "a password of the usual length"
	bundled := password.SHA2For(secret, "a machine")
	for _, step := range []struct {
		path, content string
		want          password.SHA2
	}{{file, secret, password.SHA2For(secret, "a-host1")}, {SHA2File(file), string(bundled), bundled}} {
		if err := os.WriteFile(step.path, []byte(step.content+"\r\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := LoadSHA2(file, "a-host1"); got != step.want {
			t.Fatalf("with %s it gives %s (%v), want %s", step.path, got, err, step.want)
		}
	}
}
