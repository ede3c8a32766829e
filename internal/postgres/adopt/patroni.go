package adopt

import (
	"bytes"
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"cellmend/internal/postgres/server"
)

const (
	// patroniFile is in every data directory that Patroni has managed, and in each copy of one.
	patroniFile    = "patroni.dynamic.json"
	patroniTimeout = 30 * time.Second
)

// checkPatroni refuses data that Patroni has managed until Patroni has forgotten the cluster. With its old state it
// would obey its old leader key, or promote the first standby that it is started on, and drop the commits that this lacks.
func (r *Release) checkPatroni(ctx context.Context) error {
	saved := filepath.Join(currentData, patroniFile)
	if managed, err := r.home.Exists(saved); !managed {
		return err
	}
	if r.PatroniConfig == "" {
		return fmt.Errorf("this cluster came from Patroni, which could drop commits if it were started on its old state: run patronictl remove, "+
			"and then this again with --patroni-config FILE. If Patroni will never run again, delete %s instead", r.home.Path(saved))
	}
	arguments := []string{"-c", r.PatroniConfig, "show-config"}
	// Patroni gives the server its cluster's name, so a file of another cluster in the same store misleads nobody.
	main, _ := r.home.ReadFile(filepath.Join(currentData, server.MainFile)) // with none, the file's cluster is meant
	if name := r.home.ParseOverrides(currentData, main)["cluster_name"]; name != "" {
		arguments = append(arguments, "--", name)
	}
	ctx, cancel := context.WithTimeout(ctx, patroniTimeout)
	defer cancel()
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, "patronictl", arguments...)
	cmd.Stderr = &complaint
	// The store has a configuration for each cluster until that is removed.
	// Patroni 3.0 trips over its absence, and later versions print nothing.
	switch config, err := cmd.Output(); {
	case strings.HasSuffix(strings.TrimSpace(complaint.String()), "AttributeError: 'NoneType' object has no attribute 'data'"):
	case err != nil:
		return fmt.Errorf("patronictl can't show whether Patroni still has its old state: %w: %s", err, strings.TrimSpace(complaint.String()))
	case len(bytes.TrimSpace(config)) > 0:
		return fmt.Errorf("the old state is still in Patroni's store, and could make it drop commits: run patronictl -c %s remove CLUSTER",
			r.PatroniConfig)
	}
	return nil
}
