package server

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/sync/errgroup"
)

// builtIn has the settings that must be known before a server starts, each with the default of every version that CheckVersion allows.
func builtIn() map[string]string {
	return map[string]string{
		"archive_library": "", "wal_level": "replica", "max_replication_slots": "10", "max_connections": "100",
		"max_worker_processes": "8", "max_wal_senders": "10", "max_prepared_transactions": "0", "max_locks_per_transaction": "64",
	}
}

// plainLine matches a setting whose value the server would give back just as it is written.
var plainLine = regexp.MustCompile(`^(?:max_\w+\s*=\s*('?)(0|[1-9][0-9]*)|wal_level\s*=\s*('?)(minimal|replica|logical))('?)\s*(?:#.*)?$`)

// startSettings returns the value that a server on data would take from its files for each of builtIn. The server's
// program tells one value in a run, and each run costs about as much as a start. So it is asked only where the files are not plain.
func (l *Launcher) startSettings(ctx context.Context, data string) (map[string]string, error) {
	values, unclear := l.readPlainSettings(data)
	answers := make([]string, len(unclear))
	var group errgroup.Group
	for i, name := range unclear {
		group.Go(func() (err error) { answers[i], err = l.configured(ctx, data, name); return err })
	}
	err := group.Wait()
	for i, name := range unclear {
		values[name] = answers[i]
	}
	return values, err
}

// readPlainSettings returns the values of builtIn that the files leave in no doubt, and the names of the others.
func (d *Dir) readPlainSettings(data string) (values map[string]string, unclear []string) {
	values = builtIn()
	text, err := d.configText(data)
	if err != nil || CheckVersion(d.Version(data)) != nil {
		text = ""
		clear(values)
	}
	wanted := builtIn()
	for line := range strings.Lines(text) {
		line = strings.TrimSpace(line)
		name := strings.ToLower(line[:strings.IndexAny(line+" ", " \t\r='#+-")])
		if strings.HasPrefix(name, "include") {
			clear(values) // that file may set any
		}
		if _, known := wanted[name]; !known {
			continue
		}
		delete(values, name)
		if parts := plainLine.FindStringSubmatch(line); parts != nil && parts[1]+parts[3] == parts[5] {
			values[name] = parts[2] + parts[4]
		}
	}
	for name := range wanted {
		if _, known := values[name]; !known {
			unclear = append(unclear, name)
		}
	}
	return values, unclear
}

// configText returns the lines of the server's configuration in the order in which it reads them. It follows only the guard's own includes.
func (d *Dir) configText(data string) (string, error) {
	own, err := d.ReadFile(configFile)
	read := func(name string) string {
		content, unread := d.ReadFile(filepath.Join(data, name))
		if !errors.Is(unread, fs.ErrNotExist) {
			err = errors.Join(err, unread)
		}
		return string(content) + "\n"
	}
	text := strings.NewReplacer(
		lines([]string{d.include(data, MainFile)}), read(MainFile), lines([]string{d.include(data, CarriedFile)}), read(CarriedFile),
	).Replace(string(own)) + read(OverridesFile)
	return text, err
}

// configured asks the server's program for the value that it would take from its files.
func (l *Launcher) configured(ctx context.Context, data, name string) (string, error) {
	var value bytes.Buffer
	err := l.Run(ctx, &value, "postgres", append([]string{"-C", name}, l.arguments(data, nil)...)...)
	return strings.TrimSpace(value.String()), err
}
