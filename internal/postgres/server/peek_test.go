package server

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestAReadOfMemoryIsWholeOrFails(t *testing.T) {
	content, name := bytes.Repeat([]byte("0123456789"), longestPeek), filepath.Join(t.TempDir(), "memory")
	if err := os.WriteFile(name, content, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, length := range []int{8, longestPeek + 1} {
		file, err := os.Open(name)
		if err != nil {
			t.Fatal(err)
		}
		memory, into := &Memory{file: file}, make([]byte, length)
		if n, err := memory.ReadAt(into, 3); err != nil || !bytes.Equal(into[:n], content[3:3+length]) {
			t.Errorf("a read of %d bytes gave %d, and %v", length, n, err)
		}
		if n, err := memory.ReadAt(into, int64(len(content)-4)); err == nil || n != 4 {
			t.Errorf("a read of %d bytes past the end gave %d, and %v", length, n, err)
		}
		if err := memory.Close(); err != nil {
			t.Fatal(err)
		}
		if n, err := memory.ReadAt(into, 0); err == nil || n != 0 {
			t.Errorf("a read of %d bytes after the close gave %d, and %v", length, n, err)
		}
	}
}
