package postgres

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// unarchivedDir keeps the files that the archive would not take. It may have them
// already, but a refusal is no proof. It lies outside the data, so a whole copy leaves it alone.
const unarchivedDir = "unarchived"

func unarchivedPath(name string) string { return unarchivedDir + "/" + name }

// setAside keeps a copy of a file, so that the mark can pass it and the log be trimmed.
func (a *arrears) setAside(file *owed) error {
	home := a.e.home
	content, err := home.ReadFile(serverWALDir + "/" + file.name)
	if err == nil {
		err = errors.Join(home.MkdirAll(unarchivedDir, 0o755), home.Sync("."))
	}
	if err == nil {
		err = home.Put(unarchivedPath(file.name), content)
	}
	if err != nil {
		return err
	}
	file.aside, a.aside = true, append(a.aside, file)
	return nil
}

// tidyAside forgets the files that the archive has taken after all, or that an operator has deleted.
func (a *arrears) tidyAside() (err error) {
	a.aside = slices.DeleteFunc(a.aside, func(file *owed) bool {
		if file.archived {
			err = errors.Join(err, a.e.home.RemoveAll(unarchivedPath(file.name)))
		}
		kept, failed := a.e.exists(unarchivedPath(file.name))
		return failed == nil && !kept && !file.offered
	})
	return err
}

// unarchived lists the files that have been set aside.
func (e *Engine) unarchived() (names []string) {
	entries, _ := fs.ReadDir(e.home.FS(), unarchivedDir) // there is none until a file is refused
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// unarchivedAlert tells an operator of them.
func (e *Engine) unarchivedAlert() []string {
	names := e.unarchived()
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the WAL archive refuses %s and any others in %s: archive by hand those that it lacks, then delete them", names[0], e.home.Path(unarchivedDir))}
}
