package adopt

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"cellmend/internal/postgres/server"
)

// An adopted server reads its data directory's postgresql.conf, in that directory's new place,
// and a copy of the settings that came from files outside it. Any other way to a file is cut.

// brokenIncludes lists what a server with this main configuration file would no longer read once pgdata has moved,
// and the recovery targets that its backups would read from files that no guard edits.
func brokenIncludes(pgdata, configFile string) (found []string) {
	actual := func(path string) string {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			return resolved
		}
		return path
	}
	inside := func(path string) bool { return strings.HasPrefix(path+"/", pgdata+"/") }
	main := filepath.Join(pgdata, server.MainFile)
	var follow func(file string, depth int)
	follow = func(file string, depth int) {
		text, _ := os.ReadFile(file) // the server reports a file that it can't read
		if actual(configFile) == actual(main) && !inside(actual(file)) && server.HasTarget(text) {
			found = append(found, file+" has a recovery_target line, which would end the restore of any backup early: take it out")
		}
		for _, include := range server.Includes(text) {
			kind, name := include.Kind, include.Name
			target, moves := filepath.Clean(name), inside(actual(filepath.Dir(file))) && !filepath.IsAbs(name)
			if !filepath.IsAbs(name) {
				target = filepath.Join(actual(filepath.Dir(file)), name)
			}
			_, missing := os.Stat(target)
			switch {
			case missing != nil || depth > server.MaxIncludeDepth:
				continue
			case moves && !inside(target) && kind != "include_if_exists":
				found = append(found, fmt.Sprintf("%s includes %s, which it would not find from the data's new place: give the whole path",
					file, name))
			case !moves && inside(actual(target)) && (actual(target) != actual(main) || inside(file)):
				found = append(found, fmt.Sprintf("%s includes %s, which moves with the data: name it by a relative path in %s, or move it out",
					file, name, main))
			}
			files := []string{target}
			if kind == "include_dir" {
				files, _ = filepath.Glob(filepath.Join(target, server.IncludedInDir)) // a name that is no pattern has no files to follow
			}
			for _, file := range files {
				follow(file, depth+1)
			}
		}
	}
	if inside(actual(configFile)) && actual(configFile) != actual(main) {
		found = append(found, fmt.Sprintf("%s would no longer be read: call it %s, or move it out of the data directory",
			configFile, server.MainFile))
	}
	follow(configFile, 0)
	return found
}
