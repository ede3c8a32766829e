package handover

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
)

// origin is where a setting comes from, in words for an operator.
type origin string

const (
	byFile     origin = "an option file, such as my.cnf"
	byPersist  origin = "SET PERSIST"
	byShard    origin = "SET PERSIST, from a shard"
	byOperator origin = "--set"
)

type option struct {
	value  string
	origin origin
}

// options are a plain server's settings, by the names of their variables.
type options map[string]option

// set takes one as a command line has it, without its dashes.
func (o options) set(setting string, from origin) {
	name, value, given := strings.Cut(setting, "=")
	name = strings.TrimPrefix(strings.ReplaceAll(strings.ToLower(name), "-", "_"), "loose_")
	if !given {
		value = "1"
	}
	switch prefix, rest, _ := strings.Cut(name, "_"); {
	case name == "default_time_zone":
		name = server.ZoneVariable
	case prefix == "enable" && !given:
		name = rest
	// Some variables have such a name themselves, as skip_grant_tables does. They are in no list under either.
	case (prefix == "skip" || prefix == "disable") && !matters(rest):
		name = rest
	case (prefix == "skip" || prefix == "disable") && listed(rest, meaningful) && server.Canonical(value) == "1":
		name, value = rest, "0"
	}
	// Each of these two decides the other, and a start fails unless they agree.
	const charset, collation = "character_set_server", "collation_server"
	if name == collation {
		of, _, _ := strings.Cut(value, "_")
		o[charset] = option{of, from}
	} else if name == charset && from != byFile {
		delete(o, collation)
	}
	if name == "optimizer_switch" {
		value = withSwitches(o[name].value, value)
	}
	o[name] = option{value, from}
}

// withSwitches joins two values of optimizer_switch, since a later one changes only the switches that it names. None may be named twice.
func withSwitches(earlier, later string) string {
	isComma := func(r rune) bool { return r == ',' }
	named := strings.FieldsFunc(strings.ToLower(later), isComma)
	if slices.Contains(named, "default") {
		return later
	}
	left := slices.DeleteFunc(strings.FieldsFunc(strings.ToLower(earlier), isComma), func(one string) bool {
		name, _, _ := strings.Cut(one, "=")
		return slices.ContainsFunc(named, func(other string) bool { return strings.HasPrefix(other, name+"=") })
	})
	return strings.Join(append(left, named...), ",")
}

// hasRun reports whether a server has run on a data directory since that was a backup.
func hasRun(data string) bool { return exists(data, server.UUIDFile) }

// options returns what the old server was started with, as far as files tell, and over that what the operator has given.
func (m Mover) options(ctx context.Context, a Adoption) (options, error) {
	persisted, err := readPersisted(a.From)
	if err != nil {
		return nil, err
	}
	o := options{}
	// This machine's option files say nothing of what has come straight from a shard.
	if a.DefaultsFile != "" || hasRun(a.From) || !slices.ContainsFunc(persisted, persistedSetting.fromShard) {
		if err := m.readFiles(ctx, a, o); err != nil {
			return nil, err
		}
	}
	if load, given := o["persisted_globals_load"]; given && server.Canonical(load.value) == "0" {
		persisted = nil
	}
	for _, p := range persisted {
		if p.fromShard() {
			o.set(p.name+"="+p.Value, byShard)
		} else {
			o.set(p.name+"="+p.Value, byPersist)
		}
	}
	for _, setting := range slices.Sorted(slices.Values(m.Settings)) {
		o.set(setting, byOperator)
	}
	return o, nil
}

func (m Mover) readFiles(ctx context.Context, a Adoption, into options) error {
	var choice []string
	if a.DefaultsFile != "" {
		choice = []string{"--defaults-file=" + a.DefaultsFile}
	} else if exists(a.From, "my.cnf") {
		choice = []string{"--defaults-extra-file=" + filepath.Join(a.From, "my.cnf")}
	}
	settings, err := m.Program.FileOptions(ctx, choice...)
	for _, setting := range settings {
		into.set(setting, byFile)
	}
	theirs, named := into["datadir"]
	if err != nil || !named || a.DefaultsFile != "" || !slices.ContainsFunc(slices.Collect(maps.Keys(into)), matters) {
		return err
	}
	one, _ := os.Stat(theirs.value) // One that is missing is not the same.
	if other, err := os.Stat(a.From); err != nil || !os.SameFile(one, other) {
		return fmt.Errorf("this machine's option files are for %s, so it is not known what settings %s was used with: "+
			"name its server's file with --defaults-file, or /dev/null if it had none", theirs.value, a.From)
	}
	return nil
}

// persistedSetting is one as the server stores it for SET PERSIST.
type persistedSetting struct {
	name     string
	Value    string
	Metadata struct {
		User      string
		Timestamp uint64
	}
}

func (p persistedSetting) fromShard() bool { return p.Metadata.User == server.GuardUser }

// readPersisted returns a data directory's, in the order in which they were set.
func readPersisted(data string) (all []persistedSetting, err error) {
	path := filepath.Join(data, server.PersistedFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var sections map[string]json.RawMessage
	if err == nil {
		err = json.Unmarshal(content, &sections)
	}
	if err == nil && string(sections["Version"]) != "2" {
		err = errors.New("its format is not known")
	}
	delete(sections, "Version")
	for _, section := range sections {
		var settings map[string]persistedSetting
		err = errors.Join(err, json.Unmarshal(section, &settings))
		for name, setting := range settings {
			setting.name = name
			all = append(all, setting)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s can't be read, so run RESET PERSIST on a plain server, and give its settings with --set: %w", path, err)
	}
	slices.SortFunc(all, func(a, b persistedSetting) int { return cmp.Compare(a.Metadata.Timestamp, b.Metadata.Timestamp) })
	return all, nil
}
