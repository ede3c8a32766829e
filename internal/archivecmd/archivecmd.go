// Package archivecmd says which ways of archiving PostgreSQL's WAL are safe through a failover.
//
// A primary can die in the middle of a copy. If that leaves half a file under its final name, the next primary's
// command refuses the file or takes it for archived, and every later restore stops there. Nothing can mend the half
// file of a command that is not understood, so such a command runs only if the operator has vouched for it.
//
// The package only reads text. The fleet file's check, an adoption and each replica all judge by it.
package archivecmd

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Trust is the setting by which an operator vouches for a group's archive_command or archive_library.
const Trust = "cellmend.trust_archive_command"

// Kind is what a command is known to do.
type Kind int

const (
	// Unknown may leave half a file.
	Unknown Kind = iota
	// Idle writes nothing, as true and false do.
	Idle
	// Atomic puts a whole, synced file in a folder: it is cellmend's own archiver, or the library basic_archive.
	Atomic
	// Copy copies the file unchanged into a folder, and overwrites none. The guard completes and syncs what it leaves.
	Copy
	// Tool is one call of pgBackRest, WAL-G or Barman, which keep their own repositories whole.
	Tool
)

// Method is one way of archiving.
type Method struct {
	Kind Kind
	// Setting is archive_command or archive_library, and Text its value. Text may hold a secret, so no message repeats it.
	Setting, Text string
	// Folder is where an Atomic or a Copy puts its files.
	Folder string
	// Fetch is a Tool's restore_command, and Absent the status with which that says that there is no such file.
	Fetch  string
	Absent int
}

// Settings lists the server's settings that Of reads.
func Settings() []string {
	return []string{"archive_command", "archive_library", "basic_archive.archive_directory"}
}

// Of returns the method of a server with these settings. A library outranks a command.
func Of(settings map[string]string) Method {
	library := settings["archive_library"]
	if library == "" {
		return Parse(settings["archive_command"])
	}
	m := Method{Setting: "archive_library", Text: library}
	if strings.TrimSuffix(path.Base(library), ".so") == "basic_archive" {
		m.Kind = Atomic
		if folder := settings["basic_archive.archive_directory"]; folder != "" {
			m.Folder = path.Clean(folder)
		}
	}
	return m
}

// Parse returns the method of an archive_command.
func Parse(command string) Method {
	m, isCall := parseCall(command)
	if !isCall {
		m = parseCopy(command)
	}
	m.Setting, m.Text = "archive_command", command
	return m
}

// Trusted reports whether these settings vouch for the method.
func Trusted(settings map[string]string) bool {
	return slices.Contains([]string{"on", "true", "yes", "1"}, strings.ToLower(settings[Trust]))
}

// Check refuses a method that is Unknown, and says what to do.
func (m Method) Check() error {
	if m.Kind != Unknown {
		return nil
	}
	return fmt.Errorf("this %s may leave half a file in the WAL archive if a primary dies: "+
		"use `cellmend-postgres archive DIR %%p`, or one plain call of pgBackRest, WAL-G or Barman. "+
		"If yours gives a file its name only once it is whole and synced, add `%s: on` to the group's settings", m.Setting, Trust)
}

// oneCall matches a command that runs one program, perhaps with variables set for it. Its groups are
// those variables, the program's directory, its name and its arguments.
var oneCall = regexp.MustCompile(`^\s*((?:(?:\w+=\S*|(?:\S*/)?env|(?:\S*/)?envdir +\S+) +)*)(\S*/)?([\w-]+) +(.*?)\s*$`)

// barmanPushOption matches the options that Barman's archivers take and its restorers do not.
var barmanPushOption = regexp.MustCompile(
	`(^| )(-[zj]|--(gzip|bzip2|snappy|xz|zstd|lz4|md5)|(-e|--encryption|--compression-level|--sse-kms-key-id)[ =]\S+)\b`)

// pgBackRestPushOption matches the options that archive-push takes and archive-get refuses.
var pgBackRestPushOption = regexp.MustCompile(`(^| )--((compress-(type|level)|archive-push-(queue-max|batch-size))[ =]\S+|` +
	`reset-(compress-type|archive-push-[\w-]+)|(no-|reset-)?archive-(header-|mode-)?check(=\w+)?)`)

func parseCall(command string) (m Method, isCall bool) {
	parts := oneCall.FindStringSubmatch(command)
	plain := strings.ReplaceAll(strings.ReplaceAll(strings.TrimSpace(command), "$(pwd -P)", ""), "$(pwd)", "")
	if parts == nil || strings.ContainsAny(plain, ";&|<>()`\n") {
		return m, false
	}
	before, program, arguments := parts[1]+parts[2], parts[3], parts[4]
	words := strings.Fields(unquote(arguments))
	fetch := func(program, arguments string, absent int) (Method, bool) {
		arguments = strings.Replace(arguments, "%p", "%f %p", 1)
		return Method{Kind: Tool, Fetch: before + program + " " + arguments, Absent: absent}, true
	}
	arguments = strings.NewReplacer(`"%p"`, "%p", `'%p'`, "%p").Replace(arguments)
	switch {
	case !slices.Contains(words, "%p"):
	case program == "cellmend-postgres" && len(words) == 3 && words[0] == "archive" && isFolder(words[1]):
		return Method{Kind: Atomic, Folder: path.Clean(words[1])}, true
	case program == "pgbackrest" && slices.Contains(words, "archive-push"):
		arguments = strings.TrimSpace(pgBackRestPushOption.ReplaceAllString(arguments, ""))
		return fetch(program, regexp.MustCompile(`(^| )archive-push( |$)`).ReplaceAllString(arguments, "${1}archive-get$2"), 1)
	case program == "wal-g" && slices.Contains(words, "wal-push"):
		return fetch(program, strings.Replace(arguments, "wal-push", "wal-fetch", 1), 74)
	case program == "barman-wal-archive" || program == "barman-cloud-wal-archive":
		return fetch(strings.Replace(program, "archive", "restore", 1), strings.TrimSpace(barmanPushOption.ReplaceAllString(arguments, "")), 1)
	}
	return m, false
}

func unquote(text string) string {
	return strings.ReplaceAll(strings.ReplaceAll(text, `"`, ""), `'`, "")
}

// isFolder reports whether a word names the same folder whenever the command runs.
func isFolder(word string) bool { return path.IsAbs(word) && !strings.ContainsAny(word, `$%*?[\`) }

// ByName gathers settings, each name=value. A later one outranks an earlier.
func ByName(lists ...[]string) map[string]string {
	values := map[string]string{}
	for _, setting := range slices.Concat(lists...) {
		name, value, _ := strings.Cut(setting, "=")
		values[strings.ToLower(name)] = value
	}
	return values
}
