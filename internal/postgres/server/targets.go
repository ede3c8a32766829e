package server

import (
	"errors"
	"path/filepath"
	"strings"
)

// dropTargets turns into comments the recovery targets that a restore has left in data's configuration. The guard's
// own server ignores them, but they would end the restore of any later backup early, and a released standby's replay.
func (h *Home) dropTargets(data string) (err error) {
	for _, name := range []string{OverridesFile, MainFile} {
		path, found := filepath.Join(data, name), false
		content, _ := h.ReadFile(path) // it may be missing, or a link to a file that no backup has
		eachOverride(content, func(name string, offset int) {
			if strings.HasPrefix(name, "recovery_target") {
				content[offset], found = '#', true
			}
		})
		if found {
			err = errors.Join(err, h.Put(path, content))
		}
	}
	return err
}
