package archivecmd

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
)

var (
	substitution = regexp.MustCompile(`\$\(([^()]*)\)`)
	separator    = regexp.MustCompile(`&&|\|\||[;\n]|\b(?:if|then|else|fi)(?:\s|$)`)
	assignment   = regexp.MustCompile(`^(\w+)=(\S*)$`)
)

// parseCopy knows the commands in cellmend's manual and PostgreSQL's, and their variations: those that run
// only cp, mv and programs that write no file's content, and that test for a file in one folder and copy it there.
// It gives Unknown for any word that it does not know.
func parseCopy(command string) Method {
	command = unquote(command)
	var steps []string
	for _, inner := range substitution.FindAllStringSubmatch(command, -1) {
		steps = append(steps, inner[1])
	}
	steps = append(steps, separator.Split(substitution.ReplaceAllString(command, "$$_"), -1)...)
	variables := map[string]string{}
	expand := func(name string) string {
		if value := variables[name]; isFolder(value) {
			return value
		}
		return "$" + name
	}
	var tested, written []string
	for _, step := range steps {
		words := strings.Fields(os.Expand(step, expand))
		if len(words) == 0 {
			continue
		}
		if parts := assignment.FindStringSubmatch(strings.Join(words, " ")); parts != nil {
			variables[parts[1]] = parts[2]
			continue
		}
		switch program := path.Base(words[0]); {
		case strings.ContainsAny(step, "&|<>()`"):
			return Method{}
		case program == "test" || program == "[":
			tested = append(tested, words...)
		case program == "cp" && len(words) == 3 && words[1] == "%p":
			written = append(written, words[2])
		case program == "mv" && len(words) == 3 && slices.Contains(written, words[1]):
			written[slices.Index(written, words[1])] = words[2]
		case !slices.Contains([]string{"true", "false", ":", "sleep", "stat", "mountpoint", "cmp", "mktemp", "sync"}, program):
			return Method{}
		}
	}
	if len(written) == 0 {
		return Method{Kind: Idle}
	}
	folder, named := strings.CutSuffix(written[0], "/%f")
	if len(written) > 1 || !named || !isFolder(folder) || !slices.Contains(tested, written[0]) {
		return Method{}
	}
	return Method{Kind: Copy, Folder: path.Clean(folder)}
}
