package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"strings"
)

// KeepSettings writes into a stopped server's OverridesFile the settings that it had from its guard, and returns their number.
// Those that an adoption carried are among them, unless the server can only start on the outside files that they came from.
func (d *Dir) KeepSettings(data string, outsideFilesHere bool) (int, error) {
	var unread error
	read := func(name string) []byte {
		content, err := d.ReadFile(name)
		if !errors.Is(err, fs.ErrNotExist) {
			unread = errors.Join(unread, err)
		}
		return content
	}
	mainFile, overridesFile := filepath.Join(data, MainFile), filepath.Join(data, OverridesFile)
	// WriteSettings puts the guard's own defaults before the includes, and the operator's settings after them.
	_, given, _ := bytes.Cut(read(configFile), []byte("/"+CarriedFile+"'\n"))
	carried, overrides, blank := read(filepath.Join(data, CarriedFile)), read(overridesFile), string(read(mainFile)) == blankMain
	if unread != nil {
		return 0, unread
	}
	if blank && outsideFilesHere {
		carried = nil
	} else if blank {
		// Disown would take the blank file for the guard's, and no server starts without one.
		if err := d.Put(mainFile, []byte("# This cluster's settings are in "+OverridesFile+".\n")); err != nil {
			return 0, err
		}
	}
	given = bytes.TrimPrefix(given, []byte("dynamic_shared_memory_type = 'mmap'\n"))
	settings, overridden := d.ParseOverrides(data, append(carried, given...)), d.ParseOverrides(data, overrides)
	maps.DeleteFunc(settings, func(name, _ string) bool {
		_, outranked := overridden[name]
		return outranked || strings.HasPrefix(name, "cellmend.")
	})
	return len(settings), d.AddOverrides(data, OverrideLines(settings))
}

// PromoteAlone replays all the WAL in a stopped standby's pg_wal, and opens a new timeline after it. No client can connect meanwhile.
// That WAL ends on the timeline last. fetch is a restore_command, which is asked only which later timelines are taken.
func (l *Launcher) PromoteAlone(ctx context.Context, data string, last uint32, fetch string) error {
	standby, recovery := filepath.Join(data, "standby.signal"), filepath.Join(data, "recovery.signal")
	err := errors.Join(l.RemoveBars(data), l.RemoveAll(filepath.Join(data, "postmaster.pid")), l.Put(recovery, nil))
	if err == nil {
		err = l.RemoveAll(standby)
	}
	if err == nil {
		// A recovery from an archive ends where the WAL does, and looks in pg_wal for each file that the command does not give it.
		// The archive may have been lost with the primary, so it is not waited for long.
		limited := "timeout -s KILL 20 sh -c '" + strings.ReplaceAll(fetch, "'", `'\''`) + "'"
		histories := "case %f in *.history) test ! -e pg_wal/%f && " + limited + " || exit 1;; *) exit 1;; esac"
		err = l.runAlone(ctx, data, "", "restore_command="+histories, fmt.Sprint("recovery_target_timeline=", last), "hot_standby=off")
	}
	// The server removes the signal once it has its new timeline.
	if unfinished, _ := l.Exists(recovery); err != nil && unfinished {
		return errors.Join(err, l.Put(standby, nil), l.RemoveAll(recovery))
	}
	return err
}

// LeftTimeline reports whether data has a checkpoint on a later timeline, and will not start in recovery.
func (l *Launcher) LeftTimeline(ctx context.Context, data string, timeline uint32) (bool, error) {
	signals, err := fs.Glob(l.FS(), filepath.Join(data, "*.signal"))
	if err != nil || len(signals) > 0 {
		return false, err
	}
	start, err := l.ReadStart(ctx, data)
	return start.Timeline > timeline, err
}
