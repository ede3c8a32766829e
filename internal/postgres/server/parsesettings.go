package server

import (
	"context"
	"os"
)

// ParseSettings has PostgreSQL's own program read settings, each name=value, and returns its complaint. No server is started.
func (l *Launcher) ParseSettings(ctx context.Context, data string, settings []string) error {
	args := []string{"-C", "work_mem", "-D", l.Arg(data), "-c", "config_file=" + os.DevNull, "-c", "log_error_verbosity=verbose"}
	for _, setting := range settings {
		args = append(args, "-c", setting)
	}
	return l.Run(ctx, nil, "postgres", args...)
}
