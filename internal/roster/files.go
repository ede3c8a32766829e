package roster

import (
	"bytes"
	"os"

	"cellmend/internal/config"
)

// ownFiles returns the digests of the file that the holder started from, and of any other that has been copied over it since.
// A publication has to replace both, or the second would pass for a later edit at the next start.
func (k *Keeper) ownFiles() []string {
	if k.joined {
		return nil
	}
	digests := []string{k.local.config.Digest()}
	if info, err := os.Stat(k.Path); err != nil || !info.Mode().IsRegular() {
		return digests
	}
	if text, err := config.ReadFile(k.Path); err == nil && !bytes.Equal(text, k.local.text) {
		if copied, err := config.Parse(k.Path, text, k.dir); err == nil { // the holder would not start from a damaged one
			digests = append(digests, copied.Digest())
		}
	}
	return digests
}
