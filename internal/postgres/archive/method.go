package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"cellmend/internal/archivecmd"
	"cellmend/internal/sched"
)

// settings are the server's that bear on its archive.
type settings struct {
	// mode is off, on or always.
	mode   string
	method archivecmd.Method
}

func (a *Archive) askSettings(ctx context.Context) (settings, error) {
	query, names := "select current_setting('archive_mode')", archivecmd.Settings()
	for _, name := range names {
		query += ", current_setting('" + name + "', true)"
	}
	row, err := a.session.Row(ctx, query)
	if err != nil {
		return settings{}, err
	}
	values := map[string]string{}
	for i, name := range names {
		values[name] = row[i+1]
	}
	return settings{mode: row[0], method: archivecmd.Of(values)}, nil
}

// awaitSettings asks until the server answers.
func (a *Archive) awaitSettings(ctx context.Context) (settings, error) {
	for {
		if s, err := a.askSettings(ctx); err == nil || !sched.Rest(ctx, pollEvery) {
			return s, err
		}
	}
}

// review says why a method may not be used, and keeps the answer for the alert. If ctx ends first, the last answer stays.
func (a *Archive) review(ctx context.Context, method archivecmd.Method) error {
	given, declared := a.replica.Settings()
	err := method.Check()
	if archivecmd.Trusted(archivecmd.ByName(given, declared)) || a.Mark().spares(method) {
		err = nil
	}
	folder := method.Folder
	if err == nil && method.RunsWALG() {
		folder, err = a.walgFolder(ctx, method)
	}
	if err == nil && folder != "" {
		err = a.checkFolder(ctx, folder, archivecmd.Of(archivecmd.ByName(declared)) == method)
	}
	if err == nil {
		err = a.checkRepositorySeen(ctx, method, declared)
	}
	if !errors.Is(err, errFolderSilent) {
		a.locked(func() { a.method, a.refusal = method, err })
	}
	return err
}

// spares reports whether a shard has used the method since it ran version 0.3.
func (m Mark) spares(method archivecmd.Method) bool {
	return m.Kept() && !m.Checked || m.Spared == digest(method)
}

// digest stands for a method in a mark, which must hold no secret.
func digest(method archivecmd.Method) string {
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(strings.Fields(method.Text), " "))))
}
