package server

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var (
	leadingName    = regexp.MustCompile(`(?m)^[ \t]*([A-Za-z_][\w.]*)`)
	leadingValue   = regexp.MustCompile(`^[ \t]*[\w.]+[ \t]*=?[ \t]*(?:'((?:[^'\\\n]|''|\\.)*)'|([^\s#]*))`)
	writtenSetting = regexp.MustCompile(`(?m)^[A-Za-z_][\w.]* = '(?:[^'\\\n\x00]|''|\\.)*'\n`)
)

// OverridesFile is what ALTER SYSTEM writes, in the data directory.
const OverridesFile = "postgresql.auto.conf"

// ExpendableSetting is the operator's list of what a move of the primary may leave behind.
const ExpendableSetting = "cellmend.expendable"

// ExpendableWords returns the items of such a list, in lower case.
func ExpendableWords(list string) []string {
	return strings.Fields(strings.ReplaceAll(strings.ToLower(list), ",", " "))
}

// Expendable returns the items of that list in an operator's settings, each name=value. The last value counts.
func Expendable(settings []string) (words []string) {
	for _, setting := range settings {
		if name, value, _ := strings.Cut(setting, "="); strings.EqualFold(name, ExpendableSetting) {
			words = ExpendableWords(value)
		}
	}
	return words
}

// repaired names the settings that a repair puts right, and the slot that an adoption dropped.
func repaired() []string {
	return []string{"primary_conninfo", "primary_slot_name", "default_transaction_read_only"}
}

// Reserved reports whether the guard decides a setting of the server on data, so that no operator can.
func (d *Dir) Reserved(data, name string) bool {
	pinned := func(argument string) bool { return strings.HasPrefix(argument, name+"=") }
	return slices.Contains(repaired(), name) || name == "synchronous_standby_names" || slices.ContainsFunc(d.arguments(data, nil), pinned)
}

// eachOverride calls visit with the name, in lower case, and the offset of each setting in the text of an OverridesFile.
func eachOverride(content []byte, visit func(name string, offset int)) {
	for _, match := range leadingName.FindAllSubmatchIndex(content, -1) {
		visit(strings.ToLower(string(content[match[2]:match[3]])), match[0])
	}
}

// Overrides returns the values that ALTER SYSTEM has given, by name, other than those that the guard decides.
func (d *Dir) Overrides(data string) (map[string]string, error) {
	content, err := d.ReadFile(filepath.Join(data, OverridesFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return d.ParseOverrides(data, content), err
}

// ParseOverrides is Overrides, for the text of such a file.
func (d *Dir) ParseOverrides(data string, content []byte) map[string]string {
	values := map[string]string{}
	eachOverride(content, func(name string, offset int) {
		parts := leadingValue.FindSubmatch(content[offset:])
		// The server ignores synchronous_commit, but the port gives sessions this one value of it.
		if value := string(parts[1]) + string(parts[2]); !d.Reserved(data, name) || name == "synchronous_commit" && strings.EqualFold(value, "remote_apply") {
			values[name] = value
		}
	})
	return values
}

// ResetOverrides undoes ALTER SYSTEM for the settings that a repair puts right, and for any more that are named.
// It edits the file, since a standby with no source may never take a connection.
//
// One byte turns each line into a comment. That can't be torn, and is done again
// at every start, so a repair waits for no sync.
func (d *Dir) ResetOverrides(data string, more ...string) error {
	file, err := d.OpenFile(filepath.Join(data, OverridesFile), os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	eachOverride(content, func(name string, offset int) {
		if slices.Contains(repaired(), name) || slices.Contains(more, name) {
			_, failed := file.WriteAt([]byte("#"), int64(offset))
			err = errors.Join(err, failed)
		}
	})
	return errors.Join(err, file.Close())
}

// OverrideLines is the reverse of ParseOverrides.
func OverrideLines(values map[string]string) (text []byte) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		text = fmt.Appendf(text, "%s = '%s'\n", name, values[name])
	}
	return text
}

// AddOverrides has the settings in the text of another OverridesFile outrank those in data's.
func (d *Dir) AddOverrides(data string, other []byte) error {
	if len(WithOverrides(nil, other)) == 0 {
		return nil
	}
	file := filepath.Join(data, OverridesFile)
	content, err := d.ReadFile(file)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return d.Put(file, WithOverrides(content, other))
}

// Override durably does ALTER SYSTEM for some settings of a stopped server, each name=value.
func (d *Dir) Override(data string, settings []string) error {
	return d.AddOverrides(data, []byte(lines(settings)))
}

// DropOverrides durably undoes ALTER SYSTEM for some settings of a stopped server, whatever their values.
func (d *Dir) DropOverrides(data string, settings map[string]string) error {
	file := filepath.Join(data, OverridesFile)
	content, err := d.ReadFile(file)
	if len(settings) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return d.Put(file, WithoutOverrides(content, settings))
}

// WithOverrides merges the texts of two OverridesFiles. Of the other, which outranks the first, it takes only lines as ALTER SYSTEM writes them.
func WithOverrides(content, other []byte) []byte {
	added := bytes.Join(writtenSetting.FindAll(other, -1), nil)
	names := map[string]string{}
	eachOverride(added, func(name string, _ int) { names[name] = "" })
	return append(WithoutOverrides(content, names), added...)
}

// WithoutOverrides returns the text of an OverridesFile with no line for any of those settings, whatever its value.
func WithoutOverrides(content []byte, settings map[string]string) (kept []byte) {
	for line := range bytes.Lines(content) {
		var unwanted bool
		if eachOverride(line, func(name string, _ int) { _, unwanted = settings[name] }); !unwanted {
			kept = append(append(kept, bytes.TrimSuffix(line, []byte("\n"))...), '\n')
		}
	}
	return kept
}
