package server

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"
)

// Adopted data keeps the settings that gave it its meaning, each name=value, unless the operator declares others. They are an attribute
// of the guard's account, since that goes with every copy. A server needs them before it can be asked, so a file repeats them.
const keptFile = "cellmend-settings"

// keptIn takes a file that is missing or damaged for an empty one. The start then finds out.
func keptIn(data string) (kept []string) {
	content, _ := os.ReadFile(filepath.Join(data, keptFile))
	if json.Unmarshal(content, &kept) != nil {
		return nil
	}
	return kept
}

func storeKept(data string, kept []string) error {
	if len(kept) == 0 {
		return os.RemoveAll(filepath.Join(data, keptFile))
	}
	content, _ := json.Marshal(kept) // Any strings can be.
	return renameio.WriteFile(filepath.Join(data, keptFile), content, 0o600)
}

func (s *Session) askKept(ctx context.Context) (kept []string, err error) {
	row, err := s.row(ctx, "select coalesce(json_extract("+guardAttributes+", '$.settings'), '[]')")
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(row[0]), &kept)
	return kept, err
}

// relearnKept reports whether the server was started with other settings than its data keeps. The next start then has the right ones.
func (p *Process) relearnKept(ctx context.Context) (outdated bool, err error) {
	kept, err := p.askKept(ctx)
	if err != nil || slices.Equal(kept, p.kept) {
		return false, err
	}
	return true, storeKept(p.opts.Data, kept)
}

// Kept returns the settings that its data keeps.
func (p *Process) Kept() []string { return p.kept }

// Loose returns settings as options that do not stop a later version which lacks them.
func Loose(settings []string) (options []string) {
	for _, setting := range settings {
		options = append(options, "loose-"+setting)
	}
	return options
}
