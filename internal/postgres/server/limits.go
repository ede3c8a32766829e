package server

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

// sharedLimits are the settings that a standby must have at least as high as its
// primary, each with its name in the control file.
var sharedLimits = [...]struct{ setting, field string }{
	{"max_connections", "max_connections setting"},
	{"max_worker_processes", "max_worker_processes setting"},
	{"max_wal_senders", "max_wal_senders setting"},
	{"max_prepared_transactions", "max_prepared_xacts setting"},
	{"max_locks_per_transaction", "max_locks_per_xact setting"},
}

// raisedLimits returns, as name=value, those that the configuration has too low for a standby to start on data.
func (h *Home) raisedLimits(ctx context.Context, data string) (raised []string, err error) {
	var group errgroup.Group
	var control map[string]string
	group.Go(func() (err error) { control, err = h.controlFields(ctx, data); return err })
	var configured [len(sharedLimits)]bytes.Buffer
	for i, limit := range sharedLimits {
		group.Go(func() error {
			return h.Run(ctx, &configured[i], "postgres", append([]string{"-C", limit.setting}, h.arguments(data, nil)...)...)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for i, limit := range sharedLimits {
		has, err1 := strconv.Atoi(strings.TrimSpace(configured[i].String()))
		needs, err2 := strconv.Atoi(control[limit.field])
		if err1 != nil || err2 != nil {
			return nil, fmt.Errorf("%s is %q, and %q in the control file", limit.setting, &configured[i], control[limit.field])
		}
		if has < needs {
			raised = append(raised, fmt.Sprint(limit.setting, "=", needs))
		}
	}
	return raised, nil
}
